package client

import (
	"slices"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// newRoutedModel returns a model in which each of the nodes 0, 2, 3 and 4 has the keys of one first byte. Node 1 is the standby.
func newRoutedModel(t *testing.T) *regionModel {
	m := newRegionModel(t, 5)
	m.setRoutes([]int{0}, []int{2}, []int{3}, []int{4})
	return m
}

func TestSlowNodeGetsOnlyWhatItServesInTime(t *testing.T) {
	const latency, ratePerNode = 75 * time.Millisecond, 2000
	m := newRoutedModel(t)
	for _, node := range m.nodes {
		node.latency, node.connection.roundTrip = latency, latency
	}
	runLoad := func(duration time.Duration) (latencies *[]time.Duration, counts []int) {
		m.runGets(duration, 4, 4)
		m.takeAttemptCounts()
		return m.runGets(4*time.Second, 4, 4), m.takeAttemptCounts()
	}
	if _, counts := runLoad(3 * time.Second); counts[1] != 0 {
		t.Errorf("%d operations have bypassed healthy nodes", counts[1])
	}

	const slowRate = ratePerNode / 5
	m.nodes[4].serviceTime = time.Second / slowRate
	latencies, counts := runLoad(4 * time.Second)
	if slowest := getQuantile(*latencies, 1); slowest > 4*latency || counts[4] < 4*slowRate*2/5 {
		t.Errorf("a node that serves %d operations/s got %d in 4 s, and a get took %v", slowRate, counts[4], slowest)
	}
	if bypassCount := 4*ratePerNode - counts[4]; counts[1] < bypassCount*9/10 {
		t.Errorf("the standby node got %d of %d operations that bypassed the slow one", counts[1], bypassCount)
	}

	m.nodes[4].serviceTime = 0
	if _, counts := runLoad(3 * time.Second); counts[1] != 0 {
		t.Errorf("%d operations have bypassed the recovered node", counts[1])
	}
}

func TestNodeWithRecurringStallsIsBypassed(t *testing.T) {
	m := newRegionModel(t, 2)
	m.runGets(time.Second, 1, 1)
	var latencies []*[]time.Duration
	for range 50 {
		m.nodes[0].stalledUntil = m.now + 50*time.Millisecond
		latencies = append(latencies, m.runGets(200*time.Millisecond, 1, 1))
	}
	var all []time.Duration
	for _, period := range latencies[10:] {
		all = append(all, *period...)
	}
	if slow := getQuantile(all, 0.97); slow > modelLatency*3/2 {
		t.Errorf("the 97th percentile is %v; the usual latency is %v", slow, modelLatency)
	}
}

func TestNoNodeIsBypassedWhenAllAreSlow(t *testing.T) {
	m := newRoutedModel(t)
	m.runGets(2*time.Second, 4, 4)
	for _, node := range m.nodes {
		node.latency = 10 * modelLatency
	}
	m.runGets(3*time.Second, 4, 4)
	m.takeAttemptCounts()
	m.runGets(time.Second, 4, 4)
	if counts := m.takeAttemptCounts(); counts[1] != 0 || slices.Min(counts[2:]) < 1990 {
		t.Errorf("the nodes have %v attempts; expected 2,000 for each route", counts)
	}
}

func TestFastClientBypassesToAnotherReplica(t *testing.T) {
	m := newRegionModel(t, 5)
	m.setRoutes([]int{0, 3}, []int{2, 4})
	m.runGets(2*time.Second, 8, 2)
	m.takeAttemptCounts()
	m.nodes[2].stalledUntil = m.now + 200*time.Millisecond
	m.runGets(200*time.Millisecond, 8, 2)
	if counts := m.takeAttemptCounts(); counts[1] != 0 || counts[4] < 1600 {
		t.Errorf("the nodes have %v attempts; expected all 1,600 of the stalled node on its other replica", counts)
	}
}

func TestNoBypassLeavesTheRegion(t *testing.T) {
	m := newRegionModel(t, 2)
	m.nodes[1].connection.region = "other"
	m.runGets(time.Second, 1, 1)
	m.nodes[0].stalledUntil = m.now + 200*time.Millisecond
	m.runGets(300*time.Millisecond, 1, 1)
	if counts := m.takeAttemptCounts(); counts[1] != 0 {
		t.Errorf("a node of another region has %d attempts", counts[1])
	}
}

func TestLatePrimaryNodeDoesNotLimitWindowOfRoutes(t *testing.T) {
	m := newRoutedModel(t)
	m.runGets(time.Second, 4, 4)
	// The node reads no further request.
	m.client.primary.window.requestLimit = 1
	m.nodes[0].stalledUntil = endOfTime
	m.runGets(maxSendDelay+busyTickInterval, 4, 4)
	if count := len(m.nodes[0].connection.queue); count != 0 {
		t.Errorf("the late connection has %d calls", count)
	}
	if isWindowLimited(m.client) {
		t.Error("one late connection has limited the window")
	}
}

func isWindowLimited(c *Client) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	window := c.backlogs[0].window
	window.AddUsedBytes(1 << 30)
	return !window.CheckSpace(0)
}

func TestRoutedOperationPassesTwoOverloadedNodes(t *testing.T) {
	refuseOperation := func(operation *cutlinev1.Operation) *cutlinev1.Result {
		if string(operation.Key) == "d" {
			return &cutlinev1.Result{Revision: 2}
		}
		refusal := newFailure(cutlinev1.ErrorCode_ERROR_CODE_OVERLOADED)
		refusal.Error.NodeWide = true
		return refusal
	}
	healthy := startNode(t, new(fakeNode))
	owner := startNode(t, &fakeNode{handleOperation: refuseOperation})
	primary := startNode(t, &fakeNode{handleOperation: refuseOperation, routes: []*cutlinev1.KeyRoute{
		{End: []byte("d"), Endpoint: healthy.address}, {Start: []byte("d"), Endpoint: owner.address},
	}})
	c := connectClient(t, primary, healthy, owner)
	waitUntil(t, func() bool {
		waitUntilRouted(t, c, "d", 2)
		c.mutex.Lock()
		defer c.mutex.Unlock()
		return len(owner.getAttempts()) > 0 && c.directRoutes.nearest[0].isHealthy(c.getElapsed())
	})
	addFastPeriod(c)
	if index := findServingNode(t, c, "refused"); index != 1 {
		t.Errorf("node %d has answered; expected the healthy one", index)
	}
	if isWindowLimited(c) {
		t.Error("the window is limited, although a node has spare capacity")
	}
}

func TestCallsThatWaitInClientKeepRoutesActive(t *testing.T) {
	c := &Client{config: Config{MaxOutstanding: defaultMaxOutstanding}, timer: idleTimer{}}
	c.directRoutes = directRoutes{routeTable: routeTable{nearest: []*endpoint{{}, {}, {}, {}}}, isActive: true, nextFetchAt: endOfTime}
	for range 4 * startRatePerNode {
		c.admitCall(&call{backlog: &c.backlogs[0]}, 0)
	}
	c.updateDirectRoutes(ratePeriod)
	if !c.directRoutes.isActive {
		t.Error("the routes have ended, although the rate of submissions is high")
	}
}

func newReadyConnection() *connection {
	target := new(endpoint)
	target.connection = &connection{endpoint: target, clock: clusterClock{isValid: true}, isSending: true}
	return target.connection
}

func TestPingTimeoutGrowsWhileAllConnectionsAreSlow(t *testing.T) {
	for latency, expected := range map[time.Duration]time.Duration{
		50 * time.Millisecond: pingTimeout, 600 * time.Millisecond: 3600 * time.Millisecond, time.Minute: maxCongestedTimeout,
	} {
		silent, busy := newReadyConnection(), newReadyConnection()
		c := &Client{endpoints: []*endpoint{silent.endpoint, busy.endpoint}, random: processRandom}
		c.getElapsed = func() time.Duration { return silent.pingAge }
		c.outstandingCount = 100
		c.baseline.RecordResponse(&busy.lateness.score, latency, true, 0)
		silent.hasResponded = true
		silent.isPinged = true
		silent.cancel = func() {}
		for !silent.isClosed {
			c.checkLiveness(silent, busyTickInterval, silent.pingAge)
		}
		if silent.pingAge != expected {
			t.Errorf("beside a latency of %v, the timeout is %v; expected %v", latency, silent.pingAge, expected)
		}
	}
}

// The latency of all nodes rises to seconds, as when the machine of the client loses most of its CPU time.
func TestOverloadedClientKeepsItsConnections(t *testing.T) {
	m := newRoutedModel(t)
	m.runGets(time.Second, 4, 4)
	for latency := modelLatency; latency < time.Second; latency += latency / 2 {
		for _, node := range m.nodes {
			node.latency = latency
		}
		m.runGets(300*time.Millisecond, 4, 4)
	}
	m.nodes[2].stalledUntil = m.now + 2500*time.Millisecond
	m.runGets(3*time.Second, 4, 4)
	if m.nodes[2].connection.isClosed {
		t.Error("the client has closed a connection whose silence was three times the latency of the others")
	}
}

func TestStandbyOfAnotherRegionGetsOnlyIdlePings(t *testing.T) {
	m := newRegionModel(t, 2)
	standby := m.nodes[1]
	standby.connection.region = "other"
	standby.pingLatency = 80 * time.Millisecond
	m.runGets(time.Second, 1, 1)
	// The client probes the standby node while the primary one is silent.
	for range 3 {
		m.nodes[0].stalledUntil = m.now + 300*time.Millisecond
		m.runGets(400*time.Millisecond, 1, 1)
	}
	m.runGets(5*time.Second, 1, 1)
	standby.pingCount = 0
	const duration = 9 * time.Second
	m.runGets(duration, 1, 1)
	if expected := int(duration / idlePingInterval); standby.pingCount > expected {
		t.Errorf("the standby node has %d pings in %v; expected at most %d", standby.pingCount, duration, expected)
	}
}

func TestHotNodeIsNotBypassed(t *testing.T) {
	m := newRoutedModel(t)
	runLoad := func() []int {
		for range 2000 {
			for _, firstByte := range []byte{0, 0, 0, 0, 0, 0, 0, 0, 0, 1} {
				get := &cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_GET, Key: []byte{firstByte}}
				m.client.Submit(get, 0, func(*cutlinev1.Result) {})
			}
			m.runStep()
		}
		return m.takeAttemptCounts()
	}
	runLoad()
	if counts := runLoad(); counts[1] != 0 || counts[0] < 17_900 || counts[2] < 1990 {
		t.Errorf("the nodes have %v attempts; expected 18,000 on node 0, 2,000 on node 2, and none on the standby node", counts)
	}
}
