package stream

import (
	"cmp"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/cpu"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/frontend/gateway"
	"github.com/muralto/cutline/internal/platform/cpucache"
)

const (
	slotsPerBlock        = 32
	slotPrefetchDistance = 4
	// maxRetainedSlotBytes bounds the memory that an unused slot keeps.
	maxRetainedSlotBytes = 2 << 10
	// fullDispatchOperations is the number of collected operations that are executed
	// without waiting for the requests of other sessions.
	fullDispatchOperations = 1024
	// Beyond maxDispatchedOperations unanswered operations, which take a saturated node about
	// 100 ms, requests are refused before they cost anything but their decoding.
	maxDispatchedOperations = 24 << 10
)

// operationSlot holds one operation of a session, other than an accepted get, until its result is encoded. Each slot
// has its own copy of the encoded operation, so a slow operation retains no other.
type operationSlot struct {
	// index is the low part of the ID under which the backend knows the operation, and callerID the client's.
	index, callerID uint64
	session         *session
	requestBytes    int
	encoded         []byte
	cutlinev1.OperationBuffer
}

// dispatcher decodes the requests of one or more sessions into reused slots, executes
// them together, and passes each result to its session. One goroutine at a time may call
// addRequest and executeOperations; the other methods are safe for concurrent use.
type dispatcher struct {
	backend  keyBackend
	frontEnd FrontEnd
	// done is finishOperation, bound once.
	done func(*cutlinev1.Result)
	// refuse is refuseOperation, bound once.
	refuse func(*cutlinev1.Result)
	// operations are those of the slots that executeOperations will start. With the gets that
	// frontEnd has accepted, they number collectedCount.
	operations     []*cutlinev1.Operation
	collectedCount int
	request        decodedRequest
	available      []*operationSlot
	_              cpu.CacheLinePad

	// blocks holds all slots by index. It only grows.
	blocks atomic.Pointer[[]*[slotsPerBlock]operationSlot]
	_      cpu.CacheLinePad
	// usedCount is the number of operations that are unanswered, or whose slots have not been recycled.
	usedCount atomic.Int64
	// busySessionCount is the number of sessions with unanswered operations.
	busySessionCount atomic.Int64

	mutex    sync.Mutex
	recycled []*operationSlot
}

func newDispatcher(backend keyBackend) *dispatcher {
	d := &dispatcher{backend: backend, frontEnd: sharedFrontEnd{backend}}
	d.done, d.refuse = d.finishOperation, d.refuseOperation
	d.blocks.Store(new([]*[slotsPerBlock]operationSlot))
	return d
}

// addRequest collects the operations of message, a BatchRequest of source, and does not
// retain message. After an error none of them is executed, and the session must end.
func (d *dispatcher) addRequest(source *session, message []byte) error {
	request := &d.request
	defer request.clearOperations()
	byteCount, err := request.decodeMessage(source, message)
	if err != nil {
		return cmp.Or(cutlinev1.FindError(err), cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_INVALID, "request of %d bytes: %v", len(message), err))
	}
	admitted := request.operations
	isOverloaded := d.usedCount.Load() >= maxDispatchedOperations
	if len(admitted) > 0 && isOverloaded && !d.isExemptFromShedding(source, len(admitted)) {
		source.server.shedCount.Add(uint64(len(admitted)))
		return source.refuseOperations(request.callerIDs, gateway.ErrNodeOverloaded)
	}
	if err := source.startOperations(len(admitted), byteCount); err != nil {
		return err
	}
	d.usedCount.Add(int64(len(admitted)))
	if source.caller != nil {
		source.caller.AddPending(len(admitted))
	}
	if failure := ValidateBatch(len(admitted), len(message)); failure != nil {
		for _, operation := range admitted {
			d.refuseOperation(&cutlinev1.Result{Id: operation.Id, Error: cmp.Or(operation.Validate(), failure)})
		}
		return nil
	}
	if source.caller != nil {
		admitted = source.caller.AdmitOperations(admitted, d.refuse)
	}
	for _, operation := range admitted {
		if !d.frontEnd.AcceptGet(operation, request.callerIDs[operation.Id], source) {
			d.copyToSlot(operation)
		}
	}
	if d.collectedCount += len(admitted); d.collectedCount >= fullDispatchOperations {
		d.executeOperations()
	}
	return nil
}

// refuseOperation answers the operation of request whose index is result.Id.
func (d *dispatcher) refuseOperation(result *cutlinev1.Result) {
	d.request.source.addResult(d.request.callerIDs[result.Id], d.request.getRequestBytes(result.Id), nil, result)
}

// copyToSlot adds an operation of request to operations.
func (d *dispatcher) copyToSlot(operation *cutlinev1.Operation) {
	request, slot := &d.request, d.takeSlot()
	slot.session, slot.callerID, slot.requestBytes = request.source, request.callerIDs[operation.Id], request.getRequestBytes(operation.Id)
	if operation.Type == cutlinev1.OperationType_OPERATION_TYPE_GET {
		// Only the key counts towards the limit of the session, so no other field may be retained.
		slot.encoded = append(slot.encoded[:0], operation.Key...)
		slot.Operation = cutlinev1.Operation{Type: operation.Type, Key: slot.encoded, TimeoutMs: operation.TimeoutMs}
	} else {
		// Admission may have changed the request ID, which it does within the element.
		slot.encoded = append(slot.encoded[:0], request.elements[operation.Id]...)
		_ = slot.Decode(slot.encoded) // It has been decoded before.
	}
	slot.Operation.Id = slot.index | uint64(slot.session.number)<<gateway.ConnectionShift
	slot.Operation.Principal = operation.Principal
	d.operations = append(d.operations, &slot.Operation)
}

// executeOperations starts the collected operations.
func (d *dispatcher) executeOperations() {
	if d.collectedCount > 0 {
		d.frontEnd.Execute(d.operations, d.done)
		d.operations, d.collectedCount = d.operations[:0], 0
		// The slots that were used last are taken first, because they are still in the cache.
		d.mutex.Lock()
		d.available, d.recycled = append(d.available, d.recycled...), d.recycled[:0]
		d.mutex.Unlock()
	}
}

func (d *dispatcher) finishOperation(result *cutlinev1.Result) {
	slot := d.getSlot(result.Id % (1 << gateway.ConnectionShift))
	slot.session.addResult(slot.callerID, slot.requestBytes, slot, result)
}

func (d *dispatcher) getSlot(index uint64) *operationSlot {
	return &(*d.blocks.Load())[index/slotsPerBlock][index%slotsPerBlock]
}

func (d *dispatcher) takeSlot() *operationSlot {
	if len(d.available) <= 2*slotPrefetchDistance {
		d.refillSlots()
	}
	// The event loops read each slot last, so its cache lines are on another core.
	last := len(d.available) - 1
	cpucache.PrefetchValueForWrite(d.available[last-2*slotPrefetchDistance])
	cpucache.PrefetchSpareCapacity(d.available[last-slotPrefetchDistance].encoded[:0], 2*cpucache.LineBytes)
	slot := d.available[last]
	d.available = d.available[:last]
	return slot
}

// refillSlots adds slots below the available ones, which are already prefetched.
func (d *dispatcher) refillSlots() {
	d.mutex.Lock()
	refilled := d.recycled
	if len(refilled) == 0 {
		blocks, block := *d.blocks.Load(), new([slotsPerBlock]operationSlot)
		for offset := range block {
			block[offset].index, refilled = uint64(len(blocks)*slotsPerBlock+offset), append(refilled, &block[offset])
		}
		d.blocks.Store(new(append(blocks, block)))
	}
	d.available, d.recycled = append(refilled, d.available...), d.available[:0]
	d.mutex.Unlock()
}

// releaseSlot drops a large buffer of a finished slot, and returns the slot. It writes nothing
// otherwise, so the cache lines of the slot stay shared.
func (s *operationSlot) releaseSlot() *operationSlot {
	if cap(s.encoded) > maxRetainedSlotBytes {
		s.encoded, s.Operation = nil, cutlinev1.Operation{}
	}
	return s
}

// recycleSlots ends finishedCount operations, some of which had slots.
func (d *dispatcher) recycleSlots(finishedCount int, slots []*operationSlot) {
	d.usedCount.Add(-int64(finishedCount))
	if len(slots) > 0 {
		d.mutex.Lock()
		d.recycled = append(d.recycled, slots...)
		d.mutex.Unlock()
	}
}
