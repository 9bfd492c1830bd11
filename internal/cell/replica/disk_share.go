package replica

import (
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
)

// diskShareRefusal refuses the writes that add history until the elapsed time expiresAt.
type diskShareRefusal struct {
	err       *cutlinev1.Error
	expiresAt time.Duration
}

// MeasureFiles passes done, on any goroutine, the stored size of the keys of the local replica of the cell with id, and
// the nodes of its voters. Both are zero if the replica has closed, or its files cannot be read.
func (m *Manager) MeasureFiles(id directory.GroupID, done func(sizeBytes int64, voters []directory.NodeID)) {
	m.runOnReplica(id, func(*cutlinev1.Error) { done(0, nil) }, func(r *replica) {
		view, keys := r.history.NewView(), r.cell.GetRange()
		voters := directory.ListNodes(r.group.GetMembership().ListVoters())
		m.config.ReadWorkers.Post(func() {
			defer view.Release()
			if sizeBytes, err := view.MeasureOwnBytes(keys); err != nil {
				r.reportIfCorrupt(err)
				done(0, nil)
			} else {
				done(sizeBytes, voters)
			}
		})
	})
}

// RefuseHistory makes the local replica of the cell with id, if there is one, refuse all puts and increments with err
// for duration. It is safe for concurrent use.
func (m *Manager) RefuseHistory(id directory.GroupID, err *cutlinev1.Error, duration time.Duration) {
	if target, refusal := m.registry.Load().findReplica(id); refusal == nil {
		target.quota.diskShare.Store(&diskShareRefusal{err: err, expiresAt: m.config.Clock.GetElapsed() + duration})
	}
}

// checkDiskShare returns the error of RefuseHistory if that applies to operation.
func (r *replica) checkDiskShare(operation *cutlinev1.Operation) *cutlinev1.Error {
	refusal := r.quota.diskShare.Load()
	if refusal == nil || r.config.Clock.GetElapsed() >= refusal.expiresAt ||
		operation.Type == cutlinev1.OperationType_OPERATION_TYPE_ADVANCE || !operation.CanGrow() {
		return nil
	}
	return cloneError(refusal.err)
}
