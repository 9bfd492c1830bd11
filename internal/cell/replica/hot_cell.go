package replica

import (
	"time"

	"github.com/muralto/cutline/internal/flow"
)

// hotness connects a replica to its flow.HotCellLimit.
type hotness struct {
	limit flow.HotCellLimit
	// appliedBytes counts the entries with commands. publishedBytes of them are part of Manager.appliedBytes.
	appliedBytes, publishedBytes int64
}

// recordAppliedCommands follows the apply of an entry with commands.
func (r *replica) recordAppliedCommands(entryBytes int) {
	h := &r.writes.hotness
	h.appliedBytes += int64(entryBytes)
	if h.limit.IsActive() {
		clusterTime, _ := r.config.Clock.GetClusterTime()
		h.limit.RecordCommit(time.Duration(clusterTime-r.cell.GetLastEntryTime())*time.Microsecond, r.config.Clock.GetElapsed())
	}
}

// updateHotness is part of each tick, and reports whether the entries of the cell are limited.
func (r *replica) updateHotness(now time.Duration) bool {
	h := &r.writes.hotness
	if h.appliedBytes != h.publishedBytes {
		r.manager.appliedBytes.Add(h.appliedBytes - h.publishedBytes)
		h.publishedBytes = h.appliedBytes
	}
	h.limit.UpdateLimit(flow.CellUsage{
		CellBytes: h.appliedBytes, NodeBytes: r.manager.appliedBytes.Load(), QueuedBytes: r.writes.usage.byteCount,
		CanLimit: r.group.IsLeader() && !r.group.SpansRegions(),
	}, now)
	return h.limit.IsActive()
}

// holdHotWrites reports whether remaining, the end of the unproposed writes, must wait for a commit.
func (r *replica) holdHotWrites(remaining []Attempt, uncommittedCount int) bool {
	limit, unproposed := &r.writes.hotness.limit, r.writes.unproposed
	if !limit.IsActive() || uncommittedCount < limit.GetEntryCount() {
		return false
	}
	limit.RecordWaitingWrites()
	clear(unproposed[:len(unproposed)-len(remaining)])
	r.writes.unproposed = remaining
	r.group.RequestFlushAfterCommit()
	return true
}
