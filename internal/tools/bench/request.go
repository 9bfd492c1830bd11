package bench

import (
	"sync"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/platform/cpucache"
	"github.com/muralto/cutline/internal/tools/workload"
)

// requestTimeout is the latency above which a request is an error.
const requestTimeout = 5 * time.Second

// presence is what a correct store may answer about the existence of a key.
type presence uint8

const (
	presenceUnknown presence = iota
	presenceRequired
	// presenceRequiredUntilDelete holds until the delete of the key is started.
	presenceRequiredUntilDelete
	presenceForbidden
)

// request is one arrival. It has one operation outstanding at a time: a cas has two
// in sequence, and a list one for each page.
type request struct {
	worker     *worker
	class      *classState
	connection Connection
	kind       workload.Operation
	isRemote   bool
	isStable   bool
	presence   presence
	key        []byte
	// keyID identifies a stable key, and position a transient one.
	keyID, position uint64
	// knownRevision is a revision that the key had before the request was sent.
	knownRevision int64
	writeID       uint64
	// arrival is the scheduled arrival. start is the origin of the latency of the
	// current operation, which differs for the write of a cas.
	arrival, start time.Duration
	sendDelay      time.Duration
	// outage is nil unless the request is a measured write.
	outage    *outageTracker
	list      *listState
	operation cutlinev1.Operation
	// condition is the memory of operation.IfRevision or operation.Min.
	condition int64
	value     []byte
	// done is handleResult, bound once for all uses of this memory.
	done func(*cutlinev1.Result)
	// isWriting is set once the current operation is a write.
	isWriting bool
}

// maxRetainedValueBytes bounds the buffer that an unused request keeps.
const maxRetainedValueBytes = 16 << 10

// requestPool makes steady traffic free of allocations, and so of garbage collections.
var requestPool sync.Pool

func takeRequest() *request {
	r, isReused := requestPool.Get().(*request)
	if !isReused {
		r = new(request)
		r.done = r.handleResult
	}
	return r
}

func (r *request) releaseRequest() {
	if cap(r.value) > maxRetainedValueBytes {
		r.value = nil
	}
	requestPool.Put(r)
}

type listState struct {
	keys workload.PrefixRange
	rows []*cutlinev1.Row
}

// startRequest draws a request of class and sends it.
func (w *worker) startRequest(class *classState, arrival, now time.Duration) {
	g := w.generator
	r := w.nextRequest
	w.nextRequest = takeRequest()
	cpucache.PrefetchValueForWrite(w.nextRequest)
	cpucache.PrefetchSpareCapacity(r.key[:0], cpucache.LineBytes)
	*r = request{
		key: r.key, value: r.value, done: r.done,
		worker: w, class: class, arrival: arrival, start: arrival, sendDelay: now - arrival, writeID: w.nextWriteID,
		kind:       workload.Operation(drawIndex(w.random, class.arrivalWeights[:], class.arrivalWeight)),
		connection: w.drawConnection(),
	}
	w.nextWriteID++
	if !r.chooseKey() {
		w.recordSkippedDelete(arrival)
		w.releaseSlot()
		r.releaseRequest()
		return
	}
	if r.kind.IsWrite() && g.run.isMeasured(arrival) {
		r.outage = &g.run.outages[findCell(g.run.splitKeys, r.key)]
		r.outage.recordArrival(arrival)
	}
	w.outstanding.Add(1)
	switch r.kind {
	case workload.Get, workload.CompareAndSwap:
		r.operation.Type, r.operation.Key = cutlinev1.OperationType_OPERATION_TYPE_GET, r.key
	case workload.List:
		r.buildList(r.list.keys.Prefix)
	default:
		r.buildWrite()
	}
	r.submitOperation(now)
}

// dropRequest counts a request of class as failed, at a fraction of the cost of sending it. It has no key, and so
// counts as one of its own region.
func (w *worker) dropRequest(class *classState, arrival, now time.Duration) {
	kind := workload.Operation(drawIndex(w.random, class.arrivalWeights[:], class.arrivalWeight))
	dropped := request{worker: w, kind: kind, arrival: arrival, start: arrival, sendDelay: now - arrival}
	dropped.recordAnswer(answer{time: now, isWrite: kind.IsWrite() && kind != workload.CompareAndSwap, failure: errNotSent})
}

// chooseKey returns false if the request is a delete and the queue is empty.
func (r *request) chooseKey() bool {
	random, queue := r.worker.random, r.class.queue
	switch {
	case r.kind == workload.Insert:
		r.setTransientKey(queue.startInsert(), presenceUnknown)
	case r.kind == workload.Delete:
		position, mustBePresent, isEmpty := queue.startDelete()
		if isEmpty {
			return false
		}
		r.setTransientKey(position, presenceUnknown)
		if mustBePresent {
			r.presence = presenceRequired
		}
	case r.kind == workload.Get && random.Float64() < r.class.keys.RecentShare:
		// The stable key is the fallback. Drawing it always keeps later arrivals
		// independent of the timing of answers.
		r.drawStableKey()
		if recent, isFound := queue.drawRecentKey(random); isFound && recent.isDeleted {
			r.setTransientKey(recent.position, presenceForbidden)
		} else if isFound {
			r.setTransientKey(recent.position, presenceRequiredUntilDelete)
		}
	default:
		r.drawStableKey()
	}
	return true
}

func (r *request) setKey(region int, index uint64) {
	r.key = r.class.keys.AppendKey(r.key[:0], region, index)
	r.isRemote = region != r.worker.generator.region
}

func (r *request) setTransientKey(position uint64, expected presence) {
	r.setKey(r.worker.generator.region, r.class.queue.getIndex(position))
	r.position, r.presence, r.isStable, r.knownRevision = position, expected, false, 0
}

func (r *request) drawStableKey() {
	g, keys := r.worker.generator, r.class.keys
	region, index := keys.DrawStableKey(r.worker.random, r.kind, g.region, r.arrival)
	r.keyID = getKeyID(r.class.index, region, index)
	cpucache.PrefetchValue(g.run.revisions.getSlot(r.keyID))
	r.setKey(region, index)
	r.presence = presenceRequired
	r.isStable = true
	r.knownRevision = g.run.revisions.getRevision(r.keyID)
	if r.kind == workload.List {
		r.list = &listState{keys: keys.GetListRange(r.key, region, index)}
	}
}

func (r *request) buildWrite() {
	keys, operation := r.class.keys, &r.operation
	r.operation, r.isWriting = cutlinev1.Operation{Key: r.key}, true
	switch r.kind {
	case workload.Delete:
		operation.Type = cutlinev1.OperationType_OPERATION_TYPE_DELETE
	case workload.Increment:
		operation.Type, operation.Delta = cutlinev1.OperationType_OPERATION_TYPE_INCREMENT, workload.DrawDelta(r.worker.random)
		operation.Min, operation.Max = &r.condition, &keys.CounterLimit
	default:
		r.value = keys.AppendValue(r.value[:0], r.key, r.writeID)
		operation.Type, operation.Value = cutlinev1.OperationType_OPERATION_TYPE_PUT, r.value
		if r.kind == workload.Insert || r.kind == workload.CompareAndSwap {
			operation.IfRevision = &r.condition
		}
	}
}

// buildList requests the page that begins at start.
func (r *request) buildList(start []byte) {
	r.operation = cutlinev1.Operation{
		Type: cutlinev1.OperationType_OPERATION_TYPE_LIST, Key: start, End: keyspace.NewPrefixRange(r.list.keys.Prefix).End,
		Limit: uint32(min(r.class.keys.ListLimit-len(r.list.rows), cutlinev1.MaxListRows)),
	}
}

// submitOperation does not send an operation that has already timed out.
func (r *request) submitOperation(now time.Duration) {
	if timeout := r.start + requestTimeout - now; timeout > 0 {
		r.connection.Submit(&r.operation, timeout, r.done)
		return
	}
	r.handleResult(&cutlinev1.Result{Error: errNotSent})
}
