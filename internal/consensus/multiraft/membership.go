package multiraft

import (
	"cmp"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/muralto/cutline/internal/model/directory"
)

const (
	// A change is cancelled if a joining replica is silent for joinSilenceTimeout, or has
	// not caught up joinTimeout after the last sign that bandwidth is its limit.
	joinSilenceTimeout = 10 * time.Second
	joinTimeout        = 30 * time.Minute
	// partialGrowthDelay is how long a recovered group waits for its other joining replicas once one has caught up.
	partialGrowthDelay = 2 * time.Second
)

// membershipChanges proposes and applies the steps that change the membership of a group.
//
// The target of a change is part of the membership, so any leader continues the change, and
// whoever requested it may fail. Each step (see directory.Membership.BeginChange) is an entry
// with the whole next membership, which has no effect unless it directly follows the applied one.
// Without that condition, a step that was derived from an older membership could replace the voters without
// joint consensus, and two disjoint majorities could each elect a leader.
type membershipChanges struct {
	group *Group

	// committed is the newest membership that peers or the directory have shown to be committed.
	committed directory.Membership
	// isProposed is set once this leader has proposed the step that follows the applied membership.
	isProposed atomic.Bool
	// requestCount counts the calls of ChangeMembershipIf that may still propose a step.
	requestCount atomic.Int32
	// waitingSince is when this leader began to wait for the joining replicas, or 0.
	waitingSince time.Duration
	// congestedAt is when a joining replica last reported congestion, as it does during a slow copy.
	congestedAt time.Duration
	// firstCaughtUpAt is when this leader first saw a joining replica of a recovered group caught up, or 0.
	firstCaughtUpAt time.Duration
}

// ChangeMembership asks for replicas on exactly the given nodes; voters[0] becomes the
// preferred leader. A change that still waits for its replicas is cancelled instead, and a repair that
// Config.PlanChange asks for takes precedence. Nothing happens unless this replica leads and its membership
// has generation. It is safe for concurrent use.
func (g *Group) ChangeMembership(generation uint32, voters, learners []directory.NodeID) {
	g.ChangeMembershipIf(func() bool { return true }, generation, voters, learners)
}

// ChangeMembershipIf is ChangeMembership if isRequired returns true. MayHaveUnappliedChange is already true while
// isRequired runs, so whoever invalidates the condition and then finds no change knows that none follows.
func (g *Group) ChangeMembershipIf(isRequired func() bool, generation uint32, voters, learners []directory.NodeID) {
	g.changes.requestCount.Add(1)
	if !isRequired() {
		g.changes.requestCount.Add(-1)
		return
	}
	g.loop.executor.Post(func() {
		defer g.changes.requestCount.Add(-1)
		switch current := g.GetMembership(); {
		case current.Generation != generation || current.IsJoint() || !g.changes.canPropose():
		case current.IsChanging():
			g.changes.proposeMembership(current.CancelChange())
		case g.changes.isRepairDue(current):
			g.changes.proposeNextStep(g.loop.getNow())
		default:
			g.changes.beginChange(current, voters, learners)
		}
	})
}

// MayHaveUnappliedChange reports whether a requested change may be missing from the next result of GetMembership.
// It is safe for concurrent use, because it reads the stages of a step in the order in which the step passes them.
func (g *Group) MayHaveUnappliedChange() bool {
	if g.changes.requestCount.Load() > 0 || g.changes.isProposed.Load() {
		return true
	}
	// The log of a new leader may have a step of its predecessor.
	status := g.readStatus.Load()
	return status.leader != g.replicaID || !status.hasAppliedInTerm || !g.IsLeader()
}

// ObserveMembership tells the local replica of a committed membership of its group, such as
// the one in the directory. It is safe for concurrent use.
func (g *Group) ObserveMembership(membership directory.Membership) {
	if membership.Generation > g.membership.Load().Generation {
		g.loop.executor.Post(func() { g.changes.observeMembership(membership) })
	}
}

// resetStep follows each change of the leader, the term or the applied membership.
func (c *membershipChanges) resetStep() {
	c.isProposed.Store(false)
	c.waitingSince = 0
	c.firstCaughtUpAt = 0
	c.group.jointExit.barrierIndex = 0
}

// canPropose reports whether the applied membership is the newest in the log of this leader, and could be changed.
func (c *membershipChanges) canPropose() bool {
	g := c.group
	hasAppliedAllSteps := g.applied.term == g.hardState.Term && !c.isProposed.Load()
	return g.IsLeader() && hasAppliedAllSteps && !g.leadership.isTransferring() && g.hasLiveQuorum()
}

func (c *membershipChanges) beginChange(current directory.Membership, voters, learners []directory.NodeID) {
	nodes := slices.Concat(voters, learners)
	slices.Sort(nodes)
	hasDuplicates := len(slices.Compact(nodes)) != len(voters)+len(learners)
	if len(voters) == 0 || hasDuplicates || current.IsPlacedOn(voters, learners) {
		return
	}
	next := current.BeginChange(voters, learners)
	if !next.IsChanging() && !c.keepsHistoryCopies(current, next, c.group.loop.getNow()) {
		return
	}
	if !next.IsChanging() || !slices.ContainsFunc(next.ListJoining(), c.isIneligible) {
		c.proposeMembership(next)
	}
}

func (c *membershipChanges) isIneligible(replica directory.ReplicaID) bool {
	return !c.group.host.config.IsEligible(replica.GetNode())
}

// isRepairDue reports whether Config.PlanChange changes the voters of current, which is not changing.
func (c *membershipChanges) isRepairDue(current directory.Membership) bool {
	voters, _ := c.group.host.config.PlanChange(c.group.id, current)
	return len(voters) > 0 && !slices.Equal(voters, directory.ListNodes(current.Voters))
}

// IsMissing reports whether node is down or retired.
func (h *Host) IsMissing(node directory.NodeID) bool {
	return h.config.Endpoint.IsRetired(node) || !h.config.Endpoint.IsLive(node)
}

// proposeNextStep proposes the next step of a change, if one is due.
func (c *membershipChanges) proposeNextStep(now time.Duration) {
	g := c.group
	if !c.canPropose() {
		return
	}
	switch current := g.GetMembership(); {
	case current.IsJoint():
		// An outgoing leader first transfers the leadership (leadership.handleTick).
		if slices.Contains(current.Voters, g.replicaID) {
			g.jointExit.proposeExit()
		}
	case current.IsChanging() && !current.RestoresVoter(g.host.IsMissing) && c.isRepairDue(current.CancelChange()):
		g.logger.Info("cancelling a membership change for a repair", "joining", fmt.Sprint(current.ListJoining()))
		c.proposeMembership(current.CancelChange())
	case current.IsChanging():
		c.awaitJoining(current, now)
	default:
		if voters, learners := g.host.config.PlanChange(g.id, current); len(voters) > 0 {
			c.beginChange(current, voters, learners)
		}
	}
}

func (c *membershipChanges) awaitJoining(current directory.Membership, now time.Duration) {
	g := c.group
	if c.waitingSince == 0 {
		c.waitingSince = now
	}
	awaited := c.listAwaitedReplicas(current)
	var lagging []directory.ReplicaID
	failedCount := 0
	for _, joining := range awaited {
		if reply := g.leadership.readiness[joining]; reply.isCongested {
			c.congestedAt = max(c.congestedAt, reply.respondedAt)
		}
		silence := now - max(c.waitingSince, g.leadership.getLastReplyTime(joining))
		hasFailed := c.isIneligible(joining) || silence > joinSilenceTimeout
		if hasFailed {
			failedCount++
		}
		if hasFailed || !g.leadership.isCaughtUp(joining, now) {
			lagging = append(lagging, joining)
		}
	}
	isFailed, isReady, next := failedCount > 0, len(lagging) == 0, current.AdvanceChange()
	// Each further voter of a recovered group is useful by itself. Config.PlanChange adds the others again.
	if current.IsRecoveryGrowth() {
		isFailed = failedCount == len(awaited)
		if len(lagging) < len(awaited) {
			c.firstCaughtUpAt = cmp.Or(c.firstCaughtUpAt, now)
			isReady = isReady || now-c.firstCaughtUpAt >= partialGrowthDelay
			next = current.ExcludeJoining(lagging).AdvanceChange()
		}
	}
	if isFailed || now-max(c.waitingSince, c.congestedAt) > joinTimeout {
		g.logger.Warn("cancelling a membership change, because a new replica did not catch up",
			"joining", fmt.Sprint(current.ListJoining()))
		c.proposeMembership(current.CancelChange())
	} else if isReady && next.HasQuorum(g.isLive) && c.keepsHistoryCopies(current, next, now) {
		c.proposeMembership(next)
	}
}

// listAwaitedReplicas returns the followers that must be caught up before the change of current removes a replica.
// A voter of a cell that becomes a mirror is one of them, because it will be the only replica in its region.
func (c *membershipChanges) listAwaitedReplicas(current directory.Membership) []directory.ReplicaID {
	awaited := current.ListJoining()
	for _, learner := range current.NextLearners {
		if current.IsVoter(learner) && learner != c.group.replicaID && !c.group.options.SpansRegions {
			awaited = append(awaited, learner)
		}
	}
	return awaited
}

// proposeMembership requires canPropose, under which the library appends the entry
// as it is, or returns an error.
func (c *membershipChanges) proposeMembership(next directory.Membership) {
	g := c.group
	current := g.membership.Load()
	// commitMembership relies on this: the term and the generation of a membership identify its entry.
	if c.isProposed.Load() || next.Generation != current.Generation+1 {
		panic(fmt.Sprintf("group %d: proposal of generation %d at generation %d with isProposed %t",
			g.id, next.Generation, current.Generation, c.isProposed.Load()))
	}
	next.Term = g.hardState.Term
	if observe := g.host.config.ObserveMembershipProposal; observe != nil {
		observe(g.id, next)
	}
	change := raftpb.ConfChangeV2{Context: next.AppendTo(nil)}
	if current.IsJoint() {
		change.Transition = exitMarker
	}
	if !current.IsJoint() || g.jointExit.isEarly {
		// The library takes an entry without changes for the end of a joint configuration.
		change.Changes = []raftpb.ConfChangeSingle{{Type: raftpb.ConfChangeUpdateNode}}
	}
	c.isProposed.Store(g.node.ProposeConfChange(change) == nil)
	g.markDirty()
}

// applyEntry applies the data of a committed EntryConfChangeV2.
func (c *membershipChanges) applyEntry(data []byte) error {
	g := c.group
	current := g.GetMembership()
	next, err := decodeMembershipChange(data)
	startsEpoch := next.GetEpoch() > current.GetEpoch()
	if err != nil || next.Generation != current.Generation+1 && !startsEpoch {
		return err
	}
	if current.IsJoint() {
		// The library changes a joint configuration only by leaving it.
		g.jointExit.exitLibrary()
		if startsEpoch {
			current = current.AdvanceChange()
		}
	}
	if !current.IsJoint() {
		for _, change := range listRaftChanges(current, next) {
			g.node.ApplyConfChange(change)
		}
	}
	if current.IsJoint() {
		g.formerVoters.retainVoters(current.Outgoing, g.getLastEntry().index)
	}
	if current.IsJoint() && g.IsLeader() {
		// This entry releases the former voters. If the library drops it, the next entry of any leader serves instead.
		_ = g.node.Propose(nil)
		g.markDirty()
	}
	c.publishMembership(next)
	g.publishReadStatus()
	c.resetStep()
	if observe := g.host.config.ObserveMembership; observe != nil {
		observe(g.id, next)
	}
	// The commit index is not synced by itself, and a restart should find this membership.
	// A new replica also needs a checkpoint that lists it.
	g.truncation.requestCheckpoint()
	g.logger.Info("changed the membership",
		"voters", fmt.Sprint(next.Voters), "learners", fmt.Sprint(next.Learners), "outgoing", fmt.Sprint(next.Outgoing))
	for _, former := range current.ListReplicas() {
		switch {
		case next.Contains(former):
		case former == g.replicaID:
			g.loop.executor.Post(g.removal.deleteReplica)
		case g.IsLeader():
			g.leadership.forgetFollower(former)
			g.removal.sendNotice(former)
		}
	}
	return nil
}

// publishMembership makes membership the applied one.
func (c *membershipChanges) publishMembership(membership directory.Membership) {
	g := c.group
	g.membership.Store(&membership)
	g.jointExit.isEarly = false
	g.isVoter.Store(membership.IsVoter(g.replicaID))
	g.isMirror.Store(slices.Contains(membership.ListMirrors(), g.replicaID) && !g.fence.isFenced())
	g.fence.newestEpoch = max(g.fence.newestEpoch, membership.GetEpoch())
	// The membership may be from a copied checkpoint, after which no notice has a higher generation.
	if membership.HasRemoved(g.replicaID) {
		g.removal.recordRemoval(&membership)
	}
	spansRegions := g.host.config.Endpoint.SpansRegions(membership.ListVoters())
	g.spansRegions.Store(g.options.SpansRegions || spansRegions)
}

// getNewestMembership returns the newest membership that is known to be committed.
func (c *membershipChanges) getNewestMembership() directory.Membership {
	if applied := c.group.GetMembership(); applied.Generation >= c.committed.Generation {
		return applied
	}
	return c.committed
}

func (c *membershipChanges) recordCommitted(membership directory.Membership) {
	if membership.Generation > c.committed.Generation {
		c.committed = membership
	}
}

// observeMembership handles a committed membership that did not come from the log of this replica.
func (c *membershipChanges) observeMembership(membership directory.Membership) {
	g := c.group
	if g.isDeleted() || membership.Generation <= g.membership.Load().Generation {
		return
	}
	c.recordCommitted(membership)
	g.fence.observeMembership(membership)
	g.removal.cancelIfSuperseded()
	isRemoved := membership.HasRemoved(g.replicaID)
	g.drainUntilApplyPauses()
	if g.IsAdmitted() && !g.IsLeader() && (g.getRole() == roleLeaderless || isRemoved) {
		c.commitMembership(membership)
	}
	if isRemoved {
		g.removal.recordRemoval(&membership)
		g.removal.deleteReplica()
	}
}

// commitMembership commits and applies the log through the entry of membership, if the log
// has it. A leader proposes a generation at most once in its term, so an entry with the term and the generation
// of membership is the committed one. An entry of another term may have been overwritten on the other replicas.
func (c *membershipChanges) commitMembership(membership directory.Membership) {
	g := c.group
	for _, entry := range g.listEntries(g.hardState.Commit+1, g.getLastEntry().index+1) {
		if entry.Type != raftpb.EntryConfChangeV2 || entry.Term != membership.Term {
			continue
		}
		proposed, err := decodeMembershipChange(entry.Data)
		if err == nil && proposed.Generation == membership.Generation {
			// A heartbeat without a sender names no leader.
			g.stepLibrary(&raftpb.Message{Type: raftpb.MsgHeartbeat, Term: g.hardState.Term, Commit: entry.Index})
			g.drainUntilApplyPauses()
			return
		}
	}
}
