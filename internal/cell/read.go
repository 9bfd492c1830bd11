package cell

import (
	"bytes"
	"cmp"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/keyspace"
	"github.com/muralto/cutline/internal/record"
	"github.com/muralto/cutline/internal/table"
)

// PrefetchKey adds key to the batch of prefetcher, ahead of a Read.
func (c *Cell) PrefetchKey(prefetcher *table.Prefetcher, key []byte) { prefetcher.AddKey(c.table, key) }

// Read evaluates a get or a list at the current revision. The result shares no
// memory with the table. A page of a list ends once it holds pageBytes.
func (c *Cell) Read(operation *cutlinev1.Operation, pageBytes int) *cutlinev1.Result {
	switch {
	case !c.keys.Contains(operation.Key):
		return newErrorResult(newNotOwnedError(operation.Key), c.revision)
	case operation.Type == cutlinev1.OperationType_OPERATION_TYPE_LIST:
		return c.listRows(operation, pageBytes)
	default:
		return c.getRow(operation.Key)
	}
}

func (c *Cell) getRow(key []byte) *cutlinev1.Result {
	var found record.Record
	if !c.table.Find(key, &found).Exists() {
		return &cutlinev1.Result{Revision: c.revision}
	}
	// One allocation holds both messages.
	messages := &struct {
		result cutlinev1.Result
		row    cutlinev1.Row
	}{}
	setRowFields(&messages.row, &found, nil, bytes.Clone(found.Value))
	messages.result.Revision, messages.result.Row = c.revision, &messages.row
	return &messages.result
}

func (c *Cell) listRows(operation *cutlinev1.Operation, pageBytes int) *cutlinev1.Result {
	requested := keyspace.Range{Start: operation.Key, End: operation.End}
	limit := int(cmp.Or(operation.Limit, cutlinev1.DefaultListRows))
	result := &cutlinev1.Result{Revision: c.revision}
	rows, byteCount := NewRowBuffer(limit), 0
	for row := range c.table.Scan(requested) {
		if len(rows.Rows) == limit || byteCount >= pageBytes {
			result.NextKey = bytes.Clone(row.Key)
			break
		}
		rows.AddRow(row)
		byteCount += GetRowBytes(row)
	}
	if result.NextKey == nil && len(c.keys.End) > 0 && requested.EndsAfter(c.keys.End) {
		result.NextKey = bytes.Clone(c.keys.End)
	}
	result.Rows = rows.Rows
	return result
}
