package root

import "github.com/muralto/cutline/internal/model/cut"

// A read that waits for a lagging range usually waits until its deadline. Such reads have a limit of their own, and do
// not call the root, whose budget the reads of healthy ranges need.

// needsLaggingRange reports whether the window is current, and fails the query of r because of a lagging range.
func (r *cutRead) needsLaggingRange() bool {
	c := r.client
	window := c.cuts.loadUsable(&c.cuts.window, c.config.Clock.GetElapsed())
	if window == nil || r.query.MinWatermark == 0 && r.query.MinPosition == 0 {
		return false
	}
	latest, threshold := window.getLast().Cut, cut.LagThreshold.Microseconds()
	position := latest.Watermark
	if r.query.MinPosition != 0 {
		position = latest.GetSnapshotPosition(r.query.Key, false)
	}
	now, isValid := c.config.Clock.GetClusterTime()
	return isValid && now-latest.SealedAt <= threshold && latest.SealedAt-position > threshold && !r.query.IsSatisfiedBy(latest)
}

// waitForLaggingRange reports whether it has taken over r, which is the case if r needs a lagging range.
func (r *cutRead) waitForLaggingRange() bool {
	c := r.client
	if !r.needsLaggingRange() {
		return false
	}
	if c.laggingReadCount.Add(1) > maxRequestCount {
		c.laggingReadCount.Add(-1)
		r.done(nil, newOverloaded())
		return true
	}
	c.cutReadCount.Add(-1)
	// The deadlines of waiters are checked once in each expiryInterval.
	waiting := cacheWaiter{query: r.query, deadline: r.deadline - expiryInterval}
	waiting.resume = func(window *cachedBatch) {
		c.laggingReadCount.Add(-1)
		c.cutReadCount.Add(1)
		if window != nil || c.config.Clock.GetElapsed() < r.deadline-expiryInterval {
			r.searchWindow(window)
			return
		}
		r.done(nil, newUnavailable("the requested cut was not available before the timeout: "+
			"the cut is not yet published, and a range that it needs was lagging"))
	}
	c.config.TreeLoop.Post(func() { c.cuts.waitForCut(waiting) })
	return true
}
