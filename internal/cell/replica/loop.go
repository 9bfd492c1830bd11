package replica

import (
	"sync"
	"time"

	"golang.org/x/sys/cpu"

	"github.com/muralto/cutline/internal/cell"
	"github.com/muralto/cutline/internal/platform/clock"
	"github.com/muralto/cutline/internal/platform/cpucache"
	"github.com/muralto/cutline/internal/platform/executor"
	"github.com/muralto/cutline/internal/storage/table"
)

// maxInboxAttempts bounds the reads, and the writes, that wait for one event loop.
const maxInboxAttempts = 1 << 16

// routedAttempt is an Attempt and the replica that serves it.
type routedAttempt struct {
	Attempt
	target *replica
}

// eventLoop holds what the replicas on one executor share.
type eventLoop struct {
	executor      executor.Executor
	clock         clock.Clock
	reads, writes inbox

	// The remaining fields belong to executor.
	reader      *Reader
	entryBuffer []byte
	results     cell.ResultBuffer
	prefetcher  table.Prefetcher
}

// inbox holds the attempts of one kind that wait for an event loop.
type inbox struct {
	loop      *eventLoop
	isWrite   bool
	drainTask func()

	// mutex guards the fields up to the padding. While attempts is not empty, drainTask is posted.
	mutex       sync.Mutex
	attempts    []routedAttempt
	isScheduled bool
	// dueAt is the earliest time of the next batch.
	dueAt time.Duration
	_     cpu.CacheLinePad

	spare []routedAttempt
	pacer pacer
}

func newEventLoop(loopExecutor executor.Executor, manager *Manager) *eventLoop {
	l := &eventLoop{executor: loopExecutor, clock: manager.config.Clock, reader: manager.NewReader(loopExecutor, nil)}
	l.reads.loop, l.reads.drainTask, l.reads.pacer.pacing = l, l.reads.drainAttempts, manager.config.ReadPacing
	l.writes.loop, l.writes.drainTask, l.writes.pacer.pacing, l.writes.isWrite = l, l.writes.drainAttempts, manager.config.WritePacing, true
	l.writes.pacer.getMinInterval = manager.config.GetWriteInterval
	return l
}

// target is where an attempt goes; it is zero if the attempt is refused.
type target struct {
	replica *replica
	inbox   *inbox
}

// enqueueAttempts adds the attempts whose targets have this inbox.
func (i *inbox) enqueueAttempts(attempts []Attempt, targets []target) {
	var refused []Attempt
	isLocked := false
	for index, target := range targets {
		if target.inbox != i {
			continue
		}
		if !isLocked {
			i.mutex.Lock()
			isLocked = true
		}
		if len(i.attempts) < maxInboxAttempts {
			i.attempts = append(i.attempts, routedAttempt{Attempt: attempts[index], target: target.replica})
		} else {
			refused = append(refused, attempts[index])
		}
	}
	if !isLocked {
		return
	}
	wasScheduled, dueAt := i.isScheduled, i.dueAt
	i.isScheduled = true
	i.mutex.Unlock()
	if !wasScheduled {
		i.scheduleDrain(dueAt - i.loop.clock.GetElapsed())
	}
	if len(refused) > 0 {
		failAttempts(refused, newOverloadedError("%d requests are waiting for the event loop", maxInboxAttempts))
	}
}

func (i *inbox) scheduleDrain(delay time.Duration) {
	if delay > 0 {
		i.loop.executor.PostAfter(delay, i.drainTask)
	} else {
		i.loop.executor.Post(i.drainTask)
	}
}

// drainAttempts passes the waiting attempts to their replicas.
func (i *inbox) drainAttempts() {
	now := i.loop.clock.GetElapsed()
	clusterTime, isValid := i.loop.clock.GetClusterTime()
	if !isValid {
		clusterTime = 0
	}
	i.mutex.Lock()
	batch := i.attempts
	i.attempts, i.isScheduled, i.dueAt = i.spare, false, now+i.pacer.recordBatch(now, len(batch))
	i.mutex.Unlock()
	for index := range batch {
		cpucache.PrefetchValue(batch[index].Operation)
	}
	for index := range batch {
		switch routed := &batch[index]; {
		case routed.target.isClosed.Load():
			routed.finishWithError(routed.target.newClosedError())
		case i.isWrite && routed.isExpired(clusterTime):
			routed.finishWithError(newDeadlineError(routed.Operation.Deadline, clusterTime))
		case i.isWrite:
			cpucache.PrefetchSlice(routed.Operation.Key, cpucache.LineBytes)
			cpucache.PrefetchSlice(routed.Operation.Value, 8*cpucache.LineBytes)
			routed.target.acceptWrite(&routed.Attempt)
		default:
			i.loop.reader.AcceptRead(&routed.Attempt)
		}
	}
	i.loop.reader.ConfirmReads()
	clear(batch)
	i.spare = batch[:0]
}
