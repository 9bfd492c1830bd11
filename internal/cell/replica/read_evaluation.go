package replica

import (
	"slices"
	"unsafe"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/consensus/multiraft"
	"github.com/muralto/cutline/internal/platform/cpucache"
	"github.com/muralto/cutline/internal/platform/timeslice"
	"github.com/muralto/cutline/internal/storage/table"
)

// maxResultBytes bounds what the reads of one cell copy in one task, so that large
// values and lists neither stall the loop nor exhaust memory.
const maxResultBytes = 8 * cutlinev1.MaxBatchBytes

// A task with minSortedReadsPerCell reads for each cell evaluates them by cell, so that they share its lock and its
// cache lines. A smaller one keeps the order of arrival, in which the reads of a stream share its response.
const minSortedReadsPerCell = 2

// readBatchSize is the number of reads whose cache misses overlap. Each step of a lookup waits about as long for its
// page walks with 64 keys as with 32 (journal/read-costs.md).
const readBatchSize = 64

type confirmedRead struct {
	readSlot
	claim   multiraft.LeaderClaim
	keyHint table.Hint
}

// evaluateReads waits for a cell that is applying an entry only after it has read the
// others, and then holds no other lock.
func (r *Reader) evaluateReads() {
	r.txns.taskCost = 0
	r.taskNumber++
	// A handler may add a read that is confirmed at once.
	confirmed := r.confirmed
	r.confirmed = r.spareConfirmed[:0]
	r.spareConfirmed = confirmed
	if len(confirmed) >= minSortedReadsPerCell*r.queues.GetLength() {
		confirmed = r.sortByCell(confirmed)
	}
	for index := range min(len(confirmed), len(r.batch)) {
		r.prefetchRead(confirmed[index:])
	}
	for remaining := confirmed; len(remaining) > 0; {
		count := min(len(remaining), len(r.batch))
		for index, slotIndex := range remaining[:count] {
			r.takeRead(slotIndex, &r.batch[index])
		}
		remaining = remaining[count:]
		r.evaluateBatch(r.batch[:count], remaining, false)
	}
	// Most of the contended cells have finished their entry meanwhile.
	retriedCount := len(r.contended)
	for batch := range slices.Chunk(r.contended, len(r.batch)) {
		r.evaluateBatch(batch, nil, false)
	}
	for remaining := r.contended[retriedCount:]; len(remaining) > 0; {
		count := 1
		for count < min(len(remaining), table.PrefetchBatchSize) && remaining[count].queue == remaining[0].queue {
			count++
		}
		r.evaluateBatch(remaining[:count], nil, true)
		remaining = remaining[count:]
	}
	clear(r.batch[:min(len(r.batch), len(confirmed))])
	clear(r.contended)
	r.contended = r.contended[:0]
}

// sortByCell returns slotIndexes grouped by cell, with a counting sort.
func (r *Reader) sortByCell(slotIndexes []uint32) []uint32 {
	queues := r.sortedQueues[:0]
	for _, slotIndex := range slotIndexes {
		queue := r.slots[slotIndex].queue
		if queue.sortedCount == 0 {
			queues = append(queues, queue)
		}
		queue.sortedCount++
	}
	startIndex := int32(0)
	for _, queue := range queues {
		queue.sortedIndex = startIndex
		startIndex += queue.sortedCount
		queue.sortedCount = 0
	}
	r.sorted = slices.Grow(r.sorted[:0], len(slotIndexes))[:len(slotIndexes)]
	for _, slotIndex := range slotIndexes {
		queue := r.slots[slotIndex].queue
		r.sorted[queue.sortedIndex] = slotIndex
		queue.sortedIndex++
	}
	clear(queues)
	r.sortedQueues = queues
	return r.sorted
}

// prefetchRead prefetches the handler and the key of the first of slotIndexes, and the slot one batch after it.
func (r *Reader) prefetchRead(slotIndexes []uint32) {
	slot := &r.slots[slotIndexes[0]]
	slot.Done.Prefetch(&r.memory)
	cpucache.AddSlice(&r.memory, slot.Key, cpucache.LineBytes)
	if len(slotIndexes) > len(r.batch) {
		cpucache.AddValue(&r.memory, &r.slots[slotIndexes[len(r.batch)]])
	}
	r.memory.PrefetchRanges()
}

// evaluateBatch answers reads, or adds them to contended unless mayWait is set. With each read it prefetches one of
// the slots in upcoming. The processor would drop half of the prefetches of a whole batch (journal/read-costs.md).
func (r *Reader) evaluateBatch(batch []confirmedRead, upcoming []uint32, mayWait bool) {
	r.lockAndPrefetch(batch, mayWait)
	for index := range batch {
		if index < len(upcoming) {
			r.prefetchRead(upcoming[index:])
		}
		if read := &batch[index]; !read.queue.isLocked {
			r.contended = append(r.contended, *read)
		} else if !r.deferTxn(read) {
			read.queue.releaseRead(&read.Read)
			if result := r.evaluateRead(read); !result.Error.IsKeyLocked() || !r.waitForLock(*read) {
				read.Done.FinishRead(result, read.claim)
			}
		}
	}
	unlockCells(batch)
}

// lockAndPrefetch calls lockCell for each cell of batch, and prefetches the records of those that it has locked.
func (r *Reader) lockAndPrefetch(batch []confirmedRead, mayWait bool) {
	for index := range batch {
		if queue := batch[index].queue; index == 0 || queue != batch[index-1].queue {
			cpucache.AddPrefix(&r.memory, queue.target, unsafe.Offsetof(replica{}.isClosed)+1)
			queue.cell.PrefetchHeader(&r.memory)
		}
	}
	r.memory.PrefetchRanges()
	for index := range batch {
		cpucache.PrefetchValueForWrite(batch[index].queue.cellMutex)
	}
	for index := range batch {
		if queue := batch[index].queue; !queue.isLocked && queue.lockCell(mayWait) {
			queue.cell.PrefetchIndexes(&r.memory)
		}
	}
	r.memory.PrefetchRanges()
	for index := range batch {
		if read := &batch[index]; read.queue.isLocked {
			read.queue.cell.PrefetchKey(&r.prefetcher, read.Key, &read.keyHint)
		}
	}
	r.prefetcher.LoadBatch()
}

func unlockCells(batch []confirmedRead) {
	for index := range batch {
		if queue := batch[index].queue; queue.isLocked {
			queue.isLocked = false
			queue.cellMutex.RUnlock()
		}
	}
}

// lockCell sets and returns isLocked. That stays false if the cell is applying an entry, and mayWait is not set.
func (q *readQueue) lockCell(mayWait bool) bool {
	if mayWait && !timeslice.SpinUntil(q.cellMutex.TryRLock) {
		q.cellMutex.RLock()
	}
	q.isLocked = mayWait || q.cellMutex.TryRLock()
	return q.isLocked
}

func (r *Reader) evaluateRead(read *confirmedRead) *cutlinev1.Result {
	queue := read.queue
	target := queue.target
	operation := read.Operation
	if queue.taskNumber != r.taskNumber {
		queue.taskNumber = r.taskNumber
		queue.resultBytes = 0
	}
	if failure := target.checkLostMinimum(read); failure != nil {
		return &cutlinev1.Result{Error: failure}
	}
	switch {
	case target.isClosed.Load():
		return &cutlinev1.Result{Error: target.newClosedError()}
	case read.isBounded && target.mayLackRecoveredSplit():
		return &cutlinev1.Result{Error: target.newRecoveredSplitError()}
	case queue.resultBytes >= maxResultBytes:
		const format = "concurrent reads of cell %d return more than %d bytes"
		return &cutlinev1.Result{Error: newOverloadedError(format, target.id, maxResultBytes)}
	case operation.Type == cutlinev1.OperationType_OPERATION_TYPE_GET:
		operation = &r.getOperation
		operation.Key = read.Key
		r.results.KeyHint = read.keyHint
	default:
		if err := target.checkRecoveredKeys(); err != nil {
			return &cutlinev1.Result{Error: err}
		}
	}
	result := queue.cell.Read(operation, r.manager.config.PageBytes, &r.results)
	if isPaced(operation) {
		r.txns.taskCost += r.results.GetTxnCost() + requestByteCost*int64(len(operation.Value))
	}
	queue.resultBytes += len(result.Row.GetValue())
	for _, row := range result.Rows {
		queue.resultBytes += len(row.Key) + len(row.Value)
	}
	return result
}
