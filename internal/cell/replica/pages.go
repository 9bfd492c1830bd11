package replica

import (
	"bytes"
	"errors"
	"sync"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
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

	// skippedTime is that of the cell. ReadPage sets it.
	skippedTime int64
}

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
	Rows     []*cutlinev1.Row
	Digest   record.Digest
	RowCount uint64
	// NextKey is the start of the next page, and is empty if Range is exhausted.
	NextKey []byte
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
		owned := target.cell.GetRange()
		if err := target.checkPageStart(&request, owned); err != nil {
			finish(nil, err)
			return
		}
		var nextKey []byte
		if len(owned.End) > 0 && request.Range.EndsAfter(owned.End) {
			request.Range.End, nextKey = owned.End, owned.End
		}
		unresolvedKey, err := target.limitToResolvedKeys(&request)
		if err != nil {
			finish(nil, err)
			return
		}
		if unresolvedKey != nil {
			nextKey = unresolvedKey
		}
		if request.UsesCurrentDeadlines {
			// The log does not yet show an outage that continues, as that of a mirror without its voters.
			now, _ := m.config.Clock.GetClusterTime()
			request.skippedTime = target.cell.GetSkippedTime() + cell.MeasureOutage(target.cell.GetRevision(), now)
		}
		view := target.history.NewView()
		m.config.ReadWorkers.Post(func() {
			page, err := m.readViewPage(view, &request)
			view.Release()
			if err = target.convertPageError(&request, err); err != nil {
				page = nil
			} else if page.NextKey == nil {
				page.NextKey = nextKey
			}
			finish(page, err)
		})
	})
}

func (r *replica) checkPageStart(request *PageRequest, owned keyspace.Range) error {
	if !request.Range.IsEmpty() && !owned.Contains(request.Range.Start) {
		return newUnavailableError("cell %d does not own the start of %v", r.id, request.Range)
	}
	return nil
}

// checkPageRequest is safe for concurrent use.
func (r *replica) checkPageRequest(request *PageRequest) error {
	owned := r.descriptor.Load().keys
	if err := r.checkPageStart(request, owned); err != nil {
		return err
	}
	if !r.manager.GetRetention().IsRetained(owned.Intersect(request.Range), request.Position) {
		return newExpiredError(request)
	}
	if request.Position > r.position.Load() {
		return ErrNotApplied
	}
	// A lost interval is published before the positions in it, so it is read after the position.
	return r.checkLostPosition(request.Position)
}

func (m *Manager) readViewPage(view *history.View, request *PageRequest) (*Page, error) {
	return readPage(view, request, m.GetPageBytes(request))
}

func readPage(view *history.View, request *PageRequest, pageBytes int) (*Page, error) {
	if request.DigestOnly {
		pageBytes *= digestPageFactor
	}
	page := &Page{}
	var rows *cell.RowBuffer
	if request.DigestOnly || request.Range.IsSingleKey() {
		rows = new(cell.RowBuffer)
	} else {
		rows = rowBufferPool.Get().(*cell.RowBuffer)
		page.buffer = rows
	}
	byteCount := 0
	err := view.Read(request.Range, request.Position, func(row *record.Record) bool {
		if byteCount >= pageBytes {
			page.NextKey = bytes.Clone(row.Key)
			return false
		}
		byteCount += cell.GetRowBytes(row)
		if row.Expiry.IsLeaseRecord() && !request.IncludesLeases {
			return true
		}
		page.RowCount++
		if request.DigestOnly {
			page.Digest.AddRow(row.Key, row.Value, row.Revision)
			return true
		}
		added := rows.AddRow(row)
		added.Principal = row.Principal
		if request.UsesCurrentDeadlines && added.ExpiresAt != 0 {
			added.ExpiresAt = row.Expiry.Basis + request.skippedTime
		}
		return true
	})
	page.Rows = rows.ListRows()
	page.CostBytes = byteCount
	if request.DigestOnly {
		page.CostBytes /= digestPageFactor
	}
	return page, err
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
		return newExpiredError(request)
	}
	r.reportIfCorrupt(err)
	return newUnavailableError("read cell %d at position %d: %v", r.id, request.Position, err)
}

func newExpiredError(request *PageRequest) *cutlinev1.Error {
	return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_EXPIRED,
		"position %d is older than the retained history of some keys of %v in cell %d, and is not pinned for them", request.Position, request.Range, request.Cell)
}
