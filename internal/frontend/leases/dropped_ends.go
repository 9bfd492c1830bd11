package leases

import (
	"slices"
	"sync/atomic"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/leasing"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/lease"
)

// droppedEndSearch ends each recovered lease that may be among the dropped ends of one cell. A release has deleted all
// keys of its lease there, so a lease that still has one from the earlier epoch was not released.
type droppedEndSearch struct {
	service  *Service
	recovery lease.Recovery
	cellKeys keyspace.Range
	dropped  leasing.DroppedEnds
	// unattached has the suspects without a stored range in cellKeys, by ID; see attachmentSearch.
	unattached map[int64]suspectedEnd
	done       func(hasSucceeded bool)
}

// suspectedEnd is the latest end that a lease may have had.
type suspectedEnd struct {
	leasing.ReleasedLease
	// keyRevision is above the attachment of each key that disproves the end, or 0 if no key does.
	keyRevision int64
}

// searchLeases continues with the leases whose records are in leaseKeys.
func (d *droppedEndSearch) searchLeases(leaseKeys keyspace.Range) {
	if d.dropped.FindRevisions(leaseKeys).LastEnd <= d.recovery.LostAfter {
		d.done(true)
		return
	}
	d.service.readLeases(leaseKeys, false, d.service.config.GetElapsed()+releaseTimeout, func(result *cutlinev1.Result) {
		if result.Error != nil {
			d.done(false)
			return
		}
		d.checkSuspects(d.selectSuspects(result.Rows), func() {
			if len(result.NextKey) == 0 {
				d.done(true)
			} else {
				d.searchLeases(keyspace.Range{Start: result.NextKey, End: leaseKeys.End})
			}
		})
	})
}

func (d *droppedEndSearch) selectSuspects(rows []*cutlinev1.Row) (suspects []suspectedEnd) {
	for _, row := range rows {
		stored, dropped := lease.Decode(row.Value), d.dropped.FindRevisions(keyspace.NewKeyRange(row.Key))
		if dropped.LastEnd <= d.recovery.LostAfter {
			continue
		}
		suspect := suspectedEnd{ReleasedLease: leasing.ReleasedLease{ID: row.Lease, EndRevision: dropped.LastEnd}}
		switch {
		case dropped.LastPartialEnd > d.recovery.LostAfter:
		case stored.HasChosenID:
			// A later key may belong to another lease with that ID.
			suspect.keyRevision = d.recovery.LostAfter + 1
		default:
			suspect.keyRevision = d.recovery.LostThrough + 1
		}
		if slices.ContainsFunc(stored.ListRanges(), d.cellKeys.Overlaps) {
			suspects = append(suspects, suspect)
		} else if row.CreateRevision <= d.recovery.LostThrough {
			d.unattached[row.Lease] = suspect
		}
	}
	return suspects
}

// checkSuspects repeats each end that no key disproves. It calls next, or else d.done after a failure.
func (d *droppedEndSearch) checkSuspects(suspects []suspectedEnd, next func()) {
	if len(suspects) == 0 {
		next()
		return
	}
	deadline := d.service.config.GetElapsed() + releaseTimeout
	reads := make([]*cutlinev1.Operation, min(len(suspects), endBatchSize))
	for index := range reads {
		arguments := lease.Arguments{ID: suspects[index].ID, End: d.cellKeys.End, EndRevision: suspects[index].keyRevision}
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
			d.done(false)
			return
		}
		var ends leasing.ReleasedLeases
		for index := range reads {
			if !isDisproved[index] {
				ends = append(ends, suspects[index].ReleasedLease)
			}
		}
		d.service.repeatEnds(ends, func(hasSucceeded bool) {
			if hasSucceeded {
				d.checkSuspects(suspects[len(reads):], next)
			} else {
				d.done(false)
			}
		})
	})
}
