package client

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/flow"
)

func (f *fakeNode) ListRoutes(context.Context, *cutlinev1.ListRoutesRequest) (*cutlinev1.ListRoutesResponse, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return &cutlinev1.ListRoutesResponse{Routes: f.routes}, nil
}

// startRoutedNodes returns three nodes that answer with their index as the revision. The first two have the keys in
// ["a", "b") and ["b", "c"), and the last one those from "d" on.
func startRoutedNodes(t *testing.T, last *fakeNode) []*fakeNode {
	nodes := []*fakeNode{{}, {}, last}
	for index, node := range nodes {
		if node.handleOperation == nil {
			node.handleOperation = func(*cutlinev1.Operation) *cutlinev1.Result {
				return &cutlinev1.Result{Revision: int64(index)}
			}
		}
		startNode(t, node)
	}
	nodes[0].mutex.Lock()
	defer nodes[0].mutex.Unlock()
	nodes[0].routes = []*cutlinev1.KeyRoute{
		{Start: []byte("a"), End: []byte("b"), Endpoint: nodes[0].address},
		{Start: []byte("b"), End: []byte("c"), Endpoint: nodes[1].address},
		{Start: []byte("d"), Endpoint: last.address},
	}
	return nodes
}

// addFastPeriod makes the current period of c count as fast, whatever the speed of the machine.
func addFastPeriod(c *Client) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.directRoutes.operationCount += 1000 * startRatePerNode
}

// findServingNode returns the index of the node of startRoutedNodes that answers a get of key.
func findServingNode(t *testing.T, c *Client, key string) int64 {
	t.Helper()
	results := make(chan *cutlinev1.Result, 1)
	get := &cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_GET, Key: []byte(key)}
	c.Submit(get, 0, func(result *cutlinev1.Result) { results <- result })
	result := <-results
	if result.Error != nil {
		t.Fatalf("get %q: %v", key, result.Error)
	}
	return result.Revision
}

func waitUntilRouted(t *testing.T, c *Client, key string, expectedIndex int64) {
	t.Helper()
	waitUntil(t, func() bool {
		addFastPeriod(c)
		return findServingNode(t, c, key) == expectedIndex
	})
}

func TestOnlyFastClientUsesRoutes(t *testing.T) {
	c := connectClient(t, startRoutedNodes(t, new(fakeNode))...)
	if index := findServingNode(t, c, "d"); index != 0 {
		t.Fatalf("node %d has answered a new client", index)
	}
	waitUntilRouted(t, c, "d", 2)
	for key, expected := range map[string]int64{"0": 0, "a": 0, "b": 1, "bz": 1, "c": 0, "zzz": 2} {
		addFastPeriod(c)
		if index := findServingNode(t, c, key); index != expected {
			t.Errorf("node %d has answered for %q; expected node %d", index, key, expected)
		}
	}
	// waitUntil makes at most 1,000 calls a second.
	waitUntil(t, func() bool { return findServingNode(t, c, "d") == 0 })
}

func TestRoutedOperationsLeaveUnhealthyNode(t *testing.T) {
	for name, injectFault := range map[string]func(*fakeNode){
		"stopped":  (*fakeNode).stopServer,
		"silent":   func(node *fakeNode) { node.isSilent.Store(true) },
		"slow":     func(node *fakeNode) { node.isSlow.Store(true) },
		"draining": func(node *fakeNode) { node.isDraining.Store(true) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			nodes := startRoutedNodes(t, new(fakeNode))
			c := connectClient(t, nodes...)
			waitUntilRouted(t, c, "d", 2)
			injectFault(nodes[2])
			waitUntilRouted(t, c, "d", 0)
			waitUntilRouted(t, c, "b", 1)
		})
	}
}

func TestRoutesToOtherAddressesNeedFollowRedirects(t *testing.T) {
	nodes := startRoutedNodes(t, new(fakeNode))
	c := connectClient(t, nodes[:2]...)
	waitUntilRouted(t, c, "b", 1)
	c.mutex.Lock()
	isLearned := slices.ContainsFunc(c.endpoints, func(known *endpoint) bool { return known.address == nodes[2].address })
	c.mutex.Unlock()
	if isLearned {
		t.Error("a client without FollowRedirects has added an endpoint")
	}
	waitUntilRouted(t, connectConfiguredClient(t, Config{FollowRedirects: true}, nodes[0]), "d", 2)
}

func TestRouteToAnotherClusterGetsNoOperation(t *testing.T) {
	nodes := startRoutedNodes(t, &fakeNode{clusterID: "other"})
	c := connectClient(t, nodes...)
	waitUntil(t, func() bool {
		waitUntilRouted(t, c, "d", 0)
		c.mutex.Lock()
		defer c.mutex.Unlock()
		return c.endpoints[2].disconnectCount > 1
	})
	if attempts := nodes[2].getAttempts(); len(attempts) > 0 {
		t.Errorf("the node of another cluster has received %v", attempts)
	}
}

func TestRoutedWriteKeepsItsRequestIDOnThePrimaryNode(t *testing.T) {
	var lostWrite atomic.Pointer[cutlinev1.Operation]
	nodes := startRoutedNodes(t, &fakeNode{handleOperation: func(operation *cutlinev1.Operation) *cutlinev1.Result {
		if !operation.Type.IsWrite() {
			return &cutlinev1.Result{Revision: 2}
		}
		lostWrite.Store(operation)
		return newFailure(cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN)
	}})
	c := connectClient(t, nodes...)
	waitUntilRouted(t, c, "d", 2)
	if _, err := c.Put(t.Context(), "d", nil); err != nil {
		t.Fatal(err)
	}
	attempts := nodes[0].getAttempts()
	first, second := lostWrite.Load(), attempts[len(attempts)-1]
	if first == nil || !slices.Equal(first.RequestId, second.RequestId) || first.Deadline != second.Deadline {
		t.Errorf("the attempts are {%v} and {%v}; expected one request ID and deadline", first, second)
	}
}

func TestRequestIntervalLowersRateForRoutes(t *testing.T) {
	routes := directRoutes{routeTable: routeTable{nearest: make([]*endpoint, 4)}}
	for _, step := range []struct {
		rate            float64
		requestInterval time.Duration
		isActive        bool
	}{
		{5000, 0, false},
		{5000, 4 * time.Millisecond, false},
		{5000, 8 * time.Millisecond, true},
		{5000, 2 * time.Millisecond, true},
		{5000, time.Millisecond, false},
		{400, 16 * time.Millisecond, false},
		{600, 100 * time.Millisecond, false},
		{8000, 0, true},
		{6000, 0, true},
	} {
		routes.startPeriod(routes.getMaxNodeCount(step.rate, step.requestInterval), 0)
		if routes.isActive != step.isActive {
			t.Errorf("isActive is %t after %+v", routes.isActive, step)
		}
	}
}

func TestRoutesOfPoolsNeedLowerRate(t *testing.T) {
	for _, namesPools := range []bool{false, true} {
		c := &Client{endpoints: []*endpoint{{}}, primary: new(connection)}
		c.directRoutes = directRoutes{routeTable: routeTable{namesPools: namesPools}, nextFetchAt: endOfTime}
		for range 13 {
			c.directRoutes.nearest = append(c.directRoutes.nearest, new(endpoint))
		}
		for index, step := range []struct {
			rate            int
			requestInterval time.Duration
			isActive        bool
		}{
			{3000, 0, false},
			{4000, 40 * time.Millisecond, false},
			{4000, 0, true},
			{2000, 40 * time.Millisecond, true},
			{1900, 0, false},
		} {
			c.directRoutes.operationCount = step.rate
			c.primary.window = window{requestInterval: step.requestInterval, intervalLimit: time.Second}
			c.updateDirectRoutes(time.Duration(index+1) * time.Second)
			if c.directRoutes.isActive != (step.isActive && namesPools) {
				t.Errorf("isActive is %t after %+v, with namesPools %t", c.directRoutes.isActive, step, namesPools)
			}
		}
	}
}

func TestRequestsToPoolsAreSpacedByLatency(t *testing.T) {
	const latency, interval = 100 * time.Millisecond, 40 * time.Millisecond
	for _, namesPools := range []bool{false, true} {
		c := &Client{directRoutes: directRoutes{isActive: true, routeTable: routeTable{namesPools: namesPools}}}
		c.baseline.RecordResponse(new(flow.PeerScore), latency, false, 0)
		carrier := &connection{queue: []*call{{}}, window: window{intervalLimit: time.Second}}
		carrier.intervalTimer.isSet = true
		if isDue := c.checkSendDue(carrier, interval-1); isDue == namesPools || !c.checkSendDue(carrier, interval) {
			t.Errorf("with namesPools %t, isDue is %t just before %v; expected a delay only for pools, until then", namesPools, isDue, interval)
		}
	}
}

func TestRouteOfRemoteRangeIsNotRegional(t *testing.T) {
	c := &Client{config: Config{FollowRedirects: true}}
	c.directRoutes = directRoutes{isActive: true, routeTable: c.buildRouteTable([]*cutlinev1.KeyRoute{
		{End: []byte("b"), Endpoint: "first"}, {Start: []byte("b"), Endpoint: "second", Remote: true},
	})}
	for key, expected := range map[string]bool{"a": true, "b": false} {
		if route := c.directRoutes.findRoute([]byte(key)); len(route.replicas) != 1 || route.isRegional != expected {
			t.Errorf("the route of %q is %+v; expected one node, and isRegional %t", key, route, expected)
		}
	}
}

func TestScansOfFastClientUseRoutes(t *testing.T) {
	var isRefusing atomic.Bool
	nodes := startRoutedNodes(t, new(fakeNode))
	for index, node := range nodes {
		node.handleScan = func(_ *cutlinev1.ScanRequest, stream grpc.ServerStreamingServer[cutlinev1.ScanResponse]) error {
			if index == 2 && isRefusing.Load() {
				return newUnavailable("the node has no cut")
			}
			return stream.Send(&cutlinev1.ScanResponse{Rows: []*cutlinev1.Row{{Key: []byte("d"), Revision: int64(index)}}})
		}
	}
	c := connectClient(t, nodes...)
	findScanningNode := func() (index int64) {
		addFastPeriod(c)
		err := c.ScanBorrowing(t.Context(), Prefix("d"), AtCut(1), func(row *cutlinev1.Row) bool {
			index = row.Revision
			return true
		})
		if err != nil {
			t.Fatal(err)
		}
		return index
	}
	waitUntil(t, func() bool { return findScanningNode() == 2 })
	isRefusing.Store(true)
	if index := findScanningNode(); index != 0 {
		t.Errorf("node %d has answered the retry, expected the primary node", index)
	}
}
