package multiraft

import (
	"errors"
	"time"
)

// flushWaitTimeout bounds how long a leader, a removal or a new epoch waits for one checkpoint.
const flushWaitTimeout = 10 * time.Second

// These are the shares of the memory budget for unflushed state, while checkpoints succeed and after one has failed.
const (
	BacklogBudgetPercent       = 50
	failedBacklogBudgetPercent = 100
)

var errFlushBacklog = errors.New("the unflushed state is at its limit, and a checkpoint has failed or stalled")

// PausableMachine is a Machine whose entries produce state that stays in memory until a checkpoint. That state can be
// thousands of times as large as the entries, so the limits on the log do not bound it.
type PausableMachine interface {
	// HasFlushBacklog reports whether apply should wait for a checkpoint. It implies NeedsCheckpoint. It may run
	// on any goroutine, while no other method runs.
	HasFlushBacklog() bool
	// HasBacklogAboveBudget reports whether that state exceeds percent of the memory budget of the node by more
	// than allowanceBytes. It implies HasFlushBacklog, and may run wherever that does.
	HasBacklogAboveBudget(percent, allowanceBytes int) bool
	// IsRefusingForBacklog reports whether a leader refuses proposals until its next checkpoint. It runs on the loop.
	IsRefusingForBacklog() bool
	// CancelPrefetch drops the entries that Prefetch has announced on this loop, and that are unapplied. The next
	// batch would otherwise read the state of a paused Machine while a worker of parallelApplier changes it.
	CancelPrefetch()
}

// urgentMachine pauses only at budgetPercent of the memory budget, because the group serves nothing during the pause. It
// may exceed that by logBytes, the size of the entries that the replica has accepted since its checkpoint. So only state
// that is larger than its entries delays a failover.
type urgentMachine struct {
	PausableMachine
	budgetPercent, logBytes int
}

func (m urgentMachine) HasFlushBacklog() bool {
	return m.HasBacklogAboveBudget(m.budgetPercent, m.logBytes)
}

// flushWait tracks whether checkpoints end the pauses of apply. A successful checkpoint resets it.
type flushWait struct {
	// deadline is 0 while neither apply nor proposals wait for a checkpoint.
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

// checkFlushWait runs in each tick. A leader that must wait for a failing disk gives its role to another voter.
func (g *Group) checkFlushWait(now time.Duration) {
	pausable, isPausable := g.machine.(PausableMachine)
	// An established leader refuses proposals instead of pausing.
	isWaiting := g.hasUnappliedEntries() && !g.canApply() || isPausable && g.IsLeader() && pausable.IsRefusingForBacklog()
	g.truncation.flushWait.handleTick(isWaiting, now)
	if isWaiting && g.truncation.flushWait.hasFailed {
		g.YieldLeadership(errFlushBacklog)
	}
}

// HasFailingCheckpoints reports whether the last checkpoint has failed. It is safe for concurrent use.
func (g *Group) HasFailingCheckpoints() bool { return g.hasFailingCheckpoints.Load() }

// drainBacklog is drainUntilApplyPauses for a step that needs all committed entries applied, and reports whether they
// are. The caller repeats it. It has the limit of a leader once the flushWait has failed, because a removal frees a
// full disk, and a recovery has no other source.
func (g *Group) drainBacklog() bool {
	g.isDrainingBacklog = true
	g.drainUntilApplyPauses()
	g.isDrainingBacklog = false
	return !g.hasUnappliedEntries()
}

// getPausableMachine returns nil if apply must not pause. A leader pauses only for the entries of earlier terms, and
// then refuses proposals instead. It serves reads even while its checkpoints fail, unless that would exhaust the memory
// of its node.
func (g *Group) getPausableMachine() PausableMachine {
	if g.isApplyForced || g.IsLeader() && g.applied.term == g.hardState.Term {
		return nil
	}
	pausable, isPausable := g.machine.(PausableMachine)
	if !isPausable || !g.IsLeader() && (!g.isDrainingBacklog || !g.truncation.flushWait.hasFailed) {
		return pausable
	}
	urgent := urgentMachine{pausable, BacklogBudgetPercent, g.truncation.appendedBytes + g.truncation.loadedBytes}
	if g.truncation.flushWait.hasFailed {
		urgent.budgetPercent = failedBacklogBudgetPercent
	}
	return urgent
}

func hasFlushBacklog(machine PausableMachine) bool {
	return machine != nil && machine.HasFlushBacklog()
}
