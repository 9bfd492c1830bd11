package client

import (
	"container/heap"
	"fmt"
	"slices"
	"time"
)

// One timer per Client drives retries, timeouts and liveness.
const (
	busyTickInterval = 50 * time.Millisecond
	idleTickInterval = time.Second
	// An active connection is pinged after busyPingInterval of silence, any other after idlePingInterval, and a
	// healthy one of an idle Client after idleClientPingInterval. It fails pingTimeout later, or failoverTimeout
	// later if another node responds meanwhile. Two round trips are added to both.
	busyPingInterval       = 100 * time.Millisecond
	idlePingInterval       = 3 * time.Second
	idleClientPingInterval = 12 * time.Second
	pingTimeout            = 700 * time.Millisecond
	failoverTimeout        = 225 * time.Millisecond
	// A Client with more than minBusyCallCount calls gives a ping congestedLatencyCount times their median latency.
	minBusyCallCount      = 16
	congestedLatencyCount = 6
	maxCongestedTimeout   = 10 * time.Second
	// A late answer to a ping extends the timeouts of other connections for peakPingDuration, up to maxPeakPingTimeout.
	maxPeakPingTimeout = 2 * time.Second
	peakPingDuration   = 3 * time.Second
	// A busy Client asks a slow node after slowPingInterval whether it takes clients again.
	slowPingInterval = 200 * time.Millisecond
	connectTimeout   = 5 * time.Second
	// attemptGracePeriod is how long after its timeout_ms a result may still arrive.
	attemptGracePeriod = 3 * time.Second
	// A tick adds at most maxTickSilence to the age of a ping. A later tick means that this process did not run, and
	// could not receive either.
	maxTickSilence = busyTickInterval + busyTickInterval/10
	// A timer that is late by minPauseDuration extends the timeouts of streams.
	minPauseDuration = 500 * time.Millisecond
	// Each minTransferBytes of an incomplete response restart the timeout of a ping. The control frames of a gRPC
	// proxy are smaller.
	minTransferBytes = 1 << 10
	// A ping behind requests of minSlowUploadBytes may time out because the link is slow. The doubled timeout
	// then lasts for slowUploadPeriod.
	minSlowUploadBytes = 64 << 10
	slowUploadPeriod   = 15 * time.Second
)

// requestTicks starts the Client if this is its first call, and makes the timer run
// at busyTickInterval.
func (c *Client) requestTicks(now time.Duration) {
	if c.isClosed {
		return
	}
	if c.timer == nil {
		c.timer = c.startTimer(busyTickInterval, c.handleTimer)
		c.timerAt, c.lastTickAt = now+busyTickInterval, now
		c.updateConnections(now)
	}
	c.scheduleTimer(now+busyTickInterval, now)
}

// scheduleTimer makes handleTimer run at wakeAt or earlier.
func (c *Client) scheduleTimer(wakeAt, now time.Duration) {
	if wakeAt < c.timerAt {
		c.timerAt = wakeAt
		c.timer.Reset(wakeAt - now)
	}
}

func (c *Client) handleTimer() {
	c.mutex.Lock()
	defer c.unlockAndFlush()
	if c.isClosed {
		return
	}
	now := c.getElapsed()
	c.recordPause(now)
	for len(c.delayed) > 0 && c.delayed[0].retryAt <= now {
		c.resumeCall(heap.Pop(&c.delayed).(*call), now)
	}
	if now-c.lastTickAt >= busyTickInterval {
		c.handleTick(now)
	}
	c.timerAt = max(min(c.getActivationTime(now), now+idleTickInterval), c.lastTickAt+busyTickInterval)
	if len(c.delayed) > 0 {
		c.timerAt = min(c.timerAt, max(c.delayed[0].retryAt, now+time.Millisecond))
	}
	c.timer.Reset(c.timerAt - now)
}

// recordPause adds the lateness of the timer to pausedTime, if it shows that the process was stopped.
func (c *Client) recordPause(now time.Duration) {
	if lateness := now - max(c.timerAt, c.pauseEndAt); lateness >= minPauseDuration {
		c.pausedTime += lateness
		c.pauseEndAt = now
	}
}

// getActivationTime returns the time from which c needs a tick every busyTickInterval.
func (c *Client) getActivationTime(now time.Duration) time.Duration {
	if c.outstandingCount+c.waiterCount > 0 {
		return 0
	}
	activationTime := endOfTime
	for _, target := range c.endpoints {
		if current := target.connection; current != nil && current.pingAge > 0 {
			return 0
		} else if current != nil {
			activationTime = min(activationTime, current.getActivationTime(now))
		}
	}
	return activationTime
}

func (c *Client) handleTick(now time.Duration) {
	elapsed := now - c.lastTickAt
	c.lastTickAt = now
	for _, target := range c.endpoints {
		if current := target.connection; current != nil {
			c.expireAttempts(current, now)
			current.queue = c.expireCalls(current.queue, now)
			current.releaseLargeFrame()
			c.checkRecentLatency(current, now)
			c.checkLiveness(current, elapsed, now)
			c.checkChannelLiveness(current, elapsed, now)
		}
	}
	c.failBacklogs(now, c.expireCall)
	c.updateDirectRoutes(now)
	c.updateConnections(now)
	c.checkOverload(now)
	c.checkThrottledCalls(now)
}

// expireCalls fails the calls that are too late to send, and returns the unfinished ones.
func (c *Client) expireCalls(calls []*call, now time.Duration) []*call {
	return slices.DeleteFunc(calls, func(pending *call) bool {
		if now > pending.sendBy {
			c.expireCall(pending)
		}
		return pending.isFinished()
	})
}

// expireAttempts ends the attempts on carrier whose result is overdue.
func (c *Client) expireAttempts(carrier *connection, now time.Duration) {
	if now < carrier.nextExpiryAt {
		return
	}
	carrier.nextExpiryAt = endOfTime
	for pending := range carrier.inFlight.iterateCalls() {
		if now >= pending.expiresAt {
			c.expireCall(pending)
		} else if now >= pending.attemptExpiresAt {
			pending.endAttempt(false)
			c.retryCall(pending, carrier.endpoint, carrier.silenceFailure, now)
		} else {
			carrier.nextExpiryAt = min(carrier.nextExpiryAt, pending.expiresAt, pending.attemptExpiresAt)
		}
	}
}

// checkLiveness pings or fails checked if it has been silent. elapsed is the time
// since the last tick.
func (c *Client) checkLiveness(checked *connection, elapsed, now time.Duration) {
	if checked.isClosed {
		return
	}
	checked.silence += elapsed
	isNeeded := checked.isActive(now) || checked.lateness.isStalled || (c.primary == nil && (c.hasBacklog() || c.waiterCount > 0))
	switch {
	case !checked.hasResponded:
		if checked.silence > connectTimeout {
			c.failConnection(checked, fmt.Sprintf("no response within %v", connectTimeout), now)
		}
	case checked.isPinged && checked.isLoopLate():
		// The response may be unread. A failover would repeat every attempt, and so overload this process further.
	case checked.isPinged && checked.receivedBytes.Load() >= minTransferBytes:
		checked.receivedBytes.Store(0)
		checked.pingAge = 0
	case checked.isPinged:
		checked.pingAge += min(elapsed, maxTickSilence)
		timeout := pingTimeout
		if isNeeded && checked.pingAge > 2*checked.roundTrip && c.probeAlternative(checked, now) {
			timeout = failoverTimeout
		}
		timeout = (timeout + 2*checked.roundTrip) << min(checked.endpoint.silenceCount, 4)
		if timeout = max(timeout, c.getCongestedTimeout(checked, now)); checked.pingAge >= timeout {
			checked.recordSilence(now)
			c.failConnection(checked, fmt.Sprintf("no response to a ping within %v", timeout), now)
		}
	case c.needsLagPing(checked):
		// The node stays bypassed for as long as its answers are late.
		c.sendPing(checked, now)
	case checked.isSlow && checked.silence >= slowPingInterval && c.primary != nil && c.primary.isBusy():
		c.sendPing(checked, now)
	case checked.silence >= idleClientPingInterval || (isNeeded && checked.silence >= busyPingInterval+2*checked.window.requestInterval):
		c.sendPing(checked, now)
	case checked.silence >= idlePingInterval:
		if isHealthy := checked.isReady() && !checked.isSlow; !isHealthy || now >= c.getActivationTime(now) {
			c.sendPing(checked, now)
		}
	}
}

// getCongestedTimeout returns the least timeout of a ping of silent while other responses are slow too, or 0. This
// machine or its network is then overloaded, and new connections and repeated attempts would add to that. Calls bypass
// silent meanwhile.
func (c *Client) getCongestedTimeout(silent *connection, now time.Duration) time.Duration {
	var timeout time.Duration
	// Without this, the first answer after a stall of all connections would fail each of the others.
	if alternative := c.selectConnection(silent.endpoint); alternative != nil && alternative != silent {
		timeout = min(2*alternative.getPeakPingAge(now), maxPeakPingTimeout)
	}
	// The few calls of another Client may be slow by their nature.
	if c.outstandingCount > minBusyCallCount {
		timeout = max(timeout, min(congestedLatencyCount*c.baseline.GetMedianLatency(), maxCongestedTimeout))
	}
	return timeout
}

// getPeakPingAge returns the highest recent age at which a ping of n was answered, or 0.
func (n *connection) getPeakPingAge(now time.Duration) time.Duration {
	if now-n.peakPingAt > peakPingDuration {
		return 0
	}
	return n.peakPingAge
}

// recordSilence doubles the next liveness timeout of the endpoint of n.
func (n *connection) recordSilence(now time.Duration) {
	n.endpoint.silenceCount++
	requestBytes := 0
	for pending := range n.inFlight.iterateCalls() {
		requestBytes += len(pending.operation.Key) + len(pending.operation.Value)
	}
	if requestBytes >= minSlowUploadBytes {
		n.endpoint.slowUploadUntil = now + slowUploadPeriod
	}
}

// probeAlternative pings the connection that would replace silent, and reports whether it
// has responded since silent was pinged. That shows that the fault is not in this process
// or its network, and that leaving gains something.
func (c *Client) probeAlternative(silent *connection, now time.Duration) bool {
	alternative := c.selectConnection(silent.endpoint)
	if alternative == nil || alternative == silent || alternative.isClosed {
		return false
	}
	if !alternative.isPinged {
		c.sendPing(alternative, now)
	}
	// An older response may precede a stall of the whole machine.
	return now-alternative.lastResponseAt < min(silent.pingAge, 2*busyTickInterval+alternative.roundTrip)
}

func (c *Client) sendPing(target *connection, now time.Duration) {
	target.isPinged, target.isPingDue = true, true
	target.receivedBytes.Store(0)
	c.scorePing(target, now)
	c.requestSend(target, now)
}

// isLoopLate reports whether the shared loop of n, if it has one, has had no turn since the previous call.
func (n *connection) isLoopLate() bool {
	shared, isShared := n.transport.(*loopTransport)
	return isShared && !shared.probeLoop()
}
