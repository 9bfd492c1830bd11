package multiraft

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// The root appends 200 entries a second, and its leader would wake for each message, timer and
// fsync of each. The host therefore holds the output that nothing waits for (journal/wake-ups.md).
// To Raft that is only a slower network or disk.

const (
	// An append of the leader is held for a part of the round trip to its nearest voter. Less than
	// minAppendDelay would hardly let two entries share an fsync.
	minAppendDelay, maxAppendDelay = 10 * time.Millisecond, 40 * time.Millisecond
)

// PeriodicMachine is a Machine that proposes on a timer.
type PeriodicMachine interface {
	// IsFlushScheduled reports that a call of Group.RequestFlush follows within a few milliseconds.
	IsFlushScheduled() bool
}

type heldOutput struct {
	// heldOutboxes have commit notices that wait for the next Machine.Flush.
	heldOutboxes []*outbox
	// heldAcknowledgement is the newest MsgAppResp of a learner, until the next tick, or nil.
	heldAcknowledgement *raftpb.Message
}

// isFlushScheduled reports whether output can be held, because a flush follows without a timer of the host.
func (g *Group) isFlushScheduled() bool {
	if !g.options.HoldsOutput {
		return false
	}
	periodic, isPeriodic := g.machine.(PeriodicMachine)
	return isPeriodic && periodic.IsFlushScheduled()
}

// sendCommitNotice sends m, a MsgApp that carries only a new commit index.
func (g *Group) sendCommitNotice(m *raftpb.Message) {
	if !g.isFlushScheduled() {
		g.loop.sendMessage(g.id, kindCommitNotice, m)
		return
	}
	pending := g.loop.addToOutbox(g.id, kindCommitNotice, m)
	if !slices.Contains(g.heldOutboxes, pending) {
		g.heldOutboxes = append(g.heldOutboxes, pending)
	}
}

// releaseCommitNotices makes the running flush send the held notices.
func (g *Group) releaseCommitNotices() {
	for _, pending := range g.heldOutboxes {
		pending.isUrgent = len(pending.buffer) > 0
	}
	g.heldOutboxes = g.heldOutboxes[:0]
}

// holdAcknowledgement reports whether the next tick sends m, which accepts entries.
func (g *Group) holdAcknowledgement(m *raftpb.Message) bool {
	if !g.options.HoldsOutput || g.isVoter.Load() {
		return false
	}
	held := *m
	g.heldAcknowledgement = &held
	return true
}

func (g *Group) releaseAcknowledgement() {
	if g.heldAcknowledgement != nil {
		g.loop.sendMessage(g.id, kindRaft, g.heldAcknowledgement)
		g.heldAcknowledgement = nil
	}
}

// holdAppend lets the last write of the loop's batch wait for further ones, if this replica is
// the root leader and its voters are far away. The write is durable before any of them replies.
func (g *Group) holdAppend() {
	if !g.isFlushScheduled() || !g.IsLeader() {
		return
	}
	delay, voters := maxAppendDelay, g.membership.Load().ListVoters()
	for _, voter := range voters {
		if voter != g.replicaID {
			delay = min(delay, g.host.config.Endpoint.GetRoundTrip(voter.GetNode())/2)
		}
	}
	if delay < minAppendDelay || len(voters) == 1 {
		return
	}
	batch := g.loop.batch
	if batch.heldWriteCount == 0 {
		batch.heldUntil = g.loop.getNow() + delay
	}
	batch.heldWriteCount++
}
