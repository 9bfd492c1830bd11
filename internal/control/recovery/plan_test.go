package recovery

import (
	"fmt"
	"slices"
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/consensus/multiraft"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
)

func newMembership(generation uint32, nodes ...directory.NodeID) directory.Membership {
	membership := directory.Membership{Generation: generation}
	for _, node := range nodes {
		membership.Voters = append(membership.Voters, directory.NewReplicaID(node, generation))
	}
	return membership
}

// newSurvey returns one of a single cell on nodes 1 to 3, and a root on node 7. Only that and answering have reports.
func newSurvey(answering ...directory.NodeID) *survey {
	cell := directory.Cell{ID: directory.FirstCellID, Membership: newMembership(1, 1, 2, 3)}
	s := &survey{
		cluster: &directory.Directory{Root: newMembership(1, 7), Cells: []directory.Cell{cell}, Rules: []directory.Rule{{}}},
		reports: make(map[directory.NodeID]*nodeReport),
	}
	for id := directory.NodeID(1); id <= 7; id++ {
		s.cluster.Nodes = append(s.cluster.Nodes, directory.Node{ID: id, Name: fmt.Sprint("n", id)})
	}
	for _, node := range append(answering, 7) {
		s.reports[node] = new(nodeReport)
	}
	return s
}

func (s *survey) addReplica(
	group directory.GroupID, node directory.NodeID, membership directory.Membership, lastIndex uint64,
) *replicaReport {
	added := &replicaReport{ReplicaStatus: multiraft.ReplicaStatus{
		Group: group, ID: directory.NewReplicaID(node, membership.Generation), Membership: membership,
		Data: multiraft.DataLoaded, LastIndex: lastIndex, CommitIndex: lastIndex,
	}}
	s.reports[node].Replicas = append(s.reports[node].Replicas, added)
	return added
}

// planGroup returns the response for group, which has no Groups if there is nothing to recover.
func (s *survey) planGroup(t *testing.T, group directory.GroupID) *cutlinev1.RecoverResponse {
	t.Helper()
	request := &cutlinev1.RecoverRequest{Target: &cutlinev1.RecoverRequest_Root{Root: group == directory.RootGroupID}}
	planned, err := s.planRecovery(request)
	if err != nil && cutlinev1.ConvertError(err).Code != cutlinev1.ErrorCode_ERROR_CODE_CONDITION_FAILED {
		t.Fatal(err)
	}
	return planned.response
}

func requireState(t *testing.T, response *cutlinev1.RecoverResponse, expected cutlinev1.RecoveryState) {
	t.Helper()
	if len(response.Groups) != 1 || response.Groups[0].State != expected {
		t.Fatalf("the response is {%v}; expected one group in state %v", response, expected)
	}
}

func TestTombstonesRevealMoveToSilentNodes(t *testing.T) {
	s := newSurvey(1, 2, 3)
	s.reports[1].Tombstones = map[directory.GroupID]directory.Membership{directory.FirstCellID: newMembership(4, 4, 5, 6)}
	response := s.planGroup(t, directory.FirstCellID)
	if requireState(t, response, stateNoSource); !slices.Equal(response.SilentNodes, []string{"n4", "n5", "n6"}) {
		t.Fatalf("the silent nodes are %v", response.SilentNodes)
	}
}

func TestCorruptVoterNeedsRecoveryOnlyIfItCannotCopyCheckpoint(t *testing.T) {
	for _, group := range []directory.GroupID{directory.RootGroupID, directory.FirstCellID} {
		s, membership := newSurvey(1, 2), newMembership(1, 1, 2, 3)
		if group == directory.RootGroupID {
			s.cluster.Root = membership
		}
		s.addReplica(group, 1, membership, 100)
		corrupt := s.addReplica(group, 2, membership, 300)
		corrupt.Data, corrupt.BaseIndex = multiraft.DataAbsent, 100
		if response := s.planGroup(t, group); len(response.Groups) > 0 {
			t.Fatalf("group %d can repair itself, and has the plan {%v}", group, response)
		}
		corrupt.BaseIndex++
		requireState(t, s.planGroup(t, group), statePlanned)
	}
}

func TestEarlierRecoveryIsListedWithoutLeaderOrDirectoryRecord(t *testing.T) {
	for _, isRecorded := range []bool{true, false} {
		s, membership := newSurvey(1, 2, 3), newMembership(directory.Epoch(1).GetFirstGeneration()+3, 1, 2, 3)
		if cell := &s.cluster.Cells[0]; isRecorded {
			cell.Membership = membership
			cell.Recovery = &directory.Recovery{SourceNode: 1, SourceCell: cell.ID, LostThrough: 20}
		}
		for _, node := range directory.ListNodes(membership.Voters) {
			s.addReplica(directory.FirstCellID, node, membership, 1).LastLoss = directory.LostInterval{After: 10, Through: 20}
		}
		response := s.planGroup(t, directory.FirstCellID)
		if requireState(t, response, stateRecovered); response.Groups[0].LostAfter != 10 {
			t.Fatalf("with isRecorded %t the response is {%v}", isRecorded, response)
		}
	}
}

func TestPlanNamesSilentSourceOfRoot(t *testing.T) {
	s := newSurvey(2)
	s.cluster.Root = directory.Epoch(1).NewMembership(directory.NewReplicaID(1, 1))
	s.addReplica(directory.RootGroupID, 2, newMembership(1, 1, 2, 3), 1)
	if response := s.planGroup(t, directory.RootGroupID); !slices.Equal(response.SilentSources, []string{"n1"}) {
		t.Fatalf("the response is {%v}; expected the silent source n1", response)
	}
}

func TestIntervalEndsAbovePositionOfSource(t *testing.T) {
	s := newSurvey(1)
	s.addReplica(directory.FirstCellID, 1, newMembership(1, 1, 2, 3), 1).Position = 30
	planned, err := s.planRecovery(&cutlinev1.RecoverRequest{})
	if err != nil || planned.cells[0].Recovery.LostThrough <= 30 {
		t.Fatalf("planRecovery returned %+v and error %v", planned.cells, err)
	}
}

// An earlier release recorded no interval if the revision of the source was above the time of the root.
func TestRecoveryWithoutIntervalIsFinished(t *testing.T) {
	s, membership := newSurvey(1), newMembership(directory.Epoch(1).GetFirstGeneration()+3, 1)
	s.cluster.Cells[0].Recovery = &directory.Recovery{SourceNode: 1, SourceCell: directory.FirstCellID, LostThrough: 20}
	s.addReplica(directory.FirstCellID, 1, membership, 1).Position = 30
	requireState(t, s.planGroup(t, directory.FirstCellID), stateRecovered)
}

func TestOnlyStartOfSilentNodeFailsPendingRecovery(t *testing.T) {
	const silentID, replacementID = 1, 4
	s := newSurvey(replacementID)
	s.cluster.GetNode(replacementID).Name = s.cluster.GetNode(silentID).Name
	planned := &plan{response: &cutlinev1.RecoverResponse{SilentNodes: s.listSilentNodes(newMembership(1, silentID))}}
	for id, isRefused := range map[directory.NodeID]bool{silentID: true, replacementID: false} {
		err := (&command{survey: *s}).checkStoredPending(planned, 7, fmt.Appendf(nil, `{"starting_nodes":[%d]}`, id))
		if (err != nil) != isRefused {
			t.Errorf("the start of node %d has the error %v", id, err)
		}
	}
}

func TestEarlierIntervalKeepsItsKeysInDoubt(t *testing.T) {
	inDoubt := keyspace.Range{Start: []byte("a"), End: []byte("b")}
	described := new(cutlinev1.GroupRecovery)
	new(survey).describeRecovered(described, nil, []directory.LostInterval{
		{After: 1, SourceRevision: 5, Through: 10, InDoubt: []keyspace.Range{inDoubt}}, {After: 20, Through: 30},
	})
	earlier := described.EarlierIntervals[0]
	if earlier.SourceRevision != 5 || len(earlier.KeysInDoubt) != 1 || string(earlier.KeysInDoubt[0].End) != "b" || len(described.KeysInDoubt) != 0 {
		t.Errorf("the recovery is {%v}; expected source_revision 5 and the keys %v only in the earlier interval", described, inDoubt)
	}
}

// Below directory.FeatureLevelLineages, only the epoch and the disk of a checkpoint show that it may be of another history.
func TestCheckpointOfUnidentifiedRecoveryNeedsChoice(t *testing.T) {
	const epoch = directory.Epoch(1)
	for name, test := range map[string]struct {
		kept     KeptCheckpoint
		expected cutlinev1.RecoveryState
	}{
		"member":        {KeptCheckpoint{Name: "member/2-1", Epoch: epoch, IsDiverged: true}, statePlanned},
		"earlier_epoch": {KeptCheckpoint{Name: "other/2-1", IsDiverged: true}, statePlanned},
		"other_disk":    {KeptCheckpoint{Name: "other/2-1", Epoch: epoch, IsDiverged: true}, stateNeedsSource},
		"higher_epoch":  {KeptCheckpoint{Name: "member/2-1", Epoch: epoch + 1}, stateNeedsSource},
	} {
		t.Run(name, func(t *testing.T) {
			s, membership := newSurvey(1), newMembership(epoch.GetFirstGeneration()+1, 1, 2, 3)
			s.cluster.Cells[0].Membership, s.cluster.Nodes[1].DiskID = membership, "member"
			s.addReplica(directory.FirstCellID, 1, membership, 10)
			test.kept.Group, test.kept.LastTerm = directory.FirstCellID, 9
			s.reports[7].Checkpoints = []*KeptCheckpoint{&test.kept}
			requireState(t, s.planGroup(t, directory.FirstCellID), test.expected)
		})
	}
}
