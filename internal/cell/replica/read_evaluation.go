package replica

import (
	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/consensus/multiraft"
	"github.com/muralto/cutline/internal/platform/cpucache"
	"github.com/muralto/cutline/internal/storage/table"
)

// maxResultBytes bounds what the reads of one cell copy in one task, so that large
// values and lists neither stall the loop nor exhaust memory.
const maxResultBytes = 8 * cutlinev1.MaxBatchBytes

type confirmedRead struct {
	*Read
	queue *readQueue
	claim multiraft.LeaderClaim
}

// evaluateReads waits for a cell that is applying an entry only after it has read the
// others, and then holds no other lock.
func (r *Reader) evaluateReads() {
	r.txns.taskCost = 0
	for _, round := range r.confirmed {
		for index := range round.reads {
			r.batch = append(r.batch, confirmedRead{Read: &round.reads[index], queue: round.queue, claim: round.claim})
			if len(r.batch) == table.PrefetchBatchSize {
				r.evaluateBatch(r.batch, false)
				r.batch = r.batch[:0]
			}
		}
	}
	r.evaluateBatch(r.batch, false)
	for remaining := r.contended; len(remaining) > 0; {
		count := 1
		for count < min(len(remaining), table.PrefetchBatchSize) && remaining[count].queue == remaining[0].queue {
			count++
		}
		r.evaluateBatch(remaining[:count], true)
		remaining = remaining[count:]
	}
	for _, round := range r.confirmed {
		r.releaseRound(round)
	}
	clear(r.confirmed)
	clear(r.contended)
	r.confirmed = r.confirmed[:0]
	r.batch = r.batch[:0]
	r.contended = r.contended[:0]
}

// evaluateBatch answers reads, or adds them to contended unless mayWait is set.
func (r *Reader) evaluateBatch(batch []confirmedRead, mayWait bool) {
	for index := range batch {
		read := &batch[index]
		read.Done.Prefetch()
		cpucache.PrefetchSlice(read.Key, cpucache.LineBytes)
		if index == 0 || read.queue != batch[index-1].queue {
			cpucache.PrefetchValueForWrite(&read.queue.target.cellMutex)
			read.queue.target.cell.PrefetchHeader()
		}
	}
	for index := range batch {
		switch queue := batch[index].queue; {
		case queue.isLocked:
		case mayWait:
			queue.target.cellMutex.RLock()
			queue.isLocked = true
		default:
			queue.isLocked = queue.target.cellMutex.TryRLock()
		}
	}
	for index := range batch {
		if read := &batch[index]; read.queue.isLocked {
			read.queue.target.cell.PrefetchKey(&r.prefetcher, read.Key)
		}
	}
	r.prefetcher.LoadBatch()
	for index := range batch {
		if read := &batch[index]; !read.queue.isLocked {
			r.contended = append(r.contended, *read)
		} else if !r.deferTxn(read) {
			read.queue.releaseRead(read.Read)
			read.Done.FinishRead(r.evaluateRead(read), read.claim)
		}
	}
	for index := range batch {
		if queue := batch[index].queue; queue.isLocked {
			queue.isLocked = false
			queue.target.cellMutex.RUnlock()
		}
	}
}

func (r *Reader) evaluateRead(read *confirmedRead) *cutlinev1.Result {
	queue := read.queue
	target := queue.target
	operation := read.Operation
	switch {
	case target.isClosed.Load():
		return &cutlinev1.Result{Error: target.newClosedError()}
	case queue.resultBytes >= maxResultBytes:
		const format = "concurrent reads of cell %d return more than %d bytes"
		return &cutlinev1.Result{Error: newOverloadedError(format, target.id, maxResultBytes)}
	case operation.Type == cutlinev1.OperationType_OPERATION_TYPE_GET:
		operation = &r.getOperation
		operation.Key = read.Key
	}
	result := target.cell.Read(operation, target.config.PageBytes, &r.results)
	if isPaced(operation) {
		r.txns.taskCost += r.results.GetTxnCost() + requestByteCost*int64(len(operation.Value))
	}
	queue.resultBytes += len(result.Row.GetValue())
	for _, row := range result.Rows {
		queue.resultBytes += len(row.Key) + len(row.Value)
	}
	return result
}
