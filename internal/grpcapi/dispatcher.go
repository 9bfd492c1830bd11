package grpcapi

import (
	"cmp"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/cpu"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cpucache"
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

var errOverloaded = &cutlinev1.Error{Code: cutlinev1.ErrorCode_ERROR_CODE_OVERLOADED, Message: "the node is overloaded", RetryAfterMs: 50}

// operationSlot holds one operation of a session until its result is encoded. Each slot
// has its own copy of the encoded operation, so a slow operation retains no other.
type operationSlot struct {
	// index is the ID under which the backend knows the operation, and callerID the client's.
	index, callerID uint64
	session         *session
	encoded         []byte
	cutlinev1.OperationBuffer
}

// dispatcher decodes the requests of one or more sessions into reused slots, executes
// them together, and passes each result to its session. One goroutine at a time may call
// addRequest and executeOperations; the other methods are safe for concurrent use.
type dispatcher struct {
	backend keyBackend
	execute executeFunc
	// done is finishOperation, bound once.
	done       func(*cutlinev1.Result)
	operations []*cutlinev1.Operation
	elements   [][]byte
	refusedIDs []uint64
	available  []*operationSlot
	_          cpu.CacheLinePad

	// blocks holds all slots by index. It only grows.
	blocks atomic.Pointer[[]*[slotsPerBlock]operationSlot]
	_      cpu.CacheLinePad
	// usedCount is the number of operations whose slots have not been recycled.
	usedCount atomic.Int64

	mutex    sync.Mutex
	recycled []*operationSlot
}

func newDispatcher(backend keyBackend) *dispatcher {
	d := &dispatcher{backend: backend, execute: backend.Execute}
	d.done = d.finishOperation
	d.blocks.Store(new([]*[slotsPerBlock]operationSlot))
	return d
}

// addRequest collects the operations of message, a BatchRequest of source, and does not
// retain message. After an error none of them is executed, and the session must end.
func (d *dispatcher) addRequest(source *session, message []byte) error {
	if d.usedCount.Load() >= maxDispatchedOperations && !d.isSparedFromShedding(source) && d.refuseRequest(source, message) {
		return nil
	}
	firstIndex := len(d.operations)
	byteCount, err := d.decodeOperations(source, message)
	added := d.operations[firstIndex:]
	d.usedCount.Add(int64(len(added)))
	if err != nil {
		err = cmp.Or(cutlinev1.FindError(err), cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_INVALID, "request of %d bytes: %v", len(message), err))
	} else {
		err = source.startOperations(len(added), byteCount)
	}
	if err != nil {
		var unused []*operationSlot
		for _, operation := range added {
			unused = append(unused, d.getSlot(operation.Id).release())
		}
		d.recycleSlots(unused)
		d.operations = d.operations[:firstIndex]
		return err
	}
	if source.caller != nil {
		source.caller.AddPending(len(added))
	}
	if failure := validateBatch(len(added), len(message)); failure != nil {
		for _, operation := range added {
			d.finishOperation(&cutlinev1.Result{Id: operation.Id, Error: cmp.Or(operation.Validate(), failure)})
		}
		d.operations = d.operations[:firstIndex]
	} else if source.caller != nil {
		d.operations = d.operations[:firstIndex+len(source.caller.AdmitOperations(added, d.done))]
	}
	if len(d.operations) >= fullDispatchOperations {
		d.executeOperations()
	}
	return nil
}

// refuseRequest answers all operations of message as overloaded. It returns false, and
// answers none, if message is a ping or is malformed.
func (d *dispatcher) refuseRequest(source *session, message []byte) bool {
	var err error
	d.elements, err = cutlinev1.SplitBatchRequest(d.elements[:0], message)
	d.refusedIDs = d.refusedIDs[:0]
	var buffer cutlinev1.OperationBuffer
	for index := 0; index < len(d.elements) && err == nil; index++ {
		err = buffer.Decode(d.elements[index])
		d.refusedIDs = append(d.refusedIDs, buffer.Operation.Id)
	}
	clear(d.elements)
	return err == nil && len(d.refusedIDs) > 0 && source.refuseOperations(d.refusedIDs, errOverloaded)
}

// decodeOperations appends to operations, also if it fails, and returns their encoded size.
func (d *dispatcher) decodeOperations(source *session, message []byte) (byteCount int, err error) {
	d.elements, err = cutlinev1.SplitBatchRequest(d.elements[:0], message)
	for index := 0; index < len(d.elements) && err == nil; index++ {
		slot := d.takeSlot()
		slot.session, slot.encoded = source, append(slot.encoded[:0], d.elements[index]...)
		err = slot.Decode(slot.encoded)
		slot.callerID, slot.Operation.Id, slot.Operation.Principal = slot.Operation.Id, slot.index, 0
		d.operations = append(d.operations, &slot.Operation)
		byteCount += len(slot.encoded)
	}
	clear(d.elements)
	return byteCount, err
}

// executeOperations passes the collected operations to the backend.
func (d *dispatcher) executeOperations() {
	if len(d.operations) > 0 {
		d.execute(d.operations, d.done)
		d.operations = d.operations[:0]
		// The slots that were used last are taken first, because they are still in the cache.
		d.mutex.Lock()
		d.available, d.recycled = append(d.available, d.recycled...), d.recycled[:0]
		d.mutex.Unlock()
	}
}

func (d *dispatcher) finishOperation(result *cutlinev1.Result) {
	slot := d.getSlot(result.Id)
	slot.session.addResult(slot, result)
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

// release drops a large buffer of a finished slot, and returns the slot. It writes nothing
// otherwise, so the cache lines of the slot stay shared.
func (s *operationSlot) release() *operationSlot {
	if cap(s.encoded) > maxRetainedSlotBytes {
		s.encoded, s.Operation = nil, cutlinev1.Operation{}
	}
	return s
}

func (d *dispatcher) recycleSlots(slots []*operationSlot) {
	if len(slots) > 0 {
		d.usedCount.Add(-int64(len(slots)))
		d.mutex.Lock()
		d.recycled = append(d.recycled, slots...)
		d.mutex.Unlock()
	}
}
