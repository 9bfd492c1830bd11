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
		kept          []*KeptCheckpoint
		expected      []*KeptCheckpoint
		expectedPaths []string
	}{
		"parts_of_merged_cell": {[]*KeptCheckpoint{right, left}, []*KeptCheckpoint{left, right}, []string{"n1:left", "n1:right"}},
		"older_whole":          {[]*KeptCheckpoint{whole, left}, []*KeptCheckpoint{left, whole}, []string{"n1:left", "n1:whole"}},
		"newer_whole":          {[]*KeptCheckpoint{left, right, merged}, []*KeptCheckpoint{merged}, []string{"n1:merged", "n1:left", "n1:right"}},
		"missing_part":         {[]*KeptCheckpoint{left}, nil, []string{"n1:left"}},
	} {
		t.Run(name, func(t *testing.T) {
			s := &survey{
				cluster: &directory.Directory{Nodes: []directory.Node{{ID: 1, Name: "n1"}}},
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

// The cell has its replicas on the retired disks "corrupt" and "member", and on one that may run.
func TestCheckpointOfSupersededRecoveryIsNoSource(t *testing.T) {
	const epoch = directory.Epoch(1)
	keys, membership := keyspace.Range{Start: []byte("a"), End: []byte("z")}, epoch.NewMembership(directory.NewReplicaID(1, 1))
	membership.Voters = append(membership.Voters, directory.NewReplicaID(2, 1), directory.NewReplicaID(3, 1))
	prevailing := &KeptCheckpoint{Name: "corrupt/2-1", Group: 2, Keys: keys, Epoch: epoch, LastTerm: 3, LastIndex: 20, Position: 50}
	for name, superseded := range map[string]*KeptCheckpoint{
		"higher_term":   {Name: "other/2-1", Group: 2, Keys: keys, Epoch: epoch, LastTerm: 9, Position: 60, IsDiverged: true},
		"higher_epoch":  {Name: "member/2-1", Group: 2, Keys: keys, Epoch: epoch + 1, Position: 40, IsDiverged: true},
		"same_position": {Name: "member/2-1", Group: 2, Keys: keys, Epoch: epoch + 1, Position: 50, IsDiverged: true},
	} {
		running := new(replicaReport)
		running.Group, running.Keys, running.Membership, running.LastTerm, running.LastIndex = 2, keys, membership, 3, 10
		for _, source := range []*replicaReport{nil, running} {
			s := &survey{
				cluster: &directory.Directory{FeatureLevel: directory.SupportedFeatureLevel, Nodes: []directory.Node{
					{ID: 1, Name: "n1"}, {ID: 2, DiskID: "corrupt", Retired: true}, {ID: 3, DiskID: "member", Retired: true},
					{ID: 4, DiskID: "other", Retired: true},
				}},
				reports: map[directory.NodeID]*nodeReport{1: {Checkpoints: []*KeptCheckpoint{superseded, prevailing}}},
			}
			lostCells := []lostCell{{Cell: &directory.Cell{ID: 2, Range: keys, Membership: membership}, source: source}}
			s.markOutdatedSources(lostCells)
			s.selectCheckpoint(&lostCells[0], new(cutlinev1.GroupRecovery))
			if parts := lostCells[0].keptParts; len(parts) != 1 || parts[0].checkpoint != prevailing {
				t.Errorf("%s with the source %v has selected %+v; expected %s", name, source, parts, prevailing.Name)
			}
		}
	}
}

func TestKnownBugOutdatedVoterOutranksCheckpointsOfSomeOfItsCells(t *testing.T) {
	membership := directory.Membership{Generation: 1, Voters: []directory.ReplicaID{directory.NewReplicaID(1, 1), directory.NewReplicaID(2, 1)}}
	parent := &directory.Cell{ID: 2, Range: keyspace.Range{Start: []byte("a"), End: []byte("m")}, Membership: membership}
	child := &directory.Cell{ID: 3, Range: keyspace.Range{Start: []byte("m"), End: []byte("z")}, Membership: membership}
	outdated := new(replicaReport)
	outdated.Group, outdated.Keys, outdated.Membership, outdated.LastTerm = parent.ID, parent.Range.Extend(child.Range), membership, 1
	s := &survey{
		cluster: &directory.Directory{FeatureLevel: directory.SupportedFeatureLevel, Nodes: []directory.Node{{ID: 1}, {ID: 2, DiskID: "member", Retired: true}}},
		reports: map[directory.NodeID]*nodeReport{1: {Checkpoints: []*KeptCheckpoint{{Name: "member/2-1", Group: parent.ID, Keys: parent.Range, LastTerm: 2}}}},
	}
	lostCells := []lostCell{{Cell: parent, source: outdated}, {Cell: child, source: outdated}}
	s.markOutdatedSources(lostCells)
	if !s.hasMoreRecentCheckpoint(&lostCells[0]) || lostCells[0].isOutdated {
		t.Error("the parent has no more recent checkpoint, or continues from it, so the bug no longer shows")
	}
}

// The running source has the position 20, and the other member of the cell is on the retired disk "member".
func TestKeptCheckpointsReplaceOnlyOlderSource(t *testing.T) {
	newRange := func(start, end string) keyspace.Range { return keyspace.Range{Start: []byte(start), End: []byte(end)} }
	keys := newRange("a", "z")
	membership := directory.Membership{Generation: 1, Voters: []directory.ReplicaID{directory.NewReplicaID(1, 1), directory.NewReplicaID(2, 1)}}
	lower := &KeptCheckpoint{Name: "member/2-1", Group: 2, Keys: newRange("a", "m"), LastTerm: 2, Position: 30}
	upper := &KeptCheckpoint{Name: "member/3-1", Group: 3, Keys: newRange("m", "z"), LastTerm: 1, Position: 30}
	older := &KeptCheckpoint{Name: "other/4-1", Group: 4, Keys: keys, LastTerm: 7, Position: 10}
	fenced := &KeptCheckpoint{Name: "member/2-2", Group: 2, Keys: keys, LastTerm: 2, Position: 25, IsDiverged: true}
	recovered := &KeptCheckpoint{Name: "other/2-1", Group: 2, Keys: keys, Epoch: 1, Position: 40, IsDiverged: true}
	corrupt := &KeptCheckpoint{Name: "other/2-1", Group: 2, Keys: keys, Epoch: 1, Position: 40}
	for name, test := range map[string]struct{ kept, expected []*KeptCheckpoint }{
		"split_that_root_has_lost": {[]*KeptCheckpoint{lower, upper, older}, []*KeptCheckpoint{lower, upper}},
		"older_part":               {[]*KeptCheckpoint{lower, older}, nil},
		"missing_part":             {[]*KeptCheckpoint{lower}, nil},
		"epoch_of_superseded_root": {[]*KeptCheckpoint{recovered}, nil},
		"superseded_corrupt_disk":  {[]*KeptCheckpoint{fenced, corrupt}, []*KeptCheckpoint{fenced}},
	} {
		running := new(replicaReport)
		running.Group, running.Keys, running.Membership, running.LastTerm, running.Position = 2, keys, membership, 1, 20
		s := &survey{
			cluster: &directory.Directory{FeatureLevel: directory.SupportedFeatureLevel, Nodes: []directory.Node{{ID: 1}, {ID: 2, DiskID: "member", Retired: true}}},
			reports: map[directory.NodeID]*nodeReport{1: {Checkpoints: test.kept}},
		}
		lostCells := []lostCell{{Cell: &directory.Cell{ID: 2, Range: keys, Membership: membership}, source: running}}
		s.markOutdatedSources(lostCells)
		s.selectCheckpoint(&lostCells[0], new(cutlinev1.GroupRecovery))
		isExpected := func(part keptPart, expected *KeptCheckpoint) bool { return part.checkpoint == expected }
		if !slices.EqualFunc(lostCells[0].keptParts, test.expected, isExpected) || (lostCells[0].source == running) != (test.expected == nil) {
			t.Errorf("%s has selected %+v; expected %+v", name, lostCells[0].keptParts, test.expected)
		}
	}
}

// The running mirror is outdated, but the same reports could come from a cell that has acknowledged writes in both histories.
func TestKnownBugOutdatedReplicaOutranksEpochOfSupersededRoot(t *testing.T) {
	keys := keyspace.Range{Start: []byte("a"), End: []byte("z")}
	membership := directory.Membership{
		Generation: 1, Voters: []directory.ReplicaID{directory.NewReplicaID(2, 1)}, Learners: []directory.ReplicaID{directory.NewReplicaID(1, 1)},
	}
	mirror := new(replicaReport)
	mirror.Group, mirror.Keys, mirror.Membership = 2, keys, membership
	recovered := &KeptCheckpoint{Name: "member/2-1", Group: 2, Keys: keys, Epoch: 1, Position: 40, IsDiverged: true}
	s := &survey{
		cluster: &directory.Directory{FeatureLevel: directory.SupportedFeatureLevel, Nodes: []directory.Node{{ID: 1}, {ID: 2, DiskID: "member", Retired: true}}},
		reports: map[directory.NodeID]*nodeReport{1: {Checkpoints: []*KeptCheckpoint{recovered}}},
	}
	lostCells, described := []lostCell{{Cell: &directory.Cell{ID: 2, Range: keys, Membership: membership}, source: mirror}}, new(cutlinev1.GroupRecovery)
	s.markOutdatedSources(lostCells)
	s.selectCheckpoint(&lostCells[0], described)
	if lostCells[0].source != mirror || len(described.Checkpoints) != 1 {
		t.Errorf("the source is %+v, and the plan names %q; expected the mirror and one checkpoint", lostCells[0].source, described.Checkpoints)
	}
}

// A node that abandons its disk for a corrupt WAL has not learned that its recovery of the root is superseded.
func TestKnownBugCorruptDiskOfSupersededRootOutranksMember(t *testing.T) {
	keys := keyspace.Range{Start: []byte("a"), End: []byte("z")}
	prevailing := &KeptCheckpoint{Name: "member/2-1", Group: 2, Keys: keys, Position: 50}
	superseded := &KeptCheckpoint{Name: "other/2-1", Group: 2, Keys: keys, Epoch: 1, Position: 40}
	s := &survey{
		cluster: &directory.Directory{FeatureLevel: directory.SupportedFeatureLevel, Nodes: []directory.Node{{ID: 1}, {ID: 2, DiskID: "member", Retired: true}}},
		reports: map[directory.NodeID]*nodeReport{1: {Checkpoints: []*KeptCheckpoint{prevailing, superseded}}},
	}
	membership := directory.Membership{Generation: 1, Voters: []directory.ReplicaID{directory.NewReplicaID(2, 1)}}
	lost := lostCell{Cell: &directory.Cell{ID: 2, Range: keys, Membership: membership}}
	if s.selectCheckpoint(&lost, new(cutlinev1.GroupRecovery)); len(lost.keptParts) != 1 || lost.keptParts[0].checkpoint != superseded {
		t.Errorf("the cell continues from %+v, so the bug no longer shows", lost.keptParts)
	}
}
