package replica

import (
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell/namespace"
	"github.com/muralto/cutline/internal/storage/checkpoint"
)

const (
	// Each flush is due earlier than configured by a random fraction up to its
	// spread, so that cells that start together do not flush together.
	firstFlushSpread   = 0.9
	flushSpread        = 0.25
	postponementSpread = 0.75
	// A node counts as overloaded for up to overloadDuration after a refusal.
	overloadDuration = time.Second
	// A flush is lagging if laggingFlushCount others of the node are pending, or if it exceeds laggingFlushFactor
	// times the flush size.
	laggingFlushCount  = 8
	laggingFlushFactor = 2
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
	// postponedBytes is added to dueBytes. It is positive once the flush has been postponed.
	postponedBytes int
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

// RecordOverload reports that the node has refused a write at now, because the whole node is overloaded. It is safe for
// concurrent use.
func (m *Manager) RecordOverload(now time.Duration) {
	// Few refusals write the shared memory.
	if m.overloadedUntil.Load() < int64(now+overloadDuration/2) {
		m.overloadedUntil.Store(int64(now + overloadDuration))
	}
}

// NeedsCheckpoint implements multiraft.Machine.
func (r *replica) NeedsCheckpoint() bool {
	if r.HasFlushBacklog() || r.IsRefusingForBacklog() || r.needsFlushForBudget() || r.hasUnsavedMerge() {
		return true
	}
	now := r.config.Clock.GetElapsed()
	isDue := r.idle.flushSkipCount == 0 && now >= r.flush.dueAt
	// The last checkpoint may have reduced the state, and with it the backlog limit.
	dueBytes := min(r.flush.dueBytes, r.getFlushBytes()) + r.flush.postponedBytes
	isDue = isDue || max(r.flush.appliedBytes, r.history.GetUnflushedBytes()) >= dueBytes
	return isDue && !r.postponeFlush(now)
}

// postponeFlush moves a due flush by a random part of one period while the node refuses writes, and reports whether it
// has. Each flush moves once at most. Flushes that all waited for the end of the overload would start together.
func (r *replica) postponeFlush(now time.Duration) bool {
	if r.flush.postponedBytes > 0 || int64(now) >= r.manager.overloadedUntil.Load() {
		return false
	}
	fraction := 1 - postponementSpread*r.random.Float64()
	r.flush.dueAt = max(r.flush.dueAt, now+time.Duration(fraction*float64(r.config.FlushInterval)))
	r.flush.postponedBytes = 1 + int(fraction*float64(r.getFlushBytes()))
	return true
}

// Checkpoint implements multiraft.Machine.
func (r *replica) Checkpoint(metadata checkpoint.Metadata, done func(error)) {
	state := r.cell.CaptureState()
	flush := r.history.StartResolvedFlush(state.Revision, r.cell.GetResolvedRevision(r.cell.GetRange()))
	r.scheduleFlush(flushSpread)
	r.idle.flushSkipCount = idleFlushFactor - 1
	flush.IsLagging = r.manager.pendingFlushCount.Add(1) > laggingFlushCount ||
		r.history.GetUnflushedBytes() > laggingFlushFactor*r.getFlushBytes()
	r.config.FlushWorkers.Post(func() {
		err := flush.Run(metadata, r.addCommittedParts(state))
		r.manager.pendingFlushCount.Add(-1)
		state.Release()
		done(err)
	})
}

// getBacklogLimit returns the unflushed history above which a leader refuses writes.
func (r *replica) getBacklogLimit() int {
	// A replica with little history does not read the account, which other cores write.
	if r.history.GetUnflushedBytes() > minBacklogBytes && r.config.Accounts.Total.IsExceeded() {
		return max(r.history.GetStateBytes(), minBacklogBytes)
	}
	return max(backlogFactor*r.getFlushBytes(), minBacklogBytes)
}

// checkFlushBacklog refuses writes while flushes are far behind or failing.
func (r *replica) checkFlushBacklog(operation *cutlinev1.Operation) *cutlinev1.Error {
	unflushedBytes, limit := r.history.GetUnflushedBytes(), r.getBacklogLimit()
	if namespace.IsBackgroundStep(operation) {
		// A step can add history faster than a flush writes it. At the full limit it would cause the refusal of the writes
		// of every other namespace in the cell.
		limit /= 2
	}
	if limit *= getLimitFactor(operation); unflushedBytes > limit {
		return newOverloadedError("cell %d has %d bytes of unflushed history; the limit is %d", r.id, unflushedBytes, limit)
	}
	return nil
}
