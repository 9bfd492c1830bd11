package client

import (
	"bytes"
	"context"
	"slices"
	"strings"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/keyspace"
)

// A fast Client sends the first attempt of an operation to a node with a replica of its key, so that no node
// forwards it. In a region with pools, a less fast Client sends it to one node of the key's pool. A slower Client keeps to
// one node, because dividing its batches would cost more packets than it saves (journal/direct-routes.md and
// journal/node-pools.md). Routes are only hints: every node serves every key, and retries use the usual connections.
const (
	// Routes are used from startRatePerNode operations per second for each of their nodes, and until the rate
	// is below stopRatePerNode.
	startRatePerNode = 2000
	stopRatePerNode  = 1500
	// These are the rates for routes that name pools. They are lower, because such a route also saves the packets between pools.
	startRatePerPool = 300
	stopRatePerPool  = 150
	// From alternateRatePerNode, the calls of a late node go to the second replicas of their keys, which costs packets.
	// Below it one node forwards them, which costs bytes (journal/scores-and-hedging.md).
	alternateRatePerNode = 1000
	// A lower rate suffices if it puts these numbers of operations into the request interval of a node. They are far
	// apart, because routes shorten the queues of the network, and with them that interval.
	startBatchSize = 8
	stopBatchSize  = 2
	// A node asks for more than maxRoutedInterval because it has too many connections, and routes would multiply those.
	maxRoutedInterval = 20 * time.Millisecond
	ratePeriod        = 500 * time.Millisecond
	// A small scan costs a node as much as operationsPerScan operations, and is in no batch that routes could divide.
	operationsPerScan = 30
	// Routes are fetched again after routeLifetime, or after unusedRouteLifetime if they have not been used.
	routeLifetime       = 10 * time.Second
	unusedRouteLifetime = time.Minute
)

// rangeRoute is zero for a range without a route.
type rangeRoute struct {
	// replicas has the nearest node first.
	replicas []*endpoint
	// isRegional is set if the keys are in the region of the Client.
	isRegional bool
}

// routeTable maps keys to nodes. The zero value has no nodes.
type routeTable struct {
	rangeIndex keyspace.RangeIndex
	// ranges has the route of each range of rangeIndex.
	ranges []rangeRoute
	// nearest holds the first nodes of all ranges, and alternates those of the second ones that are not in nearest.
	nearest, alternates []*endpoint
	// namesPools is set if nearest has one node of each pool, which need not have a replica.
	namesPools bool
}

// directRoutes is guarded by the mutex of its Client.
type directRoutes struct {
	routeTable
	isActive bool
	// usesAlternates is set from alternateRatePerNode.
	usesAlternates bool
	// operationCount counts the submissions since periodStartAt. Attempts become fewer during an overload, and
	// without routes the nodes would have to forward them too.
	operationCount int
	periodStartAt  time.Duration
	// nextFetchAt is endOfTime while routes are being fetched.
	nextFetchAt time.Duration
	fetchedAt   time.Duration
}

// findRoute returns the nodes that may get the first attempt of an operation on key directly.
func (d *directRoutes) findRoute(key []byte) rangeRoute {
	if !d.isActive {
		return rangeRoute{}
	}
	route := d.ranges[d.rangeIndex.FindRange(key)]
	if !d.usesAlternates {
		route.replicas = route.replicas[:min(len(route.replicas), 1)]
	}
	return route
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
		d.usesAlternates = int(rate/alternateRatePerNode) >= len(d.nearest)+len(d.alternates)
		maxPoolCount := d.getMaxPoolCount(rate, requestInterval)
		if d.namesPools {
			d.startPeriod(max(maxNodeCount, maxPoolCount), now)
		} else {
			d.startPeriod(maxNodeCount, now)
		}
		if max(maxNodeCount, maxPoolCount) >= 2 && now >= d.nextFetchAt && c.mayUseRoutes() {
			d.nextFetchAt = endOfTime
			go c.fetchRoutes(max(maxNodeCount, 1))
		}
	}
	if !d.isActive {
		return
	}
	for _, node := range d.nearest {
		node.requiredUntil = now + demotionPeriod
	}
	if d.usesAlternates {
		for _, node := range d.alternates {
			node.requiredUntil = now + demotionPeriod
		}
	}
}

// getMaxNodeCount returns among how many nodes the Client should divide rate operations per second. Only the routes
// that are in use have the lower limits, or a Client would move from pools to replicas at those.
func (d *directRoutes) getMaxNodeCount(rate float64, requestInterval time.Duration) int {
	batchSize := rate * min(requestInterval, maxRoutedInterval).Seconds()
	maxCount := int(max(rate/startRatePerNode, batchSize/startBatchSize))
	if d.isActive && len(d.nearest) <= int(max(rate/stopRatePerNode, batchSize/stopBatchSize)) {
		return max(maxCount, len(d.nearest))
	}
	return maxCount
}

// getMaxPoolCount is getMaxNodeCount for routes that name pools.
func (d *directRoutes) getMaxPoolCount(rate float64, requestInterval time.Duration) int {
	switch {
	case d.isActive:
		return int(rate / stopRatePerPool)
	case requestInterval > maxRoutedInterval:
		return 0
	default:
		return int(rate / startRatePerPool)
	}
}

// startPeriod uses the routes in the next period if they have at most maxNodeCount nodes.
func (d *directRoutes) startPeriod(maxNodeCount int, now time.Duration) {
	d.isActive = len(d.nearest) > 1 && len(d.nearest) <= maxNodeCount
	if d.isActive && d.nextFetchAt != endOfTime {
		d.nextFetchAt = min(d.nextFetchAt, d.fetchedAt+routeLifetime)
	}
	d.operationCount = 0
	d.periodStartAt = now
}

// mayUseRoutes is false in the simulation, which has no gRPC channels, and for the Clients of a RowWriter.
func (c *Client) mayUseRoutes() bool {
	hasAlternatives := c.config.FollowRedirects || len(c.endpoints) > 1
	return hasAlternatives && c.simulation == nil && !c.endpoints[0].isPinned
}

// fetchRoutes replaces the routes by those of the primary node. It locks the mutex.
func (c *Client) fetchRoutes(maxNodeCount int) {
	ctx, cancel := context.WithTimeout(context.Background(), routeLifetime)
	defer cancel()
	response, err := callUnary[cutlinev1.ListRoutesResponse](
		ctx, c, cutlinev1.Bulk_ListRoutes_FullMethodName, &cutlinev1.ListRoutesRequest{MaxNodeCount: uint32(maxNodeCount)})

	c.mutex.Lock()
	defer c.unlockAndFlush()
	d := &c.directRoutes
	// After a failure the old routes stay. An overloaded node may refuse the call, and forwarding would add to its load.
	if err == nil {
		d.routeTable = c.buildRouteTable(response.Routes)
		d.namesPools = response.NamesPools
	}
	d.fetchedAt = c.getElapsed()
	d.nextFetchAt = d.fetchedAt + unusedRouteLifetime
}

// buildRouteTable takes routes that are ascending and disjoint.
func (c *Client) buildRouteTable(routes []*cutlinev1.KeyRoute) routeTable {
	starts := [][]byte{nil}
	table := routeTable{ranges: make([]rangeRoute, 1)}
	startRange := func(start []byte, route rangeRoute) {
		if last := len(starts) - 1; bytes.Equal(start, starts[last]) {
			table.ranges[last] = route
			return
		}
		starts = append(starts, start)
		table.ranges = append(table.ranges, route)
	}
	c.trimLearnedEndpoints()
	// Ranges with equal nodes share one slice, so that the CPU cache holds them all.
	replicasByAddresses := make(map[string][]*endpoint)
	for _, route := range routes {
		if !c.mayConnectTo(route.Endpoint) {
			continue
		}
		addresses := append([]string{route.Endpoint}, route.OtherEndpoints...)
		joinedAddresses := strings.Join(addresses, ",")
		replicas := replicasByAddresses[joinedAddresses]
		if replicas == nil {
			replicas = c.learnReplicas(&table, addresses)
			replicasByAddresses[joinedAddresses] = replicas
		}
		startRange(route.Start, rangeRoute{replicas: replicas, isRegional: !route.Remote})
		if len(route.End) > 0 {
			startRange(route.End, rangeRoute{})
		}
	}
	table.alternates = slices.DeleteFunc(table.alternates, func(node *endpoint) bool { return slices.Contains(table.nearest, node) })
	table.rangeIndex = sharedRangeIndexes.getIndex(starts)
	return table
}

// learnReplicas returns the endpoints of the permitted addresses, which include the first one, and adds them to table.
func (c *Client) learnReplicas(table *routeTable, addresses []string) (replicas []*endpoint) {
	for _, address := range addresses {
		if c.mayConnectTo(address) {
			replicas = append(replicas, c.learnEndpoint(address))
		}
	}
	if !slices.Contains(table.nearest, replicas[0]) {
		table.nearest = append(table.nearest, replicas[0])
	}
	if len(replicas) > 1 && !slices.Contains(table.alternates, replicas[1]) {
		table.alternates = append(table.alternates, replicas[1])
	}
	return replicas
}
