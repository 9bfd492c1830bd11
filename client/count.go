package client

import (
	"context"
	"time"

	"google.golang.org/grpc"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// CountRows returns the number of rows that List would yield, or with AtSnapshot that Scan would, without
// transferring them. Without a snapshot, it counts each key as of some instant of the call.
//
// reportProgress may be nil. It receives the count so far after each page.
func (c *Client) CountRows(
	ctx context.Context, keys Range, reportProgress func(int64), options ...ReadOption,
) (rowCount int64, err error) {
	addRows := func(pageRowCount uint64) {
		rowCount += int64(pageRowCount)
		if reportProgress != nil {
			reportProgress(rowCount)
		}
	}
	switch settings := collectReadOptions(options); {
	case settings.hasRangeOptions():
		err = newRangeOptionError()
	case settings.bounds.reportedRevision != nil:
		err = newInvalidError("ReportRevision applies only to Get and List")
	case settings.snapshot != nil:
		err = c.countSnapshotRows(ctx, keys, settings, addRows)
	default:
		err = c.countCurrentRows(ctx, keys, settings, addRows)
	}
	if err != nil {
		return 0, err
	}
	return rowCount, nil
}

func (c *Client) countCurrentRows(ctx context.Context, keys Range, settings readSettings, addRows func(uint64)) error {
	list := &cutlinev1.Operation{
		Type: cutlinev1.OperationType_OPERATION_TYPE_LIST, Key: []byte(keys.Start), End: []byte(keys.End),
	}
	if err := settings.applyBounds(list); err != nil {
		return err
	}
	for {
		page, err := c.callListRange(ctx, list, &cutlinev1.ListRangeRequest{CountOnly: true})
		addRows(page.GetRowCount())
		if len(page.GetNextKey()) == 0 {
			return err
		}
		list.Key = page.NextKey
	}
}

func (c *Client) countSnapshotRows(ctx context.Context, keys Range, settings readSettings, addRows func(uint64)) error {
	snapshot := settings.snapshot
	settings.snapshot = nil
	request, err := settings.buildScanRequest(keys, LatestCut())
	if err != nil {
		return err
	}
	request.Snapshot = snapshot
	return c.readCounts(ctx, request, settings, func(response *cutlinev1.CountResponse) bool {
		addRows(response.RowCount)
		return true
	})
}

// readCounts passes the responses of request, which it modifies, to visit until that returns false.
func (c *Client) readCounts(
	ctx context.Context, request *cutlinev1.ScanRequest, settings readSettings, visit func(*cutlinev1.CountResponse) bool,
) error {
	keys := Between(string(request.Range.Start), string(request.Range.End))
	pins := c.newScanPins(settings)
	defer pins.releasePins()
	return readStream(ctx, c, streamHandler[cutlinev1.CountResponse]{
		open: func(
			ctx context.Context, channel *grpc.ClientConn, timeout time.Duration,
		) (grpc.ServerStreamingClient[cutlinev1.CountResponse], error) {
			request.TimeoutMs = convertTimeout(timeout)
			return cutlinev1.NewRangesClient(channel).CountRange(ctx, request)
		},
		handleResponse: func(response *cutlinev1.CountResponse) (isProgress, isLast bool) {
			request.Snapshot = response.Snapshot
			request.Range.Start = response.NextKey
			pins.keepSnapshots(keys, response.Snapshot)
			return true, !visit(response) || len(response.NextKey) == 0
		},
	})
}
