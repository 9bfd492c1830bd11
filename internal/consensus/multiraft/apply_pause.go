package multiraft

import "time"

// flushWaitTimeout bounds how long a leader, a removal or a new epoch waits for one checkpoint.
const flushWaitTimeout = 10 * time.Second

// PausableMachine is a Machine whose entries produce state that stays in memory until a checkpoint. That state can be
// thousands of times as large as the entries, so the limits on the log do not bound it.
type PausableMachine interface {
	// HasFlushBacklog reports whether apply should wait for a checkpoint. It implies NeedsCheckpoint. It may run
	// on any goroutine, while no other method runs.
	HasFlushBacklog() bool
	// HasBacklogAboveBudget reports whether that state exceeds its share of the memory budget of the node by more
	// than allowanceBytes. It implies HasFlushBacklog, and may run wherever that does.
	HasBacklogAboveBudget(allowanceBytes int) bool
	// CancelPrefetch drops the entries that Prefetch has announced on this loop, and that are unapplied. The next
	// batch would otherwise read the state of a paused Machine while a worker of parallelApplier changes it.
	CancelPrefetch()
}

// newLeaderMachine pauses only at the memory budget, because the group serves nothing during the pause. It may exceed
// the budget by logBytes, the size of the entries that the replica has accepted since its checkpoint. So only state
// that is larger than its entries delays a failover.
type newLeaderMachine struct {
	PausableMachine
	logBytes int
}

func (m newLeaderMachine) HasFlushBacklog() bool { return m.HasBacklogAboveBudget(m.logBytes) }

// flushWait tracks whether checkpoints end the pauses of apply. A successful checkpoint resets it.
type flushWait struct {
	// deadline is 0 while apply is not paused.
	deadline time.Duration
	// hasFailed is set once a checkpoint has failed, or a pause has lasted until deadline.
	hasFailed bool
}

func (w *flushWait) handleTick(isPaused bool, now time.Duration) {
	switch {
	case !isPaused:
		w.deadline = 0
	case w.deadline == 0:
		w.deadline = now + flushWaitTimeout
	case now >= w.deadline:
		w.hasFailed = true
	}
}

// drainBacklog is drainUntilApplyPauses for a step that needs all committed entries applied, and reports whether they
// are. The caller repeats it. It ignores the flush backlog once the flushWait has failed, because a removal frees a
// full disk, and a recovery has no other source.
func (g *Group) drainBacklog() bool {
	if g.truncation.flushWait.hasFailed {
		g.drainRaft()
	} else {
		g.drainUntilApplyPauses()
	}
	return !g.hasUnappliedEntries()
}

// getPausableMachine returns nil if apply must not pause. A leader pauses only for the entries of earlier terms, and
// then refuses proposals instead. It serves reads even while its checkpoints fail.
func (g *Group) getPausableMachine() PausableMachine {
	if g.isApplyForced || g.IsLeader() && (g.applied.term == g.hardState.Term || g.truncation.flushWait.hasFailed) {
		return nil
	}
	pausable, isPausable := g.machine.(PausableMachine)
	if isPausable && g.IsLeader() {
		return newLeaderMachine{pausable, g.truncation.appendedBytes + g.truncation.loadedBytes}
	}
	return pausable
}

func hasFlushBacklog(machine PausableMachine) bool {
	return machine != nil && machine.HasFlushBacklog()
}
