package replica

import (
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/storage/history"
)

// ReadAppliedChanges returns the page of query from the most recent versions of a cell. It runs on the
// calling goroutine, and neither waits for the event loop nor gives it work. It returns false in every
// unusual case, which ReadChanges then serves or reports as an error.
func (m *Manager) ReadAppliedChanges(cell directory.GroupID, query *history.ChangeQuery) (history.ChangePage, bool) {
	r := m.registry.Load().byID[cell]
	if r == nil || query.After < m.retention.Load().GetFloor(query.Range) {
		return history.ChangePage{}, false
	}
	recent, position, isCaptured := r.captureRecent(query)
	if !isCaptured {
		return history.ChangePage{}, false
	}
	return recent.ReadChanges(query, position)
}

// captureRecent takes the range, the position and the versions between the same two entries. With a position
// from after a split and a range from before it, a feed would skip the first writes of the new cell.
func (r *replica) captureRecent(query *history.ChangeQuery) (recent history.RecentVersions, position int64, _ bool) {
	r.cellMutex.RLock()
	defer r.cellMutex.RUnlock()
	if r.isClosed.Load() || !r.cell.GetRange().Intersect(query.Range).Equal(query.Range) || !r.getServedRange().Includes(query.Range) {
		return recent, 0, false
	}
	if _, isLost := directory.FindNextLostInterval(r.cell.ListLostIntervals(), query.After+1); isLost {
		return recent, 0, false
	}
	recent, isCaptured := r.history.CaptureRecent(query)
	return recent, r.cell.GetResolvedRevision(query.Range), isCaptured
}
