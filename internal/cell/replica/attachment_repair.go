package replica

import (
	"slices"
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

// attachmentRange has the attachments from first to before end, in the order of cell.Cell.ListAttachments.
type attachmentRange struct {
	first lease.Attachment
	// end is nil if the range has all later attachments.
	end *lease.Attachment
}

// attachmentRepair belongs to the event loop. It is not stored, so each new leader makes a pass of its own.
type attachmentRepair struct {
	// pending has the attachments that the pass has yet to repair. Those of a failed batch go to its end, so that an
	// unavailable lease delays no other.
	pending []attachmentRange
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

// startPassIfDue replaces an unfinished pass, which may never finish.
func (a *attachmentRepair) startPassIfDue(dueAt, clusterTime int64) {
	if a.startedAt < dueAt && dueAt <= clusterTime {
		a.pending = []attachmentRange{{}}
		a.startedAt = clusterTime
	}
}

// isBefore reports whether attachment precedes end, which is nil for the end of all attachments.
func isBefore(attachment lease.Attachment, end *lease.Attachment) bool {
	return end == nil || attachment.Compare(*end) < 0
}

// finishBatch removes the attachments before next from the first pending range, and queues them again if hasFailed.
func (a *attachmentRepair) finishBatch(next *lease.Attachment, hasFailed bool) {
	batch := a.pending[0]
	if next != nil && isBefore(*next, batch.end) {
		a.pending[0].first, batch.end = *next, next
	} else {
		a.pending = a.pending[1:]
	}
	if hasFailed {
		a.pending = append(a.pending, batch)
	}
}

// repairAttachments starts the next batch, if there is one. After a failed batch, the next tick does.
func (r *replica) repairAttachments() {
	repair := &r.expiry.repair
	recoveredAt := r.manager.recoveredAt.Load()
	if recoveredAt == 0 || repair.isBusy {
		return
	}
	clusterTime, _ := r.config.Clock.GetClusterTime()
	repair.startPassIfDue(recoveredAt, clusterTime)
	repair.startPassIfDue(recoveredAt+finalRepairDelay, clusterTime)
	if len(repair.pending) == 0 {
		return
	}
	current := repair.pending[0]
	attachments, next := r.cell.ListAttachments(current.first, recoveredAt+finalRepairDelay, repairBatchSize)
	attachments = slices.DeleteFunc(attachments, func(listed lease.Attachment) bool { return !isBefore(listed, current.end) })
	cellKeys := r.cell.GetRange()
	finishBatch := func(outcome lease.RepairOutcome) {
		r.loop.executor.Post(func() {
			repair.isBusy = false
			if outcome == lease.RepairUnanswered && next != nil {
				// Each further batch for that cell of leases would wait for its timeout too.
				next = r.skipLeaseCell(attachments[len(attachments)-1].ID, next)
			}
			repair.finishBatch(next, outcome != lease.RepairComplete)
			if outcome == lease.RepairComplete {
				r.tickExpiry()
			}
		})
	}
	repair.isBusy = true
	r.loop.executor.PostAfter(r.manager.reserveExpiries(repairBatchSize, r.config.Clock.GetElapsed()), func() {
		r.config.Expiry.RepairAttachments(attachments, cellKeys, finishBatch)
	})
}

// skipLeaseCell returns the first possible attachment from next on whose lease is not in the cell of the lease with id,
// or nil if there is none.
func (r *replica) skipLeaseCell(id int64, next *lease.Attachment) *lease.Attachment {
	cluster := r.manager.cluster.Load()
	leaseKeys := cluster.Cells[cluster.FindCellIndex(lease.BuildKey(id))].Range
	if !leaseKeys.Contains(lease.BuildKey(next.ID)) {
		return next
	}
	if firstID, exists := lease.FindFirstIDAfter(leaseKeys); exists {
		return &lease.Attachment{ID: firstID}
	}
	return nil
}
