package simulation

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/node"
)

// Traffic sends the requests that arrive within batchInterval as one batch per gateway.
const batchInterval = 500 * time.Microsecond

// TrafficConfig describes uniform gets and puts. Zero values select the defaults in parentheses.
type TrafficConfig struct {
	// Rate is the number of Poisson arrivals per second, which do not wait for results (open loop).
	Rate float64
	// InFlightCount requests are kept outstanding besides (closed loop), which measures capacity.
	InFlightCount int
	ReadFraction  float64
	ValueBytes    int              // (128); at least 8
	KeysPerCell   int              // (16)
	Timeout       time.Duration    // (10 s, as in the client)
	Cells         []directory.Cell // (the initial cells)
	Gateways      []*Node          // (all nodes)
}

// Traffic is a load whose goodput and latency are measured. It makes one attempt per request. The
// links of its clients are unlimited, and a batch costs its gateway one task.
//
// Its requests are too many for the History, so Finish does not apply to its cluster. It checks
// each get itself: the row must come from a put that was not refused, and be at least as new as
// every row that was acknowledged or read before the get was sent.
type Traffic struct {
	cluster *Cluster
	config  TrafficConfig
	random  *rand.Rand
	keys    []trafficKey
	// requests is ordered by sentAt. The value of a put starts with its index.
	requests []*trafficRequest
	// valueTemplate is incompressible.
	valueTemplate []byte
	nextArrivalAt time.Duration
	pendingCount  int
	isStopped     bool
}

type trafficKey struct {
	name []byte
	cell directory.GroupID
	// revision is the highest that a client has seen.
	revision int64
}

type trafficRequest struct {
	key                *trafficKey
	sentAt, finishedAt time.Duration
	// minRevision is the revision of key at sentAt.
	minRevision int64
	isWrite     bool
	// isObserved is set once a get has returned the value of this put.
	isObserved bool
	failure    *cutlinev1.Error
}

func (r *trafficRequest) isRefused() bool { return r.failure != nil && r.failure.Code.IsRefusal() }

// StartTraffic starts a load on keys of its own.
func (c *Cluster) StartTraffic(config TrafficConfig) *Traffic {
	config.KeysPerCell = cmp.Or(config.KeysPerCell, 16)
	config.Timeout = cmp.Or(config.Timeout, 10*time.Second)
	if config.Cells == nil {
		config.Cells = c.Initial.Cells
	}
	if config.Gateways == nil {
		config.Gateways = c.Nodes
	}
	t := &Traffic{cluster: c, config: config, random: c.Scheduler.NewRandom()}
	t.valueTemplate = make([]byte, cmp.Or(config.ValueBytes, 128))
	for index := range t.valueTemplate {
		t.valueTemplate[index] = byte(t.random.Uint32())
	}
	trafficID := t.random.Uint32()
	for _, cell := range config.Cells {
		for index := range config.KeysPerCell {
			name := fmt.Appendf(nil, "%straffic-%08x/%05d", GetKeyPrefix(cell), trafficID, index)
			t.keys = append(t.keys, trafficKey{name: name, cell: cell.ID})
		}
	}
	t.SetRate(config.Rate)
	t.sendArrivals()
	return t
}

// SetRate replaces TrafficConfig.Rate.
func (t *Traffic) SetRate(rate float64) {
	t.config.Rate = rate
	t.nextArrivalAt = t.cluster.Scheduler.GetTime()
}

// Stop ends the arrivals and waits for all results. It then reads every key, which checks that
// no acknowledged put is lost.
func (t *Traffic) Stop() {
	t.isStopped = true
	t.waitForResults()
	t.accessAllKeys(false)
}

// WriteAllKeys returns once every key has a value.
func (t *Traffic) WriteAllKeys() { t.accessAllKeys(true) }

func (t *Traffic) accessAllKeys(isWrite bool) {
	const maxBatchLength = 32
	c := t.cluster
	var remaining []*trafficKey
	for index := range t.keys {
		remaining = append(remaining, &t.keys[index])
	}
	for deadline := c.Scheduler.GetTime() + RecoveryTimeout; len(remaining) > 0; {
		var batch []int
		for _, key := range remaining[:min(maxBatchLength, len(remaining))] {
			batch = append(batch, t.addRequest(key, isWrite))
		}
		remaining = remaining[len(batch):]
		t.sendBatch(chooseElement(t.random, t.config.Gateways), batch)
		for _, index := range batch {
			request := t.requests[index]
			c.Scheduler.RunUntil(time.Hour, func() bool { return request.finishedAt > 0 })
			if request.failure == nil {
				continue
			}
			if c.Scheduler.GetTime() > deadline {
				c.Failf("a request for key %q still fails after %v: %v",
					request.key.name, RecoveryTimeout, request.failure)
			}
			remaining = append(remaining, request.key)
			c.Scheduler.RunFor(time.Millisecond)
		}
	}
}

func (t *Traffic) waitForResults() {
	t.cluster.WaitUntil(time.Hour, "every request has a result", func() bool { return t.pendingCount == 0 })
}

// sendArrivals repeats itself until Stop.
func (t *Traffic) sendArrivals() {
	if t.isStopped {
		return
	}
	scheduler := t.cluster.Scheduler
	arrivalCount := max(0, t.config.InFlightCount-t.pendingCount)
	for t.config.Rate > 0 && t.nextArrivalAt < scheduler.GetTime() {
		arrivalCount++
		t.nextArrivalAt += time.Duration(t.random.ExpFloat64() / t.config.Rate * float64(time.Second))
	}
	batches := make([][]int, len(t.config.Gateways))
	for range arrivalCount {
		key := &t.keys[t.random.IntN(len(t.keys))]
		requestIndex := t.addRequest(key, t.random.Float64() >= t.config.ReadFraction)
		gatewayIndex := t.random.IntN(len(batches))
		batches[gatewayIndex] = append(batches[gatewayIndex], requestIndex)
	}
	for gatewayIndex, batch := range batches {
		if len(batch) > 0 {
			t.sendBatch(t.config.Gateways[gatewayIndex], batch)
		}
	}
	scheduler.Schedule(batchInterval, t.sendArrivals)
}

// addRequest returns the index of a new request, which the caller sends at once.
func (t *Traffic) addRequest(key *trafficKey, isWrite bool) int {
	now := t.cluster.Scheduler.GetTime()
	t.requests = append(t.requests, &trafficRequest{key: key, isWrite: isWrite, sentAt: now, minRevision: key.revision})
	t.pendingCount++
	return len(t.requests) - 1
}

func (t *Traffic) buildOperation(index int) *cutlinev1.Operation {
	request := t.requests[index]
	operation := &cutlinev1.Operation{
		Id:        uint64(index),
		Type:      cutlinev1.OperationType_OPERATION_TYPE_GET,
		Key:       slices.Clone(request.key.name),
		TimeoutMs: uint32(t.config.Timeout.Milliseconds()),
	}
	if request.isWrite {
		operation.Type = cutlinev1.OperationType_OPERATION_TYPE_PUT
		operation.Value = slices.Clone(t.valueTemplate)
		binary.LittleEndian.PutUint64(operation.Value, uint64(index))
	}
	return operation
}

// sendBatch sends the requests with the indexes in batch, and passes on each result by itself.
func (t *Traffic) sendBatch(target *Node, batch []int) {
	process := target.GetProcess()
	execute := func(running *node.Node, respond func(struct{}, error)) {
		remainingCount := len(batch)
		handleResult := func(id uint64, borrowed *cutlinev1.Result) {
			if !process.IsAlive() {
				return
			}
			result := borrowed.CloneVT()
			t.cluster.Scheduler.Schedule(clientLatency, func() { t.finishRequest(t.requests[id], result) })
			remainingCount--
			if remainingCount == 0 {
				respond(struct{}{}, nil)
			}
		}
		operations := make([]*cutlinev1.Operation, len(batch))
		for position, index := range batch {
			operations[position] = t.buildOperation(index)
		}
		target.executeOnFrontEnd(running, operations, handleResult)
	}
	Request(target, t.config.Timeout+attemptTimeout, execute, func(_ struct{}, err error) {
		if err == nil {
			return
		}
		for _, index := range batch {
			t.finishRequest(t.requests[index], &cutlinev1.Result{Error: cutlinev1.ConvertError(err)})
		}
	})
}

// finishRequest ignores result if the request has ended already.
func (t *Traffic) finishRequest(request *trafficRequest, result *cutlinev1.Result) {
	if request.finishedAt > 0 {
		return
	}
	t.pendingCount--
	request.finishedAt = t.cluster.Scheduler.GetTime()
	request.failure = result.Error
	switch {
	case request.failure == nil && request.isWrite:
		request.key.revision = max(request.key.revision, result.Revision)
	case request.failure == nil:
		t.checkGet(request, result.Row)
	case request.isRefused() && request.isObserved:
		t.cluster.Failf("violation of refusal: a put of %q was read, and then refused: %v",
			request.key.name, request.failure)
	case !request.isRefused() && request.failure.Code != cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN:
		t.cluster.Failf("a request for key %q failed: %v", request.key.name, request.failure)
	}
}

// checkGet names a violation as package checker does.
func (t *Traffic) checkGet(get *trafficRequest, row *cutlinev1.Row) {
	key := get.key
	if row.GetRevision() < get.minRevision {
		t.cluster.Failf("violation of durable: a get of %q returned revision %d; expected at least %d",
			key.name, row.GetRevision(), get.minRevision)
	}
	if row == nil {
		return
	}
	put := t.findPut(row.Value)
	if put == nil || put.key != key {
		t.cluster.Failf("violation of linearizable: a get of %q returned %.16x, which no put of it wrote",
			key.name, row.Value)
		return
	}
	if put.isRefused() {
		t.cluster.Failf("violation of refusal: a get of %q returned a put that was refused: %v", key.name, put.failure)
	}
	put.isObserved = true
	key.revision = max(key.revision, row.Revision)
}

// findPut returns the put that wrote value, or nil.
func (t *Traffic) findPut(value []byte) *trafficRequest {
	const indexBytes = 8
	if len(value) < indexBytes || string(value[indexBytes:]) != string(t.valueTemplate[indexBytes:]) {
		return nil
	}
	index := binary.LittleEndian.Uint64(value)
	if index >= uint64(len(t.requests)) || !t.requests[index].isWrite {
		return nil
	}
	return t.requests[index]
}
