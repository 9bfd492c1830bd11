package client

import (
	"cmp"
	"context"
	"iter"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/keyspace"
)

// Row is one version of a key.
type Row struct {
	Key   string
	Value []byte
	// Revision is that of the write that stored Value.
	Revision       int64
	CreateRevision int64
	// Version is the number of writes since the key was created, starting at 1.
	Version uint64
	// SourceRevision is the revision at which a restored Value was first written, or 0.
	SourceRevision int64
	// ExpiresAt is the deadline of a key with a TTL, in Unix microseconds, or 0.
	ExpiresAt int64
	// Lease is the lease that the key is attached to, or 0.
	Lease LeaseID
}

func convertRow(key string, row *cutlinev1.Row) Row {
	return Row{
		Key: key, Value: row.Value, Revision: row.Revision, CreateRevision: row.CreateRevision, Version: row.Version,
		SourceRevision: row.SourceRevision, ExpiresAt: row.ExpiresAt, Lease: LeaseID(row.Lease),
	}
}

func newAbsentKeyError(key string, revision int64) error {
	failure := cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_NOT_FOUND, "key %q does not exist", key)
	failure.Revision = revision
	return ConvertError(failure)
}

// Get returns the row of key, or ErrNotFound. Without AtSnapshot, MaxStaleness or MinRevision it is linearizable.
// ErrNotFound always concerns the key: a pin that does not exist yields ErrExpired.
func (c *Client) Get(ctx context.Context, key string, options ...ReadOption) (Row, error) {
	settings := collectReadOptions(options)
	if settings == (readSettings{}) {
		return c.awaitRow(ctx, key, &cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_GET})
	}
	if settings.hasRangeOptions() {
		return Row{}, newRangeOptionError()
	}
	if settings.bounds != (readBounds{}) {
		return c.getWithinBounds(ctx, key, &settings)
	}
	if snapshot := settings.snapshot; settings.replica == "" && (snapshot.GetCut() != 0 || snapshot.GetAsOf() != 0) {
		return c.getAtSnapshot(ctx, key, snapshot)
	}
	request := &cutlinev1.GetRequest{Key: []byte(key), Snapshot: settings.snapshot, Replica: settings.replica}
	if failure := cutlinev1.ValidateKey(request.Key); failure != nil {
		return Row{}, ConvertError(failure)
	}
	response, err := callUnary[cutlinev1.GetResponse](ctx, c, cutlinev1.Store_Get_FullMethodName, request)
	if failure := cutlinev1.FindError(err); isAbsentPinError(settings.snapshot, failure) {
		return Row{}, ConvertError(cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_EXPIRED, "%s", failure.Message))
	}
	if err != nil {
		return Row{}, err
	}
	c.observeRevision(max(response.Revision, response.Row.GetRevision()))
	return convertOptionalRow(key, response.Row, response.Revision)
}

// getAtSnapshot uses the stream of operations. Like lostRevisions.interceptCall, it checks snapshot again after the result.
func (c *Client) getAtSnapshot(ctx context.Context, key string, snapshot *cutlinev1.Snapshot) (Row, error) {
	checkSnapshot := func() error { return ConvertError(c.lostRevisions.checkRevision(selectKey(key), snapshot.GetAsOf())) }
	if err := checkSnapshot(); err != nil {
		return Row{}, err
	}
	// MarshalVT fails only for a nested message, and Snapshot has none.
	encoded, _ := snapshot.MarshalVT()
	row, err := c.awaitRow(ctx, key, &cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_SNAPSHOT_GET, Value: encoded})
	if lostErr := checkSnapshot(); lostErr != nil {
		return Row{}, lostErr
	}
	return row, err
}

// isAbsentPinError reports whether failure, which may be nil, is that of a get through a pin that does not exist. A get of an
// absent key has no error in the protocol.
func isAbsentPinError(snapshot *cutlinev1.Snapshot, failure *cutlinev1.Error) bool {
	return snapshot.GetPin() != "" && failure.GetCode() == cutlinev1.ErrorCode_ERROR_CODE_NOT_FOUND
}

// awaitRow runs operation, a get, for key.
func (c *Client) awaitRow(ctx context.Context, key string, operation *cutlinev1.Operation) (Row, error) {
	var row Row
	var absenceErr error
	operation.Key = borrowBytes(key)
	err := c.awaitOperation(ctx, operation, func(result *cutlinev1.Result) {
		row, absenceErr = convertOptionalRow(key, result.Row, result.Revision)
	})
	return row, cmp.Or(err, absenceErr)
}

func convertOptionalRow(key string, row *cutlinev1.Row, revision int64) (Row, error) {
	if row == nil {
		return Row{}, newAbsentKeyError(key, revision)
	}
	return convertRow(key, row), nil
}

// Put stores value under key and returns the revision of the write. The caller may
// reuse value once Put has returned.
func (c *Client) Put(ctx context.Context, key string, value []byte, options ...WriteOption) (revision int64, err error) {
	written, err := c.executeWrite(ctx, &cutlinev1.Operation{
		Type: cutlinev1.OperationType_OPERATION_TYPE_PUT, Key: borrowBytes(key), Value: value}, options)
	return written.revision, err
}

// Delete removes key and returns the revision of the write, or ErrNotFound.
func (c *Client) Delete(ctx context.Context, key string, options ...WriteOption) (revision int64, err error) {
	written, err := c.executeWrite(ctx, &cutlinev1.Operation{
		Type: cutlinev1.OperationType_OPERATION_TYPE_DELETE, Key: borrowBytes(key)}, options)
	return written.revision, err
}

// Increment adds delta to the counter at key, which is a value that holds a decimal
// int64, and returns the sum. An absent key counts as 0.
func (c *Client) Increment(ctx context.Context, key string, delta int64, options ...WriteOption) (value, revision int64, err error) {
	written, err := c.executeWrite(ctx, &cutlinev1.Operation{
		Type: cutlinev1.OperationType_OPERATION_TYPE_INCREMENT, Key: borrowBytes(key), Delta: delta}, options)
	return written.counter, written.revision, err
}

// writeResult holds the fields of the Result of a successful write.
type writeResult struct {
	revision, counter int64
	nextKey           []byte
}

func convertWriteResult(result *cutlinev1.Result) writeResult {
	return writeResult{revision: result.GetRevision(), counter: result.GetCounter(), nextKey: result.GetNextKey()}
}

func (c *Client) executeWrite(
	ctx context.Context, operation *cutlinev1.Operation, options []WriteOption,
) (written writeResult, err error) {
	if len(options) > 0 {
		// Options move their operation to the heap. With a copy, a write without options does not pay for that.
		settings := applyWriteOptions(&cutlinev1.Operation{
			Type: operation.Type, Key: operation.Key, Value: operation.Value, Delta: operation.Delta}, options)
		operation = settings.Operation
		hasBounds := operation.Min != nil || operation.Max != nil
		if hasBounds && operation.Type != cutlinev1.OperationType_OPERATION_TYPE_INCREMENT {
			return writeResult{}, newInvalidError("WithMin and WithMax apply only to Increment")
		}
		if settings.expirySettings != (expirySettings{}) {
			result, err := c.executeAsTxn(ctx, settings)
			return convertWriteResult(result), err
		}
	}
	err = c.awaitOperation(ctx, operation, func(result *cutlinev1.Result) { written = convertWriteResult(result) })
	return written, err
}

// List yields the current rows of keys in key order: at most limit, or all if limit
// is 0. Without MaxStaleness or MinRevision, each row is current at some instant of the
// iteration; use Scan for a snapshot. An error ends the iteration.
func (c *Client) List(ctx context.Context, keys Range, limit int, options ...ReadOption) iter.Seq2[Row, error] {
	return func(yield func(Row, error) bool) {
		if limit < 0 {
			yield(Row{}, newInvalidError("limit is %d; it must not be negative", limit))
			return
		}
		operation := &cutlinev1.Operation{
			Type: cutlinev1.OperationType_OPERATION_TYPE_LIST, Key: []byte(keys.Start), End: []byte(keys.End)}
		settings := collectReadOptions(options)
		if err := settings.applyBounds(operation); err != nil {
			yield(Row{}, err)
			return
		}
		for rowCount := 0; limit == 0 || rowCount < limit; {
			operation.Limit = cutlinev1.DefaultListRows
			if limit > 0 {
				operation.Limit = uint32(min(limit-rowCount, cutlinev1.DefaultListRows))
			}
			rows, nextKey, err := c.fetchListPage(ctx, operation, &settings)
			if err != nil {
				yield(Row{}, err)
				return
			}
			if !c.yieldRows(rows, yield) || len(nextKey) == 0 {
				return
			}
			rowCount += len(rows)
			unread := settings.order.SelectUnread(keyspace.Range{Start: operation.Key, End: operation.End}, nextKey)
			operation.Key = unread.Start
			operation.End = unread.End
		}
	}
}

// yieldRows reports whether yield accepted all rows.
func (c *Client) yieldRows(rows []*cutlinev1.Row, yield func(Row, error) bool) bool {
	for _, row := range rows {
		c.observeRevision(row.Revision)
		if !yield(convertRow(string(row.Key), row), nil) {
			return false
		}
	}
	return true
}
