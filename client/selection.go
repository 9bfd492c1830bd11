package client

import (
	"slices"
	"time"
)

// This file selects the connection of an attempt, from the direct routes and the scores.

// selectAttemptConnection returns the connection for the next attempt of pending. It requires canRouteCalls.
func (c *Client) selectAttemptConnection(pending *call, now time.Duration) *connection {
	var route rangeRoute
	if pending.lastFailure == nil {
		route = c.directRoutes.findRoute(pending.operation.Key)
	}
	replicas := route.replicas
	pending.isRegional = route.isRegional
	if len(replicas) > 0 && replicas[0].isPrompt(now) {
		return replicas[0].connection
	}
	usual := c.selectUntriedConnection(pending.failedEndpoints, pending.avoidedEndpoint)
	return c.bypassLateConnection(usual, replicas, pending.failedEndpoints, now)
}

// routeAttempt returns the connection that replaces usual for the next attempt of r. It requires the mutex.
func (r *rpc) routeAttempt(usual *connection) *connection {
	c, now := r.client, r.client.getElapsed()
	var replicas []*endpoint
	if len(r.routingKey) > 0 {
		c.directRoutes.operationCount += operationsPerScan
		replicas = c.directRoutes.findRoute(r.routingKey).replicas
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
