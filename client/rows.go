package client

import (
	"context"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// RowBatchResult is the result of WriteRowBatch.
type RowBatchResult struct {
	Revision int64
	// StoredCount is the number of rows that were stored.
	StoredCount int
	// NextKey is the key of the first row that lies in another cell, or empty.
	NextKey []byte
}

// WriteRowBatch stores the leading rows of batch that lie in one cell, atomically and at
// one revision. cutlinev1.AppendBatchRow builds batch. IfAbsent skips the rows whose keys
// exist, and AfterRevision must cover every source revision. Package bulk writes any
// number of rows with it.
func (c *Client) WriteRowBatch(ctx context.Context, batch []byte, options ...WriteOption) (RowBatchResult, error) {
	operation := &cutlinev1.Operation{
		Type: cutlinev1.OperationType_OPERATION_TYPE_WRITE_ROWS, Key: getFirstKey(batch), Value: batch}
	result, err := c.executeWrite(ctx, operation, options)
	return RowBatchResult{Revision: result.revision, StoredCount: int(result.counter), NextKey: result.nextKey}, err
}

// RestoreRows makes WriteRowBatch keep the version and the principal of each row that creates its key.
// cutlinev1.AppendRestoredRow builds such a batch.
func RestoreRows() WriteOption {
	return func(settings *writeSettings) {
		settings.Type = cutlinev1.OperationType_OPERATION_TYPE_RESTORE_ROWS
	}
}

// getFirstKey returns nil for a batch without a first row, which validation rejects.
func getFirstKey(batch []byte) []byte {
	rows := cutlinev1.NewRowReader(batch)
	rows.ReadRow()
	return rows.Row.Key
}
