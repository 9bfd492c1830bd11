package state

import (
	"testing"

	"github.com/muralto/cutline/internal/model/directory"
)

func newJoin(name, diskID string, level directory.FeatureLevel) Change {
	return Change{Join: &directory.Node{
		DiskID: diskID, Name: name, Region: "r", Zone: "z", PeerAddress: name + ":1", FeatureLevel: level,
	}}
}

func newLevelUpdate(node directory.NodeID, level directory.FeatureLevel) Change {
	return Change{FeatureLevel: &FeatureLevelUpdate{Node: node, Level: level}}
}

func TestFeatureLevelIsTheLowestOfAllNodes(t *testing.T) {
	root := New(newDirectory(1))
	moved := directory.Membership{Generation: 2, Voters: []directory.ReplicaID{directory.NewReplicaID(2, 2)}}
	for _, step := range []struct {
		name          string
		change        Change
		isRefused     bool
		expectedLevel directory.FeatureLevel
	}{
		{"a node of a later release joins", newJoin("n2", "second", 2), false, 0},
		{"it is rolled back", newLevelUpdate(2, 0), false, 0},
		{"the other node is upgraded", newLevelUpdate(1, 1), false, 0},
		{"the last node is upgraded", newLevelUpdate(2, 2), false, 1},
		{"a delayed update arrives", newLevelUpdate(2, 0), true, 1},
		{"a node of an earlier release joins", newJoin("n3", "third", 0), true, 1},
		{"an unknown node advertises", newLevelUpdate(9, 2), true, 1},
		{"a node with replicas is retired", newJoin("n1", "replacement", 2), false, 1},
		{"its root replica moves", Change{UpdateMembership: &MembershipUpdate{directory.RootGroupID, moved}}, false, 1},
		{"its last replica moves", Change{UpdateMembership: &MembershipUpdate{directory.FirstCellID, moved}}, false, 2},
	} {
		assertEqual(t, "the refusal after "+step.name, applyChange(t, root, 1, step.change) != codeOK, step.isRefused)
		root = reloadState(t, root)
		assertEqual(t, "the level after "+step.name, root.Directory.FeatureLevel, step.expectedLevel)
	}
}

func TestLevelAboveAutomaticOnesNeedsFinalization(t *testing.T) {
	const supported = directory.SupportedFeatureLevel
	root := New(newDirectory(1))
	assertEqual(t, "the result", applyChange(t, root, 1, newLevelUpdate(1, supported)), codeOK)
	assertEqual(t, "the level after the advertisement", root.Directory.FeatureLevel, directory.MaxAutomaticFeatureLevel)
	for _, level := range []directory.FeatureLevel{supported, supported, directory.MaxAutomaticFeatureLevel} {
		assertEqual(t, "the result", applyChange(t, root, 1, Change{FinalizeUpgrade: level}), codeOK)
		root = reloadState(t, root)
		assertEqual(t, "the level after the finalization", root.Directory.FeatureLevel, supported)
	}
}
