package socket

import "sync"

// maxPooledBytes keeps the buffer of a rare large message out of the pool.
const maxPooledBytes = 4 << 20

var bufferPool = sync.Pool{New: func() any { return new([]byte) }}

// Buffer is a queue of bytes that holds memory only while it is not empty, so that idle connections
// cost none. Its zero value is empty.
type Buffer struct {
	// pooled is nil while the buffer is empty. Its first offset bytes have been discarded.
	pooled *[]byte
	offset int
}

// GetBytes returns the content, which is valid until the next change.
func (b *Buffer) GetBytes() []byte {
	if b.pooled == nil {
		return nil
	}
	return (*b.pooled)[b.offset:]
}

// Append copies data to the end.
func (b *Buffer) Append(data []byte) {
	if len(data) == 0 {
		return
	}
	if b.pooled == nil {
		b.pooled = bufferPool.Get().(*[]byte)
	}
	// Compacting only after half of the bytes are discarded keeps the total cost linear.
	if b.offset > len(*b.pooled)/2 {
		*b.pooled = append((*b.pooled)[:0], b.GetBytes()...)
		b.offset = 0
	}
	*b.pooled = append(*b.pooled, data...)
}

// Discard removes the first byteCount bytes.
func (b *Buffer) Discard(byteCount int) {
	b.offset += byteCount
	if len(b.GetBytes()) == 0 {
		b.Reset()
	}
}

// Reset removes all bytes.
func (b *Buffer) Reset() {
	if b.pooled != nil && cap(*b.pooled) <= maxPooledBytes {
		*b.pooled = (*b.pooled)[:0]
		bufferPool.Put(b.pooled)
	}
	*b = Buffer{}
}
