package client

import (
	"context"
	"strconv"
	"time"

	"google.golang.org/grpc/metadata"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// expirySettings holds the options of a write that an Operation cannot carry.
type expirySettings struct {
	ttlMs uint64
	lease LeaseID
	fence FencingToken
	// err is why an option is invalid.
	err error
}

func (s *expirySettings) hasExpiry() bool { return s.ttlMs != 0 || s.lease != 0 }

// addFenceRevision returns the context of a call with the fence.
func (s *expirySettings) addFenceRevision(ctx context.Context) context.Context {
	if s.fence.Lease == 0 {
		return ctx
	}
	return metadata.AppendToOutgoingContext(ctx,
		cutlinev1.FenceRevisionHeader, strconv.FormatInt(s.fence.Revision, 10), cutlinev1.FenceKeyHeader, s.fence.Key)
}

// WithTTL deletes the key of a put once ttl has passed. A later put replaces the TTL, and an increment
// keeps it.
func WithTTL(ttl time.Duration) WriteOption {
	milliseconds, err := convertBoundedTTL(ttl, time.Millisecond)
	return func(settings *writeSettings) {
		settings.ttlMs = milliseconds
		if err != nil {
			settings.err = err
		}
	}
}

// WithLease deletes the key of a put when the lease ends. The write fails with ErrNotFound if it has.
func WithLease(id LeaseID) WriteOption {
	return func(settings *writeSettings) {
		settings.lease = id
		if id == 0 {
			settings.err = newInvalidError("the lease of WithLease is 0")
		}
	}
}

// WithFence makes a write to any key take effect before the next holder acquires the lock of token, or
// fail with ErrConditionFailed. That does not depend on clocks. All fields of token must be set.
// A write with two different tokens is invalid.
func WithFence(token FencingToken) WriteOption {
	return func(settings *writeSettings) {
		if settings.fence.Lease != 0 && settings.fence != token {
			settings.err = newInvalidError("the write has fencing tokens of the locks %.100q and %.100q; it can have one", settings.fence.Key, token.Key)
		}
		settings.fence = token
		if token.Lease == 0 || token.Revision <= 0 || token.Key == "" {
			settings.err = newInvalidError("the fencing token has Lease %d, Revision %d and Key %.100q; all must be set",
				token.Lease, token.Revision, token.Key)
		} else if len(token.Key) > cutlinev1.MaxKeyBytes {
			settings.err = newInvalidError("the key of the fencing token has %d bytes; the limit is %d", len(token.Key), cutlinev1.MaxKeyBytes)
		}
	}
}

// executeAsTxn runs a write with expirySettings as a transaction, and returns the result that the write
// itself would have.
func (c *Client) executeAsTxn(ctx context.Context, settings *writeSettings) (*cutlinev1.Result, error) {
	request, err := settings.buildTxn()
	if err != nil {
		return nil, err
	}
	response, err := c.ExecuteTxn(settings.addFenceRevision(ctx), request)
	switch {
	case err != nil:
		return nil, err
	case !response.Succeeded:
		return nil, ConvertError(
			cutlinev1.NewRevisionMismatchError(settings.Key, settings.GetIfRevision(), response.Revision),
		)
	case settings.Type == cutlinev1.OperationType_OPERATION_TYPE_DELETE && response.Results[0].Count == 0:
		return nil, newAbsentKeyError(string(settings.Key), response.Revision)
	}
	return &cutlinev1.Result{Revision: response.Revision, Counter: response.Results[0].Counter}, nil
}

func (s *writeSettings) buildTxn() (*cutlinev1.TxnRequest, error) {
	if s.err != nil {
		return nil, s.err
	}
	if failure := s.Validate(); failure != nil {
		return nil, ConvertError(failure)
	}
	put := cutlinev1.PutRequest{
		Key:        s.Key,
		Value:      s.Value,
		IfRevision: s.IfRevision,
		Options:    &cutlinev1.WriteOptions{AfterRevision: s.AfterRevision},
		TtlMs:      s.ttlMs,
		Lease:      int64(s.lease),
		FenceLease: int64(s.fence.Lease),
	}
	request := put.BuildTxn()
	switch {
	case s.Type == cutlinev1.OperationType_OPERATION_TYPE_PUT:
	case s.hasExpiry():
		return nil, newInvalidError("WithTTL and WithLease apply only to Put and OpPut")
	case s.Type == cutlinev1.OperationType_OPERATION_TYPE_DELETE:
		request.Success[0] = OpDelete(string(s.Key)).message
	case s.Type == cutlinev1.OperationType_OPERATION_TYPE_INCREMENT:
		increment := &cutlinev1.TxnIncrement{Key: s.Key, Delta: s.Delta, Min: s.Min, Max: s.Max}
		request.Success[0].Kind = &cutlinev1.TxnOperation_Increment{Increment: increment}
	default:
		return nil, newInvalidError("WithFence applies only to Put, Delete, Increment and Txn")
	}
	return request, nil
}

// ExecuteTxn is Txn for a request with any of the fields of the API. Of its options it uses only
// after_revision. A condition that does not hold is no error.
func (c *Client) ExecuteTxn(ctx context.Context, request *cutlinev1.TxnRequest) (*cutlinev1.TxnResponse, error) {
	return c.executeTxnWithOptions(ctx, request, &cutlinev1.WriteOptions{AfterRevision: request.Options.GetAfterRevision()})
}

// executeTxnWithOptions is ExecuteTxn with options, which it modifies, instead of those of request.
func (c *Client) executeTxnWithOptions(
	ctx context.Context, request *cutlinev1.TxnRequest, options *cutlinev1.WriteOptions,
) (*cutlinev1.TxnResponse, error) {
	operation, failure := request.BuildOperation()
	if failure != nil {
		return nil, ConvertError(failure)
	}
	operation.AfterRevision, operation.RequestId, operation.Deadline = options.AfterRevision, options.RequestId, options.Deadline
	if request.UsesLeases() {
		sent := request.CloneVT()
		sent.Options = options
		c.ownWrites.recordAttachments(sent)
		response, err := callWrite[cutlinev1.TxnResponse](ctx, c, cutlinev1.Store_Txn_FullMethodName, sent)
		c.observeRevision(response.GetRevision())
		c.ownWrites.recordTxn(sent, response.GetRevision())
		return response, err
	}
	result, err := c.executeOperation(ctx, operation)
	if err != nil {
		return nil, err
	}
	response, err := result.DecodeTxn()
	return response, ConvertError(cutlinev1.ConvertError(err))
}
