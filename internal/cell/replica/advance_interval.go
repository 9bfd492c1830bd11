package replica

import (
	"slices"
	"time"

	"github.com/muralto/cutline/internal/model/directory"
)

// crossCellAdvanceInterval replaces advanceInterval in a cell with keys that are declared for transactions across cells.
// Its position holds back the horizon, and so the snapshots of all such keys (journal/horizon.md).
const crossCellAdvanceInterval = 100 * time.Millisecond

// A loop that has proposed a write within maxBusyWriteGap sends messages and syncs its WAL anyway, so an advance entry
// costs it little. Its declared cells use busyCrossCellAdvanceInterval, which is one tick.
const (
	maxBusyWriteGap              = 10 * time.Millisecond
	busyCrossCellAdvanceInterval = 50 * time.Millisecond
)

// advancePace caches the advance interval of one cell under cluster.
type advancePace struct {
	cluster     *directory.Directory
	isCrossCell bool
}

// getAdvanceDelay returns the time from an entry with entryTime, proposed at the elapsed time now, to the next advance.
func (r *replica) getAdvanceDelay(entryTime int64, now time.Duration) time.Duration {
	pace := &r.writes.pace
	if cluster := r.manager.cluster.Load(); cluster != pace.cluster {
		pace.cluster = cluster
		pace.isCrossCell = slices.ContainsFunc(cluster.ListCrossCellKeys(), r.cell.GetRange().Overlaps)
	}
	interval := advanceInterval
	if pace.isCrossCell {
		interval = crossCellAdvanceInterval
		if now-r.loop.lastWriteAt < maxBusyWriteGap {
			interval = busyCrossCellAdvanceInterval
		}
	}
	return interval - time.Duration(entryTime)*time.Microsecond%interval
}
