package client

import (
	"bytes"
	"context"
	"slices"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/keyspace"
)

// A fast Client sends the first attempt of an operation to a node with a replica of its key, so that no node
// forwards it. Routes are only hints: every node serves every key, and retries use the usual connections. A slower
// Client keeps to one node, because dividing its batches would cost more packets than it saves
// (journal/direct-routes.md).
const (
	// Routes are used from startRatePerNode operations per second for each of their nodes, and until the rate
	// is below stopRatePerNode.
	startRatePerNode = 2000
	stopRatePerNode  = 1500
	// A lower rate suffices if it puts these numbers of operations into the request interval of a node. They are far
	// apart, because routes shorten the queues of the network, and with them that interval.
	startBatchSize = 8
	stopBatchSize  = 2
	ratePeriod     = 500 * time.Millisecond
	// A small scan costs a node as much as operationsPerScan operations, and is in no batch that routes could divide.
	operationsPerScan = 30
	// Routes are fetched again after routeLifetime, or after unusedRouteLifetime if they have fewer than two nodes.
	routeLifetime       = 10 * time.Second
	unusedRouteLifetime = time.Minute
)

// routeTable maps keys to nodes. The zero value has no nodes.
type routeTable struct {
	rangeIndex keyspace.RangeIndex
	// rangeNodes has an element for each range of rangeIndex, which is nil if the range has no route.
	rangeNodes []*directNode
	nodes      []*directNode
}

// directRoutes is guarded by the mutex of its Client.
type directRoutes struct {
	routeTable
	isActive bool
	// operationCount counts the submissions since periodStartAt. Attempts become fewer during an overload, and
	// without routes the nodes would have to forward them too.
	operationCount int
	periodStartAt  time.Duration
	// standby is the node of the standby connection, or nil if that is in nodes or in another region.
	standby *directNode
	// Each period halves the sentCount of all nodes, and their time since countStartAt.
	countStartAt time.Duration
	// nextFetchAt is endOfTime while routes are being fetched.
	nextFetchAt time.Duration
}

// selectNode returns the node for the first attempt of an operation on key, or nil for the primary connection.
func (d *directRoutes) selectNode(key []byte, now time.Duration) *directNode {
	if !d.isActive {
		return nil
	}
	owner := d.rangeNodes[d.rangeIndex.FindRange(key)]
	if owner == nil {
		return nil
	}
	isUsable := owner.isUsable(now)
	if isUsable && !d.isOverloaded(owner, now) {
		return owner
	}
	if node := d.selectBypassNode(nil, now); node != nil || !isUsable {
		return node
	}
	return owner
}

// selectAttemptConnection returns the connection for the next attempt of pending. It requires canRouteCalls.
func (c *Client) selectAttemptConnection(pending *call, now time.Duration) *connection {
	if !pending.wasRouted {
		if node := c.directRoutes.selectNode(pending.operation.Key, now); node != nil {
			node.addAttempt()
			pending.directNode = node
			return node.endpoint.connection
		}
	}
	usual := c.selectUntriedConnection(pending.failedEndpoints, pending.avoidedEndpoint)
	return c.directRoutes.bypassConnection(usual, pending.failedEndpoints, now)
}

// releaseDirectNode reverses selectAttemptConnection. It may be repeated.
func (p *call) releaseDirectNode() {
	if p.directNode != nil {
		p.directNode.runningCount--
		p.directNode = nil
	}
}

// routeFirstAttempt returns the connection that replaces usual for the next attempt of r. It requires the mutex.
func (r *rpc) routeFirstAttempt(usual *connection) *connection {
	if len(r.routingKey) == 0 {
		return usual
	}
	d := &r.client.directRoutes
	d.operationCount += operationsPerScan
	r.directNode = d.selectNode(r.routingKey, r.client.getElapsed())
	r.routingKey = nil
	if r.directNode == nil {
		return usual
	}
	r.directNode.addAttempt()
	return r.directNode.endpoint.connection
}

// releaseDirectNode reverses routeFirstAttempt. It may be repeated.
func (r *rpc) releaseDirectNode() {
	if r.directNode != nil {
		r.directNode.runningCount--
		r.directNode = nil
	}
}

// updateDirectRoutes runs on each tick, before updateConnections.
func (c *Client) updateDirectRoutes(now time.Duration) {
	d := &c.directRoutes
	if elapsed := now - d.periodStartAt; elapsed >= ratePeriod {
		rate := float64(d.operationCount) / elapsed.Seconds()
		var requestInterval time.Duration
		if c.primary != nil {
			requestInterval = c.getRequestedInterval(c.primary)
		}
		maxNodeCount := d.getMaxNodeCount(rate, requestInterval)
		d.startPeriod(maxNodeCount, now)
		if maxNodeCount >= 2 && now >= d.nextFetchAt && c.mayUseRoutes() {
			d.nextFetchAt = endOfTime
			go c.fetchRoutes()
		}
	}
	if !d.isActive {
		return
	}
	for _, node := range d.nodes {
		node.endpoint.requiredUntil = now + demotionPeriod
	}
	c.updateRouteLoad(now)
}

// getMaxNodeCount returns among how many nodes the Client should divide rate operations per second.
func (d *directRoutes) getMaxNodeCount(rate float64, requestInterval time.Duration) int {
	batchSize := rate * requestInterval.Seconds()
	if d.isActive {
		return int(max(rate/stopRatePerNode, batchSize/stopBatchSize))
	}
	return int(max(rate/startRatePerNode, batchSize/startBatchSize))
}

// startPeriod uses the routes in the next period if they have at most maxNodeCount nodes.
func (d *directRoutes) startPeriod(maxNodeCount int, now time.Duration) {
	d.countStartAt += (now - d.countStartAt) / 2
	if !d.isActive {
		d.countStartAt = now
	}
	d.isActive = len(d.nodes) > 1 && len(d.nodes) <= maxNodeCount
	d.operationCount = 0
	d.periodStartAt = now
	for _, node := range d.nodes {
		node.sentCount /= 2
	}
	if d.standby != nil {
		d.standby.sentCount /= 2
	}
}

// mayUseRoutes is false in the simulation, which has no gRPC channels, and for the Clients of a RowWriter.
func (c *Client) mayUseRoutes() bool {
	hasAlternatives := c.config.FollowRedirects || len(c.endpoints) > 1
	return hasAlternatives && c.simulation == nil && !c.endpoints[0].isPinned
}

// fetchRoutes replaces the routes by those of the primary node. It locks the mutex.
func (c *Client) fetchRoutes() {
	ctx, cancel := context.WithTimeout(context.Background(), routeLifetime)
	defer cancel()
	response, err := callUnary[cutlinev1.ListRoutesResponse](
		ctx, c, cutlinev1.Bulk_ListRoutes_FullMethodName, new(cutlinev1.ListRoutesRequest))

	c.mutex.Lock()
	defer c.unlockAndFlush()
	d := &c.directRoutes
	// After a failure the old routes stay. An overloaded node may refuse the call, and forwarding would add to its load.
	if err == nil {
		d.routeTable = c.buildRouteTable(response.Routes)
	}
	lifetime := routeLifetime
	if len(d.nodes) < 2 {
		lifetime = unusedRouteLifetime
	}
	d.nextFetchAt = c.getElapsed() + lifetime
}

// buildRouteTable keeps the counts of the nodes that the current table has. routes are ascending and disjoint.
func (c *Client) buildRouteTable(routes []*cutlinev1.KeyRoute) routeTable {
	nodesByAddress := make(map[string]*directNode)
	for _, node := range c.directRoutes.nodes {
		nodesByAddress[node.endpoint.address] = node
	}
	starts := [][]byte{nil}
	table := routeTable{rangeNodes: []*directNode{nil}}
	startRange := func(start []byte, node *directNode) {
		if last := len(starts) - 1; bytes.Equal(start, starts[last]) {
			table.rangeNodes[last] = node
			return
		}
		starts = append(starts, start)
		table.rangeNodes = append(table.rangeNodes, node)
	}
	c.trimLearnedEndpoints()
	for _, route := range routes {
		if !c.mayConnectTo(route.Endpoint) {
			continue
		}
		node := nodesByAddress[route.Endpoint]
		if node == nil {
			node = new(directNode)
			nodesByAddress[route.Endpoint] = node
		}
		if !slices.Contains(table.nodes, node) {
			node.endpoint = c.learnEndpoint(route.Endpoint)
			table.nodes = append(table.nodes, node)
		}
		startRange(route.Start, node)
		if len(route.End) > 0 {
			startRange(route.End, nil)
		}
	}
	table.rangeIndex = sharedRangeIndexes.getIndex(starts)
	return table
}
