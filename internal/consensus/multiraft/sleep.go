package multiraft

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// A group with nothing pending sleeps: the loop skips its ticks. It keeps its heartbeats, so
// CheckQuorum, the repair of a lagging follower and the planning of changes are those of any group.
// Each message other than a quiet heartbeat, and each proposal and request of the host, wakes it.
//
// A group with sparse heartbeats also sleeps through the replication of its advance entries. Its Machine
// requests a flush after any other entry.

// maxSleep bounds the cost of a missed wake-up. It is above the interval of advance entries, which wake a cell anyway.
const maxSleep = time.Second + 2*tickInterval

// IdleMachine is a Machine that can do without ticks.
type IdleMachine interface {
	// GetIdleDeadline follows each Tick. It returns the elapsed time before which no further Tick
	// is needed, unless the leader changes or a flush is requested. The Machine requests one if an entry ends that time.
	GetIdleDeadline(now time.Duration) time.Duration
}

// sleepState holds what each tick reads of a sleeping group.
type sleepState struct {
	// wakeAt is the elapsed time before which the group needs no tick.
	wakeAt time.Duration
	// A sleeping leader sends no heartbeat before heartbeatCheckAt.
	heartbeatCheckAt time.Duration
	// isMachineIdle is set if the Machine needed no further tick after the last one at which the group was settled.
	isMachineIdle bool
}

// scheduleSleep follows each tick.
func (g *Group) scheduleSleep(now time.Duration) {
	g.wakeAt = 0
	idle, canBeIdle := g.machine.(IdleMachine)
	if !canBeIdle || !g.isSettled() {
		return
	}
	g.wakeAt = min(idle.GetIdleDeadline(now), now+maxSleep)
	g.isMachineIdle = g.wakeAt > now
	g.heartbeatCheckAt = 0
	if !g.IsLeader() {
		g.wakeAt = min(g.wakeAt, g.election.getLeaderDeadline())
	} else if last := &g.leadership.lastHeartbeat; last.isSparse {
		g.heartbeatCheckAt = last.sentAt + sparseReplyTimeout
	}
}

// isSettled reports whether no part of the group has work for the next tick.
func (g *Group) isSettled() bool {
	membership := g.membership.Load()
	isChanging := membership.IsChanging() || membership.IsJoint() || g.removal.removedBy != nil
	hasStorageWork := g.recovery.isPending() || g.truncation.isCheckpointRequested || g.splits.isPending()
	hasOutput := g.isDirty && !g.canSleepWhileDirty()
	return !hasOutput && g.getRole() != roleLeaderless && g.IsRecovered() && !isChanging && !hasStorageWork && !g.hasUnappliedEntries()
}

// canSleepWhileDirty reports whether the pending output of the group is only that of the steady state, and needs no tick.
func (g *Group) canSleepWhileDirty() bool {
	return g.allowsSparseHeartbeats() && !g.isFlushRequested && g.node.IsSteady()
}

// isWokenBy is false for a message that needs a tick only if it marks the group as dirty.
func (g *Group) isWokenBy(m *message) bool {
	if m.kind == kindHeartbeat || m.kind == kindHeartbeatReply {
		return false
	}
	isReplication := m.Type == raftpb.MsgApp || m.Type == raftpb.MsgAppResp || m.kind == kindSyncNotice
	return !isReplication || !g.allowsSparseHeartbeats()
}

// canSkipTick also keeps the node of the leader monitored, as the tick of a follower does.
func (g *Group) canSkipTick(now time.Duration) bool {
	if now >= g.wakeAt || g.loop.isStalled || g.host.isDraining.Load() {
		return false
	}
	return g.IsLeader() || g.isLive(g.leader)
}

// IsSleeping reports whether the replica skips ticks. Its loop must be idle, as in a simulation.
func (g *Group) IsSleeping() bool { return g.loop.getNow() < g.wakeAt }
