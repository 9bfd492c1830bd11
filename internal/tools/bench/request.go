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
	// isWriting is set once the current operation is a write.
	isWriting bool
	presence  presence
	// delta is that of an increment.
	delta int8
	key   []byte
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
	outage *outageTracker
	list   *listState
	// operation is nil unless connection retains the operations that it is given.
	operation *cutlinev1.Operation
	// condition is the memory of Operation.IfRevision or Operation.Min.
	condition int64
	// value is nil unless the request writes one. Most requests are reads, and need no such buffer.
	value *[]byte
	// done is handleResult, bound once for all uses of this memory.
	done func(*cutlinev1.Result)
	// keyBuffer is the memory of a short key, which is therefore prefetched with the request.
	keyBuffer [64]byte
}

// maxRetainedValueBytes bounds the buffers of valuePool.
const maxRetainedValueBytes = 16 << 10

// The pools make steady traffic nearly free of allocations, and so of garbage collections.
var (
	requestPool sync.Pool
	valuePool   = sync.Pool{New: func() any { return new([]byte) }}
	listPool    = sync.Pool{New: func() any { return new(listState) }}
)

func takeRequest() *request {
	r, isReused := requestPool.Get().(*request)
	if !isReused {
		r = new(request)
		r.done = r.handleResult
		r.key = r.keyBuffer[:0]
	}
	return r
}

func (r *request) releaseRequest() {
	if r.value != nil && cap(*r.value) <= maxRetainedValueBytes {
		valuePool.Put(r.value)
	}
	if r.list != nil {
		listPool.Put(r.list)
	}
	r.value, r.list = nil, nil
	requestPool.Put(r)
}

type listState struct {
	keys workload.PrefixRange
	// end is that of the range of keys.
	end []byte
	// rows holds the earlier pages.
	rows []*cutlinev1.Row
	// nextKey is the start of the current page.
	nextKey []byte
	// keyBuffer is the memory of rowChecker.previousKey.
	keyBuffer [64]byte
}

// drawRequest returns a request of class, or nil if that is a skipped delete.
func (w *worker) drawRequest(class *classState, arrival time.Duration) *request {
	g := w.generator
	r := takeRequest()
	*r = request{
		key: r.key, done: r.done, operation: r.operation,
		worker: w, class: class, arrival: arrival, start: arrival, writeID: w.nextWriteID,
		kind:       workload.Operation(drawIndex(w.random, class.arrivalWeights[:], class.arrivalWeight)),
		connection: w.drawConnection(),
	}
	w.nextWriteID++
	if !r.chooseKey() {
		w.recordSkippedDelete(arrival)
		w.releaseSlot()
		r.releaseRequest()
		return nil
	}
	if r.kind == workload.Increment {
		r.delta = int8(workload.DrawDelta(w.random))
	}
	if r.kind.IsWrite() && g.run.isMeasured(arrival) {
		r.outage = &g.run.outages[g.run.cellIndex.FindRange(r.key)]
		cpucache.PrefetchValueForWrite(r.outage)
	}
	return r
}

// sendRequest reads the shared state that drawRequest has prefetched, and submits the first operation.
func (r *request) sendRequest(now time.Duration) {
	r.sendDelay = now - r.arrival
	if r.isStable {
		r.knownRevision = r.worker.generator.run.revisions.getRevision(r.keyID)
	}
	if r.outage != nil {
		r.outage.recordArrival(r.arrival)
	}
	r.worker.outstanding.Add(1)
	if r.kind.IsWrite() && r.kind != workload.CompareAndSwap {
		r.startWrite()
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
	r.position = position
	r.presence = expected
	r.isStable = false
}

func (r *request) drawStableKey() {
	g, keys := r.worker.generator, r.class.keys
	region, index := keys.DrawStableKey(r.worker.random, r.kind, g.region, r.arrival)
	r.keyID = getKeyID(r.class.index, region, index)
	cpucache.PrefetchValue(g.run.revisions.getSlot(r.keyID))
	r.setKey(region, index)
	r.presence = presenceRequired
	r.isStable = true
	if r.kind == workload.List {
		r.list = listPool.Get().(*listState)
		*r.list = listState{keys: keys.GetListRange(r.key, region, index)}
		r.list.end = keyspace.NewPrefixRange(r.list.keys.Prefix).End
		r.list.nextKey = r.list.keys.Prefix
	}
}

func (r *request) startWrite() {
	r.isWriting = true
	if r.kind != workload.Delete && r.kind != workload.Increment {
		r.value = valuePool.Get().(*[]byte)
		*r.value = r.class.keys.AppendValue((*r.value)[:0], r.key, r.writeID)
	}
}

// buildOperation stores the current operation in operation, which is zero.
func (r *request) buildOperation(operation *cutlinev1.Operation) {
	operation.Key = r.key
	switch {
	case r.kind == workload.List:
		operation.Type = cutlinev1.OperationType_OPERATION_TYPE_LIST
		operation.Key = r.list.nextKey
		operation.End = r.list.end
		operation.Limit = uint32(min(r.class.keys.ListLimit-len(r.list.rows), cutlinev1.MaxListRows))
	case !r.isWriting:
		operation.Type = cutlinev1.OperationType_OPERATION_TYPE_GET
	case r.kind == workload.Delete:
		operation.Type = cutlinev1.OperationType_OPERATION_TYPE_DELETE
	case r.kind == workload.Increment:
		operation.Type = cutlinev1.OperationType_OPERATION_TYPE_INCREMENT
		operation.Delta = int64(r.delta)
		operation.Min = &r.condition
		operation.Max = &r.class.keys.CounterLimit
	default:
		operation.Type = cutlinev1.OperationType_OPERATION_TYPE_PUT
		operation.Value = *r.value
		if r.kind == workload.Insert || r.kind == workload.CompareAndSwap {
			operation.IfRevision = &r.condition
		}
	}
}

// submitOperation does not send an operation that has already timed out.
func (r *request) submitOperation(now time.Duration) {
	timeout := r.start + requestTimeout - now
	if timeout <= 0 {
		r.handleResult(&cutlinev1.Result{Error: errNotSent})
		return
	}
	// The Go client does not retain an operation. On the stack, it takes no cache lines while the request waits.
	if cutline, isCutline := r.connection.(cutlineConnection); isCutline {
		var operation cutlinev1.Operation
		r.buildOperation(&operation)
		cutline.SubmitPrefetching(&operation, timeout, r.done, cpucache.NewRange(r))
		return
	}
	if r.operation == nil {
		r.operation = new(cutlinev1.Operation)
	}
	*r.operation = cutlinev1.Operation{}
	r.buildOperation(r.operation)
	r.connection.Submit(r.operation, timeout, r.done)
}
