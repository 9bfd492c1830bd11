package client

import (
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/keyspace"
)

func newReadyNode() *directNode {
	target := new(endpoint)
	target.connection = &connection{endpoint: target, clock: clusterClock{isValid: true}, isSending: true}
	return &directNode{endpoint: target}
}

// newActiveRoutes returns routes in which node i of four has the key {i}, and a fifth node is the standby.
func newActiveRoutes() directRoutes {
	nodes := []*directNode{newReadyNode(), newReadyNode(), newReadyNode(), newReadyNode()}
	rangeIndex := keyspace.NewRangeIndex([][]byte{nil, {1}, {2}, {3}})
	table := routeTable{rangeIndex: rangeIndex, rangeNodes: nodes, nodes: nodes}
	return directRoutes{routeTable: table, isActive: true, standby: newReadyNode()}
}

// modelNode is a queue that takes serviceTime for each operation, and answers modelLatency later.
type modelNode struct {
	serviceTime, busyUntil time.Duration
	answerTimes            []time.Duration
	// sentCount and maxLatency describe the last second of routeModel.runLoad.
	sentCount  int
	maxLatency time.Duration
}

const (
	modelLatency     = 75 * time.Millisecond
	modelRatePerNode = 2000
)

// routeModel offers each node of its routes modelRatePerNode operations per second.
type routeModel struct {
	routes directRoutes
	nodes  map[*directNode]*modelNode
	now    time.Duration
}

func newRouteModel() *routeModel {
	m := &routeModel{routes: newActiveRoutes()}
	m.nodes = map[*directNode]*modelNode{m.routes.standby: {}}
	for _, node := range m.routes.nodes {
		m.nodes[node] = new(modelNode)
	}
	return m
}

func (m *routeModel) runLoad(duration time.Duration) {
	const interval = time.Second / (4 * modelRatePerNode)
	for end := m.now + duration; m.now < end; m.now += interval {
		if m.now%ratePeriod == 0 {
			m.routes.startPeriod(len(m.routes.nodes), m.now)
		}
		for node, queue := range m.nodes {
			if m.now == end-time.Second {
				queue.sentCount = 0
				queue.maxLatency = 0
			}
			for len(queue.answerTimes) > 0 && queue.answerTimes[0] <= m.now.Truncate(maxRequestInterval) {
				queue.answerTimes = queue.answerTimes[1:]
				node.runningCount--
			}
		}
		selected := m.routes.selectNode([]byte{byte(m.now / interval % 4)}, m.now)
		selected.addAttempt()
		queue := m.nodes[selected]
		queue.busyUntil = max(queue.busyUntil, m.now) + queue.serviceTime
		queue.answerTimes = append(queue.answerTimes, queue.busyUntil+modelLatency)
		queue.sentCount++
		queue.maxLatency = max(queue.maxLatency, queue.busyUntil+modelLatency-m.now)
	}
}

func TestSlowNodeGetsOnlyWhatItServesInTime(t *testing.T) {
	m := newRouteModel()
	slow, standby := m.nodes[m.routes.nodes[3]], m.nodes[m.routes.standby]
	m.runLoad(3 * time.Second)
	if standby.sentCount != 0 {
		t.Errorf("%d operations/s have bypassed healthy nodes", standby.sentCount)
	}

	const slowRate = modelRatePerNode / 5
	slow.serviceTime = time.Second / slowRate
	m.runLoad(5 * time.Second)
	if slow.maxLatency > 4*modelLatency || slow.sentCount < slowRate*9/10 {
		t.Errorf("a node that serves %d operations/s got %d, at a latency of %v", slowRate, slow.sentCount, slow.maxLatency)
	}
	if bypassCount := modelRatePerNode - slow.sentCount; standby.sentCount < bypassCount*9/10 {
		t.Errorf("the standby node got %d of %d operations/s that bypassed the slow one", standby.sentCount, bypassCount)
	}

	slow.serviceTime = 0
	m.runLoad(3 * time.Second)
	if slow.sentCount != modelRatePerNode {
		t.Errorf("the recovered node got %d operations/s; expected %d", slow.sentCount, modelRatePerNode)
	}
}

func TestLatePrimaryNodeDoesNotLimitWindowOfRoutes(t *testing.T) {
	c := &Client{directRoutes: newActiveRoutes()}
	c.primary = c.directRoutes.nodes[0].endpoint.connection
	c.standby = c.directRoutes.standby.endpoint.connection
	pending := &call{backlog: &c.backlogs[0], sendBy: time.Minute, expiresAt: time.Minute}
	c.queueAttempt(pending, 0)

	c.updateRouteLoad(maxSendDelay)
	c.checkOverload(maxSendDelay)
	if len(c.primary.queue) != 0 || len(c.standby.queue) != 1 {
		t.Errorf("the late connection has %d calls, and the standby %d", len(c.primary.queue), len(c.standby.queue))
	}
	if isWindowLimited(c) {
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
		return len(owner.getAttempts()) > 0 && c.directRoutes.nodes[0].isUsable(c.getElapsed())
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
	c := &Client{directRoutes: newActiveRoutes(), config: Config{MaxOutstanding: defaultMaxOutstanding}}
	c.timer = c.startTimer(time.Hour, func() {})
	defer c.timer.Stop()
	c.directRoutes.nextFetchAt = endOfTime
	for range 4 * startRatePerNode {
		c.admitCall(&call{backlog: &c.backlogs[0]}, 0)
	}
	c.updateDirectRoutes(ratePeriod)
	if !c.directRoutes.isActive {
		t.Error("the routes have ended, although the rate of submissions is high")
	}
}

func TestPingTimeoutGrowsWhileAllConnectionsAreSlow(t *testing.T) {
	for latency, expected := range map[time.Duration]time.Duration{
		50 * time.Millisecond: pingTimeout, 600 * time.Millisecond: 1200 * time.Millisecond, time.Minute: maxCongestedTimeout,
	} {
		silent, busy := newReadyNode().endpoint.connection, newReadyNode().endpoint.connection
		c := &Client{endpoints: []*endpoint{silent.endpoint, busy.endpoint}, random: processRandom}
		c.getElapsed = func() time.Duration { return silent.pingAge }
		busy.inFlight.count = 100
		busy.recordLatency(latency)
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
