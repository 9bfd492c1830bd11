package executor

import (
	"sync/atomic"
	"time"
)

// Loop is a serial Executor that works in turns. A turn handles the ready descriptors, the due
// timers and the posted tasks, then the tasks of Defer, and last those of DeferOutput. Whatever
// arrives during one turn therefore forms the batch of the next, without a timer.
//
// Post, PostAfter, NewTimer, SetRoundTrip and SetClientCount are safe for concurrent use. Only code that runs on the loop may
// call Defer, DeferOutput, GetFrameInterval and the methods of a Timer.
type Loop interface {
	Executor
	// Defer runs task once, at the end of the current turn. A deferred task may defer further ones.
	Defer(task func())
	// DeferOutput runs task once in the current turn, when no task of Defer remains.
	DeferOutput(task func())
	// NewTimer returns a stopped Timer that runs task on the loop.
	NewTimer(task func()) Timer
	// GetFrameInterval returns the time that should separate the small frames of each socket of traffic. It is 0
	// unless those sockets keep the loop busy, or the network has queues. No result may depend on it.
	GetFrameInterval(traffic Traffic) time.Duration
	// SetRoundTrip gives the loop the typical round trip in its region; see NetworkSpacing.
	SetRoundTrip(roundTrip time.Duration)
	// SetClientCount gives the loop the number of its client sockets that have a request in progress.
	SetClientCount(busyCount int)
}

// Timer runs one task on a Loop after a delay, and can be reused without allocation.
type Timer interface {
	// Reset makes the task run once after delay. It replaces a pending run.
	Reset(delay time.Duration)
	// Stop cancels a pending run.
	Stop()
	// IsSet reports whether a run is pending.
	IsSet() bool
}

// Signal posts one task on demand, without allocation. It is safe for concurrent use.
type Signal struct {
	executor Executor
	run      func()
	isRaised atomic.Bool
}

// NewSignal returns a Signal that runs task on executor.
func NewSignal(executor Executor, task func()) *Signal {
	signal := &Signal{executor: executor}
	signal.run = func() {
		// Clearing the flag after task would lose a Raise that follows the last check within task.
		signal.isRaised.Store(false)
		task()
	}
	return signal
}

// Raise guarantees that a run of the task starts after this call has begun. Calls that precede the
// same run share it.
func (s *Signal) Raise() {
	if !s.isRaised.Load() && s.isRaised.CompareAndSwap(false, true) {
		s.executor.Post(s.run)
	}
}

// TurnEnd holds the deferred tasks of one turn. The real and the simulated Loop both embed it.
type TurnEnd struct {
	deferred, outputs []func()
}

// Defer implements Loop.
func (t *TurnEnd) Defer(task func()) { t.deferred = append(t.deferred, task) }

// DeferOutput implements Loop.
func (t *TurnEnd) DeferOutput(task func()) { t.outputs = append(t.outputs, task) }

// FinishTurn runs the deferred tasks until none remains. Only the Loop itself calls it.
func (t *TurnEnd) FinishTurn() {
	deferredCount, outputCount := 0, 0
	for deferredCount < len(t.deferred) || outputCount < len(t.outputs) {
		if deferredCount < len(t.deferred) {
			t.deferred[deferredCount]()
			deferredCount++
		} else {
			t.outputs[outputCount]()
			outputCount++
		}
	}
	clear(t.deferred)
	clear(t.outputs)
	t.deferred = t.deferred[:0]
	t.outputs = t.outputs[:0]
}
