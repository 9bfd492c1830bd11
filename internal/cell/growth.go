package cell

import (
	"slices"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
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
