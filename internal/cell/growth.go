package cell

import (
	"slices"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/record"
)

// GetRecordBytes returns the size that counts against a quota.
func (c *Cell) GetRecordBytes() int64 { return c.table.GetRecordBytes() }

// OnlyReplacesRows reports whether operation, if applied now, would create no key and lengthen no value. A counter or
// an expiry can still add a few bytes to its row, but not repeatedly.
func (c *Cell) OnlyReplacesRows(operation *cutlinev1.Operation) bool {
	switch operation.Type {
	case cutlinev1.OperationType_OPERATION_TYPE_PUT, cutlinev1.OperationType_OPERATION_TYPE_INCREMENT:
		return c.hasValueOfSize(operation.Key, len(operation.Value))
	case cutlinev1.OperationType_OPERATION_TYPE_TXN:
		request, _ := operation.DecodeTxn()
		return request != nil && !c.addsData(request)
	default:
		return false
	}
}

// HasResult reports whether operation, a DELETE or a DELETE_RANGE, has been executed, so that it would store no result.
func (c *Cell) HasResult(operation *cutlinev1.Operation) bool {
	return c.results.hasOutcome(new(GetRequestKey(operation)))
}

// FindDeletedKey returns the first key that operation, a DELETE or a DELETE_RANGE, would delete if applied now, or nil.
// The result is valid until the next change of the cell.
func (c *Cell) FindDeletedKey(operation *cutlinev1.Operation) []byte {
	if operation.Type == cutlinev1.OperationType_OPERATION_TYPE_DELETE {
		var found record.Record
		if c.findRow(operation.Key, &found) && (operation.IfRevision == nil || *operation.IfRevision == found.Revision) {
			return operation.Key
		}
		return nil
	}
	for row := range c.scanRows(keyspace.Range{Start: operation.Key, End: operation.End}.Intersect(c.keys), true) {
		if keyspace.FindNamespacePrefix(row.Key) == nil {
			return row.Key
		}
		break
	}
	return nil
}

// addsData accepts a nil request.
func (c *Cell) addsData(request *cutlinev1.TxnRequest) bool {
	operations := slices.Concat(request.GetSuccess(), request.GetFailure())
	return slices.ContainsFunc(operations, func(operation *cutlinev1.TxnOperation) bool {
		if put := operation.GetPut(); put != nil {
			return !c.hasValueOfSize(put.Key, len(put.Value))
		}
		if increment := operation.GetIncrement(); increment != nil {
			return !c.hasValueOfSize(increment.Key, 0)
		}
		return c.addsData(operation.GetTxn())
	})
}

func (c *Cell) hasValueOfSize(key []byte, minValueBytes int) bool {
	var found record.Record
	return c.findRow(key, &found) && len(found.Value) >= minValueBytes
}
