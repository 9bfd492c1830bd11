package cell

import (
	"cmp"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/record"
	"github.com/muralto/cutline/internal/storage/table"
)

// The detail of a write of rows holds the number of rows that the cell owned above
// ownedCountShift, and below it the number of those that it stored.
const ownedCountShift = 16

// rowOrigin describes a row in the cluster from which it was backed up.
type rowOrigin struct {
	sourceRevision int64
	version        uint64
	principal      uint32
	expiresAt      int64
}

func (c *command) restoresRows() bool {
	return c.operationType == cutlinev1.OperationType_OPERATION_TYPE_RESTORE_ROWS
}

// isExpiredRow reports whether the row of c with origin has expired at revision. It would only delete an existing key.
func (c *command) isExpiredRow(origin *rowOrigin, revision int64) bool {
	return c.flags&hasCheckedRules != 0 && c.restoresRows() && origin.expiresAt > 0 && origin.expiresAt <= revision
}

// writeRows stores the leading rows of write that the cell owns, all at the current
// revision. The cell owns the first row. The outcome records where the rows ended, so a
// retry gets the same answer after a split.
func (c *Cell) writeRows(write *command, observer Observer) (code outcomeCode, detail int64) {
	var (
		ownedCount, storedCount int64
		keys, values            [table.PrefetchBatchSize][]byte
		origins                 [table.PrefetchBatchSize]rowOrigin
		batch                   table.AscendingBatch
	)
	for rows := cutlinev1.NewRowReader(write.value); ; {
		rowCount := 0
		for ; rowCount < len(keys) && rows.ReadRow() && c.keys.EndsAfter(rows.Row.Key); rowCount++ {
			keys[rowCount], values[rowCount] = rows.Row.Key, rows.Row.Value
			origins[rowCount] = rowOrigin{rows.Row.SourceRevision, rows.Row.Version, rows.Row.Principal, rows.Row.ExpiresAt}
		}
		if rowCount == 0 {
			return codeRowsWritten, ownedCount<<ownedCountShift | storedCount
		}
		ownedCount += int64(rowCount)
		batch.Prepare(c.table, keys[:rowCount])
		for index, key := range keys[:rowCount] {
			var current record.Record
			entry := c.table.Find(key, &current)
			if entry.Exists() && write.flags&hasIfRevision != 0 || entry.Exists() && write.isExpiredRow(&origins[index], c.revision) {
				continue
			}
			c.startVersion(key, &current, write.principal)
			c.version.Value = values[index]
			c.version.SourceRevision = origins[index].sourceRevision
			if write.restoresRows() && origins[index].expiresAt > 0 {
				c.expiry.markUsed(c.revision)
				c.version.Expiry = c.newDeadline(origins[index].expiresAt)
			}
			c.updateIndex(key, &current.Expiry, &c.version.Expiry)
			if !entry.Exists() && write.restoresRows() {
				c.version.Version = max(1, origins[index].version)
				c.version.Principal = cmp.Or(origins[index].principal, write.principal)
			}
			if write.recordsRestoredBy {
				attributeRestoredVersion(&c.version, write.principal, origins[index].principal)
			}
			c.recordLeasedVersion(&current)
			c.leases.updateReservedKeys(&c.version)
			batch.Put(index, entry, &c.version)
			observer.HandleVersion(&c.version)
			storedCount++
		}
	}
}

// buildRowsResult returns the result of an outcome with codeRowsWritten.
func (o Outcome) buildRowsResult(operation *cutlinev1.Operation, buffer *ResultBuffer) *cutlinev1.Result {
	result := buffer.startResult(o.revision)
	result.Counter = o.detail & (1<<ownedCountShift - 1)
	rows := cutlinev1.NewRowReader(operation.Value)
	for index := int64(0); rows.ReadRow(); index++ {
		if index == o.detail>>ownedCountShift {
			result.NextKey = rows.Row.Key
			break
		}
	}
	return result
}
