package client

import (
	"cmp"
	"slices"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

const (
	// targetConnectionCount counts the primary and the standby connection.
	targetConnectionCount = 2
	// connectFallbackDelay is how long a new connection delays those to later endpoints.
	connectFallbackDelay = 200 * time.Millisecond
	minReconnectDelay    = 50 * time.Millisecond
	maxReconnectDelay    = time.Second
	// A node that fails a request, and has served none for demotionThreshold, ranks
	// below all others for demotionPeriod.
	demotionThreshold = 500 * time.Millisecond
	demotionPeriod    = 15 * time.Second
)

// endpoint is the address of a node, with what the Client has learned about it.
type endpoint struct {
	address string
	// connection is nil while there is none.
	connection *connection
	// disconnectCount is the number of failed connections since the last ready one.
	disconnectCount int
	reconnectAt     time.Duration
	// silenceCount is the number of liveness timeouts since the last success. Each
	// one doubles the next timeout, so that a large message gets through a slow link.
	silenceCount  int
	lastSuccessAt time.Duration
	demotedUntil  time.Duration
	// No success resets silenceCount before slowUploadUntil, because a small request says nothing about a large one.
	slowUploadUntil time.Duration
	// channelFailureCount counts the recent timeouts of checkChannelLiveness, of which the last was at channelFailedAt.
	channelFailureCount int
	channelFailedAt     time.Duration
	// Before requiredUntil the endpoint has a connection, for calls that the preferred endpoints have failed.
	requiredUntil time.Duration
	// overloadedUntil is overloadMemory after the last refusal for overload of the whole node.
	overloadedUntil time.Duration
	// isRejected is set if the last connection failed to authenticate.
	isRejected bool
	// isPinned keeps the first endpoint of a Client in that position despite redirects.
	isPinned bool
	// lastOverloadAt is when the node last refused an attempt as overloaded, or 0.
	lastOverloadAt time.Duration
	timeFloor      timeFloor
}

func (e *endpoint) recordSuccess(now time.Duration) {
	e.lastSuccessAt, e.demotedUntil = now, 0
	if now >= e.slowUploadUntil {
		e.silenceCount = 0
	}
}

// recordFailure notes that an attempt on source ended with a retryable failure. It
// returns the endpoint that the next attempt should avoid, or nil.
func (c *Client) recordFailure(source *endpoint, failure *cutlinev1.Error, now time.Duration) *endpoint {
	if failure.Code == cutlinev1.ErrorCode_ERROR_CODE_OVERLOADED {
		source.lastOverloadAt = now
		// The node works, and moving the load would overload another one.
		return nil
	}
	isFailing := source.lastSuccessAt == 0 || now-source.lastSuccessAt > demotionThreshold
	if isFailing && now+demotionPeriod-source.demotedUntil > demotionThreshold {
		source.demotedUntil = now + demotionPeriod
		c.updateConnections(now)
	}
	return source
}

// hasOverloadSince reports whether a node has refused an attempt as overloaded after startedAt. It locks the mutex.
func (c *Client) hasOverloadSince(startedAt time.Duration) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.ContainsFunc(c.endpoints, func(source *endpoint) bool { return source.lastOverloadAt > startedAt })
}

// selectConnection returns the best ready connection, or nil. It returns one to
// avoided only if there is no other.
func (c *Client) selectConnection(avoided *endpoint) *connection {
	if c.standby != nil && c.primary.endpoint == avoided {
		return c.standby
	}
	return c.primary
}

// updateConnections opens and closes connections, so that the two most preferred
// healthy endpoints have one, and routes the calls that were waiting for that.
func (c *Client) updateConnections(now time.Duration) {
	if c.isClosed {
		return
	}
	healthyCount, connectingCount := 0, 0
	c.primary, c.standby = nil, nil
	for _, target := range c.endpoints {
		isDemoted := now < target.demotedUntil
		if !isDemoted {
			target.demotedUntil = 0
		}
		isRequired := now < target.requiredUntil
		if target.connection == nil && now >= target.reconnectAt && (isRequired || healthyCount+connectingCount < targetConnectionCount) {
			c.openConnection(target, now)
		}
		current := target.connection
		switch {
		case current == nil:
		case !current.isBusy() && current.isDraining:
			c.failConnection(current, "the node is stopping", now)
		case !current.isBusy() && !isRequired && healthyCount >= targetConnectionCount:
			c.closeConnection(current, "the connection is not needed")
		case current.isReady():
			c.rankConnection(current)
			// The connection to a slow node stays open, so that its pings reveal the recovery.
			if !isDemoted && !current.isSlow {
				healthyCount++
			}
		case !current.hasResponded && target.disconnectCount == 0 && now-current.openedAt < connectFallbackDelay:
			connectingCount++
		}
	}
	c.routeBacklogs(now)
	if c.waiterCount > 0 {
		close(c.connectionsChanged)
		c.connectionsChanged = make(chan struct{})
	}
}

// rankConnection makes candidate the primary or the standby connection if it is better than they are.
func (c *Client) rankConnection(candidate *connection) {
	if candidate.isBetterThan(c.primary) {
		c.standby = c.primary
		c.primary = candidate
	} else if candidate.isBetterThan(c.standby) {
		c.standby = candidate
	}
}

// isBetterThan ranks a node that is slow above one that fails requests. other may be nil.
func (n *connection) isBetterThan(other *connection) bool {
	switch {
	case other == nil:
		return true
	case n.endpoint.demotedUntil != other.endpoint.demotedUntil:
		return n.endpoint.demotedUntil < other.endpoint.demotedUntil
	default:
		return other.isSlow && !n.isSlow
	}
}

// failConnection closes failed, and delays the next connection to its endpoint.
func (c *Client) failConnection(failed *connection, reason string, now time.Duration) {
	c.recordDisconnect(failed.endpoint, reason, now)
	c.closeConnection(failed, c.connectionError)
}

func (c *Client) recordDisconnect(target *endpoint, reason string, now time.Duration) {
	delay := min(minReconnectDelay<<min(target.disconnectCount, 10), maxReconnectDelay)
	target.reconnectAt = now + delay/2 + time.Duration(c.random.Int64N(int64(delay/2)))
	target.disconnectCount++
	c.connectionError = target.address + ": " + reason
}

func (c *Client) describeConnectionFailure() *cutlinev1.Error {
	return newUnavailable("no node is ready (%s)", cmp.Or(c.connectionError, c.endpoints[0].address+": no response"))
}

// getConnectionFailure is describeConnectionFailure with a result that calls share.
func (c *Client) getConnectionFailure() *cutlinev1.Error {
	if cache := &c.failures; cache.connectionFailure == nil || cache.connectionError != c.connectionError {
		cache.connectionError = c.connectionError
		cache.connectionFailure = c.describeConnectionFailure()
	}
	return c.failures.connectionFailure
}
