package replica

import (
	"math"

	"golang.org/x/sys/cpu"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/consensus/multiraft"
	"github.com/muralto/cutline/internal/platform/cpucache"
	"github.com/muralto/cutline/internal/platform/executor"
)

// maxQueuedWrites bounds the writes of one Writer that wait for one consensus loop.
const maxQueuedWrites = 1 << 16

// Writer passes the writes of one client loop to the consensus loops of their cells, and returns the
// results to that client loop. A write thus changes threads twice, each time in a batch. The methods
// of a Writer must run on its loop.
type Writer struct {
	manager  *Manager
	owner    executor.Executor
	channels []*writeChannel
	// handleOutcomes is an argument of NewWriter.
	handleOutcomes func([]ForwardedOutcome)
	result         cutlinev1.Result
	memory         cpucache.Batch
}

// routedWrite is an Attempt and the replica that serves it.
type routedWrite struct {
	Attempt
	target *replica
}

// writeResult is the result of an Attempt on its way to the Writer.
type writeResult struct {
	done AttemptHandler
	// operation is only prefetched.
	operation *cutlinev1.Operation
	// copied is nil if the result has only a revision and a counter, as that of a successful put does.
	copied            *cutlinev1.Result
	revision, counter int64
}

// prefetchAttempt adds to batch what FinishAttempt needs.
func (r *writeResult) prefetchAttempt(batch *cpucache.Batch) {
	cpucache.AddValue(batch, r.operation)
	if handler, canPrefetch := r.done.(ReadHandler); canPrefetch {
		handler.Prefetch(batch)
	}
}

// writeChannel connects a Writer to one consensus loop.
type writeChannel struct {
	loop     *eventLoop
	writes   *executor.Queue[routedWrite]
	results  *executor.Queue[writeResult]
	forwards *executor.Queue[forwardedWrite]
	outcomes *executor.Queue[ForwardedOutcome]
	_        cpu.CacheLinePad

	// These belong to the Writer.
	unsubmitted         []routedWrite
	unsubmittedForwards []forwardedWrite
	_                   cpu.CacheLinePad

	// These belong to the consensus loop.
	unreturned         []writeResult
	unreturnedOutcomes []ForwardedOutcome
}

// NewWriter returns a Writer that belongs to the serial executor owner. handleOutcomes runs there with the outcomes for
// AwaitForwardedWrite, which it borrows.
func (m *Manager) NewWriter(owner executor.Executor, handleOutcomes func([]ForwardedOutcome)) *Writer {
	return &Writer{manager: m, owner: owner, handleOutcomes: handleOutcomes}
}

// AddWrite adds a write to the next SubmitWrites. attempt.Done runs on the loop of w, possibly
// inline. No replica accesses attempt.Operation afterwards.
func (w *Writer) AddWrite(attempt Attempt) {
	target, refusal := w.manager.registry.Load().findReplica(attempt.Cell)
	if refusal != nil {
		attempt.finishWithError(refusal)
		return
	}
	channel := w.getChannel(target.loop)
	attempt.channel = channel
	channel.unsubmitted = append(channel.unsubmitted, routedWrite{Attempt: attempt, target: target})
}

// SubmitWrites starts the added writes.
func (w *Writer) SubmitWrites() {
	for _, channel := range w.channels {
		if len(channel.unsubmitted) > 0 {
			channel.submitWrites()
		}
		if len(channel.unsubmittedForwards) > 0 {
			channel.submitForwards()
		}
	}
}

func (w *Writer) getChannel(loop *eventLoop) *writeChannel {
	for _, channel := range w.channels {
		if channel.loop == loop {
			return channel
		}
	}
	channel := &writeChannel{
		loop:     loop,
		writes:   executor.NewQueue(loop.executor, loop.acceptWrites),
		results:  executor.NewQueue(w.owner, w.deliverResults),
		forwards: executor.NewQueue(loop.executor, loop.acceptForwards),
		outcomes: executor.NewQueue(w.owner, w.handleOutcomes),
	}
	w.channels = append(w.channels, channel)
	return channel
}

func (w *Writer) deliverResults(results []writeResult) {
	for index, returned := range results {
		upcoming := selectAhead(results, index, prefetchDistance)
		for upcomingIndex := range upcoming {
			upcoming[upcomingIndex].prefetchAttempt(&w.memory)
		}
		w.memory.PrefetchRanges()
		if returned.copied != nil {
			returned.done.FinishAttempt(returned.copied)
			continue
		}
		w.result = cutlinev1.Result{Revision: returned.revision, Counter: returned.counter}
		returned.done.FinishAttempt(&w.result)
	}
}

func (c *writeChannel) submitWrites() {
	writes := c.unsubmitted
	if c.writes.AddItems(writes, maxQueuedWrites) {
		clear(writes)
		c.unsubmitted = writes[:0]
		return
	}
	// A handler may add another write.
	c.unsubmitted = nil
	refusal := newOverloadedError("%d writes are waiting for the event loop", maxQueuedWrites)
	for index := range writes {
		writes[index].Done.FinishAttempt(&cutlinev1.Result{Error: cloneError(refusal)})
	}
}

// scheduleReturn runs on the consensus loop, before a result or an outcome is added.
func (c *writeChannel) scheduleReturn() {
	if len(c.loop.resultChannels) == 0 {
		c.loop.executor.Defer(c.loop.returnTask)
	}
	if len(c.unreturned) == 0 && len(c.unreturnedOutcomes) == 0 {
		c.loop.resultChannels = append(c.loop.resultChannels, c)
	}
}

// addResult runs on the consensus loop, and copies result for the handler of attempt.
func (c *writeChannel) addResult(attempt *Attempt, result *cutlinev1.Result) {
	c.scheduleReturn()
	added := writeResult{
		done: attempt.Done, operation: attempt.Operation, revision: result.Revision, counter: result.Counter,
	}
	if result.Error != nil || result.Row != nil || len(result.Rows) > 0 || len(result.NextKey) > 0 {
		added.copied = result.CloneVT()
	}
	c.unreturned = append(c.unreturned, added)
}

// returnResults needs no bound of its own, because each result belongs to an admitted write.
func (l *eventLoop) returnResults() {
	for _, channel := range l.resultChannels {
		if len(channel.unreturned) > 0 {
			channel.results.AddItems(channel.unreturned, math.MaxInt)
			clear(channel.unreturned)
			channel.unreturned = channel.unreturned[:0]
		}
		if len(channel.unreturnedOutcomes) > 0 {
			channel.outcomes.AddItems(channel.unreturnedOutcomes, math.MaxInt)
			channel.unreturnedOutcomes = channel.unreturnedOutcomes[:0]
		}
	}
	l.resultChannels = l.resultChannels[:0]
}

// ReturnResults implements multiraft.RespondingMachine, for all replicas of the loop.
func (r *replica) ReturnResults() { r.loop.returnResults() }

var _ multiraft.RespondingMachine = (*replica)(nil)
