package replica

import (
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/storage/checkpoint"
)

const (
	// Each flush is due earlier than configured by a random fraction up to its
	// spread, so that cells that start together do not flush together.
	firstFlushSpread = 0.9
	flushSpread      = 0.25
	// Writes are refused while the unflushed history exceeds both backlogFactor times
	// the flush size and minBacklogBytes.
	backlogFactor   = 8
	minBacklogBytes = cutlinev1.MaxBatchBytes
)

// flushSchedule decides when a replica writes its next checkpoint.
type flushSchedule struct {
	dueAt    time.Duration
	dueBytes int
	// appliedBytes is the size of the entries since the last checkpoint began. It
	// also counts failed writes, which fill the log but not the history.
	appliedBytes int
}

// getFlushBytes returns the nominal size of a flush. Each checkpoint rewrites all
// retry results, so a cell with very many of them flushes less often.
func (r *replica) getFlushBytes() int { return max(r.config.FlushBytes, r.history.GetStateBytes()) }

func (r *replica) scheduleFlush(spread float64) {
	fraction := 1 - spread*r.random.Float64()
	r.flush = flushSchedule{
		dueAt:    r.config.Clock.GetElapsed() + time.Duration(fraction*float64(r.config.FlushInterval)),
		dueBytes: int(fraction * float64(r.getFlushBytes())),
	}
}

// NeedsCheckpoint implements multiraft.Machine.
func (r *replica) NeedsCheckpoint() bool {
	isDue := r.idle.flushSkipCount == 0 && r.config.Clock.GetElapsed() >= r.flush.dueAt
	// The last checkpoint may have reduced the state, and with it the backlog limit.
	dueBytes := min(r.flush.dueBytes, r.getFlushBytes())
	return isDue || max(r.flush.appliedBytes, r.history.GetUnflushedBytes()) >= dueBytes ||
		r.HasFlushBacklog() || r.needsFlushForBudget()
}

// Checkpoint implements multiraft.Machine.
func (r *replica) Checkpoint(metadata checkpoint.Metadata, done func(error)) {
	state := r.cell.CaptureState()
	flush := r.history.StartFlush(state.Revision)
	r.scheduleFlush(flushSpread)
	r.idle.flushSkipCount = idleFlushFactor - 1
	r.config.FlushWorkers.Post(func() {
		err := flush.Run(metadata, state)
		state.Release()
		done(err)
	})
}

func (r *replica) getBacklogLimit() int { return max(backlogFactor*r.getFlushBytes(), minBacklogBytes) }

// checkFlushBacklog refuses writes while flushes are far behind or failing.
func (r *replica) checkFlushBacklog(operation *cutlinev1.Operation) *cutlinev1.Error {
	unflushedBytes, limit := r.history.GetUnflushedBytes(), r.getBacklogLimit()
	if limit *= getLimitFactor(operation); unflushedBytes > limit {
		return newOverloadedError("cell %d has %d bytes of unflushed history; the limit is %d", r.id, unflushedBytes, limit)
	}
	return nil
}
