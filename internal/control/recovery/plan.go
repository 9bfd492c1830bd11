package recovery

import (
	"cmp"
	"fmt"
	"slices"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/consensus/multiraft"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/root/state"
)

const (
	statePlanned   = cutlinev1.RecoveryState_RECOVERY_STATE_PLANNED
	stateNoSource  = cutlinev1.RecoveryState_RECOVERY_STATE_NO_SOURCE
	stateStarting  = cutlinev1.RecoveryState_RECOVERY_STATE_STARTING
	stateRecovered = cutlinev1.RecoveryState_RECOVERY_STATE_RECOVERED
)

// plan holds the epochs that a command would start, and its response.
type plan struct {
	cells []state.CellRecovery
	// root is the first membership of a new epoch of the root, or nil.
	root     *directory.Membership
	response *cutlinev1.RecoverResponse
}

func (p *plan) hasWork() bool { return len(p.cells) > 0 || p.root != nil }

// markStarting returns the response after the plan has been carried out.
func (p *plan) markStarting() *cutlinev1.RecoverResponse {
	for _, group := range p.response.Groups {
		if group.State == statePlanned {
			group.State = stateStarting
		}
	}
	return p.response
}

// planRecovery is a function of the survey and of request alone.
func (s *survey) planRecovery(request *cutlinev1.RecoverRequest) (*plan, error) {
	s.indexReplicas()
	planned := &plan{response: new(cutlinev1.RecoverResponse)}
	var err error
	subject := "the root"
	if request.GetRoot() {
		err = s.planRoot(planned)
	} else {
		subject = fmt.Sprintf("each cell of prefix %q", request.GetPrefix())
		err = s.planCells(planned, keyspace.NewPrefixRange(request.GetPrefix()), request.AllowEmpty)
	}
	if err == nil && len(planned.response.Groups) == 0 {
		err = cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_CONDITION_FAILED,
			"a majority of %s answers, so there is nothing to recover", subject)
	}
	slices.Sort(planned.response.SilentNodes)
	planned.response.SilentNodes = slices.Compact(planned.response.SilentNodes)
	return planned, err
}

func (s *survey) planRoot(planned *plan) error {
	const id = directory.RootGroupID
	membership := s.getNewestMembership(id, s.cluster.Root)
	described := &cutlinev1.GroupRecovery{Id: uint64(id), State: stateStarting}
	if s.hasMajority(id, membership) {
		if membership.GetEpoch() == 0 {
			return nil
		}
		if s.cluster.Root.GetEpoch() == membership.GetEpoch() && s.findLedReplica(id, membership.GetEpoch()) != nil {
			s.describeRecovered(described, s.cluster.RootRecovery, s.cluster.LostCuts[len(s.cluster.LostCuts)-1])
		}
		planned.response.Groups = append(planned.response.Groups, described)
		return nil
	}
	planned.response.Groups = append(planned.response.Groups, described)
	planned.response.SilentNodes = s.listSilentNodes(membership)
	source, err := s.selectSource(id)
	if source == nil {
		described.State = stateNoSource
		return err
	}
	epoch, err := s.findUnusedEpoch(id, s.cluster.Root)
	planned.root = new(epoch.NewMembership(source.ID))
	described.State = statePlanned
	described.Source = s.cluster.GetNode(source.ID.GetNode()).Name
	described.LostAfter = source.Position
	return err
}

func (s *survey) describeRecovered(
	described *cutlinev1.GroupRecovery, recovery *directory.Recovery, lost directory.LostInterval,
) {
	described.State = stateRecovered
	described.Source = s.cluster.GetNode(recovery.SourceNode).Name
	described.LostAfter = lost.After
	described.LostThrough = lost.Through
}

// getNewestMembership returns the newest of recorded and the memberships that the replicas of group have applied.
func (s *survey) getNewestMembership(group directory.GroupID, recorded directory.Membership) directory.Membership {
	for _, survivor := range s.replicas[group] {
		if survivor.Membership.Generation > recorded.Generation {
			recorded = survivor.Membership
		}
	}
	return recorded
}

// hasMajority reports whether group, whose newest membership is given, can elect a leader without a recovery.
func (s *survey) hasMajority(group directory.GroupID, membership directory.Membership) bool {
	canVote := func(voter directory.ReplicaID) bool {
		// A restored disk waits for every voter. A node that lacks the replica is about to apply a split.
		found := s.findReplica(group, voter.GetNode())
		return s.reports[voter.GetNode()] != nil && (found == nil || found.Data != multiraft.DataUnverified)
	}
	hasData := func(voter directory.ReplicaID) bool {
		found := s.findReplica(group, voter.GetNode())
		return canVote(voter) && (found == nil || found.Data != multiraft.DataAbsent)
	}
	isSilent := func(voter directory.ReplicaID) bool { return s.reports[voter.GetNode()] == nil }
	voters := membership.ListVoters()
	if !slices.ContainsFunc(voters, isSilent) && !membership.HasQuorum(canVote) {
		// The whole cluster was restored, and its replicas are about to admit each other.
		return true
	}
	return membership.HasQuorum(canVote) && slices.ContainsFunc(voters, hasData)
}

// findReplica returns the replica of group on node, or nil.
func (s *survey) findReplica(group directory.GroupID, node directory.NodeID) *replicaReport {
	for _, survivor := range s.replicas[group] {
		if survivor.ID.GetNode() == node {
			return survivor
		}
	}
	return nil
}

// findLedReplica returns a replica of group that follows a leader in epoch, or nil.
func (s *survey) findLedReplica(group directory.GroupID, epoch directory.Epoch) *replicaReport {
	for _, survivor := range s.replicas[group] {
		if survivor.HasLeader && survivor.Data == multiraft.DataLoaded && survivor.Membership.GetEpoch() == epoch {
			return survivor
		}
	}
	return nil
}

// selectSource returns the replica of group with the most recent log, or nil if none has data. The group has no
// majority among the nodes that answer.
func (s *survey) selectSource(group directory.GroupID) (source *replicaReport, _ error) {
	for _, survivor := range s.replicas[group] {
		name := s.cluster.GetNode(survivor.ID.GetNode()).Name
		switch {
		case survivor.HasLeader:
			// A leader without a majority steps down within two seconds, and the client tries again.
			return nil, newUnavailableError("the replica of group %d on node %s still has a leader", group, name)
		case survivor.Data == multiraft.DataLoading:
			return nil, newUnavailableError("the replica of group %d on node %s is still loading", group, name)
		case survivor.Data != multiraft.DataAbsent && (source == nil || compareLogs(survivor, source) > 0):
			source = survivor
		}
	}
	return source, nil
}

// compareLogs orders replicas as a Raft election does. Of equal logs, the one that is known to be committed
// further has the shorter lost interval.
func compareLogs(left, right *replicaReport) int {
	return cmp.Or(
		cmp.Compare(left.Membership.GetEpoch(), right.Membership.GetEpoch()),
		cmp.Compare(left.LastTerm, right.LastTerm),
		cmp.Compare(left.LastIndex, right.LastIndex),
		cmp.Compare(left.Position, right.Position),
	)
}

// findUnusedEpoch returns an epoch of group above recorded, and above all that its replicas have seen or reserved.
func (s *survey) findUnusedEpoch(group directory.GroupID, recorded directory.Membership) (directory.Epoch, error) {
	used := recorded.GetEpoch()
	for _, survivor := range s.replicas[group] {
		used = max(used, survivor.Membership.GetEpoch(), directory.GetTermEpoch(survivor.Term))
	}
	if used >= directory.MaxEpoch {
		return 0, cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_INVALID,
			"group %d has used all %d epochs", group, used)
	}
	return used + 1, nil
}

func (s *survey) listSilentNodes(membership directory.Membership) (names []string) {
	for _, id := range directory.ListNodes(membership.ListReplicas()) {
		if node := s.cluster.GetNode(id); node != nil && s.reports[id] == nil {
			names = append(names, node.Name)
		}
	}
	return names
}
