package root

import (
	"slices"
	"time"
)

// intervalPerRunningCall delays a shared call for each earlier one that is still running. With a round trip of
// 300 ms, at most about 25 overlap, and a request waits at most about 25 ms for its call to start.
const intervalPerRunningCall = time.Millisecond

// sharedFetch serves all requests of a node for one fetchKey. A request joins only a call that starts after it has
// arrived. An earlier call could return a cut that is older than one which the client has already seen.
type sharedFetch struct {
	key fetchKey
	// waiting holds the requests for the next call, and running those of the calls in progress.
	waiting, running []*fetchWaiter
	runningCallCount int
	startedAt        time.Duration
	hasTimer         bool
}

type fetchWaiter struct {
	deadline time.Duration
	// done is nil once it has run.
	done func(fetchResult)
}

func (w *fetchWaiter) finishFetch(result fetchResult) {
	if done := w.done; done != nil {
		w.done = nil
		done(result)
	}
}

// shareFetch calls done once, at about deadline at the latest.
func (c *cutCache) shareFetch(key fetchKey, deadline time.Duration, done func(fetchResult)) {
	shared := c.fetchesByKey[key]
	if shared == nil {
		shared = &sharedFetch{key: key, startedAt: -maxCallInterval}
		c.fetchesByKey[key] = shared
		c.fetches = append(c.fetches, shared)
	}
	shared.waiting = append(shared.waiting, &fetchWaiter{deadline: deadline, done: done})
	if !shared.hasTimer {
		c.startSharedCall(shared)
	}
	c.scheduleExpiry()
}

// startSharedCall starts a call for the waiting requests, now or once it is due.
func (c *cutCache) startSharedCall(shared *sharedFetch) {
	if len(shared.waiting) == 0 {
		return
	}
	now := c.getElapsed()
	interval := c.client.tree.getCallInterval() + time.Duration(shared.runningCallCount)*intervalPerRunningCall
	if delay := shared.startedAt + interval - now; delay > 0 {
		if !shared.hasTimer {
			shared.hasTimer = true
			c.client.config.TreeLoop.PostAfter(delay, func() {
				shared.hasTimer = false
				c.startSharedCall(shared)
			})
		}
		return
	}
	joined := shared.waiting
	var deadline time.Duration
	for _, waiting := range joined {
		deadline = max(deadline, waiting.deadline)
	}
	for _, waiting := range joined {
		if waiting.deadline+expiryInterval >= deadline {
			// The call ends by then, with a provisional cut or an error that names the cause.
			waiting.deadline = deadline + attemptTimeout
		}
	}
	shared.waiting = nil
	shared.running = append(shared.running, joined...)
	shared.runningCallCount++
	shared.startedAt = now
	c.fetchBatch(shared.key, deadline-now, func(result fetchResult) {
		shared.runningCallCount--
		for _, waiting := range joined {
			waiting.finishFetch(result)
		}
		c.startSharedCall(shared)
	})
}

// expireFetches fails the requests whose deadline has passed, and removes the unused elements of c.fetches.
func (c *cutCache) expireFetches(now time.Duration) {
	expireWaiter := func(waiting *fetchWaiter) bool {
		if waiting.done != nil && now >= waiting.deadline {
			err := newUnavailable("the root or the requested cut was not available before the timeout")
			waiting.finishFetch(fetchResult{err: err})
		}
		return waiting.done == nil
	}
	c.fetches = slices.DeleteFunc(c.fetches, func(shared *sharedFetch) bool {
		shared.waiting = slices.DeleteFunc(shared.waiting, expireWaiter)
		shared.running = slices.DeleteFunc(shared.running, expireWaiter)
		isUnused := len(shared.waiting)+shared.runningCallCount == 0 && now-shared.startedAt > maxCallInterval
		if isUnused {
			delete(c.fetchesByKey, shared.key)
		}
		return isUnused
	})
}
