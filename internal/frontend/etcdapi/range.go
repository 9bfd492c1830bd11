package etcdapi

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/muralto/cutline/internal/cell/namespace"
)

// rowOverheadBytes approximates the memory of a KeyValue.
const rowOverheadBytes = 128

// allRows is the request by which the previous rows of a write are collected.
var allRows = new(pb.RangeRequest)

var rowOrders = map[pb.RangeRequest_SortTarget]func(left, right *mvccpb.KeyValue) int{
	pb.RangeRequest_KEY:     func(left, right *mvccpb.KeyValue) int { return bytes.Compare(left.Key, right.Key) },
	pb.RangeRequest_VERSION: func(left, right *mvccpb.KeyValue) int { return cmp.Compare(left.Version, right.Version) },
	pb.RangeRequest_CREATE:  func(left, right *mvccpb.KeyValue) int { return cmp.Compare(left.CreateRevision, right.CreateRevision) },
	pb.RangeRequest_MOD:     func(left, right *mvccpb.KeyValue) int { return cmp.Compare(left.ModRevision, right.ModRevision) },
	pb.RangeRequest_VALUE:   func(left, right *mvccpb.KeyValue) int { return bytes.Compare(left.Value, right.Value) },
}

func getRowBytes(row *mvccpb.KeyValue) int64 {
	return int64(len(row.GetKey()) + len(row.GetValue()) + rowOverheadBytes)
}

func isKeyOrder(request *pb.RangeRequest) bool {
	return request.SortTarget == pb.RangeRequest_KEY && request.SortOrder != pb.RangeRequest_DESCEND
}

// isWithin treats a bound of 0 as absent.
func isWithin(revision, minimum, maximum int64) bool {
	return revision >= minimum && (maximum == 0 || revision <= maximum)
}

// rangeResult applies the filters, the order and the limit of a request to the rows of its range.
type rangeResult struct {
	request *pb.RangeRequest
	rows    []*mvccpb.KeyValue
	// keyCount counts all keys of the range, and matchCount the rows that have passed the filters.
	keyCount, matchCount int64
	// rowBytes is the size of rows.
	rowBytes int64
	// isTruncated is set if maxResponseBytes has ended the rows before the limit of request.
	isTruncated bool
}

func (r *rangeResult) hasMore() bool {
	return r.isTruncated || r.request.Limit > 0 && r.matchCount > r.request.Limit
}

// addPage adds the next rows in key order.
func (r *rangeResult) addPage(page *namespace.Page) {
	request := r.request
	r.keyCount += page.KeyCount
	rows := page.DecodeRows()
	// A row keeps the memory of its whole page, so the few that remain of many pages are copied.
	isSparse := page.Remainder != nil && request.Limit > 0 && !isKeyOrder(request) || namespace.HasFilters(request)
	for _, row := range rows {
		if !isWithin(row.ModRevision, request.MinModRevision, request.MaxModRevision) ||
			!isWithin(row.CreateRevision, request.MinCreateRevision, request.MaxCreateRevision) {
			continue
		}
		r.matchCount++
		if isKeyOrder(request) && request.Limit > 0 && r.rowBytes+getRowBytes(row) > maxResponseBytes {
			// The client of a request with a limit continues after the last key.
			r.isTruncated = true
		}
		if isKeyOrder(request) && r.hasMore() {
			continue
		}
		if isSparse {
			row = proto.CloneOf(row)
		}
		r.rows = append(r.rows, row)
		r.rowBytes += getRowBytes(row)
	}
	if request.Limit > 0 && int64(len(r.rows))/2 > request.Limit {
		r.sortAndTruncate()
	}
}

// sortAndTruncate keeps ties in key order.
func (r *rangeResult) sortAndTruncate() {
	if compareRows := rowOrders[r.request.SortTarget]; r.request.SortOrder == pb.RangeRequest_DESCEND {
		slices.SortStableFunc(r.rows, func(left, right *mvccpb.KeyValue) int { return compareRows(right, left) })
	} else if !isKeyOrder(r.request) {
		slices.SortStableFunc(r.rows, compareRows)
	}
	if limit := r.request.Limit; limit > 0 && int64(len(r.rows)) > limit {
		for _, row := range r.rows[limit:] {
			r.rowBytes -= getRowBytes(row)
		}
		r.rows = slices.Delete(r.rows, int(limit), len(r.rows))
	}
}

// buildResponse returns a response without a header.
func (r *rangeResult) buildResponse() *pb.RangeResponse {
	if len(r.rows) > 1 {
		r.sortAndTruncate()
	}
	if r.request.KeysOnly {
		for _, row := range r.rows {
			row.Value = nil
		}
	}
	return &pb.RangeResponse{Kvs: r.rows, More: r.hasMore(), Count: r.keyCount}
}

// readPages adds page and its remainder to result. It calls finishPage after each page that has a remainder.
func (c *call) readPages(result *rangeResult, page *namespace.Page, finishPage func() error) error {
	for result.addPage(page); page.Remainder != nil; result.addPage(page) {
		if err := finishPage(); err != nil {
			return err
		}
		if isKeyOrder(result.request) && result.hasMore() {
			page.Remainder.RowLimit = 0
		}
		response, err := c.readRemainder(page.Remainder)
		if err != nil {
			return err
		}
		page = &response.Results[0].Page
	}
	return nil
}

// readRemainder outlasts a compaction for the retention of the namespace.
func (c *call) readRemainder(remainder *namespace.Scan) (*namespace.Response, error) {
	request := &namespace.Request{Kind: namespace.KindScan, Scan: *remainder}
	response, err := c.continueRequest(request)
	if errors.Is(err, rpctypes.ErrGRPCCompacted) {
		if retained, snapshotErr := c.continueFromSnapshot(request); snapshotErr == nil {
			return retained, nil
		}
	}
	return response, err
}

// collectRange returns the response of request, whose rows start with page. It has no header.
func (c *call) collectRange(request *pb.RangeRequest, page *namespace.Page) (*pb.RangeResponse, error) {
	result := &rangeResult{request: request}
	initialBytes := c.heldBytes
	holdRows := func() error {
		if initialBytes+result.rowBytes > maxResponseBytes {
			const format = "cutline: the response has more than %d bytes; read the range in pages with a limit"
			return status.Errorf(codes.ResourceExhausted, format, maxResponseBytes)
		}
		return c.setHeldBytes(initialBytes + result.rowBytes)
	}
	err := c.readPages(result, page, holdRows)
	if err == nil && page.Remainder != nil {
		err = holdRows()
	}
	return result.buildResponse(), err
}

// RangeStream is Range in parts, and without a limit on the size.
func (s *Service) RangeStream(request *pb.RangeRequest, stream grpc.ServerStreamingServer[pb.RangeStreamResponse]) error {
	if !isKeyOrder(request) {
		return newUnsupportedError("RangeStream returns rows only in key order")
	}
	operation := &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: request}}
	started, executed, err := s.startTxn(stream.Context(), &pb.TxnRequest{Success: []*pb.RequestOp{operation}})
	if err != nil {
		return err
	}
	result := &rangeResult{request: request}
	err = started.readPages(result, &executed.Results[0].Page, func() error {
		rows := result.rows
		result.rows, result.rowBytes = nil, 0
		if len(rows) == 0 {
			return nil
		}
		return stream.Send(&pb.RangeStreamResponse{RangeResponse: &pb.RangeResponse{Kvs: rows}})
	})
	if err != nil {
		return err
	}
	response := result.buildResponse()
	response.Header = started.newHeader(executed.Revision)
	return stream.Send(&pb.RangeStreamResponse{RangeResponse: response})
}
