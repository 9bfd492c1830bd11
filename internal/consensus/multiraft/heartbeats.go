package multiraft

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/muralto/cutline/internal/model/directory"
)

// In a quiescent group (raftnode.Node.IsQuiescent) the library would only echo a heartbeat. The host then sends the
// same messages itself, which neither ends the steady state nor wakes a replica (journal/idle-cells.md). Such a
// heartbeat is quiet.
//
// The time of the library stands still for as long as every follower answers. That is safe because no read depends on
// CheckQuorum. The first missing reply returns the group to the library, which also gets the tick that it has missed.
//
// On a loop with many groups, the quiet heartbeats of an idle cell are also sparse: its leader sends none while it
// sleeps, and so one with each advance entry. The followers on such a loop wait sparseHeartbeatDelay longer for their
// leader. Any other follower keeps its timeout, which also exceeds the interval of advance entries.

const (
	heartbeatInterval = heartbeatTicks * tickInterval
	// A sparse heartbeat follows the previous one after heartbeatInterval plus sparseHeartbeatDelay.
	sparseHeartbeatDelay = 750 * time.Millisecond
	// sparseReplyTimeout is how long a sleeping leader waits for the replies to a sparse heartbeat and its advance entry.
	sparseReplyTimeout         = 2 * heartbeatInterval
	defaultMinSparseGroupCount = 256
)

// heartbeatState describes the last heartbeat of a leader.
type heartbeatState struct {
	sentAt  time.Duration
	isQuiet bool
	// isSparse is set if the next heartbeat waits until the leader wakes.
	isSparse bool
}

// isHeartbeatDue gives the heartbeats of a loop one tick, and so their messages, unless it has
// very many groups.
func (l *leadership) isHeartbeatDue(now time.Duration) bool {
	if l.lastHeartbeat.isSparse {
		return now >= l.lastHeartbeat.sentAt+heartbeatInterval
	}
	owner := l.group.loop
	phaseCount := uint64(1 + len(owner.groups)/groupsPerHeartbeatTick)
	return (owner.tickCount+uint64(l.group.id)%phaseCount)%heartbeatTicks == 0
}

// allowsSparseHeartbeats excludes a group across regions, whose followers notice the loss of a node late.
func (g *Group) allowsSparseHeartbeats() bool {
	return g.isMachineIdle && len(g.loop.groups) >= g.host.config.MinSparseGroupCount && !g.SpansRegions()
}

// handleSleepingTick runs on a sleeping leader. A sparse heartbeat is repeated only if a follower may need a repair.
func (l *leadership) handleSleepingTick(now time.Duration) {
	g, last := l.group, &l.lastHeartbeat
	switch {
	case !l.isHeartbeatDue(now):
	case last.isSparse && g.node.IsReplicated() && l.areFollowersReady(last.sentAt, now):
		g.heartbeatCheckAt = g.wakeAt
	default:
		l.handleTick(now)
	}
}

func (l *leadership) sendHeartbeats(now time.Duration) {
	g := l.group
	previous := l.lastHeartbeat
	isQuiescent := g.node.IsQuiescent()
	isAnswered := (isQuiescent || previous.isQuiet) && l.areFollowersReady(previous.sentAt, now)
	l.lastHeartbeat = heartbeatState{sentAt: now, isQuiet: isQuiescent && isAnswered && l.lags == nil}
	isReplicated := isAnswered && l.lags == nil && g.node.IsReplicated()
	l.lastHeartbeat.isSparse = isReplicated && g.allowsSparseHeartbeats()
	l.recordCommit()
	if l.lastHeartbeat.isQuiet {
		for follower := range g.node.IterateFollowers {
			g.sendHeartbeat(directory.ReplicaID(follower), g.hardState.Term, g.hardState.Commit)
		}
		return
	}
	if previous.isQuiet && !isAnswered {
		g.node.Tick()
	}
	g.node.Tick()
	g.markDirty()
	l.announceReplicas()
	l.recordLags(now)
}

// areFollowersReady reports whether every follower has replied since sentAt, and is ready to lead.
func (l *leadership) areFollowersReady(sentAt, now time.Duration) bool {
	membership := l.group.membership.Load()
	for _, members := range [...][]directory.ReplicaID{membership.Voters, membership.Outgoing, membership.Learners} {
		for _, member := range members {
			if member == l.group.replicaID {
				continue
			}
			if known := l.readiness[member]; known.respondedAt < sentAt || now >= known.until {
				return false
			}
		}
	}
	return true
}

func (g *Group) sendHeartbeat(follower directory.ReplicaID, term, commitIndex uint64) {
	needsFollower := g.host.config.NeedsFullFollower
	g.sendControl(follower, heartbeat{
		term: term, commitIndex: commitIndex, replicatedIndex: g.truncation.replicatedIndex,
		isRequired: needsFollower != nil && needsFollower(g, follower),
	})
}

func (g *Group) handleHeartbeat(leader directory.ReplicaID, received heartbeat, now time.Duration) {
	if received.term >= g.hardState.Term {
		g.truncation.replicatedIndex = received.replicatedIndex
		if received.isRequired {
			g.appendPause.recordRequirement(now)
		}
	}
	isCurrent := leader == g.leader && received.term == g.hardState.Term
	if isCurrent && received.commitIndex <= g.hardState.Commit && g.node.IsQuiescent() {
		g.election.recordLeaderContact(received.term, now)
		g.sendHeartbeatReply(leader, received.term, g.election.isReadyForRole())
		return
	}
	g.stepRaft(&raftpb.Message{
		Type: raftpb.MsgHeartbeat, From: uint64(leader), To: uint64(g.replicaID),
		Term: received.term, Commit: received.commitIndex,
	}, now)
}

// sendHeartbeatReply answers a heartbeat of term. Any reply also makes leader probe a replica that lacks entries.
func (g *Group) sendHeartbeatReply(leader directory.ReplicaID, term uint64, isReadyToLead bool) {
	// After joinSilenceTimeout, the leader then selects other nodes.
	if g.recovery.isBlockingSoleVoter() {
		return
	}
	g.sendControl(leader, heartbeatReply{
		term:          term,
		generation:    g.membership.Load().Generation,
		isReadyToLead: isReadyToLead,
		gap:           g.getHistoryGap(),
		isCongested:   g.leadership.isCongested(g.loop.getNow()) || g.recovery.isCopyingSlowly(),
		lacksQuorum:   g.election.isJoiningWithoutQuorum(),
	})
}

func (g *Group) handleHeartbeatReply(follower directory.ReplicaID, reply heartbeatReply, now time.Duration) {
	g.leadership.recordReadiness(follower, reply, now)
	// A tick of the library may have cleared its marks of activity, so the replies to its own heartbeats must reach it.
	// The reply to a sparse heartbeat says nothing about the advance entry that has followed it.
	last := &g.leadership.lastHeartbeat
	if last.isQuiet && reply.term == g.hardState.Term && (last.isSparse || g.node.IsQuiescent()) {
		return
	}
	g.stepRaft(&raftpb.Message{
		Type: raftpb.MsgHeartbeatResp, From: uint64(follower), To: uint64(g.replicaID), Term: reply.term,
	}, now)
}
