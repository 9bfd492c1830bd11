package feed

import (
	"bytes"
	"math"
	"slices"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell/replica"
	"github.com/muralto/cutline/internal/frontend/gateway"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/storage/history"
)

// maxPageBufferBytes bounds the memory that a tail keeps for its next page.
const maxPageBufferBytes = 16 << 10

// match states that a cursor contains the key of a change.
type match struct {
	cursor      *cursor
	changeIndex int
}

type tailKey struct {
	// start is the first key of the cell.
	start, replica string
	withPrevious   bool
	partition      partition
}

// roster is a fixed set of the members of a tail.
type roster struct {
	*rangeIndex
	// Each cursor that points to the roster has all changes through position.
	position     int64
	progressedAt time.Duration
}

// tail polls one cell for all its up-to-date cursors. It has no position of its own: each poll
// starts at the lowest position of its members, and each member skips what it already has.
type tail struct {
	hub       *Hub
	key       tailKey
	route     gateway.ChangeRoute
	createdAt time.Duration
	// inDoubt is that of the last page.
	inDoubt *history.InDoubtKey
	// inDoubtAt is the time of that page.
	inDoubtAt time.Duration

	// While isOutdated is set, members lacks the cursors in joined, and may hold some that have left.
	members     *roster
	joined      []*cursor
	memberCount int
	isOutdated  bool
	// listeners wait for any progress.
	listeners []*cursor

	// pollNumber identifies the latest poll. isPolling is set until the next one is due, and after is
	// the position at which it started.
	pollNumber             uint64
	isPolling, isScheduled bool
	after                  int64
	// localCell is valid while the tail is in Hub.localTails, which counts as scheduled.
	localCell directory.GroupID
	// pageBuffer is the memory of the last page, until a poll takes it.
	pageBuffer []byte
	remainder  pageRemainder

	// position is the highest of any page. The cell is advanced while it is below requiredPosition.
	position, requiredPosition int64
	isAdvancing                bool
	// hasPollFailed makes the next poll small, since the size of its page may have caused a timeout.
	hasPollFailed bool
}

func (h *Hub) joinTail(c *cursor) { h.joinPartition(c, partition{}) }

func (h *Hub) joinPartition(c *cursor, target partition) {
	s := c.subscription
	key := tailKey{start: string(h.config.Gateway.FindCellRange(c.keys.Start).Start), replica: s.replica, withPrevious: s.withPrevious}
	key.partition = target
	c.avoidsMergedReads = false
	t := h.tails[key]
	if t == nil {
		t = &tail{hub: h, key: key, route: c.route, createdAt: h.now, members: &roster{rangeIndex: new(rangeIndex)}}
		h.tails[key] = t
	}
	c.state, c.tail, t.isOutdated = stateTailing, t, true
	t.joined = append(t.joined, c)
	t.memberCount++
	h.catchUp.cursorCount--
	// A poll from a later position may wait although c has changes to read.
	if !t.isPolling || c.position < t.after {
		t.schedulePoll()
	}
	s.owner.handleProgress()
}

func (t *tail) removeMember(c *cursor) {
	c.refreshPosition()
	c.tail, c.roster, c.isListening, t.isOutdated = nil, nil, false, true
	t.hub.catchUp.cursorCount++
	if t.memberCount--; t.memberCount == 0 {
		delete(t.hub.tails, t.key)
	}
}

func (t *tail) schedulePoll() {
	if !t.isScheduled {
		t.isScheduled = true
		t.hub.polls.addItem(t)
	}
}

func (t *tail) updateMembers() {
	if !t.isOutdated {
		return
	}
	cursors := slices.DeleteFunc(slices.Concat(t.members.cursors, t.joined), func(c *cursor) bool { return c.tail != t })
	t.members, t.joined, t.isOutdated = &roster{rangeIndex: newRangeIndex(cursors), position: math.MaxInt64}, nil, false
	for _, c := range t.members.cursors {
		c.refreshPosition()
		c.roster, t.members.position = t.members, min(t.members.position, c.position)
	}
}

// buildQuery returns the query for the next page of all members. It takes pageBuffer.
func (t *tail) buildQuery() history.ChangeQuery {
	t.updateMembers()
	query := history.ChangeQuery{
		Range:        t.members.getHull(),
		After:        t.members.position,
		MaxBytes:     max(t.hub.config.PageBytes, minPageBytes),
		WithPrevious: t.key.withPrevious,
		Buffer:       t.pageBuffer,
	}
	if t.hasPollFailed {
		query.MaxBytes = min(query.MaxBytes, history.SmallPageBytes)
		query.MaxPartBytes = firstPartBytes
	}
	t.pageBuffer = nil
	return query
}

// startPoll starts a poll, even if an earlier one is in progress.
func (t *tail) startPoll() bool {
	if t.isScheduled = false; t.memberCount == 0 {
		return false
	}
	query := t.buildQuery()
	t.pollNumber++
	t.isPolling = true
	t.after = query.After
	h := t.hub
	number, members := t.pollNumber, t.members
	handleResult := func(page history.ChangePage, err error) {
		h.postTask(0, func() {
			if err == nil && t.memberCount > 0 {
				err = t.handlePage(&page, members)
			}
			if number != t.pollNumber || t.memberCount == 0 {
				return
			}
			t.hasPollFailed = err != nil
			if t.route.RecordOutcome(err == nil && page.Position > t.after); err != nil {
				t.handleFailure(err)
				return
			}
			if t.inDoubt != nil {
				// The replica would answer the next poll at once.
				t.scheduleRetry()
				return
			}
			t.isPolling = false
			t.scheduleNextRead()
		})
	}
	if page, isFound := t.takeRemainder(&query); isFound {
		handleResult(page, nil)
	} else {
		h.config.Gateway.ReadChanges(replica.ChangeRequest{ChangeQuery: query, CanWait: true}, t.route, handleResult)
	}
	return true
}

// handlePage passes page to the cursors that were members when its poll started.
func (t *tail) handlePage(page *history.ChangePage, members *roster) error {
	t.limitFanOut(page, members)
	if len(page.NextKey) > 0 {
		t.removeMembersThrough(page.Position, members)
		return nil
	}
	h := t.hub
	// Only the changes that some cursor needs are decoded, and none is queued unless all can be.
	changeCount := 0
	addMatch := func(c *cursor) { h.matches = append(h.matches, match{cursor: c, changeIndex: changeCount}) }
	page.SelectEntries(t.key.withPrevious, func(key, body []byte) bool {
		if isLeaseEntry(key, body) {
			return false // decodeChanges omits it, so it must have no index.
		}
		matchCount := len(h.matches)
		if members.visitContaining(key, addMatch); len(h.matches) > matchCount {
			changeCount++
		}
		return len(h.matches) > matchCount
	})
	if cap(page.Entries) <= maxPageBufferBytes {
		t.pageBuffer, page.Entries = page.Entries, bytes.Clone(page.Entries)
	}
	changes, err := h.decodeChanges(h.changes, page, t.key.withPrevious)
	defer func() {
		clear(changes)
		clear(h.matches)
		h.changes, h.matches = changes[:0], h.matches[:0]
	}()
	if err != nil {
		return err
	}
	for _, found := range h.matches {
		c, change := found.cursor, changes[found.changeIndex]
		if c.refreshPosition(); c.tail == t && change.Revision > c.position {
			if c.addChange(change); !c.isListening {
				c.isListening, t.listeners = true, append(t.listeners, c)
			}
		}
	}
	if t.position = max(t.position, page.Position); members != t.members || t.isOutdated {
		for _, c := range members.cursors {
			if c.tail == t {
				c.raisePosition(page.Position, h.now)
			}
		}
	} else if page.Position > members.position {
		members.position, members.progressedAt = page.Position, h.now
	}
	for _, c := range t.listeners {
		if c.tail == t {
			c.isListening = false
			if c.subscription.owner.handleProgress(); c.isFull() {
				c.setState(statePaused)
			}
		}
	}
	clear(t.listeners)
	t.listeners = t.listeners[:0]
	t.updatePartitions(page.InDoubt)
	return nil
}

// removeMembersThrough makes those of members that are at or below position read their own pages. The next
// revision needs several pages, which each of them reads at the pace of its consumer.
func (t *tail) removeMembersThrough(position int64, members *roster) {
	for _, c := range members.cursors {
		c.refreshPosition()
		if c.tail == t && c.position <= position {
			// The route of c dates from before it joined, and may select a replica whose poll has just timed out.
			c.route = t.route
			t.hub.scheduleCatchUp(c)
		}
	}
}

func (t *tail) handleFailure(err error) {
	h := t.hub
	// An error may concern only some members, and so may a split. Their own reads tell which.
	if hull := t.members.getHull(); isFinal(err) || !h.config.Gateway.FindCellRange(hull.Start).Intersect(hull).Equal(hull) {
		t.updateMembers()
		for _, c := range t.members.cursors {
			h.scheduleCatchUp(c)
		}
		return
	}
	t.scheduleRetry()
}

func (t *tail) scheduleRetry() {
	t.after = math.MinInt64 // No new member cuts the delay short.
	t.hub.postTask(t.route.GetRetryDelay(), t.schedulePoll)
}

// requirePosition makes the cell of c reach position without waiting for its next write.
func (c *cursor) requirePosition(position int64) {
	if t := c.tail; t != nil && position > max(c.position, t.requiredPosition) {
		t.requiredPosition = position
		t.scheduleAdvance()
	}
}

func (t *tail) scheduleAdvance() {
	if t.isAdvancing || t.position >= t.requiredPosition || t.memberCount == 0 {
		return
	}
	t.isAdvancing = true
	h, requiredPosition := t.hub, t.requiredPosition
	// After a failure, the periodic advance entries of the leader raise the position.
	finish := func() {
		if t.isAdvancing = false; t.requiredPosition > requiredPosition {
			t.scheduleAdvance()
		}
	}
	// A busy cell gets there within the next polls.
	h.postTask(2*max(h.polls.interval, minRoundInterval), func() {
		if t.position >= requiredPosition || t.memberCount == 0 {
			finish()
			return
		}
		t.updateMembers()
		requiredPosition = t.requiredPosition
		advance := &cutlinev1.Operation{
			Type: cutlinev1.OperationType_OPERATION_TYPE_ADVANCE, Key: t.members.getHull().Start, AfterRevision: requiredPosition - 1,
			TimeoutMs: uint32(stallTimeout / time.Millisecond),
		}
		h.config.Gateway.Execute([]*cutlinev1.Operation{advance}, func(*cutlinev1.Result) { h.postTask(0, finish) })
	})
}
