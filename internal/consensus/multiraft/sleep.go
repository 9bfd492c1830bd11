package multiraft

import "time"

// A group with nothing pending sleeps: the loop skips its ticks. It keeps its heartbeats, so
// CheckQuorum, the repair of a lagging follower and the planning of changes are those of any group.
// Each message other than a quiet heartbeat, and each proposal and request of the host, wakes it.

// maxSleep bounds the cost of a missed wake-up. It is above the interval of advance entries, which wake a cell anyway.
const maxSleep = time.Second + 2*tickInterval

// IdleMachine is a Machine that can do without ticks.
type IdleMachine interface {
	// GetIdleDeadline follows each Tick. It returns the elapsed time before which no further Tick
	// is needed, unless an entry is applied, the leader changes or a flush is requested.
	GetIdleDeadline(now time.Duration) time.Duration
}

// scheduleSleep follows each tick.
func (g *Group) scheduleSleep(now time.Duration) {
	g.wakeAt = 0
	idle, canBeIdle := g.machine.(IdleMachine)
	if !canBeIdle || !g.isSettled() {
		return
	}
	g.wakeAt = min(idle.GetIdleDeadline(now), now+maxSleep)
	if !g.IsLeader() {
		g.wakeAt = min(g.wakeAt, g.election.getLeaderDeadline())
	}
}

// isSettled reports whether no part of the group has work for the next tick.
func (g *Group) isSettled() bool {
	membership := g.membership.Load()
	isChanging := membership.IsChanging() || membership.IsJoint() || g.removal.removedBy != nil
	hasStorageWork := g.recovery.isPending() || g.truncation.isCheckpointRequested || g.splits.isPending()
	return !g.isDirty && g.getRole() != roleLeaderless && g.IsRecovered() && !isChanging && !hasStorageWork && !g.hasUnappliedEntries()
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
