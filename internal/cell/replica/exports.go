package replica

import (
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/storage/history"
)

// HistorySnapshot is the history of a range on one replica, at one moment.
type HistorySnapshot struct {
	// View must be released on a worker.
	View *history.View
	// View has all versions of the range through Position.
	Position      int64
	LostIntervals []directory.LostInterval
	// SkippedTime is cell.Cell.GetSkippedTime.
	SkippedTime int64
}

// SnapshotHistory calls done once, on any goroutine and possibly inline. Its error is a *cutlinev1.Error.
func (m *Manager) SnapshotHistory(id directory.GroupID, keys keyspace.Range, done func(HistorySnapshot, error)) {
	target, refusal := m.registry.Load().findHistoryReplica(id)
	if refusal != nil {
		done(HistorySnapshot{}, refusal)
		return
	}
	target.loop.executor.Post(func() {
		switch {
		case target.isClosed.Load():
			done(HistorySnapshot{}, target.newClosedError())
		case !target.getServedRange().Includes(keys):
			done(HistorySnapshot{}, newUnavailableError("cell %d does not own all of %v", id, keys))
		default:
			done(HistorySnapshot{
				View: target.history.NewView(), Position: target.cell.GetResolvedRevision(keys),
				LostIntervals: target.cell.ListLostIntervals(), SkippedTime: target.cell.GetSkippedTime(),
			}, nil)
		}
	})
}
