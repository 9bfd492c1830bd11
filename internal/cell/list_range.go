package cell

import (
	"bytes"
	"cmp"
	"iter"
	"slices"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/lease"
	"github.com/muralto/cutline/internal/model/record"
	"github.com/muralto/cutline/internal/twophase"
)

// listRange evaluates an OperationListRange, whose key the cell owns.
func (c *Cell) listRange(
	operation *cutlinev1.Operation, firstRevision int64, pageBytes int, buffer *ResultBuffer,
) *cutlinev1.Result {
	var request cutlinev1.ListRangeRequest
	if err := request.UnmarshalVT(operation.Value); err != nil {
		return newErrorResult(newInvalidError("decode a ListRangeRequest: %v", err), c.revision)
	}
	order := keyspace.Order(request.Reverse)
	requested := keyspace.Range{Start: request.Range.GetStart(), End: request.Range.GetEnd()}
	covered := requested.Intersect(c.keys)
	result := buffer.startResult(c.revision)
	if covered.IsEmpty() {
		return result
	}
	// As in checkReadLocks, a page ends before a lock, or has only its keys at the revision of its Prepare.
	isExclusive := func(lock twophase.Lock) bool { return lock.IsExclusive }
	if lock, locked, isLocked := c.commits.FindFirstLock(covered, order, isExclusive); isLocked {
		preceding, hasKeys := order.SelectBefore(covered, locked)
		switch {
		case hasKeys:
			covered = preceding
		case lock.Holder.CanReadBefore(firstRevision):
			covered = locked
			result.Revision = lock.Holder.Revision
		default:
			return &cutlinev1.Result{Error: NewLockedError(lock)}
		}
	}
	result.NextKey = order.FindNextKey(requested, covered)
	if request.CountOnly {
		result.Counter = int64(c.countRows(covered))
		return result
	}
	rows := c.scanRows(covered, true)
	if request.Reverse {
		rows = c.scanRowsReverse(covered)
	}
	limit := int(min(cmp.Or(request.Limit, cutlinev1.DefaultListRows), cutlinev1.MaxListRows))
	rowCount, byteCount := 0, 0
	for row := range rows {
		if rowCount == limit || byteCount >= pageBytes {
			result.NextKey = order.GetNextKey(row.Key)
			break
		}
		if request.KeysOnly {
			row.Value = nil
		}
		buffer.setRow(rowCount, row, row.Key).ExpiresAt = c.getCurrentDeadline(&row.Expiry)
		rowCount++
		byteCount += GetRowBytes(row)
	}
	result.Rows = buffer.rows[:rowCount:rowCount]
	return result
}

// countRows returns the number of records that scanRows yields for keys.
func (c *Cell) countRows(keys keyspace.Range) int {
	leaseKeys := keys.Intersect(lease.Keys)
	rowCount := c.table.CountRange(keys) - c.table.CountRange(leaseKeys)
	for range c.scanReservedRows(leaseKeys) {
		rowCount++
	}
	return rowCount
}

// scanRowsReverse is scanRows in descending key order.
func (c *Cell) scanRowsReverse(keys keyspace.Range) iter.Seq[*record.Record] {
	return func(yield func(*record.Record) bool) {
		for row := range c.table.ScanReverse(keys.Intersect(keyspace.Range{Start: lease.Keys.End})) {
			if !yield(row) {
				return
			}
		}
		var reservedKeys [][]byte
		for row := range c.scanReservedRows(keys.Intersect(lease.Keys)) {
			reservedKeys = append(reservedKeys, bytes.Clone(row.Key))
		}
		var row record.Record
		for _, key := range slices.Backward(reservedKeys) {
			if c.findRow(key, &row) && !yield(&row) {
				return
			}
		}
		c.table.ScanReverse(keys.Intersect(keyspace.Range{End: lease.Keys.Start}))(yield)
	}
}
