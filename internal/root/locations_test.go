package root

import (
	"strings"
	"testing"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/policy"
	"github.com/muralto/cutline/internal/root/state"
)

func TestChangesAddNoSecondSpelling(t *testing.T) {
	cluster := &directory.Directory{
		FeatureLevel: directory.SupportedFeatureLevel,
		Rules:        []directory.Rule{{Region: "eu"}},
		Nodes: []directory.Node{
			{DiskID: "1", Region: "eu", Zone: "a"}, {DiskID: "2", Region: "eu", Zone: "A"}, {DiskID: "3", Region: "EU", Zone: "a"},
			{DiskID: "4", Region: "us", Zone: "a"}, {DiskID: "5", Region: "us", Zone: "b ", Retired: true},
		},
	}
	newJoin := func(region, zone string) *state.Change {
		return &state.Change{Join: &directory.Node{DiskID: region + zone, Region: region, Zone: zone}}
	}
	newMirror := func(region string) *state.Change {
		return &state.Change{Placement: &state.PlacementChange{UpdateRule: &policy.RuleUpdate{Prefix: []byte("p/"), Mirrors: &[]string{region}}}}
	}
	leader := &machine{state: &state.State{Directory: cluster}}
	leader.proposer.commits = []commit{{change: newJoin("us", "proposed")}}
	for name, testCase := range map[string]struct {
		change    *state.Change
		isRefused bool
	}{
		"new spelling of a zone":          {newJoin("eu", "a "), true},
		"new spelling of a region":        {newJoin("US", "a"), true},
		"new spelling of a proposed zone": {newJoin("us", "Proposed"), true},
		"existing second spelling":        {newJoin("eu", "A"), false},
		"correction of a retired zone":    {newJoin("us", "b"), false},
		"mirror in a second spelling":     {newMirror("EU"), true},
		"mirror in another region":        {newMirror("us"), false},
	} {
		if err := leader.checkSpellings(testCase.change); strings.Contains(err.GetMessage(), "differ only by") != testCase.isRefused {
			t.Errorf("%s: the error is %v; expected isRefused %t", name, err, testCase.isRefused)
		}
	}
}
