package root

import (
	"slices"
	"sync/atomic"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/cut"
	"github.com/muralto/cutline/internal/model/directory"
)

const (
	// The window holds at most maxWindowCutCount cuts, with at most maxWindowPositionCount positions in all.
	maxWindowCutCount      = 2048
	maxWindowPositionCount = 1 << 20
	// maxWindowDeclaredBytes bounds the cross-cell prefixes in the window, of which each cut has its own copy.
	maxWindowDeclaredBytes = 32 << 20
	// maxWindowAge is how long a window is used after its last cut arrived. An idle cluster seals one each second.
	maxWindowAge = cut.LagThreshold
	// subscriptionIdleTimeout is how long a node receives cuts after the last use of its window.
	subscriptionIdleTimeout = 10 * time.Second
	// The calls to the standby source are standbyIntervalCount call intervals apart, and at least minStandbyInterval.
	standbyIntervalCount = 3
	minStandbyInterval   = 50 * time.Millisecond
	// fetchedCutCount is prime, so that cuts at a regular distance use all slots.
	fetchedCutCount = 61
	// maxFetchedCutAge is how long a single cut is used before the root must confirm that it is still retained.
	maxFetchedCutAge = time.Second
)

// cutCache holds the cuts that a node has received. A cut never changes, so a cached one can be wrong only in that
// the root would now refuse it. Three rules bound that:
//   - A cut is used only in the epoch of the root from which it was read. A recovery may have lost it since.
//   - The window drops the cuts below the floor that each batch reports.
//   - Nothing is used for longer than maxWindowAge after the root was last heard.
//
// The atomic fields are safe for concurrent use. The others belong to ClientConfig.TreeLoop.
type cutCache struct {
	client *Client
	// window holds the newest consecutive cuts, or nil.
	window atomic.Pointer[cachedBatch]
	// fetched holds single cuts, by their number modulo fetchedCutCount.
	fetched [fetchedCutCount]atomic.Pointer[cachedBatch]
	// isSubscribed is set while a call for the cuts after window is running or scheduled.
	isSubscribed atomic.Bool
	// usedAt is about the elapsed time of the last use of window.
	usedAt atomic.Int64

	// waiters need a cut after window.
	waiters []cacheWaiter
	// fetches is in the order of creation, and fetchesByKey has the same elements.
	fetches      []*sharedFetch
	fetchesByKey map[fetchKey]*sharedFetch
	// newestLayout and numberedLayout are those of the last responses, or nil. The latter is for fetchNumber.
	newestLayout, numberedLayout *cutLayout
	hasExpiryTimer               bool
	// source got the last call for the cuts after window, or is 0 for a root replica.
	source directory.NodeID
	// hasStandbyFetch is set while a call to the standby source is running or scheduled.
	hasStandbyFetch bool
}

type cachedBatch struct {
	cutBatch
	// expiresAt is an elapsed time.
	expiresAt time.Duration
}

// cacheWaiter is resumed with a window whose last cut satisfies query, or with nil at its deadline or once the
// subscription fails.
type cacheWaiter struct {
	query    cut.Query
	deadline time.Duration
	resume   func(*cachedBatch)
}

func (c *cutCache) getElapsed() time.Duration { return c.client.config.Clock.GetElapsed() }

// loadUsable returns the content of slot, or nil if that must not be used at the elapsed time now.
func (c *cutCache) loadUsable(slot *atomic.Pointer[cachedBatch], now time.Duration) *cachedBatch {
	cached := slot.Load()
	if cached == nil || now >= cached.expiresAt || cached.epochStart != getEpochStart(c.client.config.GetDirectory()) {
		return nil
	}
	return cached
}

// findCut returns nil unless the cut with number is cached. It is safe for concurrent use.
func (c *cutCache) findCut(number uint64, now time.Duration) *cut.Cut {
	if window := c.loadUsable(&c.window, now); window != nil {
		// The subtraction wraps around for an older cut.
		if index := number - window.cuts[0].Number; index < uint64(len(window.cuts)) {
			c.renewSubscription(now)
			return window.cuts[index].Cut
		}
	}
	if single := c.loadUsable(&c.fetched[number%fetchedCutCount], now); single != nil && single.cuts[0].Number == number {
		return single.cuts[0].Cut
	}
	return nil
}

// renewSubscription makes the node receive cuts for another subscriptionIdleTimeout. It is safe for concurrent use.
func (c *cutCache) renewSubscription(now time.Duration) {
	// All client loops read usedAt, so it is rarely written.
	if now-time.Duration(c.usedAt.Load()) > subscriptionIdleTimeout/10 {
		c.usedAt.Store(int64(now))
	}
	if !c.isSubscribed.Load() && !c.isSubscribed.Swap(true) {
		c.client.config.TreeLoop.Post(c.requestNextCuts)
	}
}

// requestNextCuts leaves a call with the source, which answers it with its next cut. A node thus has at most one
// batch in flight, and a slow node gets larger batches.
func (c *cutCache) requestNextCuts() {
	startedAt := c.getElapsed()
	if len(c.waiters) == 0 && startedAt-time.Duration(c.usedAt.Load()) > subscriptionIdleTimeout {
		c.window.Store(nil)
		c.isSubscribed.Store(false)
		return
	}
	key := fetchKey{mode: fetchFrom}
	if window := c.window.Load(); window != nil {
		key.number = window.getLast().Number + 1
	}
	c.source = c.client.tree.selectSource(0)
	if key.number != 0 {
		c.scheduleStandbyFetch()
	}
	c.fetchBatch(key, maxSilence, func(result fetchResult) {
		delay := startedAt + c.client.tree.getCallInterval() - c.getElapsed()
		if result.err != nil || result.isProvisional {
			delay = maxRetryDelay
			c.window.Store(nil)
			c.resumeWaiters(nil, func(*cacheWaiter) bool { return true })
		} else {
			c.extendWindow(result.batch)
		}
		c.client.config.TreeLoop.PostAfter(max(delay, 0), c.requestNextCuts)
	})
}

// scheduleStandbyFetch asks the standby source for the cuts after the window, at a fixed interval for as long
// as there is a window. A source that is slow, but not silent, therefore delays its children by at most that interval.
func (c *cutCache) scheduleStandbyFetch() {
	if c.hasStandbyFetch {
		return
	}
	if _, hasStandby := c.client.tree.selectStandby(c.source); !hasStandby {
		return
	}
	c.hasStandbyFetch = true
	interval := max(standbyIntervalCount*c.client.tree.getCallInterval(), minStandbyInterval)
	c.client.config.TreeLoop.PostAfter(interval, func() {
		window := c.window.Load()
		if window == nil {
			c.hasStandbyFetch = false
			return
		}
		key := fetchKey{mode: fetchFrom, number: window.getLast().Number + 1}
		argument, handleResponse := c.prepareFetch(key, c.finishStandbyFetch)
		c.client.tree.callStandby(c.source, argument, handleResponse)
	})
}

// finishStandbyFetch leaves failures, and the start of a window, to requestNextCuts.
func (c *cutCache) finishStandbyFetch(result fetchResult) {
	c.hasStandbyFetch = false
	window := c.window.Load()
	if result.err == nil && !result.isProvisional && window != nil && window.epochStart == result.batch.epochStart {
		c.extendWindow(result.batch)
		c.scheduleStandbyFetch()
	}
}

// extendWindow ignores the cuts of batch that the other source has already delivered.
func (c *cutCache) extendWindow(batch *cutBatch) {
	cuts, latest := batch.cuts, batch.getLast().Cut
	previous := c.window.Load()
	if previous != nil && previous.epochStart == batch.epochStart && previous.getLast().Number+1 >= cuts[0].Number {
		knownCount := previous.getLast().Number + 1 - cuts[0].Number
		if knownCount >= uint64(len(cuts)) {
			return
		}
		// No reader of previous accesses the elements after its length.
		cuts = append(previous.cuts, cuts[knownCount:]...)
	}
	maxCutCount := min(maxWindowCutCount, maxWindowPositionCount/len(latest.Positions.Values))
	maxCutCount = min(maxCutCount, maxWindowDeclaredBytes/max(getDeclaredBytes(latest), 1))
	for len(cuts) > 1 && (len(cuts) > maxCutCount || cuts[0].Number < batch.floorNumber) {
		cuts = cuts[1:]
	}
	now := c.getElapsed()
	c.window.Store(&cachedBatch{cutBatch: cutBatch{batch.batchHeader, cuts}, expiresAt: now + maxWindowAge})
	c.resumeWaiters(c.loadUsable(&c.window, now), func(waiting *cacheWaiter) bool {
		return waiting.query.IsSatisfiedBy(latest)
	})
}

// getDeclaredBytes returns the memory of the cross-cell prefixes of a packedCut, which has them encoded and decoded.
func getDeclaredBytes(source *cut.Cut) (sizeBytes int) {
	const rangeHeaderBytes = 48
	for _, keys := range source.CrossCellKeys {
		sizeBytes += 2*(len(keys.Start)+len(keys.End)) + rangeHeaderBytes
	}
	return sizeBytes
}

// waitForCut resumes waiting exactly once, possibly inline.
func (c *cutCache) waitForCut(waiting cacheWaiter) {
	now := c.getElapsed()
	c.renewSubscription(now)
	if window := c.loadUsable(&c.window, now); window != nil && waiting.query.IsSatisfiedBy(window.getLast().Cut) {
		waiting.resume(window)
		return
	}
	c.waiters = append(c.waiters, waiting)
	c.scheduleExpiry()
}

// resumeWaiters relies on no resume function adding a waiter.
func (c *cutCache) resumeWaiters(window *cachedBatch, isSelected func(*cacheWaiter) bool) {
	remaining := c.waiters[:0]
	for index := range c.waiters {
		if waiting := &c.waiters[index]; isSelected(waiting) {
			waiting.resume(window)
		} else {
			remaining = append(remaining, *waiting)
		}
	}
	clear(c.waiters[len(remaining):])
	c.waiters = remaining
}

func (c *cutCache) scheduleExpiry() {
	if c.hasExpiryTimer || len(c.waiters)+len(c.fetches) == 0 {
		return
	}
	c.hasExpiryTimer = true
	c.client.config.TreeLoop.PostAfter(expiryInterval, func() {
		c.hasExpiryTimer = false
		now := c.getElapsed()
		c.resumeWaiters(nil, func(waiting *cacheWaiter) bool { return now >= waiting.deadline })
		c.expireFetches(now)
		c.scheduleExpiry()
	})
}

// serveChild answers the fetchRequest of a node whose source is this one.
func (c *cutCache) serveChild(incoming *request, argument []byte) {
	fetch, err := decodeFetchRequest(argument)
	if err != nil {
		incoming.sendError(newInvalid("decode the fetch of cuts: %v", err))
		return
	}
	deadline := c.getElapsed() + maxWait + 4*expiryInterval
	if fetch.mode != fetchFrom {
		c.shareFetch(fetch.fetchKey, deadline, func(result fetchResult) {
			if result.err != nil {
				incoming.sendError(result.err)
				return
			}
			incoming.response.isProvisional = result.isProvisional
			incoming.sendBody(result.batch.encodeBatch(fetch.knownLayouts))
		})
		return
	}
	sendCuts := func(window *cachedBatch) {
		if window == nil {
			incoming.sendError(newUnavailable("the source has not received cut %d", fetch.number))
			return
		}
		cutCount := uint64(1)
		if fetch.number != 0 {
			cutCount = min(window.getLast().Number+1-fetch.number, uint64(len(window.cuts)), maxListCutCount)
		}
		batch := cutBatch{window.batchHeader, window.cuts[len(window.cuts)-int(cutCount):]}
		incoming.sendBody(batch.encodeBatch(fetch.knownLayouts))
	}
	c.waitForCut(cacheWaiter{query: cut.Query{MinNumber: fetch.number}, deadline: deadline, resume: sendCuts})
}

// fetchResult has either batch or err.
type fetchResult struct {
	batch         *cutBatch
	isProvisional bool
	err           *cutlinev1.Error
}

// prepareFetch returns the argument of a call for key, and the handler of its response, which calls done.
func (c *cutCache) prepareFetch(key fetchKey, done func(fetchResult)) ([]byte, func(*response, *cutlinev1.Error)) {
	layouts := []*cutLayout{c.newestLayout, c.numberedLayout}
	layouts = slices.DeleteFunc(slices.Compact(layouts), func(layout *cutLayout) bool { return layout == nil })
	fetch := fetchRequest{fetchKey: key}
	for _, layout := range layouts {
		fetch.knownLayouts = append(fetch.knownLayouts, layout.hash)
	}
	return fetch.encodeRequest(), func(received *response, failure *cutlinev1.Error) {
		if failure != nil {
			done(fetchResult{err: failure})
			return
		}
		batch, err := decodeCutBatch(received.body, layouts)
		if err != nil {
			done(fetchResult{err: cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_INTERNAL, "decode cuts: %v", err)})
			return
		}
		if key.mode == fetchNumber {
			c.numberedLayout = batch.getLast().layout
		} else {
			c.newestLayout = batch.getLast().layout
		}
		if key.mode != fetchFrom {
			single := &cachedBatch{cutBatch: *batch, expiresAt: c.getElapsed() + maxFetchedCutAge}
			c.fetched[batch.cuts[0].Number%fetchedCutCount].Store(single)
		}
		done(fetchResult{batch: batch, isProvisional: received.isProvisional})
	}
}

// fetchBatch makes one call for key.
func (c *cutCache) fetchBatch(key fetchKey, timeout time.Duration, done func(fetchResult)) {
	argument, handleResponse := c.prepareFetch(key, done)
	tree := &c.client.tree
	tree.updatePlan()
	maxSourceWait := min(timeout/2, sourceTimeout)
	switch {
	case key.mode == fetchNumber:
		// A source rarely has the same old cut.
		tree.callRoot(callFetchCuts, argument, c.getElapsed()+timeout, handleResponse)
	case key.mode == fetchFrom && tree.isTop:
		tree.callUpstream(callFeedTree, argument, maxSourceWait, timeout, handleResponse)
	default:
		tree.callUpstream(callFetchCuts, argument, maxSourceWait, timeout, handleResponse)
	}
}
