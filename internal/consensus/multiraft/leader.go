package multiraft

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/muralto/cutline/internal/model/directory"
)

const (
	groupsPerHeartbeatTick = 512
	// maxLagEntries is how far a replica may lag and count as caught up.
	maxLagEntries = 256
	// A follower is ready while its heartbeat responses say so, at most readyTimeout apart.
	readyTimeout = 750 * time.Millisecond
	// preferredLeaderDelay is how long the preferred leader must be ready before it
	// gets the leadership back.
	preferredLeaderDelay = 3 * time.Second
)

// leaderState is reset with each change of leader.
type leaderState struct {
	readiness         map[directory.ReplicaID]readiness
	isTransferStarted bool
	change            changeState
	// earlierCommits holds the commit index at the last two heartbeats, the older one first.
	earlierCommits [2]uint64
}

// readiness is an interval during which a follower was ready to lead, and what its last
// heartbeat response said.
type readiness struct {
	since, until time.Duration
	respondedAt  time.Duration
	generation   uint32
}

func (g *Group) tickLeader(now time.Duration) {
	membership := g.membership.Load()
	isDraining := g.host.isDraining.Load() || membership.IsJoint() && !slices.Contains(membership.Voters, g.replicaID)
	if g.loop.isStalled || g.machine == nil {
		g.stepDown()
		return
	}
	if g.isHeartbeatDue() {
		g.node.Tick()
		g.markDirty()
		g.announceReplicas()
		g.earlierCommits = [2]uint64{g.earlierCommits[1], g.hardState.Commit}
	} else if !isDraining && !membership.IsJoint() {
		return
	}
	g.changeMembership(now)
	// A follower ignores a transfer while it has a membership change to apply.
	if g.isTransferring() || g.change.isProposed {
		return
	}
	if successor := g.selectSuccessor(membership, isDraining, now); successor != 0 {
		g.node.TransferLeader(uint64(successor))
		g.isTransferStarted = true
		delete(g.readiness, successor)
		g.markDirty()
	}
}

// selectSuccessor returns the voter that should take over the leadership now, or 0. A voter on a slow
// node is selected only if this replica is draining, and no other is ready.
func (g *Group) selectSuccessor(
	membership *directory.Membership, isDraining bool, now time.Duration,
) directory.ReplicaID {
	isLeaving := isDraining || g.isAvoided(g.replicaID)
	var fallback directory.ReplicaID
	for index, voter := range membership.Voters {
		isPreferred := index == 0 && now-g.readiness[voter].since >= preferredLeaderDelay
		isCandidate := (isLeaving || isPreferred) && g.readiness[voter].generation == membership.Generation
		switch {
		case !isCandidate || !g.isCaughtUp(voter, now):
		case !g.isAvoided(voter):
			return voter
		case isDraining:
			fallback = voter
		}
	}
	return fallback
}

// isAvoided reports whether the node of voter is too slow to lead this group.
func (g *Group) isAvoided(voter directory.ReplicaID) bool {
	return g.host.config.Endpoint.IsAvoided(voter.GetNode(), uint64(g.id))
}

// isHeartbeatDue gives the heartbeats of a loop one tick, and so their messages, unless it has
// very many groups.
func (g *Group) isHeartbeatDue() bool {
	return (g.loop.tickCount+uint64(g.id)%uint64(1+len(g.loop.groups)/groupsPerHeartbeatTick))%heartbeatTicks == 0
}

func (g *Group) isTransferring() bool {
	g.isTransferStarted = g.isTransferStarted && g.node.BasicStatus().LeadTransferee != raft.None
	return g.isTransferStarted
}

// stepDown gives up the leadership. The library has no call for that, so it is
// told that the followers were silent for two CheckQuorum periods.
func (g *Group) stepDown() {
	for range 2 {
		// The library accepts a local message only from a local source, and cannot fail on this one.
		_ = g.node.Step(raftpb.Message{Type: raftpb.MsgCheckQuorum, From: raft.LocalApplyThread})
	}
	g.drainRaft()
	g.markDirty()
}

// recordHeartbeatResponse records the readiness of a follower, which sets Reject
// in its response if it is not ready to lead.
func (g *Group) recordHeartbeatResponse(m *raftpb.Message, now time.Duration) {
	follower := directory.ReplicaID(m.From)
	if !g.IsLeader() || !g.membership.Load().Contains(follower) {
		return
	}
	if g.readiness == nil {
		g.readiness = make(map[directory.ReplicaID]readiness)
	}
	interval := g.readiness[follower]
	if now >= interval.until {
		interval.since = now
	}
	interval.until, interval.respondedAt, interval.generation = now+readyTimeout, now, uint32(m.Index)
	if m.Reject {
		interval.until = now
	}
	g.readiness[follower] = interval
}

// isCaughtUp reports whether follower has a Machine and nearly the whole log.
func (g *Group) isCaughtUp(follower directory.ReplicaID, now time.Duration) (isCaughtUp bool) {
	if now >= g.readiness[follower].until || !g.isLive(follower) {
		return false
	}
	g.visitFollowers(func(replica directory.ReplicaID, progress *tracker.Progress) {
		if replica == follower {
			// A learner in another region always lacks the entries of one round trip.
			isCaughtUp = progress.State == tracker.StateReplicate && (progress.Match+maxLagEntries >= g.hardState.Commit ||
				g.earlierCommits[0] != 0 && progress.Match >= g.earlierCommits[0] && !g.host.config.Endpoint.IsRegional(replica.GetNode()))
		}
	})
	return isCaughtUp
}

func (g *Group) visitFollowers(visit func(directory.ReplicaID, *tracker.Progress)) {
	g.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id != uint64(g.replicaID) {
			visit(directory.ReplicaID(id), &progress)
		}
	})
}

// announceReplicas makes the node of a new learner create it, and the node of a
// voter notice if it has lost it.
func (g *Group) announceReplicas() {
	g.visitFollowers(func(replica directory.ReplicaID, progress *tracker.Progress) {
		if progress.Match == 0 && progress.IsLearner {
			g.sendMessage(replica, kindExpectLearner, raftpb.Message{Context: g.GetMembership().AppendTo(nil)})
		} else if progress.Match == 0 {
			g.sendMessage(replica, kindExpectVoter, raftpb.Message{Context: g.GetMembership().AppendTo(nil)})
		}
	})
}

// reportUnreachable stops the flow of entries to the replica on node until it responds.
func (g *Group) reportUnreachable(node directory.NodeID) {
	replicas := g.membership.Load().ListReplicas()
	if index := slices.IndexFunc(replicas, func(replica directory.ReplicaID) bool { return replica.GetNode() == node }); index >= 0 {
		g.node.ReportUnreachable(uint64(replicas[index]))
	}
}

// offerCheckpoint tells a follower that is behind the log to fetch a checkpoint.
// The leader keeps no state for the transfer: it probes the follower after each
// heartbeat, and repeats the offer until a probe succeeds.
func (g *Group) offerCheckpoint(m *raftpb.Message) {
	metadata := m.Snapshot.Metadata
	offer := raftpb.Message{Term: m.Term, Index: metadata.Index, LogTerm: metadata.Term}
	g.sendMessage(directory.ReplicaID(m.To), kindCheckpointOffer, offer)
	g.node.ReportSnapshot(m.To, raft.SnapshotFinish)
}
