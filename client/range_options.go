package client

import (
	"cmp"
	"context"

	"google.golang.org/grpc"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/keyspace"
)

// rangeOptions need the Ranges service, unless all are zero. A cluster refuses that until all its nodes have it.
type rangeOptions struct {
	order      keyspace.Order
	isKeysOnly bool
	limit      int
}

// Reverse makes a List or a Scan yield its rows in descending key order. To read the next page, make the last key the
// end of the range.
func Reverse() ReadOption {
	return func(settings *readSettings) { settings.order = keyspace.Descending }
}

// KeysOnly makes a List or a Scan omit the values.
func KeysOnly() ReadOption {
	return func(settings *readSettings) { settings.isKeysOnly = true }
}

// WithLimit makes a Scan read at most limit rows, or all if limit is 0.
func WithLimit(limit int) ReadOption {
	return func(settings *readSettings) { settings.limit = limit }
}

func (o rangeOptions) hasRangeOptions() bool { return o != rangeOptions{} }

func newRangeOptionError() error {
	return newInvalidError("Reverse and KeysOnly apply only to List and Scan, and WithLimit only to Scan")
}

// openScan starts the stream of request with o.
func (o rangeOptions) openScan(
	ctx context.Context, channel *grpc.ClientConn, request *cutlinev1.ScanRequest,
) (grpc.ServerStreamingClient[cutlinev1.ScanResponse], error) {
	if !o.hasRangeOptions() {
		return cutlinev1.NewStoreClient(channel).Scan(ctx, request)
	}
	return cutlinev1.NewRangesClient(channel).ScanRange(ctx, &cutlinev1.ScanRangeRequest{
		Range: request.Range, Snapshot: request.Snapshot, Replica: request.Replica, TimeoutMs: request.TimeoutMs,
		CurrentDeadlines: request.CurrentDeadlines,
		Reverse:          o.order == keyspace.Descending, KeysOnly: o.isKeysOnly, Limit: uint64(o.limit),
	})
}

// selectUnread returns the part of keys that follows a page with nextKey.
func (o rangeOptions) selectUnread(keys Range, nextKey []byte) Range {
	unread := o.order.SelectUnread(keyspace.Range{Start: []byte(keys.Start), End: []byte(keys.End)}, nextKey)
	return Between(string(unread.Start), string(unread.End))
}

// fetchListPage returns the first page of list, a LIST operation, with the options of settings.
func (c *Client) fetchListPage(
	ctx context.Context, list *cutlinev1.Operation, settings *readSettings,
) (rows []*cutlinev1.Row, nextKey []byte, err error) {
	if !settings.hasRangeOptions() {
		err = c.awaitRead(ctx, list, &settings.bounds, func(result *cutlinev1.Result) {
			rows, nextKey = result.Rows, result.NextKey
		})
		return rows, nextKey, err
	}
	request := &cutlinev1.ListRangeRequest{Reverse: settings.order == keyspace.Descending, KeysOnly: settings.isKeysOnly}
	page, err := c.callListRange(ctx, list, request)
	if err == nil {
		settings.bounds.reportRevision(page.Revision)
	}
	return page.GetRows(), page.GetNextKey(), err
}

// callListRange sends request with the range, the limit and the bounds of list.
func (c *Client) callListRange(
	ctx context.Context, list *cutlinev1.Operation, request *cutlinev1.ListRangeRequest,
) (*cutlinev1.ListRangeResponse, error) {
	if failure := list.Validate(); failure != nil {
		return nil, ConvertError(failure)
	}
	request.Range = &cutlinev1.KeyRange{Start: list.Key, End: list.End}
	request.Limit = list.Limit
	if list.HasReadBounds() {
		request.MaxStalenessMs = list.MaxStalenessMs
		request.MinRevision = max(list.MinRevision, c.findOwnRevision(list))
		request.AfterRevision = cmp.Or(request.AfterRevision, list.MinRevision)
	}
	page, err := callUnary[cutlinev1.ListRangeResponse](ctx, c, cutlinev1.Ranges_ListRange_FullMethodName, request)
	c.observeRevision(page.GetRevision())
	return page, err
}
