package feed

import (
	"cmp"
	"slices"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell/replica"
	"github.com/muralto/cutline/internal/model/record"
	"github.com/muralto/cutline/internal/storage/history"
)

const (
	// maxCatchUpBytes is the budget of a node for the pages that cursors read for themselves.
	// Beyond it, a cursor reads only while its consumer is waiting for it.
	maxCatchUpBytes     = 128 << 20
	maxCatchUpReadCount = 128
	minPageBytes        = 8 << 10
	// The pages of a cursor start at firstPageBytes, so that a short feed reads little, and grow by pageGrowth.
	firstPageBytes = history.SmallPageBytes
	pageGrowth     = 4
	// The parts of a large revision start at firstPartBytes. They shrink by pageGrowth after a read that fails or takes
	// twice progressInterval, and double after a part that takes less than progressInterval.
	firstPartBytes = 256 << 10
	minPartBytes   = 128 << 10
	maxPartBytes   = 8 << 20
)

// catchUpQueue schedules the reads of the cursors that are behind their tails.
type catchUpQueue struct {
	waiting []*sharedRead
	// joinable holds the reads that accept further members.
	joinable map[readKey][]*sharedRead
	cache    pageCache
	// readCount is the number of reads in progress, and startedReadCount that of all reads so far.
	readCount           int
	startedReadCount    uint64
	localLane, peerLane paceLane
	// clusterTime is that of the last attempt to start a read.
	clusterTime int64
	// cursorCount is the number of cursors outside of tails, which share maxCatchUpBytes.
	cursorCount  int
	chargedBytes int
	// servedAt is when the last read succeeded, or 0.
	servedAt time.Duration
}

// isQueued reports whether a cursor of s waits for this node, whose queue is moving. Without recent successes, the reads
// ahead of it may be waiting for a cell that only another node reaches. A cursor that is reading the parts of a
// revision counts too, for long enough to try a second replica after a timeout.
func (s *subscription) isQueued() bool {
	hub := s.consumer.hub
	isMoving := hub.catchUp.servedAt != 0 && hub.now-hub.catchUp.servedAt <= progressInterval
	return slices.ContainsFunc(s.cursors, func(c *cursor) bool {
		isReadingParts := c.state == stateCatchingUp && c.partReadAt != 0 && hub.now-c.partReadAt <= watchStallTimeout
		return isReadingParts || isMoving && c.isDelayedLocally() && c.readStartedAt == 0
	})
}

// isSaturated reports whether another read would have to wait for a slot.
func (q *catchUpQueue) isSaturated() bool { return q.readCount+len(q.waiting) >= maxCatchUpReadCount }

func (h *Hub) getPageBytes(c *cursor) int {
	return min(c.pageBytes, h.config.PageBytes, max(maxCatchUpBytes/2/max(h.catchUp.cursorCount, 1), minPageBytes))
}

func (h *Hub) scheduleCatchUp(c *cursor) {
	c.setState(stateCatchingUp)
	h.joinRead(c)
}

// startCatchUpReads ends each task of the event loop.
func (h *Hub) startCatchUpReads() {
	queue := &h.catchUp
	for len(queue.waiting) > 0 && queue.readCount < maxCatchUpReadCount {
		read := queue.waiting[0]
		queue.waiting[0], queue.waiting = nil, queue.waiting[1:]
		queue.endJoins(read)
		queue.clusterTime = h.config.Gateway.GetClusterTime()
		if read.members = slices.DeleteFunc(read.members, h.continueWithoutRead); len(read.members) > 0 {
			h.startRead(read)
		}
	}
}

// continueWithoutRead splits or pauses c, or gives it a cached page. It returns false if c needs its read.
func (h *Hub) continueWithoutRead(c *cursor) bool {
	if c.state == stateClosed {
		return true
	}
	s := c.subscription
	if owned := h.config.Gateway.FindCellRange(c.keys.Start); !owned.Intersect(c.keys).Equal(c.keys) {
		s.splitCursor(slices.Index(s.cursors, c), owned.End)
		s.resumeCursors()
		return true
	}
	if h.catchUp.chargedBytes >= maxCatchUpBytes && (len(c.queue) > 0 || !s.consumer.isWaiting) {
		// The next response resumes it.
		if c.setState(statePaused); len(c.queue) == 0 {
			s.owner.handleProgress()
		}
		return true
	}
	cached := h.catchUp.cache.findPage(c)
	if cached == nil || h.precedesLostInterval(c) {
		return false
	}
	page := cached.selectAfter(c.position, h.getPageBytes(c))
	page.hasMore = true // The cell may have advanced since the read.
	c.recordReadResult(0, nil)
	h.catchUp.servedAt = h.now
	h.addPage(c, page)
	return true
}

// startRead takes a read slot. Further members may join read while it waits for its pace, but its query is fixed.
func (h *Hub) startRead(read *sharedRead) {
	queue := &h.catchUp
	first := read.members[0]
	read.query = read.buildQuery(h)
	read.chargedBytes = max(read.query.MaxBytes, h.getPageBytes(first))
	queue.chargedBytes += read.chargedBytes
	queue.readCount++
	queue.startedReadCount++
	read.number = queue.startedReadCount
	if len(read.members) == 1 {
		read.key = readKey{rangeKey: newRangeKey(first.keys, first.subscription)}
	}
	if !read.key.isMerged && first.canShareRead() {
		queue.allowJoins(read)
	}
	h.paceRead(read)
}

func (h *Hub) sendRead(read *sharedRead) {
	queue := &h.catchUp
	read.startedAt = h.now
	for _, c := range read.members {
		c.readStartedAt = h.now
	}
	h.extendPage(read, read.query, history.ChangePage{}, func(page history.ChangePage, err error) {
		queue.readCount--
		queue.chargedBytes -= read.chargedBytes
		queue.endJoins(read)
		h.releaseSlot(read)
		if err == nil {
			queue.servedAt = h.now
		}
		h.finishRead(read, page, err)
	})
}

// extendPage appends the result of query to head, which is empty or ends where query starts, and passes that to done
// on the event loop. It reads further parts while the page would divide a revision before maxRevisionBytes.
func (h *Hub) extendPage(read *sharedRead, query history.ChangeQuery, head history.ChangePage, done func(history.ChangePage, error)) {
	c, startedAt := read.members[0], h.now
	query.MaxPartBytes = c.partBytes
	// A merged read replaces the polls of many watches that were live a moment ago, so it is no background work.
	canWait := read.key.isMerged && query.After < h.config.Gateway.GetClusterTime()-2*replica.MaxChangeWait.Microseconds()
	request := replica.ChangeRequest{ChangeQuery: query, CanWait: canWait, OverdueBytes: read.overdueBytes}
	h.config.Gateway.ReadChanges(request, c.route, func(page history.ChangePage, err error) {
		h.postTask(0, func() {
			c.adjustPartBytes(h.now-startedAt, len(page.NextKey) > 0, err)
			for _, member := range read.members[1:] {
				member.route, member.partBytes = c.route, c.partBytes
			}
			if len(page.NextKey) > 0 || isFinal(err) {
				h.divideRead(read)
			}
			if err == nil && len(head.NextKey) > 0 {
				err = limitRevisionPart(&page, head.Position+1)
				page.Entries = slices.Concat(head.Entries, page.Entries)
			}
			if err != nil || len(read.members) == 0 || c.state == stateClosed || !h.dividesSmallRevision(c, &page) {
				done(page, err)
				return
			}
			// Parts that are read again after a failure are no progress.
			if c.readStartedAt = h.now; len(page.Entries) > c.collectedBytes {
				c.partReadAt, c.collectedBytes = h.now, len(page.Entries)
			}
			next := query
			next.Range.Start, next.After, next.MaxBytes = page.NextKey, page.Position, 1
			h.extendPage(read, next, page, done)
		})
	})
}

// adjustPartBytes keeps the duration of one part well below the timeouts of peer calls and of clients.
func (c *cursor) adjustPartBytes(readDuration time.Duration, isPart bool, err error) {
	hasFailed := err != nil && cutlinev1.FindError(err).GetCode() != cutlinev1.ErrorCode_ERROR_CODE_OVERLOADED
	if hasFailed || readDuration >= 2*progressInterval {
		c.partBytes = max(c.partBytes/pageGrowth, minPartBytes)
	} else if isPart && readDuration < progressInterval {
		c.partBytes = min(2*c.partBytes, maxPartBytes)
	}
}

// dividesSmallRevision reports whether page ends with the first part of a revision, and that is below maxRevisionBytes.
func (h *Hub) dividesSmallRevision(c *cursor, page *history.ChangePage) bool {
	if len(page.NextKey) == 0 || c.hasPartialRevision() {
		return false
	}
	partBytes := 0
	err := page.VisitVersions(c.subscription.withPrevious, func(version, previous *record.Record) {
		if version.Revision > page.Position {
			partBytes += len(version.Key) + len(version.Value) + changeOverheadBytes
			if previous != nil {
				partBytes += len(previous.Value)
			}
		}
	})
	// finishRead reports a corrupt page.
	return err == nil && partBytes < maxRevisionBytes
}

// recordReadResult updates failedReadAt. The refusal of a throttle is no failure of the cell.
func (c *cursor) recordReadResult(startedAt time.Duration, err error) {
	c.readStartedAt = 0
	if err == nil || cutlinev1.FindError(err).GetCode() == cutlinev1.ErrorCode_ERROR_CODE_OVERLOADED {
		c.failedReadAt, c.failureDuration = 0, 0
		return
	}
	c.failedReadAt = cmp.Or(c.failedReadAt, startedAt)
	c.failureDuration = c.subscription.consumer.hub.now - c.failedReadAt
}

// convertRevisionPart makes page, which continues the partial revision of c, valid for all keys of c.
func (c *cursor) convertRevisionPart(page *history.ChangePage) error {
	return limitRevisionPart(page, c.getReadRevision())
}

// limitRevisionPart ends page, which continues revision from a NextKey, at that revision.
func limitRevisionPart(page *history.ChangePage, revision int64) error {
	if len(page.Entries) == 0 {
		return replica.ErrNotApplied
	}
	// The query omitted the keys below nextKey, so a higher position would skip their later changes.
	if page.Position > revision {
		page.Position = revision
		page.HasMore = true
	}
	return nil
}

// finishRead passes the result of read to its members.
func (h *Hub) finishRead(read *sharedRead, page history.ChangePage, err error) {
	members := slices.DeleteFunc(read.members, func(c *cursor) bool { return c.state == stateClosed })
	if len(members) == 0 {
		return
	}
	for _, c := range members {
		c.recordReadResult(read.startedAt, err)
	}
	first := members[0]
	if err == nil && first.hasPartialRevision() {
		err = first.convertRevisionPart(&page)
	}
	decoded := &decodedPage{after: read.query.After, position: page.Position, hasMore: page.HasMore, nextKey: page.NextKey, readNumber: read.number}
	if err == nil {
		decoded.changes, err = h.decodeChanges(nil, &page, read.query.WithPrevious)
		decoded.retainedBytes = cap(page.Entries) + decodedChangeBytes*len(decoded.changes)
	}
	for _, c := range members {
		c.route.RecordOutcome(err == nil)
		if err != nil {
			h.handleReadFailure(c, err)
		}
	}
	switch {
	case err != nil:
	case first.hasPartialRevision() || len(page.NextKey) > 0:
		h.addPage(first, *decoded)
	default:
		h.distributePage(read, members, decoded)
	}
}

func (h *Hub) handleReadFailure(c *cursor, err error) {
	if isFinal(err) {
		c.setState(stateFailed)
		c.err = cutlinev1.ConvertError(err)
		c.subscription.owner.handleProgress()
		return
	}
	c.pageBytes = firstPageBytes
	h.postTask(c.route.GetRetryDelay(), func() {
		if c.state != stateClosed {
			h.scheduleCatchUp(c)
		}
	})
}

// addPage queues the changes of page, which continues c, and selects the next state of c.
func (h *Hub) addPage(c *cursor, page decodedPage) {
	c.readsAlone = false
	if c.isMidRevision && len(c.queue)+len(page.changes) == 0 && page.position > c.position {
		// The rest of the revision had only records that no feed shows.
		c.isMidRevision = false
		c.delivered = c.position + 1
	}
	previousBytes := c.queueBytes
	c.queue = slices.Grow(c.queue, len(page.changes))
	for _, change := range page.changes {
		c.addChange(change)
	}
	c.chargedBytes += c.queueBytes - previousBytes
	h.catchUp.chargedBytes += c.queueBytes - previousBytes
	c.pageBytes = min(c.pageBytes*pageGrowth, h.config.PageBytes)
	c.lastPageSpan = max(page.position-c.position, 0)
	c.updatePace(page.position, h.catchUp.clusterTime-page.position, h.now)
	c.raisePosition(page.position, h.now)
	c.nextKey, c.partReadAt, c.collectedBytes = nil, 0, 0
	if len(page.nextKey) > 0 {
		c.nextKey = slices.Clone(page.nextKey)
		c.progressedAt, c.partReadAt = h.now, h.now
	}
	c.subscription.owner.handleProgress()
	switch {
	case !page.hasMore && !c.isFull():
		h.joinTail(c)
	case c.queueBytes <= h.getPageBytes(c)/2:
		h.scheduleCatchUp(c)
	default:
		c.setState(statePaused)
	}
}
