package cell

import (
	"cmp"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/record"
	"github.com/muralto/cutline/internal/platform/cpucache"
	"github.com/muralto/cutline/internal/storage/table"
)

// PrefetchHeader prefetches what every Read accesses. It is safe for concurrent use.
func (c *Cell) PrefetchHeader() { cpucache.PrefetchValue(&c.revision) }

// PrefetchKey adds key to the batch of prefetcher, ahead of a Read.
func (c *Cell) PrefetchKey(prefetcher *table.Prefetcher, key []byte) { prefetcher.AddKey(c.table, key) }

// ResultBuffer holds one result at a time, so that building it allocates nothing.
// The zero ResultBuffer is ready for use.
type ResultBuffer struct {
	result cutlinev1.Result
	// rows[i] is reused as the i-th row of each result.
	rows    []*cutlinev1.Row
	txnCost int64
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
	if !c.keys.Contains(operation.Key) {
		return newErrorResult(newNotOwnedError(operation.Key), c.revision)
	}
	switch operation.Type {
	case cutlinev1.OperationType_OPERATION_TYPE_READ_TXN:
		return c.readTxn(operation, buffer)
	case cutlinev1.OperationType_OPERATION_TYPE_DESCRIBE_CELL:
		return c.describeCell(buffer)
	}
	result := buffer.startResult(c.revision)
	var found record.Record
	if operation.Type == cutlinev1.OperationType_OPERATION_TYPE_LIST {
		c.listRows(operation, pageBytes, buffer)
	} else if c.table.Find(operation.Key, &found).Exists() {
		result.Row = buffer.setRow(0, &found, nil)
	}
	return result
}

func (c *Cell) listRows(operation *cutlinev1.Operation, pageBytes int, buffer *ResultBuffer) {
	requested := keyspace.Range{Start: operation.Key, End: operation.End}
	limit := int(cmp.Or(operation.Limit, cutlinev1.DefaultListRows))
	result, rowCount, byteCount := &buffer.result, 0, 0
	for row := range c.table.Scan(requested.Intersect(c.keys)) {
		if rowCount == limit || byteCount >= pageBytes {
			result.NextKey = row.Key
			break
		}
		buffer.setRow(rowCount, row, row.Key)
		rowCount++
		byteCount += GetRowBytes(row)
	}
	if result.NextKey == nil && len(c.keys.End) > 0 && requested.EndsAfter(c.keys.End) {
		result.NextKey = c.keys.End
	}
	result.Rows = buffer.rows[:rowCount:rowCount]
}
