package cell

import (
	"bytes"
	"iter"
	"slices"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/lease"
	"github.com/muralto/cutline/internal/model/record"
)

// ScanEndedLeases yields the ended leases whose IDs, as unsigned numbers, are at least firstID. The
// leases do not alias the cell.
func (c *Cell) ScanEndedLeases(firstID int64) iter.Seq2[int64, lease.Lease] {
	return func(yield func(int64, lease.Lease) bool) {
		var current record.Record
		for entry := range c.leases.scanFrom(leaseEntry{deadline: endedLeaseBasis, id: firstID}) {
			if entry.deadline != endedLeaseBasis {
				return
			}
			key := lease.BuildKey(entry.id)
			c.table.Find(key, &current)
			if !c.keys.Contains(key) || !yield(entry.id, lease.Decode(bytes.Clone(current.Value))) {
				return
			}
		}
	}
}

// TakeNewlyEndedLeases yields the ended leases that no earlier call has yielded, in the order of their ends. It
// omits all but the last maxNewlyEndedLeases, and those from a checkpoint or a split.
func (c *Cell) TakeNewlyEndedLeases() iter.Seq2[int64, lease.Lease] {
	return func(yield func(int64, lease.Lease) bool) {
		for len(c.leases.newlyEndedIDs) > 0 {
			id := c.leases.newlyEndedIDs[0]
			c.leases.newlyEndedIDs = c.leases.newlyEndedIDs[1:]
			stored, _ := c.findLease(lease.BuildKey(id))
			if c.keys.Contains(stored.key) && stored.EndRevision != 0 && !yield(id, lease.Decode(bytes.Clone(stored.row.Value))) {
				return
			}
		}
	}
}

// readLeases evaluates an OperationReadLeases, whose rows are the live leases of a range with their
// current deadlines, or an OperationReadLeaseKeys, whose rows have only keys.
func (c *Cell) readLeases(operation *cutlinev1.Operation, pageBytes int, buffer *ResultBuffer) *cutlinev1.Result {
	arguments, err := lease.DecodeArguments(operation.Value)
	if err != nil {
		return newErrorResult(newInvalidError("the arguments of the lease operation are malformed"), c.revision)
	}
	requested := keyspace.Range{Start: operation.Key, End: arguments.End}
	if arguments.Action == lease.ActionListReleases {
		return c.listReleases(requested, &arguments, buffer)
	}
	rows := func(yield func(*record.Record) bool) {
		for row := range c.table.Scan(requested.Intersect(c.keys).Intersect(lease.Keys)) {
			isSelected := row.Expiry.IsLeaseRecord() && (arguments.IsExpired || row.Expiry.Basis != endedLeaseBasis)
			if isSelected && !yield(row) {
				return
			}
		}
	}
	if operation.Type == cutlinev1.OperationReadLeaseKeys {
		rows = func(yield func(*record.Record) bool) {
			keys := c.ScanLeaseKeys(arguments.ID, requested)
			if arguments.Legacy.TracksLocks {
				keys = slices.Values(c.expiry.leases.ListLegacyLocks(c, arguments.ID))
			} else if arguments.EndRevision != 0 {
				selected, _ := c.selectLeaseKeys(&arguments, requested)
				keys = slices.Values(selected[:min(len(selected), 1)])
			}
			for key := range keys {
				if !yield(&record.Record{Key: key}) {
					return
				}
			}
		}
	}
	return c.readPage(rows, requested, cutlinev1.DefaultListRows, pageBytes, buffer)
}
