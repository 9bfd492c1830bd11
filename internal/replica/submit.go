package replica

import (
	"slices"
	"sync"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell"
	"github.com/muralto/cutline/internal/clock"
	"github.com/muralto/cutline/internal/cpucache"
	"github.com/muralto/cutline/internal/directory"
	"github.com/muralto/cutline/internal/executor"
	"github.com/muralto/cutline/internal/table"
)

// maxInboxAttempts bounds the attempts that wait for one event loop.
const maxInboxAttempts = 1 << 16

// Attempt is one try of an operation on the local replica of a cell.
type Attempt struct {
	Cell directory.GroupID
	// Operation is validated and immutable. A write has a RequestId and a Deadline.
	Operation *cutlinev1.Operation
	// Done runs exactly once, on any goroutine and possibly inline, within about 2 s.
	// The result is valid only during the call, which may set its fields.
	//
	// UNAVAILABLE, OVERLOADED and NO_SPACE guarantee that this attempt never takes
	// effect. OUTCOME_UNKNOWN means that the write was proposed, and then leadership
	// changed, the attempt timed out or its deadline had passed. All other results
	// are final.
	//
	// A list covers the part of [key, end) that the cell owns. NextKey is where to
	// continue, and is empty if [key, end) is exhausted.
	Done interface {
		FinishAttempt(result *cutlinev1.Result)
		// Prefetch may precede FinishAttempt, and loads what that needs into the CPU cache.
		Prefetch()
	}
}

func (a *Attempt) finishWithError(err *cutlinev1.Error) {
	a.Done.FinishAttempt(&cutlinev1.Result{Error: err})
}

func (a *Attempt) getRequestBytes() int {
	return len(a.Operation.Key) + len(a.Operation.Value) + len(a.Operation.End)
}

// failAttempts finishes each attempt with its own copy of err.
func failAttempts(attempts []Attempt, err *cutlinev1.Error) {
	for index := range attempts {
		attempts[index].finishWithError(cloneError(err))
	}
}

// routedAttempt is an Attempt and the replica that serves it.
type routedAttempt struct {
	Attempt
	target *replica
}

// eventLoop holds what the replicas on one executor share.
type eventLoop struct {
	executor executor.Executor
	// The tasks are bound once, so that posting them does not allocate.
	drainTask, releaseTask, evaluateTask func()

	// inbox is guarded by mutex. While it is not empty, drainTask is posted.
	mutex sync.Mutex
	inbox []routedAttempt
	// drainAt is the earliest time of the next drainTask.
	drainAt time.Duration

	clock      clock.Clock
	pacer      pacer
	spareInbox []routedAttempt
	// heldWrites wait for releaseAt.
	heldWrites         []routedAttempt
	releaseAt          time.Duration
	isReleaseScheduled bool
	// While confirmedReads is not empty, evaluateTask is posted.
	confirmedReads []routedAttempt
	entryBuffer    []byte
	results        cell.ResultBuffer
	prefetcher     table.Prefetcher
}

func newEventLoop(loopExecutor executor.Executor, config *Config) *eventLoop {
	loop := &eventLoop{executor: loopExecutor, clock: config.Clock, pacer: pacer{pacing: config.Pacing}}
	loop.drainTask, loop.releaseTask, loop.evaluateTask = loop.drainInbox, loop.releaseOverdueWrites, loop.evaluateReads
	return loop
}

// Submit starts attempts, with at most one task per event loop. It does not retain
// the slice.
func (m *Manager) Submit(attempts []Attempt) {
	current := m.registry.Load()
	var buffer [128]*replica
	for chunk := range slices.Chunk(attempts, len(buffer)) {
		targets := buffer[:len(chunk)]
		for index := range chunk {
			var err *cutlinev1.Error
			if targets[index], err = current.findReplica(chunk[index].Cell); err != nil {
				chunk[index].finishWithError(err)
			}
		}
		for _, loop := range current.loops {
			loop.enqueueAttempts(chunk, targets)
		}
	}
}

// enqueueAttempts adds to the inbox the attempts whose targets run on l.
func (l *eventLoop) enqueueAttempts(attempts []Attempt, targets []*replica) {
	var refused []Attempt
	var isLocked, wasEmpty bool
	for index, target := range targets {
		if target == nil || target.loop != l {
			continue
		}
		if !isLocked {
			l.mutex.Lock()
			isLocked, wasEmpty = true, len(l.inbox) == 0
		}
		if len(l.inbox) < maxInboxAttempts {
			l.inbox = append(l.inbox, routedAttempt{Attempt: attempts[index], target: target})
		} else {
			refused = append(refused, attempts[index])
		}
	}
	if !isLocked {
		return
	}
	drainAt := l.drainAt
	l.mutex.Unlock()
	if wasEmpty {
		if delay := drainAt - l.clock.GetElapsed(); delay > 0 {
			l.executor.PostAfter(delay, l.drainTask)
		} else {
			l.executor.Post(l.drainTask)
		}
	}
	if len(refused) > 0 {
		failAttempts(refused, newOverloadedError("%d requests are waiting for the event loop", maxInboxAttempts))
	}
}

func (l *eventLoop) drainInbox() {
	now := l.clock.GetElapsed()
	l.mutex.Lock()
	batch := l.inbox
	pacing := l.pacer.recordBatch(now, len(batch))
	l.inbox, l.drainAt = l.spareInbox, now+pacing.ReadInterval
	l.mutex.Unlock()
	for index := range batch {
		cpucache.PrefetchValue(batch[index].Operation)
	}
	for index := range batch {
		if routed := &batch[index]; routed.Operation.Type.IsWrite() {
			l.heldWrites = append(l.heldWrites, *routed)
		} else if routed.checkOpen() {
			routed.target.acceptRead(&routed.Attempt)
		}
	}
	clear(batch)
	l.spareInbox = batch[:0]

	// Writes join the batch of reads that is nearest to their time.
	if now >= l.releaseAt-pacing.ReadInterval/2 {
		l.releaseAt = now + pacing.WriteInterval
		l.releaseWrites()
	} else if len(l.heldWrites) > 0 && !l.isReleaseScheduled {
		l.isReleaseScheduled = true
		l.executor.PostAfter(l.releaseAt-now+pacing.ReadInterval, l.releaseTask)
	}
}

// releaseOverdueWrites releases the held writes if no further batch has arrived.
func (l *eventLoop) releaseOverdueWrites() {
	if delay := l.releaseAt - l.clock.GetElapsed(); delay > 0 && len(l.heldWrites) > 0 {
		l.executor.PostAfter(delay+l.pacer.pacing.ReadInterval, l.releaseTask)
	} else {
		l.isReleaseScheduled = false
		l.releaseWrites()
	}
}

func (l *eventLoop) releaseWrites() {
	for index := range l.heldWrites {
		operation := l.heldWrites[index].Operation
		cpucache.PrefetchSlice(operation.Key, cpucache.LineBytes)
		cpucache.PrefetchSlice(operation.Value, 8*cpucache.LineBytes)
	}
	for index := range l.heldWrites {
		if routed := &l.heldWrites[index]; routed.checkOpen() {
			routed.target.acceptWrite(&routed.Attempt)
		}
	}
	clear(l.heldWrites)
	l.heldWrites = l.heldWrites[:0]
}

// checkOpen fails the attempt and returns false if its replica is closed.
func (a *routedAttempt) checkOpen() bool {
	isClosed := a.target.isClosed.Load()
	if isClosed {
		a.finishWithError(a.target.newClosedError())
	}
	return !isClosed
}

// queueUsage measures the attempts of one kind that a cell has accepted and not yet
// finished.
type queueUsage struct {
	attemptCount, byteCount int
}

// The limits of each queueUsage. Each holds at least one full batch of a client.
const (
	maxWaitingAttempts = 4 * cutlinev1.MaxBatchOperations
	maxWaitingBytes    = 8 * cutlinev1.MaxBatchBytes
)

// reserveAttempt counts attempt, or finishes it as OVERLOADED and returns false.
func (u *queueUsage) reserveAttempt(attempt *Attempt, kind string) bool {
	if u.attemptCount >= maxWaitingAttempts || u.byteCount >= maxWaitingBytes {
		attempt.finishWithError(newOverloadedError("cell %d has %d waiting %s of %d bytes", attempt.Cell, u.attemptCount, kind, u.byteCount))
		return false
	}
	u.attemptCount++
	u.byteCount += attempt.getRequestBytes()
	return true
}

func (u *queueUsage) releaseAttempt(attempt *Attempt) {
	u.attemptCount--
	u.byteCount -= attempt.getRequestBytes()
}

// failAttempts releases attempts, and finishes them with err.
func (u *queueUsage) failAttempts(attempts []Attempt, err *cutlinev1.Error) {
	for index := range attempts {
		u.releaseAttempt(&attempts[index])
	}
	failAttempts(attempts, err)
}
