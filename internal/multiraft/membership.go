package multiraft

import (
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/muralto/cutline/internal/codec"
	"github.com/muralto/cutline/internal/directory"
)

// A membership change adds a learner, promotes one or removes one replica. Its
// entry carries the whole next membership, and has no effect unless that directly
// follows the applied one.

func convertMembership(membership directory.Membership) raftpb.ConfState {
	var state raftpb.ConfState
	for _, voter := range membership.Voters {
		state.Voters = append(state.Voters, uint64(voter))
	}
	for _, learner := range membership.Learners {
		state.Learners = append(state.Learners, uint64(learner))
	}
	return state
}

func (g *Group) changeMembership(now time.Duration) {
	if g.applied.term != g.hardState.Term || !g.hasLiveQuorum() {
		return
	}
	current := g.GetMembership()
	next, isChanged := g.host.config.PlanChange(g.id, current, func(replica directory.ReplicaID) bool { return g.isCaughtUp(replica, now) })
	if !isChanged {
		return
	}
	var changes []raftpb.ConfChange
	addChange := func(changeType raftpb.ConfChangeType, replica directory.ReplicaID) {
		changes = append(changes, raftpb.ConfChange{Type: changeType, NodeID: uint64(replica), Context: next.AppendTo(nil)})
	}
	for _, replica := range current.ListReplicas() {
		if !next.Contains(replica) {
			addChange(raftpb.ConfChangeRemoveNode, replica)
		}
	}
	for _, voter := range next.Voters {
		if !slices.Contains(current.Voters, voter) {
			addChange(raftpb.ConfChangeAddNode, voter)
		}
	}
	for _, learner := range next.Learners {
		if !slices.Contains(current.Learners, learner) {
			addChange(raftpb.ConfChangeAddLearnerNode, learner)
		}
	}
	if len(changes) != 1 || next.Generation != current.Generation+1 {
		panic(fmt.Sprintf("group %d: membership %v is not one step from %v", g.id, next, current))
	}
	// A dropped proposal is planned again after the next heartbeat.
	_ = g.node.ProposeConfChange(changes[0])
}

func (g *Group) applyMembershipChange(data []byte) error {
	var change raftpb.ConfChange
	if err := change.Unmarshal(data); err != nil {
		return err
	}
	reader := codec.NewReader(change.Context)
	next := directory.ReadMembership(reader)
	if err := reader.Finish(); err != nil {
		return err
	}
	if next.Generation != g.membership.Load().Generation+1 {
		return nil
	}
	g.node.ApplyConfChange(change)
	g.membership.Store(&next)
	g.publishReadStatus()
	// The commit index is not synced by itself, and a restart should find this membership.
	g.isCheckpointRequested = true
	g.logger.Info("changed the membership", "voters", fmt.Sprint(next.Voters), "learners", fmt.Sprint(next.Learners))
	return nil
}
