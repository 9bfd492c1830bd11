package recovery

import (
	"slices"
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
)

func TestKeptCheckpointsAreSourceOnlyWithAllKeys(t *testing.T) {
	newRange := func(start, end string) keyspace.Range { return keyspace.Range{Start: []byte(start), End: []byte(end)} }
	left := &KeptCheckpoint{Path: "left", Group: 2, Keys: newRange("a", "m"), Position: 30}
	right := &KeptCheckpoint{Path: "right", Group: 3, Keys: newRange("m", "z"), Position: 30}
	whole := &KeptCheckpoint{Path: "whole", Group: 2, Keys: newRange("a", "z"), Position: 10}
	merged := &KeptCheckpoint{Path: "merged", Group: 2, Keys: newRange("a", "z"), Position: 40}
	for name, test := range map[string]struct {
		level         directory.FeatureLevel
		kept          []*KeptCheckpoint
		expected      []*KeptCheckpoint
		expectedPaths []string
	}{
		"parts_of_merged_cell": {directory.SupportedFeatureLevel, []*KeptCheckpoint{right, left}, []*KeptCheckpoint{left, right}, []string{"n1:left", "n1:right"}},
		"older_whole":          {directory.SupportedFeatureLevel, []*KeptCheckpoint{whole, left}, []*KeptCheckpoint{left, whole}, []string{"n1:left", "n1:whole"}},
		"newer_whole":          {directory.SupportedFeatureLevel, []*KeptCheckpoint{left, right, merged}, []*KeptCheckpoint{merged}, []string{"n1:merged", "n1:left", "n1:right"}},
		"missing_part":         {directory.SupportedFeatureLevel, []*KeptCheckpoint{left}, nil, []string{"n1:left"}},
		"earlier_level":        {directory.FeatureLevelCorrectedApply - 1, []*KeptCheckpoint{whole}, nil, []string{"n1:whole"}},
	} {
		t.Run(name, func(t *testing.T) {
			s := &survey{
				cluster: &directory.Directory{FeatureLevel: test.level, Nodes: []directory.Node{{ID: 1, Name: "n1"}}},
				reports: map[directory.NodeID]*nodeReport{1: {Checkpoints: test.kept}},
			}
			lost, described := lostCell{Cell: &directory.Cell{ID: 2, Range: newRange("a", "z")}}, new(cutlinev1.GroupRecovery)
			s.selectCheckpoint(&lost, described)
			isExpected := func(part keptPart, expected *KeptCheckpoint) bool { return part.checkpoint == expected }
			if !slices.EqualFunc(lost.keptParts, test.expected, isExpected) || !slices.Equal(described.Checkpoints, test.expectedPaths) {
				t.Fatalf("selected %+v and named %q, expected %+v and %q", lost.keptParts, described.Checkpoints, test.expected, test.expectedPaths)
			}
		})
	}
}
