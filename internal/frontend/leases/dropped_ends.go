package leases

import (
	"sync/atomic"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/leasing"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/lease"
)

// droppedEndSearch sets lease.Lease.MayHaveLostKeys for each recovered lease that may be among the dropped ends of one
// cell. A release has deleted all keys of its lease there, so a lease that still has one from the earlier epoch was not
// released. Any other may also be live, so the search ends no lease and deletes no key.
type droppedEndSearch struct {
	service  *Service
	recovery lease.Recovery
	cellKeys keyspace.Range
	dropped  leasing.DroppedEnds
	// fail ends the search after an error.
	fail func()
}

// suspectedLease may have had one of the dropped ends.
type suspectedLease struct {
	id int64
	// keyRevision is above the attachment of each key that disproves the end, or 0 if no key does.
	keyRevision int64
}

// searchLeases continues with the leases whose records are in leaseKeys, and then calls next.
func (d *droppedEndSearch) searchLeases(leaseKeys keyspace.Range, next func()) {
	if d.dropped.FindRevisions(leaseKeys, 0).LastEnd <= d.recovery.LostAfter {
		next()
		return
	}
	d.service.readLeases(leaseKeys, false, d.service.config.GetElapsed()+releaseTimeout, func(result *cutlinev1.Result) {
		if result.Error != nil {
			d.fail()
			return
		}
		d.checkSuspects(d.selectSuspects(result.Rows), func() {
			if len(result.NextKey) == 0 {
				next()
			} else {
				d.searchLeases(keyspace.Range{Start: result.NextKey, End: leaseKeys.End}, next)
			}
		})
	})
}

func (d *droppedEndSearch) selectSuspects(rows []*cutlinev1.Row) (suspects []suspectedLease) {
	for _, row := range rows {
		// The ranges of the lease prove nothing, because the recovery may have lost one.
		stored := lease.Decode(row.Value)
		lostAfter, lostThrough := d.recovery.FindLostInterval(max(row.CreateRevision, stored.ConfirmedRevision))
		dropped := d.dropped.FindRevisions(keyspace.NewKeyRange(row.Key), lostAfter-row.CreateRevision)
		if lostThrough == 0 || dropped.LastEnd <= max(lostAfter, row.CreateRevision) || stored.MayHaveLostKeys {
			continue
		}
		suspect := suspectedLease{id: row.Lease}
		switch {
		case dropped.LastPartialEnd > lostAfter:
		case stored.HasChosenID || stored.IsRestored:
			// A later key may belong to another lease with that ID.
			suspect.keyRevision = lostAfter + 1
		default:
			suspect.keyRevision = lostThrough + 1
		}
		suspects = append(suspects, suspect)
	}
	return suspects
}

// checkSuspects marks each lease whose end no key disproves, and then calls next.
func (d *droppedEndSearch) checkSuspects(suspects []suspectedLease, next func()) {
	if len(suspects) == 0 {
		next()
		return
	}
	deadline := d.service.config.GetElapsed() + releaseTimeout
	reads := make([]*cutlinev1.Operation, min(len(suspects), endBatchSize))
	for index := range reads {
		arguments := lease.Arguments{ID: suspects[index].id, End: d.cellKeys.End, EndRevision: suspects[index].keyRevision}
		reads[index] = d.service.newOperation(cutlinev1.OperationReadLeaseKeys, d.cellKeys.Start, &arguments, deadline)
	}
	var hasFailed atomic.Bool
	isDisproved := make([]bool, len(reads))
	recordResult := func(index int, result *cutlinev1.Result) {
		isDisproved[index] = len(result.Rows) > 0 && suspects[index].keyRevision != 0
		// A result without rows has a next key only after a split. The next announcement follows the new routes.
		if result.Error != nil || len(result.Rows) == 0 && len(result.NextKey) > 0 {
			hasFailed.Store(true)
		}
	}
	d.service.executeOperations(reads, recordResult, func() {
		if hasFailed.Load() {
			d.fail()
			return
		}
		var marks []lease.Arguments
		for index := range reads {
			if !isDisproved[index] {
				marks = append(marks, lease.Arguments{ID: suspects[index].id, Action: lease.ActionMarkMissingKeys})
			}
		}
		d.service.sendRemovals(marks, func() { d.checkSuspects(suspects[len(reads):], next) }, d.fail)
	})
}
