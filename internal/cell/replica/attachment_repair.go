package replica

import (
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/lease"
)

// A lease and its keys are in different cells, and a recovery can take the last writes from either. The cell of the
// lease may lose the grant or the record of a key, and the cell of a key may lose its deletion after the lease is
// gone. Nothing would delete such a key, and a lock would never be free again. After any recovery, the leader of
// each cell therefore makes a pass over the keys that were attached before it.

const (
	repairBatchSize = 256
	// finalRepairDelay, in microseconds, is the time from a recovery to a second pass. A put that has checked its
	// lease in the earlier epoch can still take effect after the first.
	finalRepairDelay = int64((cutlinev1.MaxTimeout + 10*time.Second) / time.Microsecond)
)

// attachmentRepair belongs to the event loop. It is not stored, so each new leader makes a pass of its own.
type attachmentRepair struct {
	// next is the start of the next batch, or nil between passes.
	next *lease.Attachment
	// startedAt is the cluster time at which the latest pass started.
	startedAt int64
	// isBusy is set while a batch is in progress.
	isBusy bool
}

// ObserveRecoveries takes the epochs, and the time of the latest recovery of any cell, from cluster.
func (m *Manager) ObserveRecoveries(cluster *directory.Directory) {
	recoveredAt := m.recoveredAt.Load()
	for index := range cluster.Cells {
		if recovery := cluster.Cells[index].Recovery; recovery != nil {
			recoveredAt = max(recoveredAt, recovery.LostThrough)
		}
	}
	m.recoveredAt.Store(recoveredAt)
	m.cluster.Store(cluster)
}

func (a *attachmentRepair) startPassIfDue(dueAt, clusterTime int64) {
	if a.next == nil && a.startedAt < dueAt && dueAt <= clusterTime {
		a.next = new(lease.Attachment)
		a.startedAt = clusterTime
	}
}

// repairAttachments starts the next batch, if there is one. The next tick repeats a batch that has failed.
func (r *replica) repairAttachments() {
	repair := &r.expiry.repair
	recoveredAt := r.manager.recoveredAt.Load()
	if recoveredAt == 0 || repair.isBusy {
		return
	}
	clusterTime, _ := r.config.Clock.GetClusterTime()
	repair.startPassIfDue(recoveredAt, clusterTime)
	repair.startPassIfDue(recoveredAt+finalRepairDelay, clusterTime)
	if repair.next == nil {
		return
	}
	attachments, next := r.cell.ListAttachments(*repair.next, recoveredAt+finalRepairDelay, repairBatchSize)
	cellKeys := r.cell.GetRange()
	finishBatch := func(isComplete bool) {
		r.loop.executor.Post(func() {
			repair.isBusy = false
			if isComplete {
				repair.next = next
				r.tickExpiry()
			}
		})
	}
	repair.isBusy = true
	r.loop.executor.PostAfter(r.manager.reserveExpiries(repairBatchSize, r.config.Clock.GetElapsed()), func() {
		r.config.Expiry.RepairAttachments(attachments, cellKeys, finishBatch)
	})
}
