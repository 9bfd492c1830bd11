package client

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/network/frames"
)

const (
	modelStep    = 500 * time.Microsecond
	modelLatency = 10 * time.Millisecond
)

// modelNode is a queue that takes serviceTime for each operation, and answers latency later.
type modelNode struct {
	connection           *connection
	latency, serviceTime time.Duration
	// The node neither executes nor answers before stalledUntil.
	stalledUntil, busyUntil time.Duration
	// handleOperation may be nil, or return nil, to leave the result to the model.
	handleOperation func(*cutlinev1.Operation) *cutlinev1.Result
	received        []modelAttempt
	attemptCount    int
	// The answer to a ping takes pingLatency, and is due at pingDueAt.
	isPinged               bool
	pingLatency, pingDueAt time.Duration
	pingCount              int
	requestInterval        time.Duration
}

type modelAttempt struct {
	operation *cutlinev1.Operation
	dueAt     time.Duration
}

type idleTransport struct{}

func (idleTransport) startSending()   {}
func (idleTransport) closeTransport() {}

type idleTimer struct{}

func (idleTimer) Reset(time.Duration) {}
func (idleTimer) Stop()               {}

// regionModel runs a Client against modelNodes in virtual time, on one goroutine.
type regionModel struct {
	t      *testing.T
	client *Client
	nodes  []*modelNode
	now    time.Duration
	// appliedKeys holds the keys of the executed writes, and requestIDs their request IDs.
	appliedKeys map[string]bool
	requestIDs  map[string]string
}

func newRegionModel(t *testing.T, nodeCount int) *regionModel {
	m := &regionModel{t: t, now: time.Second, appliedKeys: map[string]bool{}, requestIDs: map[string]string{}}
	var config Config
	for index := range nodeCount {
		config.Endpoints = append(config.Endpoints, fmt.Sprintf("127.0.0.1:%d", index+1))
	}
	c, err := New(config)
	if err != nil {
		t.Fatal(err)
	}
	m.client = c
	c.getElapsed = func() time.Duration { return m.now }
	c.random = rand.New(rand.NewPCG(1, 1))
	c.timer, c.timerAt, c.lastTickAt = idleTimer{}, m.now, m.now
	c.directRoutes.nextFetchAt = endOfTime
	for _, target := range c.endpoints {
		target.reconnectAt, target.requiredUntil = endOfTime, endOfTime
		target.connection = &connection{endpoint: target, transport: idleTransport{}, cancel: func() {}, openedAt: m.now - modelLatency}
		target.connection.silenceFailure = newUnavailable("no response")
		target.connection.intervalTimer.restartTimer = func(time.Duration) {}
		target.connection.lateness.timer.restartTimer = func(time.Duration) {}
		m.nodes = append(m.nodes, &modelNode{connection: target.connection, latency: modelLatency})
	}
	for _, node := range m.nodes {
		c.handleResponse(node.connection, &cutlinev1.BatchResponse{ClusterTime: fakeClusterTime})
	}
	return m
}

// setRoutes gives the keys that start with byte i to the nodes with the indexes in replicas[i].
func (m *regionModel) setRoutes(replicas ...[]int) {
	var routes []*cutlinev1.KeyRoute
	for index, nodes := range replicas {
		route := &cutlinev1.KeyRoute{Start: []byte{byte(index)}, End: []byte{byte(index + 1)}, Endpoint: m.client.config.Endpoints[nodes[0]]}
		for _, node := range nodes[1:] {
			route.OtherEndpoints = append(route.OtherEndpoints, m.client.config.Endpoints[node])
		}
		routes = append(routes, route)
	}
	m.client.directRoutes.routeTable = m.client.buildRouteTable(routes)
}

// runStep advances the time by modelStep.
func (m *regionModel) runStep() {
	m.now += modelStep
	c := m.client
	for _, node := range m.nodes {
		m.answerRequests(node)
	}
	for _, node := range m.nodes {
		m.runTimer(node.connection, &node.connection.intervalTimer, (*Client).requestSend)
		m.runTimer(node.connection, &node.connection.lateness.timer, (*Client).checkLateness)
	}
	if m.now >= c.timerAt {
		for _, target := range c.endpoints {
			target.reconnectAt, target.requiredUntil = endOfTime, endOfTime
		}
		c.handleTimer()
	}
	for _, node := range m.nodes {
		m.receiveRequests(node)
	}
}

func (m *regionModel) runTimer(carrier *connection, target *connectionTimer, task func(*Client, *connection, time.Duration)) {
	if target.isSet && target.dueAt <= m.now {
		m.client.mutex.Lock()
		defer m.client.unlockAndFlush()
		target.isSet = false
		task(m.client, carrier, m.now)
	}
}

func (m *regionModel) receiveRequests(node *modelNode) {
	for node.connection.isSending {
		frame := m.client.takeFrame(node.connection)
		if frame == nil {
			return
		}
		request := new(cutlinev1.BatchRequest)
		if err := request.UnmarshalVT(frame[frames.HeaderBytes:]); err != nil {
			m.t.Fatal(err)
		}
		if len(request.Operations) == 0 {
			node.isPinged = true
			node.pingDueAt = m.now + node.pingLatency
			node.pingCount++
		}
		for _, operation := range request.Operations {
			node.attemptCount++
			node.busyUntil = max(node.busyUntil, m.now) + node.serviceTime
			node.received = append(node.received, modelAttempt{operation, node.busyUntil + node.latency})
		}
	}
}

func (m *regionModel) answerRequests(node *modelNode) {
	if m.now < node.stalledUntil {
		return
	}
	response := &cutlinev1.BatchResponse{ClusterTime: fakeClusterTime, RequestIntervalUs: uint32(node.requestInterval.Microseconds())}
	node.received = slices.DeleteFunc(node.received, func(attempt modelAttempt) bool {
		if attempt.dueAt <= m.now {
			response.Results = append(response.Results, m.executeOperation(node, attempt.operation))
		}
		return attempt.dueAt <= m.now
	})
	if len(response.Results) > 0 || node.isPinged && node.pingDueAt <= m.now {
		node.isPinged = false
		m.client.handleResponse(node.connection, response)
	}
}

func (m *regionModel) executeOperation(node *modelNode, operation *cutlinev1.Operation) (result *cutlinev1.Result) {
	if node.handleOperation != nil {
		result = node.handleOperation(operation)
	}
	if result == nil {
		result = &cutlinev1.Result{Revision: 1}
	}
	if key := string(operation.Key); operation.Type.IsWrite() {
		if known, isKnown := m.requestIDs[key]; isKnown && known != string(operation.RequestId) {
			m.t.Errorf("the attempts of the write of %q have different request IDs", key)
		}
		m.requestIDs[key] = string(operation.RequestId)
		isApplied := result.Error == nil || result.Error.Code == cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN
		m.appliedKeys[key] = m.appliedKeys[key] || isApplied
	}
	result.Id = operation.Id
	return result
}

// runGets submits countPerStep gets in each step, whose keys rotate over keyCount first bytes. The latencies of the
// finished ones are in the result, which grows until all have finished.
func (m *regionModel) runGets(duration time.Duration, countPerStep, keyCount int) *[]time.Duration {
	latencies := new([]time.Duration)
	for index, end := 0, m.now+duration; m.now < end; m.runStep() {
		for range countPerStep {
			index++
			startTime := m.now
			get := &cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_GET, Key: []byte{byte(index % keyCount), 'k'}}
			m.client.Submit(get, 0, func(result *cutlinev1.Result) {
				if result.Error != nil {
					m.t.Errorf("a get has failed: %v", result.Error)
				}
				*latencies = append(*latencies, m.now-startTime)
			})
		}
	}
	return latencies
}

func (m *regionModel) finishCalls() {
	for m.client.outstandingCount > 0 {
		m.runStep()
	}
}

// takeAttemptCounts returns the attempts that each node has received since the last call.
func (m *regionModel) takeAttemptCounts() (counts []int) {
	for _, node := range m.nodes {
		counts = append(counts, node.attemptCount)
		node.attemptCount = 0
	}
	return counts
}

func getQuantile(latencies []time.Duration, fraction float64) time.Duration {
	return slices.Sorted(slices.Values(latencies))[int(fraction*float64(len(latencies)-1))]
}
