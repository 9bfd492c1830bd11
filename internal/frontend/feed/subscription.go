package feed

import (
	"bytes"
	"math"
	"slices"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/apimodel"
	"github.com/muralto/cutline/internal/flow"
	"github.com/muralto/cutline/internal/frontend/gateway"
	"github.com/muralto/cutline/internal/model/cut"
	"github.com/muralto/cutline/internal/model/keyspace"
)

const (
	// A cursor leaves its tail while its queue exceeds its share of maxSubscriptionBytes, or while
	// it is not empty and the queues of its consumer exceed maxConsumerBytes.
	maxSubscriptionBytes = 32 << 20
	maxConsumerBytes     = 64 << 20
	// A cursor that starts within maxJoinLag of cluster time joins a tail at once.
	maxJoinLag = int64(100 * time.Millisecond / time.Microsecond)
)

// subscription reads one key range.
type subscription struct {
	consumer     *consumer
	keys         keyspace.Range
	replica      string
	withPrevious bool
	// owner learns of new changes and failed cursors, and of other progress if it listens for that.
	owner interface{ handleProgress() }
	// cursors are in key order, and cover keys.
	cursors []*cursor
}

type cursorState uint8

const (
	// statePaused: the cursor waits until its consumer takes changes.
	statePaused cursorState = iota
	// stateCatchingUp: it is a member of a sharedRead, or waits to repeat one.
	stateCatchingUp
	stateTailing
	// stateFailed: the revisions after its position cannot be read.
	stateFailed
	stateClosed
)

// cursor reads a range that lies within one cell.
type cursor struct {
	subscription *subscription
	keys         keyspace.Range
	state        cursorState
	// err is set in stateFailed.
	err *cutlinev1.Error
	// mayStartInCell is cleared once keys is known to start at the boundary of a cell, as of mergeCount merges.
	mayStartInCell bool
	mergeCount     int
	// tail is set in stateTailing, and roster once a poll of it has included the cursor. The
	// position of the roster then counts too: see refreshPosition.
	tail   *tail
	roster *roster
	// isListening is set while the cursor is among the listeners of its tail.
	isListening bool

	// queue is ordered by revision and key. Its changes are shared, and never modified.
	queue      []*cutlinev1.Change
	queueBytes int
	position   int64
	// nextKey is set while the cursor has read revision position+1 only for the keys below it. Such a
	// cursor joins no tail, which would queue those changes again.
	nextKey []byte
	// delivered is the revision through which all changes have left the queue. isMidRevision means
	// that so have those with the revision of the next change and a lower key.
	delivered     int64
	isMidRevision bool
	// limit is the highest revision that takeChanges may deliver.
	limit int64
	// progressedAt is when position last rose, or the cursor last left statePaused.
	progressedAt time.Duration
	// failedReadAt is the start of the first of the consecutive reads of its own that no replica has served, or 0.
	// failureDuration is the time from then to the end of the last one.
	failedReadAt, failureDuration time.Duration
	// readStartedAt is the start of the read of its own that is in progress, or 0.
	readStartedAt time.Duration
	// partReadAt is when the cursor last got a new part of an incomplete revision, or 0. collectedBytes is the size of
	// the largest page that extendPage has held since the last complete page.
	partReadAt     time.Duration
	collectedBytes int

	// readDueAt is when the cursor falls behind its pace.
	readDueAt time.Duration
	// readCountAtCreation is the highest sharedRead.number that the cursor must not use.
	readCountAtCreation uint64
	// lastPageSpan is the rise of position by the last page of a sharedRead.
	lastPageSpan int64
	// readsAlone holds until the next page, and avoidsMergedReads until the cursor joins a tail.
	readsAlone, avoidsMergedReads bool

	route gateway.ChangeRoute
	// pageBytes is the size of the next page of its own. chargedBytes is the part of queueBytes that
	// counts towards maxCatchUpBytes.
	pageBytes, chargedBytes int
	// partBytes is the size at which that page ends within a revision.
	partBytes int
}

// rangePosition is the position of the keys from start to the start of the next one.
type rangePosition struct {
	start    []byte
	position int64
}

// setRange validates and sets the range of s.
func (s *subscription) setRange(keys *cutlinev1.KeyRange) *cutlinev1.Error {
	if err := cutlinev1.ValidateBounds(keys.GetPrefix(), keys.GetStart(), keys.GetEnd()); err != nil {
		return err
	}
	if s.keys = apimodel.ConvertRange(keys); s.keys.IsEmpty() {
		return newInvalidError("range %v is empty", s.keys)
	}
	return nil
}

// startCursors creates the cursors. The first of positions starts at s.keys.Start.
func (s *subscription) startCursors(positions []rangePosition) *cutlinev1.Error {
	s.cursors = s.newCursors(positions, s.keys.End)
	share := s.consumer.hub.cursorUnits.OpenShare(s.consumer.principal)
	if heldCount, limit := share.GetHeldBytes(), share.GetShareBytes(flow.GetPrincipalRule(s.consumer.principal)); heldCount > limit {
		s.closeCursors()
		return newOverloadedError("the feeds of the caller would read %d ranges on this node; its limit is %d", heldCount, limit)
	}
	s.resumeCursors()
	return nil
}

func (c *cursor) getBudgetUnits() int64 {
	return int64(1 + (len(c.keys.Start)+len(c.keys.End))/cursorUnitBytes)
}

func (s *subscription) newCursors(positions []rangePosition, end []byte) (cursors []*cursor) {
	hub := s.consumer.hub
	for index, part := range positions {
		rest := keyspace.Range{Start: part.start, End: end}
		if index+1 < len(positions) {
			rest.End = positions[index+1].start
		}
		for isLast := false; !isLast; {
			keys := rest.Intersect(hub.config.Gateway.FindCellRange(rest.Start))
			cursors = append(cursors, &cursor{
				subscription: s, keys: keys, position: part.position, delivered: part.position, limit: math.MaxInt64,
				route: gateway.ChangeRoute{Replica: s.replica}, pageBytes: firstPageBytes, partBytes: firstPartBytes, mayStartInCell: true,
				readCountAtCreation: hub.catchUp.startedReadCount, readDueAt: hub.now + firstReadDelay,
			})
			rest.Start, isLast = keys.End, bytes.Equal(keys.End, rest.End)
		}
	}
	for _, added := range cursors {
		hub.cursorUnits.OpenShare(s.consumer.principal).AddBytes(added.getBudgetUnits())
	}
	hub.cursorCount += len(cursors)
	hub.catchUp.cursorCount += len(cursors)
	return cursors
}

// splitCursor replaces the cursor at index with paused ones that have a boundary at key. They
// read its queue again.
func (s *subscription) splitCursor(index int, key []byte) {
	replaced := s.cursors[index]
	positions := replaced.appendDelivered(nil)
	if next, isFound := slices.BinarySearchFunc(positions, key, func(part rangePosition, key []byte) int { return bytes.Compare(part.start, key) }); !isFound {
		positions = slices.Insert(positions, next, rangePosition{start: key, position: positions[next-1].position})
	}
	replaced.closeCursor()
	s.cursors = slices.Replace(s.cursors, index, index+1, s.newCursors(positions, replaced.keys.End)...)
}

// resumeCursors restarts the paused cursors whose queues have space.
func (s *subscription) resumeCursors() {
	hub := s.consumer.hub
	for _, c := range s.cursors {
		if c.state != statePaused || c.queueBytes > hub.getPageBytes(c)/2 {
			continue
		}
		c.progressedAt = hub.now
		if c.position >= hub.config.Gateway.GetClusterTime()-maxJoinLag && !c.isFull() && !c.hasPartialRevision() {
			hub.joinTail(c)
		} else {
			hub.scheduleCatchUp(c)
		}
	}
}

func (s *subscription) closeCursors() {
	for _, c := range s.cursors {
		c.closeCursor()
	}
	s.cursors = nil
}

// getDelivered returns the revision through which all changes of s were delivered.
func (s *subscription) getDelivered() int64 {
	delivered := int64(math.MaxInt64)
	for _, c := range s.cursors {
		delivered = min(delivered, c.delivered)
	}
	return delivered
}

// findFirstFailure returns the failed cursor with the lowest position below its limit, or nil.
func (s *subscription) findFirstFailure() (first *cursor) {
	for _, c := range s.cursors {
		if c.state == stateFailed && c.position < c.limit && (first == nil || c.position < first.position) {
			first = c
		}
	}
	return first
}

// findDueError returns the error of the failed cursor with the lowest position, once all changes before it were
// delivered. Cursors read ahead, so an error that was raised at once would discard intact changes, or concern
// revisions beyond their limits.
func (s *subscription) findDueError() *cutlinev1.Error {
	first := s.findFirstFailure()
	isBehind := func(c *cursor) bool { return c.delivered < min(first.position, c.limit) }
	if first == nil || slices.ContainsFunc(s.cursors, isBehind) {
		return nil
	}
	return first.err
}

// appendDelivered appends the positions through which the changes of s were delivered.
func (s *subscription) appendDelivered(positions []rangePosition) []rangePosition {
	for _, c := range s.cursors {
		positions = c.appendDelivered(positions)
	}
	return positions
}

func (c *cursor) appendDelivered(positions []rangePosition) []rangePosition {
	switch {
	case !c.isMidRevision:
		return append(positions, rangePosition{c.keys.Start, c.delivered})
	case len(c.queue) == 0:
		return append(positions, rangePosition{c.keys.Start, c.position + 1}, rangePosition{c.nextKey, c.delivered})
	default:
		next := c.queue[0]
		return append(positions, rangePosition{c.keys.Start, next.Revision}, rangePosition{next.Key, c.delivered})
	}
}

func (c *cursor) hasPartialRevision() bool { return len(c.nextKey) > 0 }

// getReadRevision returns the highest revision that c has read, completely or in part.
func (c *cursor) getReadRevision() int64 {
	if c.hasPartialRevision() {
		return c.position + 1
	}
	return c.position
}

// isSilent reports whether the cell of c has failed to raise its position for some time.
func (c *cursor) isSilent() bool { return c.isSilentFor(cut.LagThreshold) }

func (c *cursor) isSilentFor(duration time.Duration) bool {
	return c.state != statePaused && c.subscription.consumer.hub.now-c.progressedAt >= duration
}

// isUnreachableFor is isSilentFor, except that the wait for a read slot or for the throttle does not count.
func (c *cursor) isUnreachableFor(duration time.Duration) bool {
	unansweredDuration := c.failureDuration
	if c.readStartedAt != 0 {
		unansweredDuration += c.subscription.consumer.hub.now - c.readStartedAt
	}
	return c.isSilentFor(duration) && (c.state != stateCatchingUp || unansweredDuration >= duration)
}

// isDelayedLocally reports whether c is catching up, and its last read has not failed.
func (c *cursor) isDelayedLocally() bool { return c.state == stateCatchingUp && c.failedReadAt == 0 }

func (c *cursor) isFull() bool {
	s := c.subscription
	limit := min(s.consumer.hub.config.PageBytes, max(maxSubscriptionBytes/len(s.cursors), minPageBytes))
	return c.queueBytes > limit || c.queueBytes > 0 && s.consumer.queueBytes > maxConsumerBytes
}

func (c *cursor) addChange(change *cutlinev1.Change) {
	c.queue = append(c.queue, change)
	c.addQueueBytes(getChangeBytes(change))
}

func (c *cursor) addQueueBytes(byteCount int) {
	c.queueBytes += byteCount
	c.subscription.consumer.queueBytes += byteCount
	if excess := c.chargedBytes - c.queueBytes; excess > 0 {
		c.chargedBytes -= excess
		c.subscription.consumer.hub.catchUp.chargedBytes -= excess
	}
}

// raisePosition follows the additions of all changes through position.
func (c *cursor) raisePosition(position int64, now time.Duration) {
	if position > c.position {
		c.position, c.progressedAt = position, max(c.progressedAt, now)
	}
}

// refreshPosition must precede each use of position and progressedAt in stateTailing. A poll
// updates only its roster and the cursors that get a change, which saves a cache miss for each other.
func (c *cursor) refreshPosition() {
	if c.roster != nil {
		c.raisePosition(c.roster.position, c.roster.progressedAt)
	}
}

func (s *subscription) refreshPositions() {
	for _, c := range s.cursors {
		c.refreshPosition()
	}
}

// listenForProgress makes the next poll of each tail call handleProgress, even without a change.
func (s *subscription) listenForProgress() {
	for _, c := range s.cursors {
		if c.tail != nil && !c.isListening {
			c.isListening, c.tail.listeners = true, append(c.tail.listeners, c)
		}
	}
}

// setState moves c out of its tail, if it has one.
func (c *cursor) setState(state cursorState) {
	if c.tail != nil {
		c.tail.removeMember(c)
	}
	c.state = state
}

func (c *cursor) closeCursor() {
	c.setState(stateClosed)
	c.addQueueBytes(-c.queueBytes)
	c.queue, c.isMidRevision = nil, false
	hub := c.subscription.consumer.hub
	hub.cursorUnits.OpenShare(c.subscription.consumer.principal).AddBytes(-c.getBudgetUnits())
	hub.cursorCount--
	hub.catchUp.cursorCount--
}
