package replica

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"sync"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/lease"
	"github.com/muralto/cutline/internal/model/record"
	"github.com/muralto/cutline/internal/storage/history"
)

const (
	// digestPageFactor is how many pages of rows one digest page covers.
	digestPageFactor = 16
	// The page reads of a node that are queued or running cost at most maxPageCost.
	// A read of one key costs 1, and any other rangePageCost.
	maxPageCost   = 8192
	rangePageCost = 32
)

// PageRequest selects the start of a range at one position of a cell.
type PageRequest struct {
	Cell directory.GroupID
	// Range must start within the cell. A page ends where the cell does, or before an unresolved key.
	Range      keyspace.Range
	Position   int64
	DigestOnly bool
	// MaxBytes, unless it is 0, ends the page before Config.PageBytes.
	MaxBytes int
	// IsContinuation is set if the previous page of the scan ended within this cell.
	IsContinuation bool
	// IncludesLeases adds the records of leases to the rows.
	IncludesLeases bool
	// UsesCurrentDeadlines moves the deadline of each row by the outages and steps since the write, and by the time for
	// which the replica has received no entry. It needs directory.FeatureLevelStrictApply.
	UsesCurrentDeadlines bool
	// RefusesLag makes a following voter refuse a page whose deadlines its own lag would move. It needs
	// directory.FeatureLevelCorrectedApply.
	RefusesLag bool
	// WindowBytes is the size up to which a throttled page may grow with the round trip to another region, or 0. It needs
	// directory.FeatureLevelCorrectedApply.
	WindowBytes int
	// WorkBytes, unless it is 0, replaces MaxBytes as the bound of Page.CostBytes for rows that are read but
	// not returned. It is not sent to a peer.
	WorkBytes int
	// Principal is the ID of the reader, or 0. It selects a share of the background work, and is not sent to a peer.
	Principal uint32

	RangeOptions

	// skippedTime is that of the cell. ReadPage sets it.
	skippedTime int64
}

// RangeOptions need directory.FeatureLevelRangeQueries, unless all are zero.
type RangeOptions struct {
	// In descending order, the page is at the end of the range, which must lie within the cell.
	Order    keyspace.Order
	KeysOnly bool
	// CountOnly returns only Page.RowCount.
	CountOnly bool
	// MaxRowCount, unless it is 0, ends the page after that many rows.
	MaxRowCount int
	// Diff excludes the first three options. With it, MaxRowCount counts the keys that are compared.
	Diff *DiffOptions
}

// GetFirstKey returns the key whose cell serves r.
func (r *PageRequest) GetFirstKey() []byte { return r.Order.GetFirstKey(r.Range) }

// GetLowestPosition returns the lowest position that r reads.
func (r *PageRequest) GetLowestPosition() int64 {
	if r.Diff != nil {
		return min(r.Position, r.Diff.FromPosition)
	}
	return r.Position
}

// GetRequiredPosition returns the position through which a replica must have applied and resolved the keys of r.
func (r *PageRequest) GetRequiredPosition() int64 {
	if r.Diff != nil {
		return max(r.Position, r.Diff.FromPosition, r.Diff.CurrentPosition)
	}
	return r.Position
}

// OmitsRows reports whether the page is a digest or a count.
func (r *PageRequest) OmitsRows() bool { return r.DigestOnly || r.CountOnly }

// IsSingleKey reports whether the range can hold only one row.
func (r *PageRequest) IsSingleKey() bool { return r.Range.IsSingleKey() }

// GetPageBytes returns the size at which the page of request ends.
func (m *Manager) GetPageBytes(request *PageRequest) int {
	if request.MaxBytes > 0 {
		return min(request.MaxBytes, m.config.PageBytes)
	}
	return m.config.PageBytes
}

// Page holds the first rows of a PageRequest: Rows, or Digest if DigestOnly is set.
type Page struct {
	Rows []*cutlinev1.Row
	// Differences replaces Rows if RangeOptions.Diff is set.
	Differences []*cutlinev1.Difference
	Digest      record.Digest
	RowCount    uint64
	// NextKey is defined by keyspace.Order, and is empty if Range is exhausted.
	NextKey []byte
	// ReachesLimit is set by a scan that ends with this page because of its limit.
	ReachesLimit bool
	// CostBytes is the size of the rows that were read, divided by digestPageFactor for a digest.
	CostBytes int

	// buffer holds Rows, if they are from rowBufferPool.
	buffer *cell.RowBuffer
}

var rowBufferPool = sync.Pool{New: func() any { return new(cell.RowBuffer) }}

// ReleaseRows lets a later page reuse the memory of Rows. Calling it is optional.
func (p *Page) ReleaseRows() {
	if p.buffer != nil {
		p.buffer.Reset()
		rowBufferPool.Put(p.buffer)
	}
	p.Rows, p.buffer = nil, nil
}

// ReadPage calls done once, on any goroutine and possibly inline. It does not wait
// for request.Position, and fails with ErrNotApplied instead. Other errors are of
// type *cutlinev1.Error, with the code EXPIRED, UNAVAILABLE or OVERLOADED.
func (m *Manager) ReadPage(request PageRequest, done func(*Page, error)) {
	target, refusal := m.registry.Load().findHistoryReplica(request.Cell)
	if refusal != nil {
		done(nil, refusal)
		return
	}
	if err := target.checkPageRequest(&request); err != nil {
		done(nil, err)
		return
	}
	if page := target.readKeyPage(&request); page != nil {
		done(page, nil)
		return
	}
	cost := int64(rangePageCost)
	if request.Range.IsSingleKey() {
		cost = 1
	}
	if m.pageCost.Add(cost) > maxPageCost {
		m.pageCost.Add(-cost)
		done(nil, newOverloadedError("too many snapshot reads are waiting on the node of cell %d", request.Cell))
		return
	}
	finish := func(page *Page, err error) {
		m.pageCost.Add(-cost)
		done(page, err)
	}
	target.loop.executor.Post(func() {
		if target.isClosed.Load() {
			finish(nil, target.newClosedError())
			return
		}
		// The cell may have split since the check, or since the caller chose it.
		owned := target.getServedRange()
		if err := target.checkPageStart(&request, owned); err != nil {
			finish(nil, err)
			return
		}
		requested := request.Range
		request.Range = requested.Intersect(owned)
		if err := target.limitToResolvedKeys(&request); err != nil {
			finish(nil, err)
			return
		}
		nextKey := request.Order.FindNextKey(requested, request.Range)
		isLagging := false
		if request.UsesCurrentDeadlines {
			// The log does not yet show an outage that continues, as that of a mirror without its voters.
			now, _ := m.config.Clock.GetClusterTime()
			outage := cell.MeasureOutage(target.cell.GetRevision(), now)
			request.skippedTime = target.cell.GetSkippedTime() + outage
			isLagging = outage > 0 && !target.group.IsLeader() && !target.group.IsMirror()
		}
		view := target.history.NewView()
		m.config.ReadWorkers.Post(func() {
			page, err := m.readViewPage(view, &request)
			view.Release()
			if err = target.convertPageError(&request, err); err != nil {
				page = nil
			} else if isLagging && request.RefusesLag && slices.ContainsFunc(page.Rows, hasDeadline) {
				page.ReleaseRows()
				page, err = nil, newUnavailableError("this replica of cell %d has had no entry for over 2s, so it lacks the "+
					"current deadlines; if the cell has no majority, `cutline backup --allow-incomplete` estimates them", target.id)
			} else if page.NextKey == nil {
				page.NextKey = nextKey
			}
			finish(page, err)
		})
	})
}

// hasDeadline excludes the record of a lease, whose TTL bounds the estimate of its remaining time.
func hasDeadline(row *cutlinev1.Row) bool {
	return row.ExpiresAt != 0 && !lease.IsRecordKey(row.Key, row.Lease)
}

func (r *replica) checkPageStart(request *PageRequest, owned keyspace.Range) error {
	if !request.Range.IsEmpty() && !owned.Contains(request.GetFirstKey()) {
		return newUnavailableError("cell %d does not own the start of %v", r.id, request.Range)
	}
	return nil
}

// checkPageRequest is safe for concurrent use.
func (r *replica) checkPageRequest(request *PageRequest) error {
	owned := r.getServedRange()
	if err := r.checkPageStart(request, owned); err != nil {
		return err
	}
	if request.Diff != nil {
		if err := r.checkDiffRequest(*request, owned); err != nil {
			return err
		}
	}
	if !r.manager.GetRetention().IsRetained(owned.Intersect(request.Range), request.Position) {
		return r.newExpiredError(request)
	}
	if request.Position > r.position.Load() {
		return ErrNotApplied
	}
	// A lost interval is published before the positions in it, so it is read after the position.
	if err := r.checkLostPosition(request.Range, request.Position); err != nil {
		return err
	}
	return nil
}

func (m *Manager) readViewPage(view *history.View, request *PageRequest) (*Page, error) {
	pageBytes := m.GetPageBytes(request)
	maxExaminedBytes := digestPageFactor * cmp.Or(request.WorkBytes, pageBytes)
	if request.Diff != nil {
		return readDifferences(view, request, pageBytes, maxExaminedBytes)
	}
	return readPage(view, request, pageBytes, maxExaminedBytes)
}

func readPage(view *history.View, request *PageRequest, pageBytes, maxExaminedBytes int) (*Page, error) {
	page := &Page{}
	var rows *cell.RowBuffer
	if request.OmitsRows() || request.Range.IsSingleKey() {
		rows = new(cell.RowBuffer)
	} else {
		rows = rowBufferPool.Get().(*cell.RowBuffer)
		page.buffer = rows
	}
	readRows := view.Read
	if request.Order == keyspace.Descending {
		readRows = view.ReadReverse
	}
	maxRowCount := uint64(cmp.Or(request.MaxRowCount, math.MaxInt))
	heldBytes, examinedBytes := 0, 0
	err := readRows(request.Range, request.Position, func(row *record.Record) bool {
		if heldBytes >= pageBytes || examinedBytes >= maxExaminedBytes || page.RowCount == maxRowCount {
			page.NextKey = request.Order.GetNextKey(row.Key)
			return false
		}
		examinedBytes += cell.GetRowBytes(row)
		if request.KeysOnly {
			row.Value = nil
		}
		if !request.OmitsRows() {
			heldBytes += cell.GetRowBytes(row)
		}
		if row.Expiry.IsLeaseRecord() && !request.IncludesLeases {
			return true
		}
		page.RowCount++
		if request.DigestOnly {
			page.Digest.AddRow(row.Key, row.Value, row.Revision)
		} else if !request.CountOnly {
			request.addRow(rows, row)
		}
		return true
	})
	page.Rows = rows.ListRows()
	page.CostBytes = max(heldBytes, examinedBytes/digestPageFactor)
	return page, err
}

// addRow appends a copy of row to rows, and returns the copy.
func (r *PageRequest) addRow(rows *cell.RowBuffer, row *record.Record) *cutlinev1.Row {
	added := rows.AddRow(row)
	added.Principal = row.Principal
	if r.UsesCurrentDeadlines && added.ExpiresAt != 0 {
		added.ExpiresAt = row.Expiry.Basis + r.skippedTime
	}
	return added
}

// convertPageError returns the error of a page read whose history read returned
// err. It is safe for concurrent use.
func (r *replica) convertPageError(request *PageRequest, err error) error {
	switch {
	case r.isClosed.Load():
		return r.newClosedError()
	case err == nil:
		return nil
	case errors.Is(err, history.ErrExpired):
		return r.newExpiredError(request)
	}
	r.reportIfCorrupt(err)
	return newUnavailableError("read cell %d at position %d: %v", r.id, request.Position, err)
}

func (r *replica) newExpiredError(request *PageRequest) *cutlinev1.Error {
	if request.Diff != nil && len(request.Diff.Writers) > 0 {
		return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_EXPIRED,
			"the writers of %v after position %d are no longer retained", request.Range, request.GetLowestPosition())
	}
	return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_EXPIRED,
		"position %d is older than the retained history of some keys of %v in cell %d, and is not pinned for them%s",
		request.GetLowestPosition(), request.Range, request.Cell, r.manager.cluster.Load().GetArchiveHint())
}
