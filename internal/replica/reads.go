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

const maxSpareRounds = 4

// readQueue holds the linearizable reads of a cell.
type readQueue struct {
	usage queueUsage
	// unconfirmed waits for the next Flush.
	unconfirmed []Attempt
	// spareRounds are for reuse. Several rounds are in flight under load.
	spareRounds []*readRound
	// resultBytes is the size of the results in the current evaluateReads.
	resultBytes int
}

func (r *replica) acceptRead(attempt *Attempt) {
	if r.reads.usage.reserveAttempt(attempt, "reads") {
		r.reads.unconfirmed = append(r.reads.unconfirmed, *attempt)
		r.group.RequestFlush()
	}
}

// readRound holds the reads that wait for one confirmation.
type readRound struct {
	attempts []Attempt
	done     func(error)
}

// confirmReads starts one quorum round for all reads that have arrived.
func (r *replica) confirmReads() {
	if len(r.reads.unconfirmed) == 0 {
		return
	}
	if len(r.reads.spareRounds) == 0 {
		created := new(readRound)
		created.done = func(err error) { r.finishRound(created, err) }
		r.reads.spareRounds = append(r.reads.spareRounds, created)
	}
	lastIndex := len(r.reads.spareRounds) - 1
	round := r.reads.spareRounds[lastIndex]
	r.reads.spareRounds = r.reads.spareRounds[:lastIndex]
	round.attempts, r.reads.unconfirmed = r.reads.unconfirmed, round.attempts
	r.group.ConfirmRead(round.done)
}

func (r *replica) finishRound(round *readRound, err error) {
	if err != nil {
		r.reads.usage.failAttempts(round.attempts, r.convertGroupError(err))
	} else {
		r.loop.addConfirmedReads(r, round.attempts)
	}
	clear(round.attempts)
	if round.attempts = round.attempts[:0]; len(r.reads.spareRounds) < maxSpareRounds {
		r.reads.spareRounds = append(r.reads.spareRounds, round)
	}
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
			cpucache.PrefetchValue(batch[index].Operation)
			batch[index].Done.Prefetch()
		}
		for index := range batch {
			cpucache.PrefetchSlice(batch[index].Operation.Key, cpucache.LineBytes)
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
