package cell

import (
	"cmp"
	"iter"
	"unsafe"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/lease"
	"github.com/muralto/cutline/internal/model/record"
	"github.com/muralto/cutline/internal/platform/cpucache"
	"github.com/muralto/cutline/internal/storage/table"
)

// PrefetchHeader adds to batch what every Read accesses. It is safe for concurrent use.
func (c *Cell) PrefetchHeader(batch *cpucache.Batch) {
	cpucache.AddPrefix(batch, c, unsafe.Offsetof(c.commits)+cpucache.LineBytes/2)
}

// PrefetchIndexes adds to batch what the header references: the bounds of the range, and the roots of the table.
func (c *Cell) PrefetchIndexes(batch *cpucache.Batch) {
	c.table.AddHeader(batch)
	cpucache.AddSlice(batch, c.keys.Start, 1)
	cpucache.AddSlice(batch, c.keys.End, 1)
}

// PrefetchKey adds key to the batch of prefetcher, ahead of a Read. Loading the batch sets hint.
func (c *Cell) PrefetchKey(prefetcher *table.Prefetcher, key []byte, hint *table.Hint) {
	prefetcher.AddHintedKey(c.table, key, hint)
}

// ResultBuffer holds one result at a time, so that building it allocates nothing.
// The zero ResultBuffer is ready for use.
type ResultBuffer struct {
	// KeyHint speeds up the next get if it is from PrefetchKey for its key.
	KeyHint table.Hint

	result cutlinev1.Result
	// rows[i] is reused as the i-th row of each result.
	rows    []*cutlinev1.Row
	txnCost int64
	// scanned is the current record of a list.
	scanned record.Record
}

func (b *ResultBuffer) startResult(revision int64) *cutlinev1.Result {
	b.result = cutlinev1.Result{Revision: revision}
	return &b.result
}

func (b *ResultBuffer) setRow(index int, source *record.Record, key []byte) *cutlinev1.Row {
	if index == len(b.rows) {
		b.rows = append(b.rows, new(cutlinev1.Row))
	}
	setRowFields(b.rows[index], source, key, source.Value)
	return b.rows[index]
}

// Read evaluates an operation that is no write at the current revision. The result is valid until
// the cell changes or buffer is used again. A page of a list ends once it holds pageBytes.
func (c *Cell) Read(operation *cutlinev1.Operation, pageBytes int, buffer *ResultBuffer) *cutlinev1.Result {
	return c.RepeatRead(operation, c.revision, pageBytes, buffer)
}

// RepeatRead is Read for an operation that has found a lock at firstRevision.
func (c *Cell) RepeatRead(
	operation *cutlinev1.Operation, firstRevision int64, pageBytes int, buffer *ResultBuffer,
) *cutlinev1.Result {
	if c.isFrozen || !c.keys.Contains(operation.Key) {
		return newErrorResult(newNotOwnedError(operation.Key), c.revision)
	}
	if operation.Type == cutlinev1.OperationListRange {
		return c.listRange(operation, firstRevision, pageBytes, buffer)
	}
	result := c.evaluateRead(operation, pageBytes, buffer)
	if c.HasIntents() {
		return c.checkReadLocks(operation, firstRevision, result)
	}
	return result
}

func (c *Cell) evaluateRead(operation *cutlinev1.Operation, pageBytes int, buffer *ResultBuffer) *cutlinev1.Result {
	switch operation.Type {
	case cutlinev1.OperationType_OPERATION_TYPE_READ_TXN:
		return c.readTxn(operation, buffer)
	case cutlinev1.OperationReadNamespace:
		return c.readNamespace(operation, buffer)
	case cutlinev1.OperationType_OPERATION_TYPE_DESCRIBE_CELL:
		return c.describeCell(keyspace.Range{Start: operation.Key, End: operation.End}, buffer)
	case cutlinev1.OperationReadLeases, cutlinev1.OperationReadLeaseKeys:
		return c.readLeases(operation, pageBytes, buffer)
	case cutlinev1.OperationType_OPERATION_TYPE_LIST:
		requested := keyspace.Range{Start: operation.Key, End: operation.End}
		limit := int(cmp.Or(operation.Limit, cutlinev1.DefaultListRows))
		page := c.startPage(requested, limit, pageBytes, buffer)
		c.visitRows(requested.Intersect(c.keys), true, &buffer.scanned, page.addRow)
		return page.finishResult()
	}
	result := buffer.startResult(c.revision)
	var found record.Record
	if c.findHintedRow(operation.Key, buffer.KeyHint, &found) {
		result.Row = buffer.setRow(0, &found, nil)
		result.Row.ExpiresAt = c.getCurrentDeadline(&found.Expiry)
	}
	return result
}

// findRow reports whether key has a record that is not that of a lease.
func (c *Cell) findRow(key []byte, found *record.Record) bool {
	return c.findHintedRow(key, table.Hint{}, found)
}

func (c *Cell) findHintedRow(key []byte, hint table.Hint, found *record.Record) bool {
	return c.table.FindHinted(key, hint, found) && !found.Expiry.IsLeaseRecord()
}

// scanRows yields the records of keys, except those of leases. It seeks past them, because a cell
// may have millions. See command.seesReservedRows for seesReservedRows.
func (c *Cell) scanRows(keys keyspace.Range, seesReservedRows bool) iter.Seq[*record.Record] {
	return func(yield func(*record.Record) bool) { c.visitRows(keys, seesReservedRows, new(record.Record), yield) }
}

// visitRows is scanRows without allocations. It decodes each record into scanned.
func (c *Cell) visitRows(
	keys keyspace.Range, includesReservedRows bool, scanned *record.Record, visit func(*record.Record) bool,
) {
	var firstLeaseKey []byte
	c.table.VisitRecords(keys, scanned, func(row *record.Record) bool {
		if row.Expiry.IsLeaseRecord() {
			firstLeaseKey = row.Key
			return false
		}
		return visit(row)
	})
	if firstLeaseKey == nil {
		return
	}
	if !includesReservedRows || c.visitReservedRows(keyspace.Range{Start: firstLeaseKey, End: keys.End}, scanned, visit) {
		c.table.VisitRecords(keyspace.Range{Start: lease.Keys.End, End: keys.End}, scanned, visit)
	}
}

// pageBuilder collects the rows of one page in buffer.
type pageBuilder struct {
	cell                            *Cell
	buffer                          *ResultBuffer
	rowCount, limit, remainingBytes int
}

func (c *Cell) startPage(requested keyspace.Range, limit, pageBytes int, buffer *ResultBuffer) pageBuilder {
	buffer.startResult(c.revision).NextKey = c.findNextCellKey(requested)
	return pageBuilder{cell: c, buffer: buffer, limit: limit, remainingBytes: pageBytes}
}

// addRow returns false if the page is full. row then starts the next one.
func (p *pageBuilder) addRow(row *record.Record) bool {
	if p.rowCount == p.limit || p.remainingBytes <= 0 {
		p.buffer.result.NextKey = row.Key
		return false
	}
	p.buffer.setRow(p.rowCount, row, row.Key).ExpiresAt = p.cell.getCurrentDeadline(&row.Expiry)
	p.rowCount++
	p.remainingBytes -= GetRowBytes(row)
	return true
}

func (p *pageBuilder) finishResult() *cutlinev1.Result {
	p.buffer.result.Rows = p.buffer.rows[:p.rowCount:p.rowCount]
	return &p.buffer.result
}

// readPage returns the first of rows, which are those of requested that the cell owns.
func (c *Cell) readPage(
	rows iter.Seq[*record.Record], requested keyspace.Range, limit, pageBytes int, buffer *ResultBuffer,
) *cutlinev1.Result {
	page := c.startPage(requested, limit, pageBytes, buffer)
	rows(page.addRow)
	return page.finishResult()
}

// findNextCellKey returns the key at which requested continues in another cell, or nil.
func (c *Cell) findNextCellKey(requested keyspace.Range) []byte {
	if len(c.keys.End) > 0 && requested.EndsAfter(c.keys.End) {
		return c.keys.End
	}
	return nil
}
