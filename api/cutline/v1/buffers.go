package cutlinev1

import (
	"math/bits"
	"sync"
)

// maxPooledBytes is a power of two, and covers every valid message.
const maxPooledBytes = MaxBatchBytes

// bufferPool is a mem.BufferPool for buffers that are overwritten completely. The default
// pool of gRPC clears 1 MiB for each message above 32 KiB. The capacities of class i are
// 2^i bytes.
type bufferPool struct{ classes [bits.UintSize]sync.Pool }

var messageBuffers bufferPool

// Get returns length bytes with unspecified contents. length must be positive.
func (p *bufferPool) Get(length int) *[]byte {
	if length > maxPooledBytes {
		return new(make([]byte, length))
	}
	classIndex := bits.Len(uint(length - 1))
	if buffer, isReused := p.classes[classIndex].Get().(*[]byte); isReused {
		*buffer = (*buffer)[:length]
		return buffer
	}
	return new(make([]byte, length, 1<<classIndex))
}

// Put takes a buffer that Get has returned.
func (p *bufferPool) Put(buffer *[]byte) {
	if capacity := cap(*buffer); capacity <= maxPooledBytes {
		p.classes[bits.Len(uint(capacity-1))].Put(buffer)
	}
}
