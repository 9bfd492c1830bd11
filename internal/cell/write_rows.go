package cell

import (
	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/record"
	"github.com/muralto/cutline/internal/table"
)

// The detail of a write of rows holds the number of rows that the cell owned above
// ownedCountShift, and below it the number of those that it stored.
const ownedCountShift = 16

// writeRows stores the leading rows of write that the cell owns, all at the current
// revision. The cell owns the first row. The outcome records where the rows ended, so a
// retry gets the same answer after a split.
func (c *Cell) writeRows(write *command, observer Observer) (code outcomeCode, detail int64) {
	var ownedCount, storedCount int64
	rows, ahead := cutlinev1.NewRowReader(write.value), cutlinev1.NewRowReader(write.value)
	for ; rows.ReadRow() && c.keys.EndsAfter(rows.Row.Key); ownedCount++ {
		if ownedCount%table.PrefetchBatchSize == 0 {
			c.prefetchRows(ahead)
		}
		var current record.Record
		entry := c.table.Find(rows.Row.Key, &current)
		if entry.Exists() && write.flags&hasIfRevision != 0 {
			continue
		}
		c.version = record.Record{
			Key: rows.Row.Key, Value: rows.Row.Value, SourceRevision: rows.Row.SourceRevision,
			Revision: c.revision, CreateRevision: current.CreateRevision, Version: current.Version + 1, Principal: write.principal,
		}
		if !entry.Exists() {
			c.version.CreateRevision = c.revision
		}
		c.table.Put(entry, &c.version)
		observer.HandleVersion(&c.version)
		storedCount++
	}
	return codeRowsWritten, ownedCount<<ownedCountShift | storedCount
}

// prefetchRows prefetches the keys of the next table.PrefetchBatchSize rows.
func (c *Cell) prefetchRows(rows *cutlinev1.RowReader) {
	var prefetcher table.Prefetcher
	for count := 0; count < table.PrefetchBatchSize && rows.ReadRow(); count++ {
		prefetcher.AddKey(c.table, rows.Row.Key)
	}
	prefetcher.LoadBatch()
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
