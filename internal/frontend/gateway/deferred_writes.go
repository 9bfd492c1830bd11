package gateway

import (
	"slices"
	"sort"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/flow"
)

// The clients of submitted writes may not retry, so a node accepts flow.LargeQueueBytes of them whatever their delay.
// The links, the loops and the WAL are FIFO queues, in which a renewal would wait behind all of those writes until its
// lease had expired. Writes above the admission's queue delay therefore wait here, before they get a call.

const (
	// deferredWriteInterval is how often a loop with deferred writes tries to start them.
	deferredWriteInterval = 2 * time.Millisecond
	// A deferred write is refused once it has less than minRemainingTimeout and half of its timeout left. In a long
	// queue, every write would otherwise start just before its deadline, and end with an unknown outcome.
	minRemainingTimeout = time.Second
	// maxDeferredBytes bounds the deferred writes of a node. Only short queues grow above flow.LargeQueueBytes.
	maxDeferredBytes = flow.LargeQueueBytes * 5 / 4
	// A deferred write also waits while its cell has maxStartedWrites in progress. A leader refuses what exceeds its
	// queue of four batches, which the writes that start after one large commit could overflow.
	maxStartedWrites = 3 * cutlinev1.MaxBatchOperations
)

// deferredWrites belongs to one FrontEnd. It has one queue for each pair of a cell and a principal, so neither a
// stalled cell nor a greedy principal delays the others here.
type deferredWrites struct {
	byKey map[deferredQueueKey]*deferredQueue
	// queues has the values of byKey in the order of their turns. None is empty.
	queues      []*deferredQueue
	sizeBytes   int
	isScheduled bool
}

type deferredQueueKey struct {
	cell      *flow.Window
	principal uint32
}

type deferredQueue struct {
	key deferredQueueKey
	// writes is ordered by refuseAt, so that none is answered late behind one with a longer timeout.
	writes    []deferredWrite
	sizeBytes int
}

type deferredWrite struct {
	submission
	// deadline and refuseAt are elapsed times.
	deadline, refuseAt time.Duration
	sizeBytes          int
}

// isDeferrable excludes the steps of leases and commits, and the writes that admission does not count.
func isDeferrable(operationType cutlinev1.OperationType) bool {
	isStep := operationType.IsRenewal() || operationType.HasLeaseArguments() || operationType.IsCommitStep()
	isUncounted := operationType.IsRowWrite() || operationType == cutlinev1.OperationType_OPERATION_TYPE_ADVANCE
	return operationType.IsWrite() && !isStep && !isUncounted
}

// deferWrite reports whether it has queued or refused submitted. Otherwise the caller starts it.
func (f *FrontEnd) deferWrite(submitted submission) bool {
	operation, deferred := submitted.operation, &f.deferredWrites
	if !isDeferrable(operation.GetType()) {
		return false
	}
	f.openTurn()
	key := deferredQueueKey{cell: &f.routes.findRoute(operation.Key).windows.writes, principal: operation.Principal}
	queue := deferred.byKey[key]
	if queue == nil && !f.gateway.admission.writes.IsBacklogged(key.cell) {
		return false
	}
	nodeBytes := f.gateway.deferredBytes.Load()
	hasHalfOfShare := queue != nil && 2*queue.sizeBytes*len(deferred.queues) >= deferred.sizeBytes
	if nodeBytes >= maxDeferredBytes || nodeBytes >= flow.LargeQueueBytes && hasHalfOfShare {
		f.refuseSubmission(submitted)
		return true
	}
	if queue == nil {
		queue = deferred.addQueue(key)
	}
	sizeBytes := flow.RequestOverheadBytes + len(operation.Key) + len(operation.End) + len(operation.Value)
	deadline := f.now + submitted.timeout
	refuseAt := deadline - min(submitted.timeout/2, minRemainingTimeout)
	index := sort.Search(len(queue.writes), func(index int) bool { return queue.writes[index].refuseAt > refuseAt })
	queue.writes = slices.Insert(queue.writes, index, deferredWrite{submitted, deadline, refuseAt, sizeBytes})
	f.countDeferredBytes(queue, sizeBytes)
	f.scheduleDeferredWrites()
	return true
}

func (d *deferredWrites) addQueue(key deferredQueueKey) *deferredQueue {
	if d.byKey == nil {
		d.byKey = make(map[deferredQueueKey]*deferredQueue)
	}
	queue := &deferredQueue{key: key}
	d.byKey[key] = queue
	d.queues = append(d.queues, queue)
	return queue
}

func (f *FrontEnd) countDeferredBytes(queue *deferredQueue, sizeBytes int) {
	queue.sizeBytes += sizeBytes
	f.deferredWrites.sizeBytes += sizeBytes
	f.gateway.deferredBytes.Add(int64(sizeBytes))
}

func (f *FrontEnd) refuseSubmission(submitted submission) {
	f.gateway.config.Replicas.RecordOverload(f.now)
	f.newSubmittedCall(submitted).failCall(ErrNodeOverloaded)
}

func (f *FrontEnd) scheduleDeferredWrites() {
	if deferred := &f.deferredWrites; !deferred.isScheduled && len(deferred.queues) > 0 {
		deferred.isScheduled = true
		f.port.GetLoop().PostAfter(deferredWriteInterval, f.startDeferredWrites)
	}
}

// startDeferredWrites takes one write from each queue in turn, until all remaining queues must wait. A queue that has
// had its turn moves behind the others.
func (f *FrontEnd) startDeferredWrites() {
	deferred := &f.deferredWrites
	deferred.isScheduled = false
	f.BeginBatch(nil)
	f.openTurn()
	for hasProgress := true; hasProgress; {
		var served []*deferredQueue
		deferred.queues = slices.DeleteFunc(deferred.queues, func(queue *deferredQueue) bool {
			isTaken := f.takeDeferredWrite(queue)
			if len(queue.writes) == 0 {
				delete(deferred.byKey, queue.key)
			} else if isTaken {
				served = append(served, queue)
			}
			return isTaken
		})
		deferred.queues = append(deferred.queues, served...)
		hasProgress = len(served) > 0
	}
	f.scheduleDeferredWrites()
}

// takeDeferredWrite starts the first write of queue, or refuses it. It returns false if the write must keep waiting.
func (f *FrontEnd) takeDeferredWrite(queue *deferredQueue) bool {
	write := queue.writes[0]
	write.timeout = write.deadline - f.now
	isOverdue := f.now >= write.refuseAt
	admission, cell := &f.gateway.admission.writes, queue.key.cell
	if !isOverdue && (admission.IsBacklogged(cell) || admission.CountRequests(cell) >= maxStartedWrites) {
		return false
	}
	queue.writes[0] = deferredWrite{}
	queue.writes = queue.writes[1:]
	f.countDeferredBytes(queue, -write.sizeBytes)
	if isOverdue {
		f.refuseSubmission(write.submission)
	} else {
		f.startCall(f.newSubmittedCall(write.submission), write.operation)
	}
	return true
}
