// Package feed serves watches, the global change feed and the history of a key.
//
// A subscription has a cursor for each part of its range that one cell owns. A cursor is a key
// range and a position, and holds nothing on any replica: each page that it reads is complete
// through the position of that page, from whichever replica or successor of the cell. Cursors
// that are up to date share one reader per cell, a tail. The others read pages as fast
// as their consumer takes them (pace.go), and share those reads where they can (shared_read.go).
//
// Invariants:
//   - The queue of a cursor holds exactly the changes of its range that are at or below its
//     position and are not yet delivered. If a page ends within a revision, the queue also holds
//     the undelivered changes of that revision below the next key of the cursor.
//   - Progress and resume tokens are computed from what was delivered, never from positions.
//
// Exported methods are safe for concurrent use and never block. Callbacks run on the event
// loop of the Hub, which owns all state, and must not block.
package feed

import (
	"slices"
	"sync/atomic"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/flow"
	"github.com/muralto/cutline/internal/frontend/gateway"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/clock"
	"github.com/muralto/cutline/internal/platform/executor"
)

const (
	tickInterval = 250 * time.Millisecond
	// SlowConsumerTimeout is how long a stream may go unread before it fails.
	SlowConsumerTimeout = 5 * time.Second
	// stallTimeout is how long a read waits for a cell or the root before it is refused, so that
	// the client can try another node.
	stallTimeout = 3 * time.Second
	// maxCursorCount bounds the cursors of a node, in the units of cursor.getBudgetUnits.
	maxCursorCount = 1 << 20
	// cursorUnitBytes is the size of range bounds that counts as one more cursor.
	cursorUnitBytes = 512

	// Each poll, and each response, delays the next round of its kind by a fixed cost. An idle node
	// therefore reacts at once, and a busy one works in batches (journal/feeds.md).
	pollCost, responseCost = 50 * time.Microsecond, 100 * time.Microsecond
	minRoundInterval       = time.Millisecond
	maxResponseInterval    = 8 * time.Millisecond
	// Responses follow a round of polls by pollDuration, so that each stream gets one per round.
	pollDuration = time.Millisecond
	// A round that starts late shows that the CPUs are saturated. Its delay beyond normalLateness, times
	// latenessFactor, lengthens the next intervals by up to maxBackoff, which leaves more time to writers.
	normalLateness = 500 * time.Microsecond
	latenessFactor = 4
	maxBackoff     = 15 * time.Millisecond
)

// Root provides the cuts of the change feed.
type Root interface {
	GetCut(request *cutlinev1.GetCutRequest, timeout time.Duration, done func(*cutlinev1.Cut, error))
	ListFeedCuts(from uint64, ranges *cutlinev1.KeyRange, timeout time.Duration, done func([]*cutlinev1.Cut, error))
}

// Config holds the dependencies of a Hub.
type Config struct {
	Gateway      *gateway.Gateway
	Root         Root
	Clock        clock.Clock
	Loop         executor.Executor
	GetDirectory func() *directory.Directory
	// PageBytes bounds the pages and, by a fraction, the responses. 0 selects the default.
	PageBytes int
}

// Hub holds the feeds of one node. Without a feed it has no timer, and replicas do nothing for it.
type Hub struct {
	config Config
	usage  atomic.Pointer[Usage]
	// now is the elapsed time at the start of the current task.
	now time.Duration

	consumers   []*consumer
	tails       map[tailKey]*tail
	localTails  []*tail
	cursorCount int
	// cursorUnits has a share for each principal ID.
	cursorUnits *flow.Account
	// slowConsumerCount is the number of streams that have failed because they were not read.
	slowConsumerCount int
	catchUp           catchUpQueue
	startCut          startCutLookup
	polls             round[*tail]
	responses         round[*consumer]
	// The remaining fields are scratch space.
	changes   []*cutlinev1.Change
	matches   []match
	mergeHeap mergeHeap
	positions []rangePosition
}

// NewHub returns a Hub without feeds.
func NewHub(config Config) *Hub {
	if config.PageBytes == 0 {
		config.PageBytes = cutlinev1.PageBytes
	}
	h := &Hub{config: config, tails: map[tailKey]*tail{}, cursorUnits: flow.NewAccount(maxCursorCount)}
	h.usage.Store(new(Usage))
	h.catchUp.localLane.maxOverdueCount = maxOverdueLocalReadCount
	h.catchUp.peerLane.maxOverdueCount = maxOverduePeerReadCount
	h.polls = round[*tail]{hub: h, run: (*tail).startPoll, cost: pollCost, maxInterval: time.Second}
	h.responses = round[*consumer]{hub: h, run: (*consumer).answerRead, cost: responseCost, maxInterval: maxResponseInterval, leader: &h.polls}
	h.responses.prepare = h.readLocalTails
	return h
}

// Usage describes the feeds of a node.
type Usage struct {
	// RangeCount counts each feed once for each cell that it reads.
	StreamCount, RangeCount int
	// QueueBytes is the size of the changes that wait for their consumers. Feeds share most of them.
	QueueBytes int
	// SlowConsumerCount is the number of streams that have failed so far because they were not read.
	SlowConsumerCount int
}

// GetUsage returns the usage as of the last tick.
func (h *Hub) GetUsage() Usage { return *h.usage.Load() }

// postTask runs task on the event loop after delay.
func (h *Hub) postTask(delay time.Duration, task func()) {
	run := func() {
		h.now = h.config.Clock.GetElapsed()
		task()
		h.startCatchUpReads()
	}
	if delay > 0 {
		h.config.Loop.PostAfter(delay, run)
	} else {
		h.config.Loop.Post(run)
	}
}

func (h *Hub) addConsumer(added *consumer) {
	if h.consumers = append(h.consumers, added); len(h.consumers) == 1 {
		h.postTask(tickInterval, h.handleTick)
	}
}

func (h *Hub) handleTick() {
	queueBytes := 0
	for _, current := range h.consumers {
		current.handleTick()
		queueBytes += current.queueBytes
	}
	if h.consumers = slices.DeleteFunc(h.consumers, (*consumer).hasEnded); len(h.consumers) > 0 {
		h.postTask(tickInterval, h.handleTick)
	}
	if h.catchUp.cache.evictPages(h.now); h.catchUp.cursorCount == 0 {
		h.catchUp.cache = pageCache{}
	}
	h.usage.Store(&Usage{StreamCount: len(h.consumers), RangeCount: h.cursorCount, QueueBytes: queueBytes, SlowConsumerCount: h.slowConsumerCount})
}

// round batches one kind of work.
type round[Item any] struct {
	hub *Hub
	// run reports whether item caused work.
	run               func(item Item) bool
	cost, maxInterval time.Duration
	// prepare, if set, starts each round and may add items to it. It returns its own cost.
	prepare func() time.Duration

	// isScheduled is set while runItems is posted or running.
	isScheduled  bool
	items, spare []Item
	interval     time.Duration
	dueAt        time.Duration
	// startsAt is when runItems should run, and lateness the moving average of its delay.
	startsAt, lateness time.Duration
	// leader, if set, is the round whose results this one handles.
	leader *round[*tail]
}

func (r *round[Item]) addItem(item Item) {
	r.items = append(r.items, item)
	r.scheduleRound()
}

func (r *round[Item]) scheduleRound() {
	if !r.isScheduled {
		r.isScheduled = true
		// With Hub.now, the duration of the current task would count as lateness.
		now := r.hub.config.Clock.GetElapsed()
		r.startsAt = max(r.dueAt, now)
		r.hub.postTask(r.dueAt-now, r.runItems)
	}
}

func (r *round[Item]) runItems() {
	r.lateness += (r.hub.now - r.startsAt - r.lateness) / 8
	var cost time.Duration
	if r.prepare != nil {
		cost = r.prepare()
	}
	isRepeated := cost > 0
	items := r.items
	r.items = r.spare
	for _, item := range items {
		if r.run(item) {
			cost += r.cost
		}
	}
	r.interval = min(max(cost, minRoundInterval), r.maxInterval) + min(latenessFactor*max(r.lateness-normalLateness, 0), maxBackoff, 3*cost)
	if r.dueAt = r.hub.now + r.interval; r.leader != nil && len(r.leader.items) > 0 {
		r.dueAt = max(r.dueAt, min(r.leader.dueAt+pollDuration, r.hub.now+maxResponseInterval+maxBackoff))
	}
	clear(items)
	r.spare = items[:0]
	r.isScheduled = false
	if isRepeated || len(r.items) > 0 {
		r.scheduleRound()
	}
}

func newInvalidError(format string, arguments ...any) *cutlinev1.Error {
	return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_INVALID, format, arguments...)
}

func newUnavailableError(format string, arguments ...any) *cutlinev1.Error {
	return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE, format, arguments...)
}

func newOverloadedError(format string, arguments ...any) *cutlinev1.Error {
	return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_OVERLOADED, format, arguments...)
}

// isFinal reports whether another attempt of a read would fail with err too.
func isFinal(err error) bool {
	code := cutlinev1.FindError(err).GetCode()
	return code == cutlinev1.ErrorCode_ERROR_CODE_EXPIRED || code == cutlinev1.ErrorCode_ERROR_CODE_INVALID
}
