package client

import (
	"sync/atomic"
	"time"
)

// A node sends each watch a progress event at least every 1.25 s, so a connection with only idle watches needs neither
// frequent pings nor frequent ticks. It gets both once that event is overdue, or while a watch receives changes.
const (
	maxIdleWatchSilence = 1500 * time.Millisecond
	// A watch is active while its last two updates with changes are at most activeWatchPeriod old.
	activeWatchPeriod = time.Second
)

// watchLiveness describes the watches of one connection. It does not need the mutex.
type watchLiveness struct {
	// watchCount is the part of connection.rpcCount that are watches.
	watchCount atomic.Int64
	// No watch is active after the elapsed time activeUntil.
	activeUntil atomic.Int64
}

// getActivationTime returns the time from which n needs the fast detection of a silent node, unless it has input
// until then. That is 0 while a call is waiting for the node, and endOfTime if n is unused.
func (n *connection) getActivationTime(now time.Duration) time.Duration {
	hasCalls := len(n.queue)+n.inFlight.count > 0 || int64(n.rpcCount) > n.watches.watchCount.Load()
	switch {
	case n.rpcCount == 0 && !hasCalls:
		return endOfTime
	case hasCalls || int64(now) < n.watches.activeUntil.Load():
		return 0
	default:
		return time.Duration(n.channelLiveness.lastInputAt.Load()) + maxIdleWatchSilence
	}
}

func (n *connection) isActive(now time.Duration) bool { return now >= n.getActivationTime(now) }

// recordChanges follows an update with changes. It locks the mutex if that activates the connection.
func (w *watcher) recordChanges(now time.Duration) {
	previousAt := w.lastChangeAt
	w.lastChangeAt = now
	if previousAt == 0 || now-previousAt >= activeWatchPeriod {
		return
	}
	activeUntil := &w.carrier.watches.activeUntil
	wasActive := int64(now) < activeUntil.Load()
	storeMaximum(activeUntil, int64(previousAt+activeWatchPeriod))
	if !wasActive {
		w.client.mutex.Lock()
		defer w.client.unlockAndFlush()
		w.client.requestTicks(w.client.getElapsed())
	}
}
