package etcdapi

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell/replica"
	"github.com/muralto/cutline/internal/model/keyspace"
)

const (
	// maxRangeBytes bounds the rows of one response, and maxHeldBytes those that all range
	// reads of a node hold while they scan.
	maxRangeBytes = 256 << 20
	maxHeldBytes  = 2 * maxRangeBytes
	// rowOverheadBytes approximates the memory of a KeyValue.
	rowOverheadBytes = 128
	// minFirstPageRows lets one list count a small range, whatever the limit of the request is.
	minFirstPageRows = 128
)

func getRowBytes(row *mvccpb.KeyValue) int64 {
	return int64(len(row.Key) + len(row.Value) + rowOverheadBytes)
}

// errLimitReached ends a scan that needs no more rows.
var errLimitReached = errors.New("the limit is reached")

var rowOrders = map[pb.RangeRequest_SortTarget]func(left, right *mvccpb.KeyValue) int{
	pb.RangeRequest_KEY:     func(left, right *mvccpb.KeyValue) int { return bytes.Compare(left.Key, right.Key) },
	pb.RangeRequest_VERSION: func(left, right *mvccpb.KeyValue) int { return cmp.Compare(left.Version, right.Version) },
	pb.RangeRequest_CREATE:  func(left, right *mvccpb.KeyValue) int { return cmp.Compare(left.CreateRevision, right.CreateRevision) },
	pb.RangeRequest_MOD:     func(left, right *mvccpb.KeyValue) int { return cmp.Compare(left.ModRevision, right.ModRevision) },
	pb.RangeRequest_VALUE:   func(left, right *mvccpb.KeyValue) int { return bytes.Compare(left.Value, right.Value) },
}

func validateRange(request *pb.RangeRequest) error {
	if err := validateKeys(request.Key, request.RangeEnd); err != nil {
		return err
	}
	if request.SortOrder < pb.RangeRequest_NONE || request.SortOrder > pb.RangeRequest_DESCEND || rowOrders[request.SortTarget] == nil {
		return rpctypes.ErrGRPCInvalidSortOption
	}
	return nil
}

// rangeResult applies the filters, the order and the limit of a request to the rows of its range.
type rangeResult struct {
	request *pb.RangeRequest
	rows    []*mvccpb.KeyValue
	// rowCount counts all rows of the range, and matchCount those that pass the filters.
	rowCount, matchCount int64
	// isTruncated is set if maxRangeBytes has ended the rows before the limit of request.
	isTruncated bool
}

func isKeyOrder(request *pb.RangeRequest) bool {
	return request.SortTarget == pb.RangeRequest_KEY && request.SortOrder != pb.RangeRequest_DESCEND
}

func hasFilters(request *pb.RangeRequest) bool {
	return request.MinModRevision|request.MaxModRevision|request.MinCreateRevision|request.MaxCreateRevision != 0
}

func needsValues(request *pb.RangeRequest) bool {
	return !request.KeysOnly || request.SortTarget == pb.RangeRequest_VALUE
}

// isWithin treats a bound of 0 as absent.
func isWithin(revision, minimum, maximum int64) bool {
	return revision >= minimum && (maximum == 0 || revision <= maximum)
}

// addRow adds the next row in key order, and copies its memory if isBorrowed.
func (r *rangeResult) addRow(key []byte, row *cutlinev1.Row, isBorrowed bool) {
	request := r.request
	r.rowCount++
	if request.CountOnly || !isWithin(row.Revision, request.MinModRevision, request.MaxModRevision) ||
		!isWithin(row.CreateRevision, request.MinCreateRevision, request.MaxCreateRevision) {
		return
	}
	if r.matchCount++; r.hasMore() && isKeyOrder(request) {
		return
	}
	added := convertRow(key, row)
	if !needsValues(request) {
		added.Value = nil
	}
	if isBorrowed {
		added.Key, added.Value = bytes.Clone(added.Key), bytes.Clone(added.Value)
	}
	if r.rows = append(r.rows, added); request.Limit > 0 && int64(len(r.rows))/2 > request.Limit {
		r.sortAndTruncate()
	}
}

func (r *rangeResult) hasMore() bool {
	return r.isTruncated || r.request.Limit > 0 && r.matchCount > r.request.Limit
}

// truncatePage drops the last rows of a page, but not its first, until size is within maxRangeBytes, and returns the new
// size. Only a request with a limit in key order is a page, which its client can continue after the last key.
func (r *rangeResult) truncatePage(size int64) int64 {
	for r.request.Limit > 0 && isKeyOrder(r.request) && size > maxRangeBytes && len(r.rows) > 1 {
		last := len(r.rows) - 1
		size -= getRowBytes(r.rows[last])
		r.rows, r.isTruncated = slices.Delete(r.rows, last, last+1), true
	}
	return size
}

// needsRows reports whether further rows can change more than the count.
func (r *rangeResult) needsRows() bool {
	return !r.request.CountOnly && (!r.hasMore() || !isKeyOrder(r.request))
}

// sortAndTruncate keeps ties in key order.
func (r *rangeResult) sortAndTruncate() {
	if compareRows := rowOrders[r.request.SortTarget]; r.request.SortOrder == pb.RangeRequest_DESCEND {
		slices.SortStableFunc(r.rows, func(left, right *mvccpb.KeyValue) int { return compareRows(right, left) })
	} else if !isKeyOrder(r.request) {
		slices.SortStableFunc(r.rows, compareRows)
	}
	if limit := r.request.Limit; limit > 0 && int64(len(r.rows)) > limit {
		r.rows = slices.Delete(r.rows, int(limit), len(r.rows))
	}
}

func (r *rangeResult) buildResponse(header *pb.ResponseHeader) *pb.RangeResponse {
	if len(r.rows) > 1 {
		r.sortAndTruncate()
	}
	if r.request.KeysOnly {
		for _, row := range r.rows {
			row.Value = nil
		}
	}
	return &pb.RangeResponse{Header: header, Kvs: r.rows, More: r.hasMore(), Count: r.rowCount}
}

// Range reads keys at one revision.
func (s *Service) Range(ctx context.Context, request *pb.RangeRequest) (*pb.RangeResponse, error) {
	var heldBytes int64
	defer s.releaseRows(&heldBytes)
	return s.collectRange(ctx, request, &heldBytes)
}

// releaseRows ends a call that has passed heldBytes to collectRange.
func (s *Service) releaseRows(heldBytes *int64) {
	if *heldBytes != 0 {
		s.heldBytes.Add(-*heldBytes)
	}
}

// collectRange adds the size of the rows that it scans to heldBytes, which is the total of its call.
func (s *Service) collectRange(ctx context.Context, request *pb.RangeRequest, heldBytes *int64) (*pb.RangeResponse, error) {
	initialBytes, countedRows := *heldBytes, 0
	return s.readRange(ctx, request, func(result *rangeResult) error {
		size := *heldBytes
		if request.Limit > 0 && !isKeyOrder(request) {
			size, countedRows = initialBytes, 0 // Sorting may have replaced rows.
		}
		for _, row := range result.rows[countedRows:] {
			size += getRowBytes(row)
		}
		size = result.truncatePage(size)
		totalBytes := s.heldBytes.Add(size - *heldBytes)
		if *heldBytes, countedRows = size, len(result.rows); size > maxRangeBytes {
			return status.Errorf(codes.ResourceExhausted, "cutline: the range has more than %d bytes; read it in pages with a limit", maxRangeBytes)
		} else if totalBytes > maxHeldBytes {
			return rpctypes.ErrGRPCRequestTooManyRequests
		}
		return nil
	})
}

// RangeStream is Range in parts, and without a limit on the size.
func (s *Service) RangeStream(request *pb.RangeRequest, stream grpc.ServerStreamingServer[pb.RangeStreamResponse]) error {
	if !isKeyOrder(request) {
		return newUnsupportedError("RangeStream returns rows only in key order")
	}
	response, err := s.readRange(stream.Context(), request, func(result *rangeResult) error {
		rows := result.rows
		if result.rows = nil; len(rows) == 0 {
			return nil
		}
		return stream.Send(&pb.RangeStreamResponse{RangeResponse: &pb.RangeResponse{Kvs: rows}})
	})
	if err != nil {
		return err
	}
	return stream.Send(&pb.RangeStreamResponse{RangeResponse: response})
}

// readRange calls finishPage after each page of a range that is too large for one read.
func (s *Service) readRange(ctx context.Context, request *pb.RangeRequest, finishPage func(*rangeResult) error) (*pb.RangeResponse, error) {
	if err := validateRange(request); err != nil {
		return nil, err
	}
	if err := s.checkLeader(ctx, request.Key); err != nil {
		return nil, err
	}
	result := &rangeResult{request: request}
	var headerRevision int64
	var isComplete bool
	var err error
	snapshotRevision := request.Revision
	if request.Revision > 0 {
		// As in etcd, the header has the current revision, whichever revision is read.
		headerRevision, err = s.awaitHeaderRevision(ctx, request.Revision)
	} else {
		headerRevision, isComplete, err = s.readCurrent(ctx, result)
		snapshotRevision = headerRevision
		ctx = markAdmitted(ctx)
	}
	if err == nil && !isComplete {
		err = s.readSnapshot(ctx, result, snapshotRevision, finishPage)
	}
	if err != nil {
		return nil, convertError(err)
	}
	return result.buildResponse(s.newHeader(headerRevision)), nil
}

// readCurrent returns the revision of a read of the current rows. If one cell can return all rows
// at once, it also completes result.
func (s *Service) readCurrent(ctx context.Context, result *rangeResult) (revision int64, isComplete bool, err error) {
	request := result.request
	keys := convertRange(request.Key, request.RangeEnd)
	if len(request.RangeEnd) == 0 || keys.IsEmpty() || s.backend.FindCellRange(keys.Start).Intersect(keys).Equal(keys) {
		page, err := s.readFirstPage(ctx, request, keys)
		if err != nil {
			return 0, false, err
		}
		if page.Row != nil {
			result.addRow(request.Key, page.Row, false)
		}
		if len(page.NextKey) == 0 && page.Counter == 0 {
			for _, row := range page.Rows {
				result.addRow(row.Key, row, false)
			}
			return page.Revision, true, nil
		}
		ctx = markAdmitted(ctx)
	}
	current, err := s.getCurrentRevision(ctx)
	if err != nil {
		return 0, false, err
	}
	revision, err = s.backend.SelectRevision(ctx, keys, current)
	if err != nil {
		return 0, false, err
	}
	return revision, false, s.waitUntilPassed(ctx, revision)
}

// readFirstPage reads the start of keys with one get or one list.
func (s *Service) readFirstPage(
	ctx context.Context, request *pb.RangeRequest, keys keyspace.Range,
) (*cutlinev1.Result, error) {
	operation := &cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_GET, Key: request.Key}
	if len(request.RangeEnd) > 0 {
		operation.Type = cutlinev1.OperationType_OPERATION_TYPE_LIST
		operation.End = keys.End
		if request.CountOnly || request.Limit > 0 && isKeyOrder(request) && !hasFilters(request) {
			operation.Limit = uint32(min(max(request.Limit, minFirstPageRows), cutlinev1.DefaultListRows))
		}
	}
	if request.Serializable {
		return s.executeSerializableRead(ctx, operation)
	}
	return s.executeRead(ctx, operation, keys)
}

// readSnapshot completes result as of revision. Rows beyond the limit are only counted, on the
// nodes that store them.
func (s *Service) readSnapshot(ctx context.Context, result *rangeResult, revision int64, finishPage func(*rangeResult) error) error {
	remaining := convertRange(result.request.Key, result.request.RangeEnd)
	if result.needsRows() {
		err := s.backend.ReadPages(ctx, remaining, revision, false, func(page *replica.Page) error {
			defer page.ReleaseRows()
			for _, row := range page.Rows {
				result.addRow(row.Key, row, true)
			}
			if err := finishPage(result); err != nil || result.needsRows() || len(page.NextKey) == 0 {
				return err
			}
			remaining = keyspace.Range{Start: bytes.Clone(page.NextKey), End: remaining.End}
			return errLimitReached
		})
		if !errors.Is(err, errLimitReached) {
			return err
		}
		ctx = markAdmitted(ctx)
	}
	return s.backend.ReadPages(ctx, remaining, revision, true, func(page *replica.Page) error {
		result.rowCount += int64(page.RowCount)
		return nil
	})
}
