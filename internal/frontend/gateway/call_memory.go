package gateway

import (
	"slices"
	"unsafe"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/platform/cpucache"
	"github.com/muralto/cutline/internal/platform/indexpool"
)

const (
	// maxSpareCount exceeds the number of operations that the streams of one loop may have in progress.
	maxSpareCount = 32 << 10
	// maxRetainedBytes bounds the buffer that a spare value keeps.
	maxRetainedBytes      = 2 << 10
	sparePrefetchDistance = 4
	// A block exceeds 32 KiB, so the runtime aligns it to a page.
	blockLength = 256
	// A value and an end of up to shortContentBytes are stored in their copiedOperation.
	shortContentBytes = 256
)

// freeList holds up to maxSpareCount values for reuse, in blocks of consecutive memory.
type freeList[T any] struct {
	indexes indexpool.Pool
	blocks  [][]indexedValue[T]
}

// indexedValue keeps index in the first cache line of value, which every user loads.
type indexedValue[T any] struct {
	index uint32
	value T
}

// takeValue returns a new value, or one in the state in which it was released. The caller must release it once.
func (l *freeList[T]) takeValue() *T {
	if l.indexes.GetUsedCount() == maxSpareCount {
		return &(&indexedValue[T]{index: maxSpareCount}).value
	}
	index := l.indexes.TakeIndex()
	if int(index/blockLength) == len(l.blocks) {
		block := make([]indexedValue[T], blockLength)
		for offset := range block {
			block[offset].index = index + uint32(offset)
		}
		l.blocks = append(l.blocks, block)
	}
	if later := l.indexes.PeekIndex(sparePrefetchDistance); int(later/blockLength) < len(l.blocks) {
		cpucache.PrefetchValueForWrite(&l.blocks[later/blockLength][later%blockLength])
	}
	return &l.blocks[index/blockLength][index%blockLength].value
}

func (l *freeList[T]) releaseValue(value *T) {
	var container *indexedValue[T]
	container = (*indexedValue[T])(unsafe.Add(unsafe.Pointer(value), -int(unsafe.Offsetof(container.value))))
	if index := container.index; index < maxSpareCount {
		l.indexes.ReleaseIndex(index)
	}
}

// emptyBuffer returns buffer without its content, or nil if its capacity exceeds maxBytes.
func emptyBuffer(buffer []byte, maxBytes int) []byte {
	if cap(buffer) > maxBytes {
		return nil
	}
	return buffer[:0]
}

// sharedGet is the immutable operation of linearizable gets, which need only call.key. Most waiting calls are gets,
// and their size limits the throughput of a saturated node (journal/read-path.md).
var sharedGet = &cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_GET}

// copiedOperation is the operation of a call other than a linearizable get.
type copiedOperation struct {
	cutlinev1.OperationBuffer
	requestID [cutlinev1.RequestIDBytes]byte
	// buffer holds the value and the end, unless they fit into shortContent or exceed maxRetainedBytes.
	buffer []byte
	// listed holds the rows of the cells that a list has passed.
	listed *cutlinev1.Result
	// minRevision is valid at stageLinearizable, in which the operation has no bounds.
	minRevision  int64
	shortContent [shortContentBytes]byte
}

// getBuffer returns an empty slice with room for sizeBytes.
func (o *copiedOperation) getBuffer(sizeBytes int) []byte {
	if sizeBytes <= shortContentBytes {
		return o.shortContent[:0]
	}
	if sizeBytes > maxRetainedBytes {
		return make([]byte, 0, sizeBytes)
	}
	if sizeBytes > cap(o.buffer) {
		o.buffer = make([]byte, 0, min(2*sizeBytes, maxRetainedBytes))
	}
	return o.buffer
}

// callMemory holds the spare values of one FrontEnd.
type callMemory struct {
	calls       freeList[call]
	operations  freeList[copiedOperation]
	heldResults freeList[heldResult]
	// refusal is the result of call.failCall.
	refusal cutlinev1.Result
}

// isPlainGet reports whether sharedGet can stand for operation. See enterLinearizableStage for AfterRevision.
func isPlainGet(operation *cutlinev1.Operation) bool {
	return operation.GetType() == cutlinev1.OperationType_OPERATION_TYPE_GET && !operation.HasReadBounds() &&
		operation.AfterRevision == 0
}

// copyOperation replaces the borrowed operation of c by a copy.
func (m *callMemory) copyOperation(c *call) {
	borrowed := c.operation
	c.key = append(c.shortKey[:0], borrowed.Key...)
	if isPlainGet(borrowed) {
		c.operation = sharedGet
		return
	}
	copied := m.operations.takeValue()
	copied.CopyFrom(borrowed)
	content := copied.getBuffer(len(borrowed.Value) + len(borrowed.End))
	content = append(content, borrowed.Value...)
	content = append(content, borrowed.End...)
	c.copied = copied
	c.operation = &copied.Operation
	c.operation.Key = slices.Clip(c.key)
	c.operation.Value = slices.Clip(content[:len(borrowed.Value)])
	c.operation.End = slices.Clip(content[len(borrowed.Value):])
	c.operation.RequestId = append(copied.requestID[:0], borrowed.RequestId...)
}

// releaseCall makes the memory of a finished call available for the next one.
func (m *callMemory) releaseCall(c *call) {
	if copied := c.copied; copied != nil {
		// A consensus loop has read the operation of a write, so a store would have to invalidate its copy.
		if copied.Operation.Type == cutlinev1.OperationType_OPERATION_TYPE_LIST {
			copied.listed = nil
		}
		if len(copied.Operation.Value)+len(copied.Operation.End) > maxRetainedBytes {
			copied.Operation.Reset()
		}
		m.operations.releaseValue(copied)
	}
	c.callState = callState{}
	m.calls.releaseValue(c)
}
