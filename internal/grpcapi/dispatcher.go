package grpcapi

import (
	"cmp"
	"sync"
	"sync/atomic"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

const (
	slotsPerBlock = 32
	// maxRetainedSlotBytes bounds the memory that an unused slot keeps.
	maxRetainedSlotBytes = 2 << 10
	// fullDispatchOperations is the number of collected operations that are executed
	// without waiting for the requests of other sessions.
	fullDispatchOperations = 1024
)

// operationSlot holds one operation of a session until its result is encoded. Each slot
// has its own copy of the encoded operation, so a slow operation retains no other.
type operationSlot struct {
	cutlinev1.OperationBuffer
	encoded []byte
	// index is the ID under which the backend knows the operation, and callerID the client's.
	index, callerID uint64
	session         *session
	next            *operationSlot
}

// slotList is a linked list of slots.
type slotList struct {
	head, tail *operationSlot
	count      int
}

func (l *slotList) pushSlot(slot *operationSlot) {
	if l.head == nil {
		l.tail = slot
	}
	slot.next, l.head = l.head, slot
	l.count++
}

// dispatcher decodes the requests of one or more sessions into reused slots, executes
// them together, and passes each result to its session. One goroutine at a time may call
// addRequest and executeOperations; the other methods are safe for concurrent use.
type dispatcher struct {
	backend keyBackend
	// done is finishOperation, bound once.
	done       func(*cutlinev1.Result)
	operations []*cutlinev1.Operation
	elements   [][]byte
	available  *operationSlot

	// blocks holds all slots by index. It only grows.
	blocks atomic.Pointer[[]*[slotsPerBlock]operationSlot]
	// usedCount is the number of operations whose results have not been taken for sending.
	usedCount atomic.Int64

	mutex    sync.Mutex
	recycled *operationSlot
}

func newDispatcher(backend keyBackend) *dispatcher {
	d := &dispatcher{backend: backend}
	d.done = d.finishOperation
	d.blocks.Store(new([]*[slotsPerBlock]operationSlot))
	return d
}

// addRequest collects the operations of message, a BatchRequest of source, and does not
// retain message. After an error none of them is executed, and the session must end.
func (d *dispatcher) addRequest(source *session, message []byte) error {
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
		var unused slotList
		for _, operation := range added {
			unused.pushSlot(d.getSlot(operation.Id))
		}
		d.recycleSlots(unused)
		d.operations = d.operations[:firstIndex]
		return err
	}
	if failure := validateBatch(len(added), len(message)); failure != nil {
		for _, operation := range added {
			d.finishOperation(&cutlinev1.Result{Id: operation.Id, Error: cmp.Or(operation.Validate(), failure)})
		}
		d.operations = d.operations[:firstIndex]
	}
	if len(d.operations) >= fullDispatchOperations {
		d.executeOperations()
	}
	return nil
}

// decodeOperations appends to operations, also if it fails, and returns their encoded size.
func (d *dispatcher) decodeOperations(source *session, message []byte) (byteCount int, err error) {
	d.elements, err = cutlinev1.SplitBatchRequest(d.elements[:0], message)
	for index := 0; index < len(d.elements) && err == nil; index++ {
		slot := d.takeSlot()
		slot.session, slot.encoded = source, append(slot.encoded[:0], d.elements[index]...)
		err = slot.Decode(slot.encoded)
		slot.callerID, slot.Operation.Id = slot.Operation.Id, slot.index
		d.operations = append(d.operations, &slot.Operation)
		byteCount += len(slot.encoded)
	}
	clear(d.elements)
	return byteCount, err
}

// executeOperations passes the collected operations to the backend.
func (d *dispatcher) executeOperations() {
	if len(d.operations) > 0 {
		d.backend.Execute(d.operations, d.done)
		d.operations = d.operations[:0]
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
	if d.available == nil {
		d.mutex.Lock()
		d.available, d.recycled = d.recycled, nil
		d.mutex.Unlock()
	}
	if d.available == nil {
		blocks, block := *d.blocks.Load(), new([slotsPerBlock]operationSlot)
		for offset := range block {
			slot := &block[offset]
			slot.index, slot.next, d.available = uint64(len(blocks)*slotsPerBlock+offset), d.available, slot
		}
		d.blocks.Store(new(append(blocks, block)))
	}
	slot := d.available
	d.available = slot.next
	return slot
}

func (d *dispatcher) recycleSlots(slots slotList) {
	if slots.count == 0 {
		return
	}
	for slot := slots.head; slot != nil; slot = slot.next {
		if slot.session = nil; cap(slot.encoded) > maxRetainedSlotBytes {
			slot.encoded, slot.Operation = nil, cutlinev1.Operation{}
		}
	}
	d.usedCount.Add(-int64(slots.count))
	d.mutex.Lock()
	slots.tail.next, d.recycled = d.recycled, slots.head
	d.mutex.Unlock()
}
