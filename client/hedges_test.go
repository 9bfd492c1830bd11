package client

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

func TestNoGetWaitsForStalledNode(t *testing.T) {
	m := newRegionModel(t, 2)
	m.runGets(time.Second, 1, 1)
	if counts := m.takeAttemptCounts(); counts[1] != 0 {
		t.Errorf("the standby node has %d attempts without a fault", counts[1])
	}
	m.nodes[0].stalledUntil = m.now + 250*time.Millisecond
	latencies := m.runGets(300*time.Millisecond, 1, 1)
	m.finishCalls()
	if slowest := getQuantile(*latencies, 1); slowest > 4*modelLatency {
		t.Errorf("a get has taken %v during a stall; the usual latency is %v", slowest, modelLatency)
	}
	m.runGets(time.Second, 1, 1)
	m.takeAttemptCounts()
	m.runGets(time.Second, 1, 1)
	if counts := m.takeAttemptCounts(); counts[1] != 0 || m.nodes[0].connection.isClosed {
		t.Errorf("the nodes have %v attempts one second after the stall; expected all on the first connection", counts)
	}
}

func TestHedgesStayWithinTheirBudget(t *testing.T) {
	m := newRegionModel(t, 3)
	m.setRoutes([]int{0}, []int{1})
	// One get in ten is late on every node.
	callCount := 0
	for step := range 20_000 {
		for _, node := range m.nodes {
			node.latency = modelLatency
			if step%10 == 0 {
				node.latency = 10*modelLatency + modelStep
			}
		}
		m.runGets(modelStep, 4, 2)
		callCount += 4
	}
	counts := m.takeAttemptCounts()
	hedgeCount := counts[0] + counts[1] + counts[2] - callCount
	if hedgeCount < callCount/50 || hedgeCount > callCount/20+300 {
		t.Errorf("%d calls had %d hedges; expected about 5%%", callCount, hedgeCount)
	}
}

func TestPauseOfClientCausesNoHedge(t *testing.T) {
	m := newRegionModel(t, 2)
	m.runGets(time.Second, 1, 1)
	// The timers run before the responses of the pause are read.
	m.now += 200 * time.Millisecond
	m.nodes[0].stalledUntil = m.now + 2*modelStep
	m.runGets(100*time.Millisecond, 1, 1)
	if counts := m.takeAttemptCounts(); counts[1] != 0 {
		t.Errorf("the standby node has %d attempts after a pause of the client", counts[1])
	}
}

func TestOutcomeOfHedgedWrite(t *testing.T) {
	const (
		refused = cutlinev1.ErrorCode_ERROR_CODE_PERMISSION_DENIED
		unknown = cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN
	)
	for _, test := range []struct {
		name string
		// The hedge is answered first unless isHedgeLast is set. Each later attempt is refused.
		original, hedge, expected cutlinev1.ErrorCode
		isHedgeLast               bool
	}{
		{"hedge succeeds", refused, success, success, false},
		{"hedge succeeds after a refusal", refused, success, success, true},
		{"original succeeds after a refusal", success, refused, success, false},
		{"both are refused", refused, refused, refused, false},
		{"both are refused, the hedge last", refused, refused, refused, true},
		{"hedge may take effect", refused, unknown, unknown, false},
		{"original may take effect", unknown, refused, unknown, true},
	} {
		m := newRegionModel(t, 2)
		m.runGets(time.Second, 1, 1)
		m.finishCalls()
		m.takeAttemptCounts()
		m.nodes[0].handleOperation = respondInSequence(test.original, refused)
		m.nodes[1].handleOperation = respondInSequence(test.hedge, refused)
		m.nodes[0].stalledUntil = m.now + 60*time.Millisecond
		if test.isHedgeLast {
			m.nodes[1].stalledUntil = m.now + 80*time.Millisecond
		}
		var codes []cutlinev1.ErrorCode
		put := &cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_PUT, Key: []byte("k")}
		m.client.Submit(put, 0, func(result *cutlinev1.Result) { codes = append(codes, result.Error.GetCode()) })
		for range 400 {
			m.runStep()
		}
		if counts := m.takeAttemptCounts(); len(codes) != 1 || codes[0] != test.expected || counts[0] != 1 || counts[1] != 1 {
			t.Errorf("%s: the results are %v after %v attempts; expected %v after one on each node", test.name, codes, counts, test.expected)
		}
	}
}

func TestHedgedCallsUnderRandomFaults(t *testing.T) {
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 0))
		m := newRegionModel(t, 5)
		m.setRoutes([]int{0, 3}, []int{1, 4}, []int{2, 3})
		failures := []cutlinev1.ErrorCode{
			cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE, cutlinev1.ErrorCode_ERROR_CODE_OVERLOADED,
			cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN, cutlinev1.ErrorCode_ERROR_CODE_PERMISSION_DENIED,
		}
		for _, node := range m.nodes {
			node.handleOperation = func(*cutlinev1.Operation) *cutlinev1.Result {
				if index := random.IntN(24); index < len(failures) {
					return newFailure(failures[index])
				}
				return nil
			}
		}
		results := map[string][]cutlinev1.ErrorCode{}
		const stepCount, callsPerStep = 3000, 4
		for step := range stepCount {
			if node := m.nodes[random.IntN(len(m.nodes))]; random.IntN(150) == 0 {
				node.stalledUntil = m.now + time.Duration(random.IntN(500))*time.Millisecond
			}
			for index := range callsPerStep {
				key := fmt.Sprintf("%c%d", index, step)
				put := &cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_PUT, Key: []byte(key)}
				timeout := time.Duration(20+random.IntN(400)) * time.Millisecond
				m.client.Submit(put, timeout, func(result *cutlinev1.Result) { results[key] = append(results[key], result.Error.GetCode()) })
			}
			m.runStep()
		}
		// The stalled nodes execute the rest of their attempts.
		for range 2000 {
			m.runStep()
		}
		for key, codes := range results {
			isRefused := codes[0].IsRefusal() || codes[0] == cutlinev1.ErrorCode_ERROR_CODE_PERMISSION_DENIED
			if len(codes) != 1 || isRefused && m.appliedKeys[key] || codes[0] == success && !m.appliedKeys[key] {
				t.Fatalf("seed %d: the put of %q has the results %v, and is applied: %t", seed, key, codes, m.appliedKeys[key])
			}
		}
		if len(results) != stepCount*callsPerStep {
			t.Errorf("seed %d: %d of %d calls have finished", seed, len(results), stepCount*callsPerStep)
		}
		for index, node := range m.nodes {
			if count := node.connection.inFlight.count; count != 0 {
				t.Errorf("seed %d: connection %d has %d attempts of finished calls", seed, index, count)
			}
		}
	}
}

// The search for late gets holds the mutex, so it must not visit the IDs of the whole period without a standby connection.
func TestSearchForLateGetsSkipsAttemptsWithoutStandby(t *testing.T) {
	m := newRegionModel(t, 1)
	m.runGets(time.Second, 4, 1)
	primary := m.nodes[0].connection
	if count := primary.inFlight.lastID - primary.lateness.checkedID; count > 100 {
		t.Errorf("the first search would visit %d IDs of %d", count, primary.inFlight.lastID)
	}
}
