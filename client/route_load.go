package client

import (
	"slices"
	"time"
)

// A node gets no further operation while its latency exceeds maxLatencyFactor times that of the other nodes by
// latencyTolerance. Little's law gives these latencies before the late results arrive. The running operations of a node
// are compared with those that it was sent, and not with those for its keys. Otherwise a node at a fifth of its speed
// would hold twice the usual number, at ten times the latency (journal/bypassed-nodes.md).
const (
	maxLatencyFactor = 2
	// latencyTolerance covers the batch that one node still holds when the others have just answered theirs.
	latencyTolerance = maxRequestInterval
	// Any node may have minRunningLimit operations, which reveal its recovery.
	minRunningLimit = 16
)

// directNode is a node that gets first attempts while routes are active.
type directNode struct {
	endpoint *endpoint
	// sentCount counts the first attempts on the node since directRoutes.countStartAt.
	sentCount int
	// runningCount counts the first attempts that are queued or in flight on the node.
	runningCount int
	// isLate is set if an operation had waited maxSendDelay for the connection at the last tick.
	isLate bool
}

func (n *directNode) addAttempt() {
	n.sentCount++
	n.runningCount++
}

func (n *directNode) isUsable(now time.Duration) bool {
	current := n.endpoint.connection
	isHealthy := current != nil && current.isReady() && !current.isSlow
	return isHealthy && !n.isLate && now >= n.endpoint.demotedUntil
}

// isOverloaded reports whether checked answers much later than the other nodes of the routes.
func (d *directRoutes) isOverloaded(checked *directNode, now time.Duration) bool {
	if checked.runningCount <= minRunningLimit {
		return false
	}
	otherSentCount, otherRunningCount := 0, 0
	for _, node := range d.nodes {
		if node != checked {
			otherSentCount += node.sentCount
			otherRunningCount += node.runningCount
		}
	}
	if otherSentCount == 0 {
		return false
	}
	// Both latencies are fractions of the time that sentCount covers.
	otherLatency := float64(otherRunningCount) / float64(otherSentCount)
	maxLatency := maxLatencyFactor*otherLatency + float64(latencyTolerance)/float64(max(now-d.countStartAt, 1))
	return float64(checked.runningCount-minRunningLimit) > maxLatency*float64(checked.sentCount)
}

// hasSpareCapacity reports whether node may take the operations of other nodes.
func (d *directRoutes) hasSpareCapacity(node *directNode, now time.Duration) bool {
	return node.isUsable(now) && now >= node.endpoint.overloadedUntil && !d.isOverloaded(node, now)
}

// selectBypassNode returns a node with spare capacity whose endpoint is not excluded, or nil.
//
// That node forwards the operation. The standby node goes first, because the standby nodes of all clients cover the
// region, and the nodes of the routes only one zone. Routes to the replicas in other zones would save the hop, but
// add the packets of a connection for each of them.
func (d *directRoutes) selectBypassNode(excluded endpointSet, now time.Duration) *directNode {
	isCandidate := func(node *directNode) bool {
		return d.hasSpareCapacity(node, now) && !slices.Contains(excluded, node.endpoint)
	}
	if d.standby != nil && isCandidate(d.standby) {
		return d.standby
	}
	var leastLoaded *directNode
	for _, node := range d.nodes {
		if (leastLoaded == nil || node.runningCount < leastLoaded.runningCount) && isCandidate(node) {
			leastLoaded = node
		}
	}
	return leastLoaded
}

// findNode returns the node of the routes with target, or nil.
func (t *routeTable) findNode(target *endpoint) *directNode {
	for _, node := range t.nodes {
		if node.endpoint == target {
			return node
		}
	}
	return nil
}

// bypassConnection returns usual, or another connection if routes are active and only that one has spare capacity.
// Retries and keys without a route would otherwise depend on the primary node, which may be the slow one.
func (d *directRoutes) bypassConnection(usual *connection, failed endpointSet, now time.Duration) *connection {
	if !d.isActive || usual == nil {
		return usual
	}
	isOverloaded := now < usual.endpoint.overloadedUntil
	if node := d.findNode(usual.endpoint); node != nil {
		isOverloaded = !d.hasSpareCapacity(node, now)
	}
	if !isOverloaded {
		return usual
	}
	if node := d.selectBypassNode(failed, now); node != nil {
		return node.endpoint.connection
	}
	return usual
}

// updateRouteLoad runs on each tick while routes are active.
func (c *Client) updateRouteLoad(now time.Duration) {
	d := &c.directRoutes
	switch {
	case c.standby == nil || c.standby.region != c.primary.region || d.findNode(c.standby.endpoint) != nil:
		d.standby = nil
	case d.standby == nil || d.standby.endpoint != c.standby.endpoint:
		d.standby = &directNode{endpoint: c.standby.endpoint}
	}
	for _, node := range d.nodes {
		node.isLate = node.endpoint.connection.hasLateCall(now)
	}
	for _, node := range d.nodes {
		// On the primary connection, these calls would also shrink the window that all connections share.
		if node.isLate && d.selectBypassNode(nil, now) != nil {
			c.unqueueCalls(node.endpoint.connection)
		}
	}
}
