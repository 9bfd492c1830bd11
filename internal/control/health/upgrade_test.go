package health

import (
	"fmt"
	"strings"
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
)

func TestUpgradeStatusNamesPendingStep(t *testing.T) {
	const previous, supported = directory.MinPeerFeatureLevel, directory.SupportedFeatureLevel
	upgraded := Report{Release: "0.6", SupportedLevel: supported, EnabledLevel: previous}
	finalized := Report{Release: "0.6", SupportedLevel: supported, EnabledLevel: supported}
	for name, test := range map[string]struct {
		reports                        map[string]Report
		retiredNames                   []string
		expectedReleases, expectedStep string
	}{
		"previous release": {map[string]Report{"a": {}, "b": {}}, nil, "[0.5 0.5]", ""},
		"mixed":            {map[string]Report{"a": upgraded, "b": {}}, nil, "[0.6 0.5]", "restart node b with release 0.6"},
		"silent node":      {map[string]Report{"a": upgraded}, nil, "[0.6 ]", "start node b with release 0.6"},
		"retired node":     {map[string]Report{"a": upgraded, "b": upgraded}, []string{"c"}, "[0.6 0.6]", "wait until the replicas"},
		"ready":            {map[string]Report{"a": upgraded, "b": upgraded}, nil, "[0.6 0.6]", "run `cutline upgrade finalize`"},
		"lagging observer": {map[string]Report{"a": upgraded, "b": finalized}, nil, "[0.6 0.6]", ""},
	} {
		status := &cutlinev1.Status{Nodes: []*cutlinev1.NodeStatus{{Name: "a"}, {Name: "b"}}}
		AddUpgradeStatus(status, test.reports, previous, test.retiredNames)
		upgrade, releases := status.Upgrade, fmt.Sprint([]string{status.Nodes[0].Release, status.Nodes[1].Release})
		if releases != test.expectedReleases || !strings.HasPrefix(upgrade.PendingStep, test.expectedStep) ||
			upgrade.Finalized != (test.expectedStep == "") || upgrade.ReadyToFinalize != (name == "ready") {
			t.Errorf("%s: the releases are %s, and the status {%v}; expected %s and the step %q",
				name, releases, upgrade, test.expectedReleases, test.expectedStep)
		}
	}
}
