package gateway

import (
	"bytes"
	"cmp"
	"sync"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/apimodel"
	"github.com/muralto/cutline/internal/model/keyspace"
)

// maxCountedCellCount is the number of cells that one page of a count reads, all at once.
const maxCountedCellCount = 64

// ListRange returns one page of current rows, or their number. It attributes the load to principalID.
func (g *Gateway) ListRange(
	principalID uint32, request *cutlinev1.ListRangeRequest, timeout time.Duration,
	done func(*cutlinev1.ListRangeResponse, error),
) {
	list := &cutlinev1.Operation{
		Type: cutlinev1.OperationType_OPERATION_TYPE_LIST, Limit: request.Limit, MinRevision: request.MinRevision,
	}
	if failure := cmp.Or(list.Validate(), g.checkRangeQuery(request)); failure != nil {
		done(nil, failure)
		return
	}
	lister := rangeLister{gateway: g, request: request, startedAt: g.config.Clock.GetElapsed(), timeout: timeout}
	lister.principalID = principalID
	switch keys := apimodel.ConvertRange(request.Range); {
	case keys.IsEmpty():
		done(&cutlinev1.ListRangeResponse{}, nil)
	case request.CountOnly:
		lister.countCells(keys, done)
	default:
		lister.order = keyspace.Order(request.Reverse)
		lister.extendPage(&cutlinev1.ListRangeResponse{}, keys, done)
	}
}

// rangeLister is one call of ListRange. It is immutable.
type rangeLister struct {
	gateway            *Gateway
	request            *cutlinev1.ListRangeRequest
	principalID        uint32
	order              keyspace.Order
	startedAt, timeout time.Duration
}

// extendPage adds the first rows of keys to page, one cell after another.
func (l *rangeLister) extendPage(
	page *cutlinev1.ListRangeResponse, keys keyspace.Range, done func(*cutlinev1.ListRangeResponse, error),
) {
	clock := l.gateway.config.Clock
	limit := cmp.Or(int(l.request.Limit), cutlinev1.DefaultListRows)
	part := cutlinev1.ListRangeRequest{
		Range: &cutlinev1.KeyRange{Start: keys.Start, End: keys.End}, Limit: uint32(limit - len(page.Rows)),
		Reverse: bool(l.order), KeysOnly: l.request.KeysOnly, CountOnly: l.request.CountOnly,
	}
	encoded, _ := part.MarshalVT() // It has no failing path.
	operation := &cutlinev1.Operation{
		Type: cutlinev1.OperationListRange, Key: l.order.GetFirstKey(keys), Value: encoded,
		MaxStalenessMs: l.request.MaxStalenessMs, MinRevision: l.request.MinRevision,
		AfterRevision: l.request.AfterRevision,
	}
	handleResult := func(result *cutlinev1.Result) {
		if result.Error != nil {
			done(nil, result.Error.CloneVT())
			return
		}
		isFull := l.addResult(page, result) || len(page.Rows) == limit
		// Rows with bounds have one revision. After half of the timeout a page ends, so that a long list progresses.
		hasOneRevision := operation.HasReadBounds() && !l.request.CountOnly
		if isFull || hasOneRevision || len(page.NextKey) == 0 || clock.GetElapsed()-l.startedAt > l.timeout/2 {
			done(page, nil)
			return
		}
		l.extendPage(page, l.order.SelectUnread(keys, page.NextKey), done)
	}
	l.gateway.submitOperations(submission{
		operation: operation, principalID: l.principalID, done: handleResult,
		timeout: l.startedAt + l.timeout - clock.GetElapsed(),
	})
}

// addResult copies result into page, and reports whether that has reached PageBytes.
func (l *rangeLister) addResult(page *cutlinev1.ListRangeResponse, result *cutlinev1.Result) (isFull bool) {
	page.Revision = max(page.Revision, result.Revision)
	page.RowCount += uint64(result.Counter)
	page.NextKey = bytes.Clone(result.NextKey)
	sizeBytes := 0
	for _, row := range page.Rows {
		sizeBytes += len(row.Key) + len(row.Value)
	}
	for _, row := range result.Rows {
		if sizeBytes >= cutlinev1.PageBytes {
			page.NextKey = l.order.GetNextKey(row.Key)
			break
		}
		page.Rows = append(page.Rows, row.CloneVT())
		sizeBytes += len(row.Key) + len(row.Value)
	}
	return sizeBytes >= cutlinev1.PageBytes
}

// countCells counts the rows in the first cells of keys.
func (l *rangeLister) countCells(keys keyspace.Range, done func(*cutlinev1.ListRangeResponse, error)) {
	var parts []keyspace.Range
	for cell := range iterateCells(l.gateway.routes.Load().directory, keys) {
		if len(parts) == maxCountedCellCount {
			break
		}
		parts = append(parts, keys.Intersect(cell.Range))
	}
	var mutex sync.Mutex
	var firstErr error
	pages := make([]*cutlinev1.ListRangeResponse, len(parts))
	pendingCount := len(parts)
	for index, part := range parts {
		pages[index] = new(cutlinev1.ListRangeResponse)
		l.extendPage(pages[index], part, func(_ *cutlinev1.ListRangeResponse, err error) {
			mutex.Lock()
			defer mutex.Unlock()
			firstErr = cmp.Or(firstErr, err)
			pendingCount--
			switch {
			case pendingCount > 0:
			case firstErr != nil:
				done(nil, firstErr)
			default:
				done(sumCounts(pages, keyspace.Ascending.FindNextKey(keys, parts[len(parts)-1])), nil)
			}
		})
	}
}

// sumCounts adds the pages of adjacent ranges through the first incomplete one. nextKey follows the last range.
func sumCounts(pages []*cutlinev1.ListRangeResponse, nextKey []byte) *cutlinev1.ListRangeResponse {
	sum := &cutlinev1.ListRangeResponse{NextKey: nextKey}
	for _, page := range pages {
		sum.RowCount += page.RowCount
		sum.Revision = max(sum.Revision, page.Revision)
		if len(page.NextKey) > 0 {
			sum.NextKey = page.NextKey
			break
		}
	}
	return sum
}
