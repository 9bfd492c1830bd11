package multiraft

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/muralto/cutline/internal/model/directory"
)

const (
	groupsPerHeartbeatTick = 512
	// A follower is ready while its heartbeat replies say so, at most readyTimeout apart.
	readyTimeout = 750 * time.Millisecond
	// preferredLeaderDelay is how long the preferred leader must be ready before it
	// gets the leadership back.
	preferredLeaderDelay = 3 * time.Second
	// shedDuration is how long a replica that has shed its leadership declines to get it back.
	shedDuration = time.Minute
)

// leadership sends the heartbeats of a leader, tracks the readiness of its followers, and transfers the
// leadership. All but shedUntil is reset with each change of the leader or of the term.
type leadership struct {
	group *Group

	readiness map[directory.ReplicaID]readiness
	// firstReplyAt is when readiness got its first entry.
	firstReplyAt      time.Duration
	isTransferStarted bool
	lastHeartbeat     heartbeatState
	// earlierCommits holds the commit index at each of the last heartbeats, the newest first.
	earlierCommits [maxLagHeartbeats]uint64
	// lags holds the voters that were not caught up at the last heartbeat.
	lags map[directory.ReplicaID]lag
	// shedUntil is shedDuration after the last transfer by shedLeadership, or 0.
	shedUntil time.Duration
}

// readiness is an interval during which a follower was ready to lead, and what its last
// heartbeat reply said.
type readiness struct {
	since, until time.Duration
	respondedAt  time.Duration
	generation   uint32
	isCongested  bool
	// connectedAt is the time of the last reply without heartbeatReply.lacksQuorum.
	connectedAt time.Duration
	gap         HistoryGap
}

// handleTick runs on the leader.
func (l *leadership) handleTick(now time.Duration) {
	g := l.group
	if g.loop.isStalled || g.machine == nil {
		l.stepDown()
		return
	}
	membership := g.membership.Load()
	isOutgoing := membership.IsJoint() && !slices.Contains(membership.Voters, g.replicaID)
	isDraining := g.host.isDraining.Load() || isOutgoing
	if l.isHeartbeatDue(now) {
		l.sendHeartbeats(now)
	} else if !isDraining && !membership.IsJoint() && !g.isAvoided(g.replicaID) {
		return
	}
	g.changes.proposeNextStep(now)
	// A follower ignores a transfer while it has a membership change to apply.
	if l.isTransferring() || g.changes.isProposed.Load() {
		return
	}
	if successor := l.selectSuccessor(membership, isDraining, now); successor != 0 {
		l.startTransfer(successor)
	}
}

func (l *leadership) startTransfer(successor directory.ReplicaID) {
	l.group.node.TransferLeader(uint64(successor))
	l.isTransferStarted = true
	l.forgetFollower(successor)
	l.group.markDirty()
}

// shedLeadership starts a transfer because the link to lagging is too slow, and reports whether one is running. The
// successor must have no backlog itself, so nothing moves if lagging is slow for every leader.
func (l *leadership) shedLeadership(lagging directory.ReplicaID, now time.Duration) bool {
	g := l.group
	if l.isTransferring() {
		return true
	}
	if g.spansRegions.Load() || g.changes.isProposed.Load() {
		return false
	}
	for _, voter := range g.membership.Load().Voters {
		if l.canSucceed(voter, now) && !l.readiness[voter].isCongested && !g.isAvoided(voter) {
			g.logger.Info("transferring the leadership, because a link is too slow", "peer", lagging.GetNode())
			g.host.shedCount.Add(1)
			l.shedUntil = now + shedDuration
			l.startTransfer(voter)
			return true
		}
	}
	return false
}

// isCongested reports whether this replica should lead only if another one cannot.
func (l *leadership) isCongested(now time.Duration) bool {
	g := l.group
	if g.isVoter.Load() && g.HasFailingCheckpoints() {
		return true
	}
	return now < max(l.shedUntil, g.loop.links.congestedUntil) || g.host.config.Endpoint.GetReturnPenalty().CoversKey(uint64(g.id))
}

// canSucceed reports whether a transfer to voter would finish at once.
func (l *leadership) canSucceed(voter directory.ReplicaID, now time.Duration) bool {
	g := l.group
	hasMembership := l.readiness[voter].generation == g.membership.Load().Generation
	return hasMembership && l.isCaughtUp(voter, now) && !g.replication.isLagging(voter)
}

// selectSuccessor returns the voter that should take over the leadership now, or 0. A voter on a slow
// node is selected only if this replica is draining or has no cluster time, and no other is ready.
func (l *leadership) selectSuccessor(
	membership *directory.Membership, isDraining bool, now time.Duration,
) directory.ReplicaID {
	g := l.group
	needsSuccessor := isDraining || !g.hasClusterTime()
	isLeaving := needsSuccessor || g.isAvoided(g.replicaID)
	var congested, avoided directory.ReplicaID
	for index, voter := range membership.Voters {
		known := l.readiness[voter]
		hasPriority := index == 0 || l.returnsToFirstRegion(membership, voter)
		isPreferred := hasPriority && now-known.since >= preferredLeaderDelay && !known.isCongested
		switch {
		case !isLeaving && !isPreferred || !l.canSucceed(voter, now):
		case !g.isAvoided(voter) && !known.isCongested:
			return voter
		case !g.isAvoided(voter):
			congested = cmp.Or(congested, voter)
		case needsSuccessor:
			avoided = voter
		}
	}
	return cmp.Or(congested, avoided)
}

// returnsToFirstRegion reports whether voter, unlike this replica, is in the region of a cell's preferred leader.
func (l *leadership) returnsToFirstRegion(membership *directory.Membership, voter directory.ReplicaID) bool {
	g, preferred := l.group, membership.Voters[0]
	if !g.SpansRegions() || g.options.SpansRegions {
		return false
	}
	endpoint := g.host.config.Endpoint
	return !endpoint.IsRegional(preferred.GetNode()) && !endpoint.SpansRegions([]directory.ReplicaID{preferred, voter})
}

func (l *leadership) isTransferring() bool {
	l.isTransferStarted = l.isTransferStarted && l.group.node.BasicStatus().LeadTransferee != raft.None
	return l.isTransferStarted
}

// stepDown gives up the leadership. The library has no call for that, so it is
// told that the followers were silent for two CheckQuorum periods.
func (l *leadership) stepDown() {
	for range 2 {
		// The library accepts a local message only from a local source.
		l.group.stepLibrary(&raftpb.Message{Type: raftpb.MsgCheckQuorum, From: raft.LocalApplyThread})
	}
	l.group.drainUntilApplyPauses()
}

func (l *leadership) recordReadiness(follower directory.ReplicaID, reply heartbeatReply, now time.Duration) {
	if !l.group.IsLeader() || !l.group.membership.Load().Contains(follower) {
		return
	}
	if l.readiness == nil {
		l.readiness = make(map[directory.ReplicaID]readiness)
		l.firstReplyAt = now
	}
	interval := l.readiness[follower]
	if now >= interval.until {
		interval.since = now
	}
	interval.until = now
	if reply.isReadyToLead {
		interval.until += readyTimeout
		if l.lastHeartbeat.isSparse {
			interval.until += sparseHeartbeatDelay
		}
	}
	interval.respondedAt = now
	if !reply.lacksQuorum {
		interval.connectedAt = now
	}
	interval.generation = reply.generation
	interval.isCongested = reply.isCongested
	interval.gap = reply.gap
	l.readiness[follower] = interval
}

// getLastReplyTime returns when follower last answered a heartbeat of this leader without lacksQuorum, or 0.
func (l *leadership) getLastReplyTime(follower directory.ReplicaID) time.Duration {
	return l.readiness[follower].connectedAt
}

func (l *leadership) forgetFollower(follower directory.ReplicaID) { delete(l.readiness, follower) }

func (l *leadership) visitFollowers(visit func(directory.ReplicaID, *tracker.Progress)) {
	l.group.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id != uint64(l.group.replicaID) {
			visit(directory.ReplicaID(id), &progress)
		}
	})
}

// announceReplicas makes the node of a new learner create it, and the node of a
// voter notice if it has lost it.
func (l *leadership) announceReplicas() {
	g := l.group
	l.visitFollowers(func(replica directory.ReplicaID, progress *tracker.Progress) {
		if progress.Match == 0 {
			g.sendControl(replica, replicaAnnouncement{isLearner: progress.IsLearner, membership: g.GetMembership()})
		}
	})
}

// reportUnreachable stops the flow of entries to the replica on node until it responds, and cancels a transfer to it.
func (l *leadership) reportUnreachable(node directory.NodeID) {
	// A transfer refuses proposals until the library's timeout. One to the leader itself ends it.
	if l.isTransferring() && directory.ReplicaID(l.group.node.BasicStatus().LeadTransferee).GetNode() == node {
		l.group.node.TransferLeader(uint64(l.group.replicaID))
	}
	for _, replica := range l.group.membership.Load().ListReplicas() {
		if replica.GetNode() == node {
			l.group.replication.reportUnreachable(replica)
		}
	}
}

// offerCheckpoint replaces snapshot, a MsgSnap, with a request that the follower fetch a checkpoint.
// The leader keeps no state for the transfer: it probes the follower after each
// heartbeat, and repeats the offer until a probe succeeds.
func (l *leadership) offerCheckpoint(snapshot *raftpb.Message) {
	metadata := snapshot.Snapshot.Metadata
	offer := checkpointOffer{term: snapshot.Term, entry: entryID{term: metadata.Term, index: metadata.Index}}
	l.group.sendControl(directory.ReplicaID(snapshot.To), offer)
	l.recordCopy(directory.ReplicaID(snapshot.To))
	l.group.node.ReportSnapshot(snapshot.To, raft.SnapshotFinish)
}
