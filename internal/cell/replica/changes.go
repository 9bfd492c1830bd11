package replica

import (
	"errors"
	"math"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/storage/history"
)

const (
	// MaxChangeWait exceeds advanceInterval, so a replica that follows a leader has a new
	// position within it.
	MaxChangeWait = advanceInterval + 500*time.Millisecond
	// maxChangeReadCount bounds the reads of changes that a node has accepted and not finished.
	maxChangeReadCount = 1 << 16
	// The reads of changes that wait for a worker may take half of maxPageCost.
	changePageCost = rangePageCost / 2
)

// ChangeRequest selects the next page of versions of a range, which must lie within Cell.
type ChangeRequest struct {
	Cell directory.GroupID
	history.ChangeQuery
	// IsKeyHistory selects history.View.ReadKeyVersions.
	IsKeyHistory bool
	// CanWait lets the replica wait up to MaxChangeWait for a position above After.
	CanWait bool
	// OverdueBytes, if positive, exempts a read within the region from the throttle, and limits MaxBytes. A peer
	// receives it as CanWait.
	OverdueBytes int
	// WindowBytes is the size up to which a throttled page may grow with the round trip to another region, or 0.
	WindowBytes int
}

// changeRead is an accepted ChangeRequest.
type changeRead struct {
	ChangeRequest
	target    *replica
	timeoutAt time.Duration
	done      func(history.ChangePage, error)
	// nextLost is the first lost interval above After. It is zero if there is none, and for a key's history.
	nextLost directory.LostInterval
	inDoubt  *history.InDoubtKey
}

// ReadChanges calls done once, on any goroutine and possibly inline. The position of the page
// is at most request.After if the replica has resolved nothing later. Errors are of type
// *cutlinev1.Error.
func (m *Manager) ReadChanges(request ChangeRequest, done func(history.ChangePage, error)) {
	target, refusal := m.registry.Load().findHistoryReplica(request.Cell)
	if refusal != nil {
		done(history.ChangePage{}, refusal)
		return
	}
	read := &changeRead{ChangeRequest: request, target: target, done: done}
	read.MaxBytes = min(max(read.MaxBytes, 1), m.config.PageBytes)
	if m.changeReadCount.Add(1) > maxChangeReadCount {
		read.failRead(newOverloadedError("%d reads of changes are waiting on the node of cell %d", maxChangeReadCount, request.Cell))
		return
	}
	target.loop.executor.Post(read.startRead)
}

// GetPosition returns the position of the local replica of a cell, or 0.
func (m *Manager) GetPosition(cell directory.GroupID) int64 {
	if found := m.registry.Load().byID[cell]; found != nil {
		return found.position.Load()
	}
	return 0
}

func (c *changeRead) finishRead(page history.ChangePage, err error) {
	c.target.manager.changeReadCount.Add(-1)
	if err == nil && c.nextLost.Through != 0 {
		page.EndAt(c.nextLost.NarrowTo(c.Range).After)
	}
	if err == nil && !page.HasMore {
		page.InDoubt = c.inDoubt
	}
	c.done(page, err)
}

func (c *changeRead) failRead(err error) { c.finishRead(history.ChangePage{}, err) }

func (c *changeRead) startRead() {
	r := c.target
	if c.CanWait && !r.isClosed.Load() && !c.isReady() {
		c.timeoutAt = r.config.Clock.GetElapsed() + MaxChangeWait
		r.changeReads = append(r.changeReads, c)
		r.wakeGroup()
	} else {
		c.readPage()
	}
}

// isReady reports whether the page of c would have a position above After, or name a key in doubt.
func (c *changeRead) isReady() bool {
	position := c.target.cell.GetResolvedRevision(c.Range)
	return position > c.After || c.target.findInDoubtKey(c.Range, position) != nil
}

// resumeChangeReads runs the waiting reads that are ready, or whose timeout is at
// or before now.
func (r *replica) resumeChangeReads(now time.Duration) {
	waiting := r.changeReads[:0]
	for _, read := range r.changeReads {
		if read.isReady() || read.timeoutAt <= now {
			read.readPage()
		} else {
			waiting = append(waiting, read)
		}
	}
	clear(r.changeReads[len(waiting):])
	r.changeReads = waiting
}

// expireChangeReads runs on each tick. Without a leader no read waits longer, because another
// replica may still make progress.
func (r *replica) expireChangeReads(now time.Duration) {
	if len(r.changeReads) > 0 && r.group.GetLeader() == 0 {
		now = math.MaxInt64
	}
	r.resumeChangeReads(now)
}

// readPage checks ownership and takes the position in one task of the event loop, so the
// position is valid for the whole range.
func (c *changeRead) readPage() {
	r := c.target
	if r.isClosed.Load() {
		c.failRead(r.newClosedError())
		return
	}
	if owned := r.getServedRange(); c.Range.IsEmpty() || !owned.Intersect(c.Range).Equal(c.Range) {
		c.failRead(newUnavailableError("cell %d does not own all of %v", r.id, c.Range))
		return
	}
	position, retention := r.cell.GetResolvedRevision(c.Range), r.manager.retention.Load()
	c.inDoubt = r.findInDoubtKey(c.Range, position)
	floor := retention.GetFloor(c.Range)
	if c.After < floor && !c.IsKeyHistory {
		c.failRead(c.newExpiredError())
		return
	}
	if !c.IsKeyHistory {
		c.nextLost, _ = directory.FindNextLostInterval(r.cell.ListLostIntervals(), c.After+1)
		if err := r.checkLostPosition(c.Range, c.After+1); err != nil {
			c.failRead(err)
			return
		}
		if page, isRead := r.history.ReadRecentChanges(&c.ChangeQuery, position); isRead {
			c.finishRead(page, nil)
			return
		}
	}
	if r.manager.pageCost.Add(changePageCost) > maxPageCost/2 {
		r.manager.pageCost.Add(-changePageCost)
		c.failRead(newOverloadedError("too many reads of history are waiting on the node of cell %d", r.id))
		return
	}
	view, workers := r.history.NewView(), r.config.ReadWorkers
	if c.CanWait || c.OverdueBytes > 0 {
		workers = r.config.FeedWorkers
	}
	workers.Post(func() {
		var page history.ChangePage
		var err error
		if c.IsKeyHistory {
			page, err = r.readKeyVersions(view, c.ChangeQuery, retention, position)
		} else {
			page, err = view.ReadChanges(c.ChangeQuery, position)
		}
		view.Release()
		r.manager.pageCost.Add(-changePageCost)
		c.finishRead(page, c.convertError(err))
	})
}

func (c *changeRead) convertError(err error) error {
	switch {
	case c.target.isClosed.Load():
		return c.target.newClosedError()
	case err == nil:
		return nil
	case errors.Is(err, history.ErrExpired):
		return c.newExpiredError()
	}
	c.target.reportIfCorrupt(err)
	return newUnavailableError("read the changes of cell %d after revision %d: %v", c.Cell, c.After, err)
}

func (c *changeRead) newExpiredError() *cutlinev1.Error {
	return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_EXPIRED, "the changes of %v after revision %d are no longer retained%s",
		c.Range, c.After, c.target.manager.cluster.Load().GetArchiveHint())
}
