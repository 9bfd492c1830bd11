package gateway

import (
	"cmp"
	"sync"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/apimodel"
	"github.com/muralto/cutline/internal/cell/replica"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
)

// prefetchSegmentCount is the number of segments of which a scan holds one page each.
const prefetchSegmentCount = 3

// Scan reads a snapshot page by page. It holds nothing on the replicas: each page
// is exact, or fails because the snapshot has expired.
type Scan struct {
	gateway      *Gateway
	snapshot     *cutlinev1.Snapshot
	timeout      time.Duration
	isDigestOnly bool
	// mayExceedReports is set for a time or a horizon that an idle cell may not have reached.
	mayExceedReports bool
	estimatesOutage  bool
	definesLeases    bool

	mutex sync.Mutex
	// segments are the unread parts, in key order.
	segments []*segment
	// reader is the callback of the ReadNext that waits for segments[0].
	reader func(*replica.Page, error)
	// deliveredBytes is the size of the page that the caller holds until its next ReadNext.
	deliveredBytes int
	// prefetchCount, unless it is 0, replaces prefetchSegmentCount.
	prefetchCount int
	// remainingRowCount is what a limit still permits. It is 0 without a limit.
	remainingRowCount int
}

// segment is a part of a scan that has one cell and one position.
type segment struct {
	request      replica.PageRequest
	requiredNode directory.NodeID
	isRequested  bool
	// partial combines the pages that precede the pending request, and have not been delivered. It may be nil.
	partial *replica.Page
	// page or err is set once the request has ended.
	page *replica.Page
	err  error
}

// GetSnapshot returns the cut or the time that the scan reads.
func (s *Scan) GetSnapshot() *cutlinev1.Snapshot { return s.snapshot }

// SetPrincipal charges the pages of s to the share of principalID in the background work. It precedes ReadNext.
func (s *Scan) SetPrincipal(principalID uint32) {
	for _, unread := range s.segments {
		unread.request.Principal = principalID
	}
}

// UseCurrentDeadlines sets replica.PageRequest.UsesCurrentDeadlines. It must precede ReadNext. With estimatesOutage,
// a lagging voter may answer once the others have failed.
func (s *Scan) UseCurrentDeadlines(estimatesOutage bool) {
	s.estimatesOutage = estimatesOutage
	for _, unread := range s.segments {
		unread.request.UsesCurrentDeadlines = true
	}
}

// GetHighestPosition returns the highest position at which an unread part of the scan is read.
func (s *Scan) GetHighestPosition() (position int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, unread := range s.segments {
		position = max(position, unread.request.GetRequiredPosition())
	}
	return position
}

// GetHeldBytes returns the size of the prefetched pages, and of the one that the caller is sending.
func (s *Scan) GetHeldBytes() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	heldBytes := s.deliveredBytes
	for _, next := range s.listPrefetchedSegments() {
		heldBytes += getRowBytes(next.page) + getRowBytes(next.partial)
	}
	return heldBytes
}

func (s *Scan) listPrefetchedSegments() []*segment {
	return s.segments[:min(cmp.Or(s.prefetchCount, prefetchSegmentCount), len(s.segments))]
}

// getRowBytes returns 0 for a digest, and if page is nil.
func getRowBytes(page *replica.Page) int {
	switch {
	case page == nil:
		return 0
	case len(page.Rows) > 0:
		return page.CostBytes
	default:
		return (&cutlinev1.DiffResponse{Differences: page.Differences}).SizeVT()
	}
}

// ReadNext passes the next page to done. Calls must not overlap. The last page has
// no NextKey, unless it ReachesLimit.
func (s *Scan) ReadNext(done func(*replica.Page, error)) {
	s.mutex.Lock()
	s.reader = done
	s.deliveredBytes = 0
	s.unlockAndAdvance()
}

// unlockAndAdvance delivers a page if one is awaited and ready, and requests the following ones.
func (s *Scan) unlockAndAdvance() {
	var deliver func()
	if reader := s.reader; reader != nil && (len(s.segments) == 0 || s.segments[0].page != nil || s.segments[0].err != nil) {
		page, err := s.takePage()
		s.deliveredBytes = getRowBytes(page)
		s.reader, deliver = nil, func() { reader(page, err) }
	}
	var reads []*pageRead
	for _, next := range s.listPrefetchedSegments() {
		if next.isRequested {
			continue
		}
		next.isRequested = true
		read := s.newPageRead(next)
		read.done = func(page *replica.Page, err error) {
			s.mutex.Lock()
			s.storePage(next, page, err)
			s.unlockAndAdvance()
		}
		reads = append(reads, read)
	}
	s.mutex.Unlock()
	for _, read := range reads {
		read.startAttempt()
	}
	if deliver != nil {
		deliver()
	}
}

func (s *Scan) newPageRead(unread *segment) *pageRead {
	read := &pageRead{
		gateway: s.gateway, request: unread.request, requiredNode: unread.requiredNode, needsAdvance: s.mayExceedReports,
		deadline: s.gateway.config.Clock.GetElapsed() + s.timeout,
	}
	read.request.MaxRowCount = s.remainingRowCount
	read.request.RefusesLag = read.request.UsesCurrentDeadlines
	read.estimatesOutage = s.estimatesOutage
	if unread.partial != nil {
		read.request.Range.Start = unread.partial.NextKey
		read.request.IsContinuation = true
	}
	return read
}

// storePage ends the request of target. A segment of a count or a diff goes on reading before its turn while its
// result is small. Otherwise only the first page of each cell would be read in parallel.
func (s *Scan) storePage(target *segment, page *replica.Page, err error) {
	if partial := target.partial; err == nil && partial != nil {
		page.Differences = append(partial.Differences, page.Differences...)
		page.RowCount += partial.RowCount
		page.CostBytes += partial.CostBytes
	}
	isSparse := target.request.CountOnly || target.request.Diff != nil
	mayContinue := err == nil && isSparse && len(page.NextKey) > 0
	if mayContinue && target != s.segments[0] && getRowBytes(page) < firstDiffPageBytes {
		target.partial = page
		target.isRequested = false
		return
	}
	target.partial = nil
	target.page = page
	target.err = err
}

func (s *Scan) takePage() (*replica.Page, error) {
	if len(s.segments) == 0 {
		return &replica.Page{}, nil
	}
	first := s.segments[0]
	page, order := first.page, first.request.Order
	if s.definesLeases && first.err == nil {
		page.Rows = apimodel.ReplaceLeaseRecords(page.Rows, first.request.Position)
	}
	switch {
	case first.err != nil:
		return nil, first.err
	case len(page.NextKey) > 0:
		first.request.Range = order.SelectUnread(first.request.Range, page.NextKey)
		first.request.IsContinuation = true
		first.request.MaxBytes = 0
		first.page = nil
		first.isRequested = false
	default:
		s.segments[0], s.segments = nil, s.segments[1:]
		if len(s.segments) > 0 {
			page.NextKey = order.GetFirstBound(s.segments[0].request.Range)
		}
		if s.remainingRowCount > 0 {
			// A scan with a limit reads ahead only once its first cell has proved too small.
			s.prefetchCount = prefetchSegmentCount
		}
	}
	s.applyLimit(page, order)
	return page, nil
}

// applyLimit counts the rows of page, and ends it and the scan at the limit. A prefetched page may exceed that.
func (s *Scan) applyLimit(page *replica.Page, order keyspace.Order) {
	if s.remainingRowCount == 0 {
		return
	}
	if len(page.Rows) > s.remainingRowCount {
		page.NextKey = order.GetNextKey(page.Rows[s.remainingRowCount].Key)
		page.Rows = page.Rows[:s.remainingRowCount]
	}
	s.remainingRowCount -= len(page.Rows)
	if s.remainingRowCount == 0 {
		page.ReachesLimit = true
		s.segments = nil
	}
}
