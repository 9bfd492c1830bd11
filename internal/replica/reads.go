package replica

import (
	"slices"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cpucache"
	"github.com/muralto/cutline/internal/table"
)

// maxResultBytes bounds what the reads of one cell copy in one task, so that large
// values and lists neither stall the event loop nor exhaust memory.
const maxResultBytes = 8 * cutlinev1.MaxBatchBytes

// readQueue holds the linearizable reads of a cell.
type readQueue struct {
	usage queueUsage
	// unconfirmed waits for the next Flush. spare is a buffer for reuse.
	unconfirmed, spare []Attempt
	// resultBytes is the size of the results in the current evaluateReads.
	resultBytes int
}

func (r *replica) acceptRead(attempt *Attempt) {
	if r.reads.usage.reserveAttempt(attempt, "reads") {
		r.reads.unconfirmed = append(r.reads.unconfirmed, *attempt)
		r.group.RequestFlush()
	}
}

// confirmReads starts one quorum round for all reads that have arrived.
func (r *replica) confirmReads() {
	batch := r.reads.unconfirmed
	if len(batch) == 0 {
		return
	}
	r.reads.unconfirmed, r.reads.spare = r.reads.spare, nil
	r.group.ConfirmRead(func(err error) {
		if err != nil {
			r.reads.usage.failAttempts(batch, r.convertGroupError(err))
		} else {
			r.loop.addConfirmedReads(r, batch)
		}
		clear(batch)
		r.reads.spare = batch[:0]
	})
}

// addConfirmedReads defers reads to one task for all cells of the loop, in which
// their cache misses overlap. Any instant after its confirmation is a valid
// linearization point for a read.
func (l *eventLoop) addConfirmedReads(target *replica, batch []Attempt) {
	if len(l.confirmedReads) == 0 {
		l.executor.Post(l.evaluateTask)
	}
	target.reads.resultBytes = 0
	for _, attempt := range batch {
		l.confirmedReads = append(l.confirmedReads, routedAttempt{Attempt: attempt, target: target})
	}
}

func (l *eventLoop) evaluateReads() {
	prefetcher := &l.prefetcher
	for batch := range slices.Chunk(l.confirmedReads, table.PrefetchBatchSize) {
		for index := range batch {
			cpucache.PrefetchSlice(batch[index].Operation.Key, cpucache.LineBytes)
			batch[index].Done.Prefetch()
		}
		for index := range batch {
			batch[index].target.cell.PrefetchKey(prefetcher, batch[index].Operation.Key)
		}
		prefetcher.LoadBatch()
		for index := range batch {
			batch[index].target.evaluateRead(&batch[index].Attempt)
		}
	}
	clear(l.confirmedReads)
	l.confirmedReads = l.confirmedReads[:0]
}

func (r *replica) evaluateRead(attempt *Attempt) {
	r.reads.usage.releaseAttempt(attempt)
	switch {
	case r.isClosed.Load():
		attempt.finishWithError(r.newClosedError())
	case r.reads.resultBytes >= maxResultBytes:
		attempt.finishWithError(newOverloadedError("concurrent reads of cell %d return more than %d bytes", r.id, maxResultBytes))
	default:
		result := r.cell.Read(attempt.Operation, r.config.PageBytes, &r.loop.results)
		r.reads.resultBytes += len(result.Row.GetValue())
		for _, row := range result.Rows {
			r.reads.resultBytes += len(row.Key) + len(row.Value)
		}
		attempt.Done.FinishAttempt(result)
	}
}
