package client

import (
	"slices"
	"time"

	"github.com/muralto/cutline/internal/flow"
	"github.com/muralto/cutline/internal/platform/knob"
)

// Each connection has a flow.PeerScore, and is late in two cases (journal/scores-and-hedging.md):
//
//   - It is stalled: its node has owed a response for much longer than is usual for this Client. Its calls in flight are
//     hedged. The next response ends that state.
//   - It lags: its recent latency is far above that of all connections. That latency decays while the node gets no
//     calls, so the Client tries the node again after about a second.
//
// New attempts bypass a late connection if another one in its region is not late. The connection stays open.

var xPing = knob.Get("XPING", 1) == 1
var xBypass = knob.Get("XBYPASS", 1) == 1

// maxTrackedRequests bounds lateness.unanswered.
const maxTrackedRequests = 1024

// sentRequest is a request whose attempts have the IDs from firstID up to that of the next one.
type sentRequest struct {
	firstID uint64
	sentAt  time.Duration
}

// lateness is the part of a connection that judges its node.
type lateness struct {
	score                flow.PeerScore
	isStalled, isLagging bool
	// unanswered holds the requests after the newest one that has had a result.
	unanswered []sentRequest
	// inputBytes is connection.receivedBytes at the last progress.
	inputBytes int64
	// timer runs checkLateness while attempts are in flight.
	timer connectionTimer
	// No attempt with an ID through hedgedID needs a further check.
	hedgedID uint64
}

func (l *lateness) isLate() bool { return l.isStalled || l.isLagging }

// getSilenceLimit allows for a whole round trip, which is longer than the gaps between the responses of a busy connection.
func (c *Client) getSilenceLimit(checked *connection) time.Duration {
	return max(c.baseline.GetSilenceLimit(), checked.roundTrip*3/2+flow.MinLateness)
}

// scoreRequest follows each request with operations, whose attempts have at least firstID.
func (c *Client) scoreRequest(carrier *connection, firstID uint64, now time.Duration) {
	if c.ignoresScores {
		return
	}
	l := &carrier.lateness
	l.score.RecordRequest(now)
	if len(l.unanswered) < maxTrackedRequests {
		l.unanswered = append(l.unanswered, sentRequest{firstID, now})
	}
	// Without a second connection, nothing can be done about a late one.
	if !l.timer.isSet && c.standby != nil {
		c.setConnectionTimer(carrier, &l.timer, c.getSilenceLimit(carrier), now, (*Client).checkLateness)
	}
}

// scorePing follows the reset of target.receivedBytes for a ping.
func (c *Client) scorePing(target *connection, now time.Duration) {
	if !c.ignoresScores {
		target.lateness.inputBytes = 0
		target.lateness.score.RecordRequest(now)
	}
}

// scoreResponse follows the results of a response, of which highestID is the highest ID, or 0. Only the first result
// of a request is sampled, because the others may have waited for another region or for an election.
func (c *Client) scoreResponse(source *connection, highestID uint64, now time.Duration) {
	if c.ignoresScores {
		return
	}
	l := &source.lateness
	var latency time.Duration
	answeredCount := 0
	for ; answeredCount < len(l.unanswered) && l.unanswered[answeredCount].firstID <= highestID; answeredCount++ {
		latency = now - l.unanswered[answeredCount].sentAt
	}
	l.unanswered = slices.Delete(l.unanswered, 0, answeredCount)
	// A response without results is a receipt, or answers a ping.
	isReceipt := highestID == 0 && (source.window.requestLimit == 0 || source.window.allowsRequest())
	c.baseline.RecordResponse(&l.score, latency, len(l.unanswered) > 0 && !isReceipt, now)
	l.inputBytes = source.receivedBytes.Load()
	l.isStalled = false
	c.checkRecentLatency(source, now)
}

// checkRecentLatency runs after each response, and on each tick.
func (c *Client) checkRecentLatency(checked *connection, now time.Duration) {
	l := &checked.lateness
	wasLagging := l.isLagging
	l.isLagging = xBypass && c.baseline.IsLagging(&l.score, wasLagging, now)
	if l.isLagging && !wasLagging {
		c.moveQueuedCalls(checked, now)
	}
}

// checkLateness detects a stall of checked, and hedges its late calls.
func (c *Client) checkLateness(checked *connection, now time.Duration) {
	l := &checked.lateness
	if checked.isClosed || checked.inFlight.count == 0 {
		return
	}
	silenceLimit := c.getSilenceLimit(checked)
	if inputBytes := checked.receivedBytes.Load(); inputBytes != l.inputBytes {
		// A large response is arriving.
		l.inputBytes = inputBytes
		l.score.RecordProgress(true, now)
	}
	minDelay := silenceLimit / 4
	delay := minDelay
	// A late timer shows that this process has not run, so a response may still be unread.
	if now-l.timer.dueAt <= minDelay {
		silence := l.score.GetSilence(now)
		if silence >= silenceLimit && !l.isStalled && xBypass && !c.areAllSilent(checked, silence/2, now) {
			l.isStalled = true
			c.moveQueuedCalls(checked, now)
			c.hedgeStalledCalls(checked, now)
		}
		delay = max(min(c.hedgeLateCalls(checked, now), silenceLimit-silence), minDelay)
		if l.isStalled {
			delay = silenceLimit
		}
	}
	if !l.timer.isSet {
		c.setConnectionTimer(checked, &l.timer, delay, now, (*Client).checkLateness)
	}
}

// areAllSilent reports whether at least two connections other than checked have calls in flight, and all those have
// been silent for minSilence. The cause is then probably this machine or its network.
func (c *Client) areAllSilent(checked *connection, minSilence, now time.Duration) bool {
	silentCount := 0
	for _, target := range c.endpoints {
		other := target.connection
		if other == nil || other == checked || other.inFlight.count == 0 {
			continue
		}
		if other.lateness.score.GetSilence(now) < minSilence {
			return false
		}
		silentCount++
	}
	return silentCount >= 2
}

// moveQueuedCalls routes the unsent calls of late again, if another connection can take them.
func (c *Client) moveQueuedCalls(late *connection, now time.Duration) {
	if len(late.queue) > 0 && c.canRouteCalls() && c.selectBypass(late, nil, nil, now) != nil {
		c.unqueueCalls(late)
		c.routeBacklogs(now)
	}
}

// selectAttemptConnection returns the connection for the next attempt of pending. It requires canRouteCalls.
func (c *Client) selectAttemptConnection(pending *call, now time.Duration) *connection {
	var replicas []*endpoint
	if pending.lastFailure == nil {
		replicas = c.directRoutes.findReplicas(pending.operation.Key)
	}
	pending.isRegional = len(replicas) > 0
	if len(replicas) > 0 && replicas[0].isPrompt(now) {
		return replicas[0].connection
	}
	return c.bypassLateConnection(c.selectUntriedConnection(pending.failedEndpoints, pending.avoidedEndpoint), replicas, pending.failedEndpoints, now)
}

// routeAttempt returns the connection that replaces usual for the next attempt of r. It requires the mutex.
func (r *rpc) routeAttempt(usual *connection) *connection {
	c, now := r.client, r.client.getElapsed()
	var replicas []*endpoint
	if len(r.routingKey) > 0 {
		c.directRoutes.operationCount += operationsPerScan
		replicas = c.directRoutes.findReplicas(r.routingKey)
		r.routingKey = nil
	}
	if len(replicas) > 0 && replicas[0].isPrompt(now) {
		return replicas[0].connection
	}
	return c.bypassLateConnection(usual, replicas, r.failedEndpoints, now)
}

// bypassLateConnection selects the connection for an attempt that has no prompt nearest replica. usual is the one that
// it takes without routes and scores, and may be nil.
func (c *Client) bypassLateConnection(usual *connection, replicas []*endpoint, failed endpointSet, now time.Duration) *connection {
	if usual == nil {
		return nil
	}
	preferred := usual
	if len(replicas) == 0 {
		// With routes, the retries of all nodes must not depend on one that is overloaded.
		isOverloaded := c.directRoutes.isActive && now < usual.endpoint.overloadedUntil
		if !usual.lateness.isLate() && !isOverloaded {
			return usual
		}
	} else if replicas[0].isHealthy(now) {
		preferred = replicas[0].connection
	}
	if bypass := c.selectBypass(preferred, replicas, failed, now); bypass != nil {
		return bypass
	}
	return preferred
}

// selectBypass returns a connection in the region of late that is prompt and not overloaded, or nil. It is none of failed.
//
// Another of replicas needs no forwarding. The standby node follows, because the standby nodes of all clients cover the
// region, while the nearest replicas are all in one zone.
func (c *Client) selectBypass(late *connection, replicas []*endpoint, failed endpointSet, now time.Duration) *connection {
	isCandidate := func(target *endpoint) bool {
		return target.isPrompt(now) && now >= target.overloadedUntil && target.connection.region == late.region &&
			!slices.Contains(failed, target)
	}
	for _, target := range replicas {
		if isCandidate(target) {
			return target.connection
		}
	}
	if c.standby != nil && isCandidate(c.standby.endpoint) && !slices.Contains(c.directRoutes.nearest, c.standby.endpoint) {
		return c.standby
	}
	var best *connection
	var bestWait time.Duration
	for _, target := range c.endpoints {
		if !isCandidate(target) {
			continue
		}
		if wait := target.connection.lateness.score.GetExpectedWait(now); best == nil || wait < bestWait {
			best, bestWait = target.connection, wait
		}
	}
	return best
}

// isHealthy reports whether e has a ready connection, and neither fails requests nor calls itself slow.
func (e *endpoint) isHealthy(now time.Duration) bool {
	return e.connection != nil && e.connection.isReady() && !e.connection.isSlow && now >= e.demotedUntil
}

// isPrompt reports whether e is healthy and not late.
func (e *endpoint) isPrompt(now time.Duration) bool {
	return e.isHealthy(now) && !e.connection.lateness.isLate()
}
