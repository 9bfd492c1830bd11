package feed

import (
	"math"
	"slices"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/storage/history"
)

// Lagging cursors share their reads:
//   - Those with the same range and nearby positions are members of one read, and later ones take its page from the pageCache.
//   - While all read slots are taken, as when the watches of a stopped node resume together, the recent cursors of a cell
//     are members of one merged read. It covers the hull of their ranges, from the lowest of their positions.
//
// A cursor uses only reads that have started after its creation. Otherwise a new feed could get changes that
// have since expired or been lost in a recovery. An older cursor takes no cached page once the node knows of that recovery.
const (
	// maxMergedLag covers the default timeout of a client plus the age of its token.
	maxMergedLag = int64(15 * time.Second / time.Microsecond)
	// maxMergedWait bounds the time for which a member of merged reads waits for members at lower positions.
	maxMergedWait = 500 * time.Millisecond
	// maxJoinableCount bounds the reads of one range that a cursor examines.
	maxJoinableCount = 32
)

// rangeKey identifies the cursors that can use each other's pages.
type rangeKey struct {
	start, end, replica string
	withPrevious        bool
}

func newRangeKey(keys keyspace.Range, s *subscription) rangeKey {
	return rangeKey{start: string(keys.Start), end: string(keys.End), replica: s.replica, withPrevious: s.withPrevious}
}

// readKey identifies the reads that a cursor may join. A merged read has the range of its cell.
type readKey struct {
	rangeKey
	isMerged bool
}

// sharedRead reads one page for its members, which are in stateCatchingUp or stateClosed.
type sharedRead struct {
	key     readKey
	members []*cursor
	// number orders the starts of reads. It is 0 while the read waits for a slot.
	number uint64
	// startedAt is 0 until the request is sent.
	startedAt    time.Duration
	chargedBytes int
	// query has only After while the read waits.
	query history.ChangeQuery
	// lane is nil unless the read has a pace. If it bypasses the throttle, overdueBytes is the size of its page.
	lane         *paceLane
	overdueBytes int
}

// joinRead makes c a member of a read, which may be a new one.
func (h *Hub) joinRead(c *cursor) {
	queue := &h.catchUp
	key := readKey{rangeKey: newRangeKey(c.keys, c.subscription)}
	var read *sharedRead
	if c.canShareRead() {
		read = queue.findRead(key, c)
		if read == nil && h.canMergeReads(c) {
			key = readKey{rangeKey: newRangeKey(h.config.Gateway.FindCellRange(c.keys.Start), c.subscription), isMerged: true}
			read = queue.findRead(key, c)
		}
	}
	if read == nil {
		read = &sharedRead{key: key, query: history.ChangeQuery{After: c.position}}
		queue.waiting = append(queue.waiting, read)
		if c.canShareRead() {
			queue.allowJoins(read)
		}
	}
	read.members = append(read.members, c)
	if read.startedAt != 0 {
		c.readStartedAt = h.now
	}
}

func (c *cursor) canShareRead() bool { return !c.readsAlone && !c.hasPartialRevision() }

// findRead returns a read with key that is likely to continue c, or nil. A read that starts within the last page of c is.
func (q *catchUpQueue) findRead(key readKey, c *cursor) *sharedRead {
	for _, read := range q.joinable[key] {
		isNearby := c.position-c.lastPageSpan <= read.query.After && read.query.After <= c.position
		isOpen := read.number == 0 || read.number > c.readCountAtCreation && q.chargedBytes < maxCatchUpBytes
		if key.isMerged || isNearby && isOpen {
			return read
		}
	}
	return nil
}

func (h *Hub) canMergeReads(c *cursor) bool {
	return h.catchUp.isSaturated() && !c.avoidsMergedReads && c.position >= h.config.Gateway.GetClusterTime()-maxMergedLag
}

func (q *catchUpQueue) allowJoins(read *sharedRead) {
	if q.joinable == nil {
		q.joinable = map[readKey][]*sharedRead{}
	}
	reads := append(q.joinable[read.key], read)
	q.joinable[read.key] = reads[max(len(reads)-maxJoinableCount, 0):]
}

func (q *catchUpQueue) endJoins(read *sharedRead) {
	if reads := slices.DeleteFunc(q.joinable[read.key], func(other *sharedRead) bool { return other == read }); len(reads) > 0 {
		q.joinable[read.key] = reads
	} else {
		delete(q.joinable, read.key)
	}
}

// buildQuery returns a query that has the next changes of all members, and the sum of their page sizes.
func (r *sharedRead) buildQuery(h *Hub) history.ChangeQuery {
	first := r.members[0]
	query := history.ChangeQuery{
		Range: first.keys, After: first.position, MaxBytes: h.getPageBytes(first), WithPrevious: first.subscription.withPrevious,
	}
	if first.hasPartialRevision() {
		query.Range.Start = first.nextKey
		query.MaxBytes = 1
	}
	for _, c := range r.members[1:] {
		query.Range = query.Range.Extend(c.keys)
		query.After = min(query.After, c.position)
		// The size of a page may have caused a failure.
		if first.failedReadAt == 0 {
			query.MaxBytes = min(query.MaxBytes+h.getPageBytes(c), h.config.PageBytes)
		}
	}
	return query
}

// divideRead follows a page that ends within a revision, or a final error. Both may concern only some members, and
// each reads a large revision at the pace of its consumer. The first member stays if the query is its own.
func (h *Hub) divideRead(read *sharedRead) {
	h.catchUp.endJoins(read)
	keptCount := 1
	if read.key.isMerged || read.query.After != read.members[0].position {
		keptCount = 0
	}
	for _, c := range read.members[keptCount:] {
		if c.state != stateClosed {
			c.recordReadResult(read.startedAt, nil)
			c.readsAlone = true
			h.scheduleCatchUp(c)
		}
	}
	read.members = read.members[:keptCount]
}

// distributePage passes page, which has no NextKey, to members, and keeps it for other cursors.
func (h *Hub) distributePage(read *sharedRead, members []*cursor, page *decodedPage) {
	pages := map[rangeKey]*decodedPage{read.key.rangeKey: page}
	if read.key.isMerged {
		pages = h.dividePage(page, members)
	}
	for _, c := range members {
		if c.state == stateClosed {
			continue // The progress of an earlier member has closed it.
		}
		key := newRangeKey(c.keys, c.subscription)
		rangePage := pages[key]
		if !rangePage.isCached && h.catchUp.cursorCount > len(c.subscription.cursors) {
			h.catchUp.cache.addPage(key, rangePage, h.now)
		}
		if rangePage.hasMore && rangePage.position <= c.position {
			c.lastPageSpan = 0
			c.avoidsMergedReads = c.avoidsMergedReads || c.isSilentFor(maxMergedWait)
			h.scheduleCatchUp(c)
			continue
		}
		maxBytes := math.MaxInt
		if len(members) > 1 {
			maxBytes = h.getPageBytes(c)
		}
		h.addPage(c, rangePage.selectAfter(c.position, maxBytes))
	}
}

// dividePage returns a page for each range of members. Together they have about maxFullPageFanOut full pages at most.
func (h *Hub) dividePage(page *decodedPage, members []*cursor) map[rangeKey]*decodedPage {
	pages, byCursor := map[rangeKey]*decodedPage{}, map[*cursor]*decodedPage{}
	var distinct []*cursor
	for _, c := range members {
		if key := newRangeKey(c.keys, c.subscription); pages[key] == nil {
			pages[key] = &decodedPage{after: page.after, readNumber: page.readNumber}
			byCursor[c] = pages[key]
			distinct = append(distinct, c)
		}
	}
	index, remainingBytes := newRangeIndex(distinct), maxFullPageFanOut*h.config.PageBytes
	position, hasMore := page.position, page.hasMore
	for changeIndex, change := range page.changes {
		if remainingBytes <= 0 && change.Revision > page.changes[changeIndex-1].Revision {
			position, hasMore = change.Revision-1, true
			break
		}
		index.visitContaining(change.Key, func(c *cursor) {
			byCursor[c].changes = append(byCursor[c].changes, change)
			remainingBytes -= getChangeBytes(change)
		})
	}
	for _, part := range pages {
		part.position, part.hasMore = position, hasMore
		// Any change retains the entries of the whole page.
		if len(part.changes) > 0 {
			part.retainedBytes = page.retainedBytes
		}
	}
	return pages
}

// decodedPage holds the changes of one range in (after, position], and those of the next revision below nextKey.
type decodedPage struct {
	changes         []*cutlinev1.Change
	after, position int64
	hasMore         bool
	nextKey         []byte
	readNumber      uint64
	// retainedBytes is the memory that changes refer to.
	retainedBytes int
	isCached      bool
}

// selectAfter returns the revisions of p above after, through the first one at which they have maxBytes.
func (p *decodedPage) selectAfter(after int64, maxBytes int) decodedPage {
	start, _ := slices.BinarySearchFunc(p.changes, after, func(change *cutlinev1.Change, after int64) int {
		if change.Revision <= after {
			return -1
		}
		return 1
	})
	selected := decodedPage{changes: p.changes[start:], after: after, position: p.position, hasMore: p.hasMore}
	for index, change := range selected.changes {
		if maxBytes <= 0 && change.Revision > selected.changes[index-1].Revision {
			return decodedPage{changes: selected.changes[:index], after: after, position: change.Revision - 1, hasMore: true}
		}
		maxBytes -= getChangeBytes(change)
	}
	return selected
}
