package client

import (
	"context"
	"time"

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
	rows := cutlinev1.NewRowReader(batch)
	rows.ReadRow() // Validation rejects a batch without a first row.
	operation := &cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_WRITE_ROWS, Key: rows.Row.Key, Value: batch}
	result, err := c.executeWrite(ctx, operation, options)
	return RowBatchResult{Revision: result.GetRevision(), StoredCount: int(result.GetCounter()), NextKey: result.GetNextKey()}, err
}

// GetTimeout returns Config.Timeout, or its default.
func (c *Client) GetTimeout() time.Duration { return c.config.Timeout }

// ListCellRanges divides keys at the boundaries of the cells, as one node knows them.
// The parts are in key order, and cover keys exactly.
func (c *Client) ListCellRanges(ctx context.Context, keys Range) ([]Range, error) {
	request := &cutlinev1.ListBoundariesRequest{Range: keys.buildMessage()}
	response, err := callUnary[cutlinev1.ListBoundariesResponse](ctx, c, cutlinev1.Bulk_ListBoundaries_FullMethodName, request)
	if err != nil {
		return nil, err
	}
	parts := make([]Range, 0, len(response.Keys)+1)
	for _, boundary := range response.Keys {
		parts, keys.Start = append(parts, Between(keys.Start, string(boundary))), string(boundary)
	}
	return append(parts, keys), nil
}

// Intersect returns the range of the keys in both r and other, which may be empty.
func (r Range) Intersect(other Range) Range {
	r.Start = max(r.Start, other.Start)
	if other.End != "" && (r.End == "" || other.End < r.End) {
		r.End = other.End
	}
	return r
}

// IsEmpty reports whether r holds no key.
func (r Range) IsEmpty() bool { return r.End != "" && r.Start >= r.End }

// ResolveSnapshot returns the cut or the time that snapshot selects now, so that several
// reads of keys see the same state. It fails with ErrExpired if keys.Start is no longer
// retained there.
func (c *Client) ResolveSnapshot(ctx context.Context, keys Range, snapshot Snapshot) (Snapshot, error) {
	digest, err := c.Digest(ctx, Between(keys.Start, keys.Start+"\x00"), snapshot)
	return digest.Snapshot, err
}
