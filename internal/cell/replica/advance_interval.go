package replica

import (
	"slices"
	"time"

	"github.com/muralto/cutline/internal/model/directory"
)

// crossCellAdvanceInterval replaces advanceInterval in a cell with keys that are declared for transactions across cells.
// Its position holds back the horizon, and so the snapshots of all such keys (journal/horizon.md).
const crossCellAdvanceInterval = 100 * time.Millisecond

// advancePace caches the advance interval of one cell under cluster.
type advancePace struct {
	cluster     *directory.Directory
	isCrossCell bool
}

// getAdvanceDelay returns the time from an entry with entryTime to the next advance entry.
func (r *replica) getAdvanceDelay(entryTime int64) time.Duration {
	pace := &r.writes.pace
	if cluster := r.manager.cluster.Load(); cluster != pace.cluster {
		pace.cluster = cluster
		pace.isCrossCell = slices.ContainsFunc(cluster.ListCrossCellKeys(), r.cell.GetRange().Overlaps)
	}
	sinceEpoch := time.Duration(entryTime) * time.Microsecond
	if pace.isCrossCell {
		return crossCellAdvanceInterval - sinceEpoch%crossCellAdvanceInterval
	}
	return advanceInterval - sinceEpoch%advanceInterval
}
