package client

import (
	"slices"
	"time"

	"github.com/muralto/cutline/internal/flow"
)

// Each connection has a flow.PeerScore, and is late in two cases (journal/scores-and-hedging.md):
//
//   - It is stalled: its node has owed a response for much longer than is usual for this Client. Its calls in flight are
//     hedged. The next response ends that state.
//   - It lags: its recent latency is far above the median of all connections. It then gets only pings. That latency
//     decays unless the pings are slow too, so the Client tries the node again after one or two seconds.
//
// New attempts bypass a late connection if another one in its region is not late. The connection stays open.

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
	// hedgeLateGets has passed the attempts with IDs through checkedID, or they were sent without timer.
	checkedID uint64
}

func (l *lateness) isLate() bool { return l.isStalled || l.isLagging }

// needsLagPing reports whether pings must show that checked still lags. A node of another region than the primary one
// would lag forever, because of its distance.
func (c *Client) needsLagPing(checked *connection) bool {
	return checked.lateness.isLagging && !checked.isBusy() && c.outstandingCount > 0 &&
		c.primary != nil && checked.region == c.primary.region
}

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
	if l.timer.isSet {
		return
	}
	l.checkedID = firstID - 1
	// Without a second connection, nothing can be done about a late one.
	if c.standby != nil {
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
	l.isLagging = c.baseline.IsLagging(&l.score, wasLagging, now)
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
		// While the stall lasts, each check moves and hedges what had no other connection or no budget before.
		if l.isStalled || silence >= silenceLimit && !c.areAllSilent(checked, silence/2, now) {
			l.isStalled = true
			c.moveQueuedCalls(checked, now)
			c.hedgeStalledCalls(checked, now)
		}
		delay = max(min(c.hedgeLateGets(checked, now), silenceLimit-silence), minDelay)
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
