package client

import (
	"bytes"
	"context"
	"fmt"
	"iter"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/keyspace"
)

type snapshotKind uint8

const (
	snapshotLatest snapshotKind = iota
	snapshotCut
	snapshotTime
	snapshotPin
)

// Snapshot selects an immutable state of all keys. The zero Snapshot is the latest cut.
type Snapshot struct {
	kind snapshotKind
	cut  uint64
	time int64
	pin  string

	asReported bool
}

// LatestCut selects the latest cut at the start of the read. The read fails with ErrRefused while that cut
// is stale: sealed more than 2 s ago, or lagging for one of the keys.
func LatestCut() Snapshot { return Snapshot{} }

// AtCut selects the cut with number.
func AtCut(number uint64) Snapshot { return Snapshot{kind: snapshotCut, cut: number} }

// AsOf selects all writes up to revision, which is a time in Unix microseconds.
func AsOf(revision int64) Snapshot { return Snapshot{kind: snapshotTime, time: revision} }

// AtPin selects the cut or the time that the pin with name holds.
func AtPin(name string) Snapshot { return Snapshot{kind: snapshotPin, pin: name} }

// AsReported returns s with the positions that the cells have reported, if s is a cut or the pin of one. By default, the
// keys that are declared for transactions across cells are read at Cut.Horizon, so that each transaction is whole. The
// reported view never waits for a lagging cell to reach that, but may hold a part of a transaction.
func (s Snapshot) AsReported() Snapshot {
	s.asReported = true
	return s
}

// IsAsReported reports whether s is a result of AsReported.
func (s Snapshot) IsAsReported() bool { return s.asReported }

// GetCut returns the cut number if s was created by AtCut, else 0.
func (s Snapshot) GetCut() uint64 { return s.cut }

// GetTime returns the revision if s was created by AsOf, else 0.
func (s Snapshot) GetTime() int64 { return s.time }

// isResolved reports whether s is a cut or a time.
func (s Snapshot) isResolved() bool { return s.cut != 0 || s.time != 0 }

func (s Snapshot) String() string {
	switch s.kind {
	case snapshotCut:
		return fmt.Sprintf("cut %d", s.cut)
	case snapshotTime:
		return fmt.Sprintf("time %d", s.time)
	case snapshotPin:
		return fmt.Sprintf("pin %q", s.pin)
	default:
		return "the latest cut"
	}
}

func (s Snapshot) buildMessage() *cutlinev1.Snapshot {
	switch s.kind {
	case snapshotCut:
		return &cutlinev1.Snapshot{Selector: &cutlinev1.Snapshot_Cut{Cut: s.cut}, AsReported: s.asReported}
	case snapshotTime:
		return &cutlinev1.Snapshot{Selector: &cutlinev1.Snapshot_AsOf{AsOf: s.time}}
	case snapshotPin:
		return &cutlinev1.Snapshot{Selector: &cutlinev1.Snapshot_Pin{Pin: s.pin}, AsReported: s.asReported}
	default:
		return &cutlinev1.Snapshot{AsReported: s.asReported}
	}
}

// convertSnapshot converts a resolved snapshot, which is a cut or a time.
func convertSnapshot(message *cutlinev1.Snapshot) Snapshot {
	if selector, isTime := message.GetSelector().(*cutlinev1.Snapshot_AsOf); isTime {
		return AsOf(selector.AsOf)
	}
	return Snapshot{kind: snapshotCut, cut: message.GetCut(), asReported: message.GetAsReported()}
}

func buildScanRequest(keys Range, snapshot Snapshot, options []ReadOption) (*cutlinev1.ScanRequest, error) {
	settings := collectReadOptions(options)
	if settings.hasRangeOptions() {
		return nil, newRangeOptionError()
	}
	return settings.buildScanRequest(keys, snapshot)
}

// buildScanRequest omits the rangeOptions of s.
func (s readSettings) buildScanRequest(keys Range, snapshot Snapshot) (*cutlinev1.ScanRequest, error) {
	if s.snapshot != nil {
		return nil, newInvalidError("AtSnapshot applies only to Get and CountRows")
	}
	if s.bounds != (readBounds{}) {
		return nil, newInvalidError("MaxStaleness, MinRevision and ReportRevision apply only to Get and List")
	}
	request := &cutlinev1.ScanRequest{Range: keys.buildMessage(), Snapshot: snapshot.buildMessage(), Replica: s.replica}
	request.CurrentDeadlines = s.usesCurrentDeadlines
	request.EstimatesOutage = s.estimatesOutage
	request.IncludesLeases = s.includesLeases
	return request, ConvertError(cutlinev1.ValidateBounds(request.Range.Start, request.Range.End))
}

// Scan yields the rows of keys in snapshot, in key order. After a failure it resumes
// at the same snapshot, without repeating or omitting a row. An error ends the
// iteration. A scan that runs for more than 500 ms pins its snapshot until it ends.
func (c *Client) Scan(ctx context.Context, keys Range, snapshot Snapshot, options ...ReadOption) iter.Seq2[Row, error] {
	return func(yield func(Row, error) bool) {
		err := c.ScanBorrowing(ctx, keys, snapshot, func(row *cutlinev1.Row) bool {
			converted := convertRow(string(row.Key), row)
			converted.Value = bytes.Clone(row.Value)
			return yield(converted, nil)
		}, options...)
		if err != nil {
			yield(Row{}, err)
		}
	}
}

var scanBufferPool = sync.Pool{New: func() any { return new(cutlinev1.ScanBuffer) }}

// bufferedScan receives each response into the same buffer.
type bufferedScan struct {
	grpc.ClientStream
	buffer *cutlinev1.ScanBuffer
}

func (s bufferedScan) Recv() (*cutlinev1.ScanResponse, error) {
	return &s.buffer.Response, s.buffer.Receive(s.ClientStream)
}

// ScanBorrowing is Scan without allocations per row. It calls visit until that returns
// false. A row, and all memory that it references, is valid only during the call.
func (c *Client) ScanBorrowing(ctx context.Context, keys Range, snapshot Snapshot, visit func(*cutlinev1.Row) bool, options ...ReadOption) error {
	settings := collectReadOptions(options)
	request, err := settings.buildScanRequest(keys, snapshot)
	if err != nil {
		return err
	}
	if settings.limit < 0 {
		return newInvalidError("limit is %d; it must not be negative", settings.limit)
	}
	return c.readScan(ctx, request, settings, func(response *cutlinev1.ScanResponse) bool {
		for _, row := range response.Rows {
			if !visit(row) {
				return false
			}
		}
		return true
	})
}

// readScan passes the responses of request, which it modifies, to visit until that returns false. A response is valid
// only during the call. Its NextKey concerns the whole range, from however many nodes that is read.
func (c *Client) readScan(
	ctx context.Context, request *cutlinev1.ScanRequest, settings readSettings, visit func(*cutlinev1.ScanResponse) bool,
) error {
	keys := Between(string(request.Range.Start), string(request.Range.End))
	buffer := scanBufferPool.Get().(*cutlinev1.ScanBuffer)
	defer scanBufferPool.Put(buffer)
	reader := scanReader{
		client: c, request: request, options: settings.rangeOptions, unread: keys, isLastPart: true, visit: visit,
		pins: c.newScanPins(settings),
	}
	defer reader.pins.releasePins()
	handler := streamHandler[cutlinev1.ScanResponse]{
		open: func(ctx context.Context, channel *grpc.ClientConn, timeout time.Duration) (grpc.ServerStreamingClient[cutlinev1.ScanResponse], error) {
			request.TimeoutMs = convertTimeout(timeout)
			stream, err := reader.options.openScan(ctx, channel, request)
			return bufferedScan{stream, buffer}, err
		},
		handleResponse: func(response *cutlinev1.ScanResponse) (isProgress, isLast bool) {
			reader.visitPage(response)
			return true, reader.isStopped || len(response.NextKey) == 0
		},
	}
	if settings.startsOnGateway(convertSnapshot(request.Snapshot)) {
		routed := handler
		routed.routingKey = settings.order.GetFirstKey(keyspace.Range{Start: request.Range.Start, End: request.Range.End})
		hasRemainder, err := readUntilLarge(ctx, c, routed, func() bool { return reader.byteCount >= minLargeScanBytes })
		if !hasRemainder {
			return err
		}
	}
	keys = reader.unread
	reader.pins.keepSnapshots(keys, request.Snapshot)
	parts := c.locateParts(ctx, keys, request.Replica)
	if settings.order == keyspace.Descending {
		reversed := slices.Collect(parts)
		slices.Reverse(reversed)
		parts = slices.Values(reversed)
	}
	for part := range parts {
		reader.isLastPart = part.keys.End == keys.End
		if settings.order == keyspace.Descending {
			reader.isLastPart = part.keys.Start == keys.Start
		}
		request.Range = part.keys.buildMessage()
		if err := readFromSource(ctx, c, part, handler); err != nil || reader.isStopped {
			return err
		}
	}
	return nil
}

// scanReader is the progress of one scan, across all its streams.
type scanReader struct {
	client *Client
	// request and options resume the current part of the scan.
	request    *cutlinev1.ScanRequest
	options    rangeOptions
	isLastPart bool
	// unread includes the keys of all later parts.
	unread Range
	visit  func(*cutlinev1.ScanResponse) bool
	// isStopped is set once visit has returned false, or the limit is reached.
	isStopped bool
	byteCount int
	pins      scanPins
}

func (r *scanReader) visitPage(response *cutlinev1.ScanResponse) {
	r.client.observeRevision(response.Snapshot.GetAsOf())
	r.request.Snapshot = response.Snapshot
	if len(response.NextKey) > 0 {
		r.unread = r.options.selectUnread(r.unread, response.NextKey)
		part := Between(string(r.request.Range.Start), string(r.request.Range.End))
		r.request.Range = part.Intersect(r.unread).buildMessage()
		r.pins.keepSnapshots(r.unread, response.Snapshot)
	}
	page := &cutlinev1.ScanResponse{Rows: response.Rows, NextKey: response.NextKey, Snapshot: response.Snapshot}
	if len(page.NextKey) == 0 && !r.isLastPart {
		page.NextKey = r.request.Range.End
		if r.options.order == keyspace.Descending {
			page.NextKey = r.request.Range.Start
		}
	}
	reachesLimit := r.options.limit > 0 && len(page.Rows) >= r.options.limit
	if reachesLimit {
		page.Rows = page.Rows[:r.options.limit]
	}
	r.options.limit = max(r.options.limit-len(page.Rows), 0)
	for _, row := range page.Rows {
		r.client.observeRevision(row.Revision)
		r.byteCount += len(row.Key) + len(row.Value)
	}
	r.isStopped = !r.visit(page) || reachesLimit
}

// ResolveSnapshot returns the cut or the time that snapshot selects now, so that several
// reads of keys see the same state. It fails with ErrExpired if keys.Start is no longer
// retained there, and with ErrRefused if the latest cut is stale for keys.
func (c *Client) ResolveSnapshot(ctx context.Context, keys Range, snapshot Snapshot) (Snapshot, error) {
	if snapshot.kind == snapshotLatest {
		latest, err := c.fetchCut(ctx, &cutlinev1.GetCutRequest{Ranges: keys.buildMessage(), RequireCurrent: true}, nil)
		return Snapshot{kind: snapshotCut, cut: latest.Number, asReported: snapshot.asReported}, err
	}
	digest, err := c.Digest(ctx, Between(keys.Start, keys.Start+"\x00"), snapshot)
	return digest.Snapshot, err
}
