package client

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/network/frames"
)

// recordingTransport describes each request as "operations/response limit".
type recordingTransport struct {
	streamOwner
	mutex    sync.Mutex
	requests []string
	// requestIntervalUs is the request_interval_us of each response.
	requestIntervalUs uint32
}

func (r *recordingTransport) closeTransport() {}

func (r *recordingTransport) startSending() {
	for frame := r.takeFrame(); frame != nil; frame = r.takeFrame() {
		operations, responseLimit, _ := cutlinev1.SplitBatchRequest(nil, frame[frames.HeaderBytes:])
		r.mutex.Lock()
		r.requests = append(r.requests, fmt.Sprintf("%d/%d", len(operations), responseLimit))
		r.mutex.Unlock()
	}
}

// newRecordingTransport returns the only connection of a new Client, after a first response with requestLimit.
func newRecordingTransport(t *testing.T, roundTrip time.Duration, requestLimit uint64) *recordingTransport {
	c := newTestClient(t, Config{Endpoints: []string{"127.0.0.1:1"}})
	opened := &connection{endpoint: c.endpoints[0], cancel: func() {}}
	c.endpoints[0].connection = opened
	r := &recordingTransport{streamOwner: streamOwner{client: c, connection: opened}}
	opened.transport = r
	time.Sleep(roundTrip)
	r.receiveResponse(requestLimit)
	return r
}

func (r *recordingTransport) receiveResponse(requestLimit uint64, resultIDs ...uint64) {
	response := &cutlinev1.BatchResponse{ClusterTime: fakeClusterTime, RequestLimit: requestLimit}
	response.RequestIntervalUs = r.requestIntervalUs
	for _, id := range resultIDs {
		response.Results = append(response.Results, &cutlinev1.Result{Id: id})
	}
	r.client.handleResponse(r.connection, response)
}

func (r *recordingTransport) submitPuts(putCount, valueBytes int) {
	put := &cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_PUT, Key: []byte("key")}
	put.Value = make([]byte, valueBytes)
	for range putCount {
		r.client.Submit(put, 0, func(*cutlinev1.Result) {})
	}
}

// checkRequests compares the requests since its last call, after delay.
func (r *recordingTransport) checkRequests(t *testing.T, delay time.Duration, expected ...string) {
	t.Helper()
	time.Sleep(delay)
	synctest.Wait()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !slices.Equal(r.requests, expected) {
		t.Fatalf("the requests are %q; expected %q", r.requests, expected)
	}
	r.requests = nil
}

func TestWindowIsOpenedByReceipts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRecordingTransport(t, time.Millisecond, 1)
		r.submitPuts(6, 1)
		r.checkRequests(t, 20*time.Millisecond, "1/2")
		r.receiveResponse(2)
		r.checkRequests(t, 0, "5/2")

		// The second response reaches the node's limit, which the client raises without an operation.
		r.receiveResponse(2, 1)
		r.checkRequests(t, 0)
		r.receiveResponse(2, 2)
		r.checkRequests(t, 0, "0/4")

		r.submitPuts(1, frames.FullBatchBytes)
		r.checkRequests(t, 0, "1/4")
	})
}

func TestIntervalReplacesWindowForOlderOrDistantNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		older := newRecordingTransport(t, time.Millisecond, 0)
		distant := newRecordingTransport(t, 2*maxWindowRoundTrip, 1)
		byInterval := map[time.Duration]*recordingTransport{minSendInterval: older, maxSendInterval: distant}
		for interval, r := range byInterval {
			r.submitPuts(6, 1)
			r.checkRequests(t, interval-1, "1/0")
			r.checkRequests(t, 1, "5/0")
		}
	})
}

func TestAttemptTableMatchesMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var table attemptTable
	expected := map[uint64]*call{}
	var lastID uint64
	for range 20000 {
		added := new(call)
		table.addCall(added)
		if added.operation.Id <= lastID {
			t.Fatalf("ID %d follows ID %d", added.operation.Id, lastID)
		}
		lastID = added.operation.Id
		expected[lastID] = added
		for range 4 {
			id := lastID - random.Uint64N(min(lastID, 100))
			if found := table.findCall(id); found != expected[id] {
				t.Fatalf("ID %d finds %p; expected %p", id, found, expected[id])
			} else if found != nil {
				table.removeCall(found)
				delete(expected, id)
			}
		}
	}
	if count := len(slices.Collect(table.iterateCalls())); count != len(expected) || table.count != count {
		t.Fatalf("the table counts %d calls and iterates over %d; expected %d", table.count, count, len(expected))
	}
}

func TestRequestedIntervalSpacesRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRecordingTransport(t, time.Millisecond, 100)
		r.requestIntervalUs = 3000
		r.submitPuts(1, 0)
		r.checkRequests(t, 0, "1/2")
		r.receiveResponse(100, 1)
		r.submitPuts(3, 0)
		r.checkRequests(t, 3*time.Millisecond-1)
		r.checkRequests(t, 1, "3/3")
		r.submitPuts(1, frames.FullBatchBytes)
		r.checkRequests(t, 0, "1/3")
		r.requestIntervalUs = 0
		r.receiveResponse(100)
		r.submitPuts(1, 0)
		r.checkRequests(t, 0, "1/3")
	})
}

func TestSequentialCallerIgnoresRequestedInterval(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRecordingTransport(t, time.Millisecond, 100)
		r.requestIntervalUs = 1000
		for index := range uint64(2 * minSequentialCount) {
			var delay time.Duration
			if index < minSequentialCount {
				delay = time.Millisecond
			}
			r.submitPuts(1, 0)
			r.checkRequests(t, delay, fmt.Sprintf("1/%d", index+responseWindow))
			r.receiveResponse(100, index+1)
		}
		// The second operation in flight ends the exemption.
		r.submitPuts(4, 0)
		r.checkRequests(t, time.Millisecond, "1/18", "1/18", "2/18")
	})
}

// newSpacedModel returns a model whose busy client has followed the longest interval.
func newSpacedModel(t *testing.T) *regionModel {
	m := newRegionModel(t, 1)
	m.nodes[0].requestInterval = maxRequestInterval
	m.runGets(time.Second, 1, 1)
	sentCount := m.client.primary.window.sentCount
	m.runGets(8*maxRequestInterval, 1, 1)
	if count := m.client.primary.window.sentCount - sentCount; count > 8 {
		t.Fatalf("a busy client has sent %d requests in 8 intervals", count)
	}
	return m
}

// measureGet runs the model until one get with timeout has succeeded.
func (m *regionModel) measureGet(timeout time.Duration) time.Duration {
	startTime, isFinished := m.now, false
	m.client.Submit(&cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_GET, Key: []byte("k")}, timeout, func(result *cutlinev1.Result) {
		isFinished = true
		if result.Error != nil {
			m.t.Errorf("a get with a timeout of %v has failed: %v", timeout, result.Error)
		}
	})
	for !isFinished {
		m.runStep()
	}
	return m.now - startTime
}

func TestLongIntervalDoesNotExpireCall(t *testing.T) {
	m := newSpacedModel(t)
	m.finishCalls()
	// These calls set the timer for the whole interval.
	m.runGets(2*modelStep, 1, 1)
	m.measureGet(60 * time.Millisecond)
}

func TestLongIntervalSparesCallerWithoutBatches(t *testing.T) {
	m := newSpacedModel(t)
	m.finishCalls()
	m.measureGet(0)
	if latency := m.measureGet(0); latency > modelLatency+20*time.Millisecond {
		t.Errorf("the second get in a row has taken %v; the node takes %v", latency, modelLatency)
	}
}
