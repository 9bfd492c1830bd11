package multiraft

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/codec"
)

// The target of a change is part of the membership, so any leader continues the change, and
// whoever requested it may fail. Each step (see directory.Membership.BeginChange) is an entry
// with the whole next membership, which has no effect unless it directly follows the applied one.

const (
	// A change is cancelled if a joining replica is silent for joinSilenceTimeout, or has
	// not caught up after joinTimeout.
	joinSilenceTimeout = 10 * time.Second
	joinTimeout        = 30 * time.Minute
)

// changeState is what a leader knows of the step that follows the applied membership.
type changeState struct {
	isProposed bool
	// waitingSince is when this leader began to wait for the joining replicas, or 0.
	waitingSince time.Duration
}

func convertMembership(membership directory.Membership) raftpb.ConfState {
	convertReplicas := func(replicas []directory.ReplicaID) (ids []uint64) {
		for _, replica := range replicas {
			ids = append(ids, uint64(replica))
		}
		return ids
	}
	state := raftpb.ConfState{
		Voters: convertReplicas(membership.Voters), Learners: convertReplicas(membership.Learners), VotersOutgoing: convertReplicas(membership.Outgoing),
	}
	for _, demoted := range membership.NextLearners {
		if slices.Contains(membership.Outgoing, demoted) {
			state.LearnersNext = append(state.LearnersNext, uint64(demoted))
		}
	}
	return state
}

// ChangeMembership asks for replicas on exactly the given nodes; voters[0] becomes the
// preferred leader. A change that still waits for its replicas is cancelled instead. Nothing
// happens unless this replica leads and its membership has generation. It is safe for
// concurrent use.
func (g *Group) ChangeMembership(generation uint32, voters, learners []directory.NodeID) {
	g.loop.executor.Post(func() {
		switch current := g.GetMembership(); {
		case current.Generation != generation || current.IsJoint() || !g.canChangeMembership():
		case current.IsChanging():
			g.proposeMembership(current.CancelChange())
		default:
			g.beginChange(current, voters, learners)
		}
	})
}

func (g *Group) canChangeMembership() bool {
	return g.IsLeader() && g.applied.term == g.hardState.Term && !g.change.isProposed && !g.isTransferring() && g.hasLiveQuorum()
}

func (g *Group) beginChange(current directory.Membership, voters, learners []directory.NodeID) {
	nodes := slices.Concat(voters, learners)
	slices.Sort(nodes)
	if len(voters) == 0 || len(slices.Compact(nodes)) != len(voters)+len(learners) || current.IsPlacedOn(voters, learners) {
		return
	}
	next := current.BeginChange(voters, learners)
	if !next.IsChanging() || !slices.ContainsFunc(next.ListJoining(), g.isIneligible) {
		g.proposeMembership(next)
	}
}

func (g *Group) isIneligible(replica directory.ReplicaID) bool {
	return !g.host.config.IsEligible(replica.GetNode())
}

// changeMembership proposes the next step of a change, if one is due.
func (g *Group) changeMembership(now time.Duration) {
	if !g.canChangeMembership() {
		return
	}
	switch current := g.GetMembership(); {
	case current.IsJoint():
		// An outgoing leader first transfers the leadership (tickLeader).
		if slices.Contains(current.Voters, g.replicaID) {
			g.proposeMembership(current.AdvanceChange())
		}
	case current.IsChanging():
		g.awaitJoining(current, now)
	default:
		if voters, learners := g.host.config.PlanChange(g.id, current); len(voters) > 0 {
			g.beginChange(current, voters, learners)
		}
	}
}

func (g *Group) awaitJoining(current directory.Membership, now time.Duration) {
	if g.change.waitingSince == 0 {
		g.change.waitingSince = now
	}
	next := current.AdvanceChange()
	isReady, isFailed := next.HasQuorum(g.isLive), now-g.change.waitingSince > joinTimeout
	for _, joining := range current.ListJoining() {
		isReady = isReady && g.isCaughtUp(joining, now)
		isFailed = isFailed || g.isIneligible(joining) || now-max(g.change.waitingSince, g.readiness[joining].respondedAt) > joinSilenceTimeout
	}
	if isFailed {
		g.logger.Warn("cancelling a membership change, because a new replica did not catch up", "joining", fmt.Sprint(current.ListJoining()))
		g.proposeMembership(current.CancelChange())
	} else if isReady {
		g.proposeMembership(next)
	}
}

// proposeMembership requires canChangeMembership, under which the library appends the entry
// as it is, or returns an error.
func (g *Group) proposeMembership(next directory.Membership) {
	next.Term = g.hardState.Term
	change := raftpb.ConfChangeV2{Context: next.AppendTo(nil)}
	if !g.membership.Load().IsJoint() {
		// The library takes an entry without changes for the end of a joint configuration.
		change.Changes = []raftpb.ConfChangeSingle{{Type: raftpb.ConfChangeUpdateNode}}
	}
	g.change.isProposed = g.node.ProposeConfChange(change) == nil
	g.markDirty()
}

func decodeMembershipChange(data []byte) (directory.Membership, error) {
	var change raftpb.ConfChangeV2
	if err := change.Unmarshal(data); err != nil {
		return directory.Membership{}, err
	}
	reader := codec.NewReader(change.Context)
	next := directory.ReadMembership(reader)
	return next, reader.Finish()
}

// listRaftChanges returns what takes the library from current to next.
func listRaftChanges(current, next directory.Membership) (changes []raftpb.ConfChangeV2) {
	if current.IsJoint() {
		return []raftpb.ConfChangeV2{{}}
	}
	var steps []raftpb.ConfChangeSingle
	addSteps := func(stepType raftpb.ConfChangeType, replicas []directory.ReplicaID, excluded ...directory.ReplicaID) {
		for _, replica := range replicas {
			if !slices.Contains(excluded, replica) {
				steps = append(steps, raftpb.ConfChangeSingle{Type: stepType, NodeID: uint64(replica)})
			}
		}
	}
	learners := next.Learners
	if next.IsJoint() {
		learners = next.NextLearners
	}
	addSteps(raftpb.ConfChangeAddNode, next.Voters, current.Voters...)
	addSteps(raftpb.ConfChangeAddLearnerNode, learners, current.Learners...)
	addSteps(raftpb.ConfChangeRemoveNode, current.ListReplicas(), slices.Concat(next.Voters, learners)...)
	if next.IsJoint() {
		return []raftpb.ConfChangeV2{{Transition: raftpb.ConfChangeTransitionJointExplicit, Changes: steps}}
	}
	for _, step := range steps {
		changes = append(changes, raftpb.ConfChangeV2{Changes: []raftpb.ConfChangeSingle{step}})
	}
	return changes
}

func (g *Group) applyMembershipChange(data []byte) error {
	current := g.GetMembership()
	next, err := decodeMembershipChange(data)
	if err != nil || next.Generation != current.Generation+1 {
		return err
	}
	for _, change := range listRaftChanges(current, next) {
		g.node.ApplyConfChange(change)
	}
	if current.IsJoint() {
		g.retainFormerVoters(current.Outgoing)
	}
	g.storeMembership(next)
	g.publishReadStatus()
	g.change = changeState{}
	if observe := g.host.config.ObserveMembership; observe != nil {
		observe(g.id, next)
	}
	// The commit index is not synced by itself, and a restart should find this membership.
	// A new replica also needs a checkpoint that lists it.
	g.isCheckpointRequested = true
	g.logger.Info("changed the membership", "voters", fmt.Sprint(next.Voters), "learners", fmt.Sprint(next.Learners), "outgoing", fmt.Sprint(next.Outgoing))
	for _, former := range current.ListReplicas() {
		switch {
		case next.Contains(former):
		case former == g.replicaID:
			g.loop.executor.Post(g.deleteIfRemoved)
		case g.IsLeader():
			delete(g.readiness, former)
			g.sendNotice(former)
		}
	}
	return nil
}

func (g *Group) storeMembership(membership directory.Membership) {
	g.membership.Store(&membership)
	g.isVoter.Store(membership.IsVoter(g.replicaID))
	// The membership may be from a copied checkpoint, after which no notice has a higher generation.
	if membership.HasRemoved(g.replicaID) {
		g.removedBy = cmp.Or(g.removedBy, &membership)
	}
	// The voters of a cell span regions only while it moves to another one.
	g.spansRegions.Store(g.id == directory.RootGroupID || membership.IsJoint() && slices.ContainsFunc(membership.ListVoters(), func(voter directory.ReplicaID) bool {
		return !g.host.config.Endpoint.IsRegional(voter.GetNode())
	}))
}

// IsServingVoter is IsServing for a replica that votes. A learner may be far behind. It is
// safe for concurrent use.
func (g *Group) IsServingVoter() bool { return g.isVoter.Load() && g.IsServing() }
