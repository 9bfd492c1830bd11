package replica

import "time"

// An idle cell applies only advance entries. A node may have hundreds of them, so their
// periodic work is rare, or shares its wake-ups (journal/wake-ups.md).

const (
	// idleFlushFactor lengthens the flush interval of a cell that has applied only advance
	// entries since its last checkpoint. A restart replays up to 300 of them.
	idleFlushFactor = 5
	// A cell is idle once it has applied no command for idleDelay.
	idleDelay = 2 * time.Second
	// A node checks about maxIdleMaintenanceCount idle cells for maintenance work in each maintenanceInterval.
	maxIdleMaintenanceCount = 1000
)

type idleState struct {
	// hasNewCommands covers the time since the last tick.
	hasNewCommands bool
	// maySleep is set if the last result of GetIdleDeadline was in the future.
	maySleep bool
	idleAt   time.Duration
	// flushSkipCount is the number of flushes that may still be skipped.
	flushSkipCount int
}

// tickIdle precedes the other work of a tick.
func (r *replica) tickIdle(now time.Duration) {
	if s := &r.idle; s.hasNewCommands {
		s.hasNewCommands, s.idleAt, s.flushSkipCount = false, now+idleDelay, 0
	} else if now >= r.flush.dueAt && s.flushSkipCount > 0 {
		s.flushSkipCount--
		r.flush.dueAt += r.config.FlushInterval
	}
}

// scheduleMaintenance spreads the checks of busy cells, and gives those of idle ones one tick.
func (r *replica) scheduleMaintenance(now time.Duration) {
	if now >= r.idle.idleAt {
		intervalCount := 1 + len(r.manager.registry.Load().byID)/maxIdleMaintenanceCount
		r.maintenance.dueAt = now.Truncate(maintenanceInterval) + time.Duration(intervalCount)*maintenanceInterval
	} else {
		r.maintenance.dueAt = now + maintenanceInterval/2 + time.Duration(r.random.Int64N(int64(maintenanceInterval)))
	}
}

// GetIdleDeadline implements multiraft.IdleMachine. New key groups and the end of a load window
// wait for the next tick, which comes about once a second.
func (r *replica) GetIdleDeadline(now time.Duration) (deadline time.Duration) {
	split := &r.split
	if now >= r.idle.idleAt && r.writes.getOldestWaiter() == nil && len(r.changeReads) == 0 && split.requestedKey == nil && split.prepared == nil && !split.isPurging {
		deadline = min(r.maintenance.dueAt, r.flush.dueAt)
		if r.group.IsLeader() {
			deadline = min(deadline, r.writes.advanceAt, r.getExpiryDeadline(now))
		}
	}
	if r.hasTxnWork() {
		deadline = 0
	}
	r.idle.maySleep = deadline > now
	return deadline
}

// wakeGroup follows a change that needs ticks, and that the group does not see.
func (r *replica) wakeGroup() {
	if r.idle.maySleep {
		r.idle.maySleep = false
		r.group.RequestFlush()
	}
}
