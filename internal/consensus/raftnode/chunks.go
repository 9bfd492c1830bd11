package raftnode

import (
	"bytes"
	"math/bits"
	"slices"
	"sync"

	"github.com/muralto/cutline/internal/storage/arena"
)

const (
	// The entries of an idle group are below minChunkedBytes, so that it holds no chunk.
	minChunkedBytes = 32
	maxChunkedBytes = 1 << 20
	// The size of a chunk is a power of two, and holds at least minEntriesPerChunk entries like its first.
	minChunkBytes      = 8 << 10
	minEntriesPerChunk = 4
	// A larger entry has its own allocation. It could leave half of a chunk unused, which no limit of a log counts.
	maxChunkedEntryBytes = maxChunkedBytes / minEntriesPerChunk
)

// chunkPools[i] holds chunks of 2^i bytes.
var chunkPools [bits.UintSize]sync.Pool

// Chunk is reusable memory for the data of consecutive entries of one log.
type Chunk struct {
	data []byte
	// If memory is set, data is its page.
	memory *arena.Arena
	page   arena.Page
}

func getSizeClass(byteCount int) int { return bits.Len(uint(byteCount - 1)) }

func acquireChunk(minBytes int) *Chunk {
	sizeClass := getSizeClass(minBytes)
	if recycled, isFound := chunkPools[sizeClass].Get().(*Chunk); isFound {
		return recycled
	}
	return &Chunk{data: make([]byte, 1<<sizeClass)}
}

// AcquireBuffer returns an empty buffer with room for sizeBytes. It is the memory of chunk, unless that is nil.
func AcquireBuffer(sizeBytes int) (buffer []byte, chunk *Chunk) {
	if sizeBytes <= minChunkBytes/2 || sizeBytes > maxChunkedBytes {
		return make([]byte, 0, sizeBytes), nil
	}
	chunk = acquireChunk(sizeBytes)
	return chunk.data[:0], chunk
}

// Recycle lets any log overwrite c. It is safe for concurrent use.
func (c *Chunk) Recycle() {
	if c.memory != nil {
		c.memory.FreePages(c.page)
		return
	}
	chunkPools[getSizeClass(len(c.data))].Put(c)
}

// usedChunk holds no data of an entry after lastIndex.
type usedChunk struct {
	chunk     *Chunk
	lastIndex uint64
}

// chunkList allocates the data of the entries of one log.
type chunkList struct {
	// unused is the end of current, whose chunk may be nil.
	unused  []byte
	current usedChunk
	filled  []usedChunk
}

// copyData returns a copy of data, which belongs to the entry at index.
func (l *chunkList) copyData(index uint64, data []byte) []byte {
	if len(data) < minChunkedBytes || len(data) > maxChunkedEntryBytes {
		return bytes.Clone(data)
	}
	if len(data) > len(l.unused) {
		l.closeChunk()
		l.current.chunk = acquireChunk(max(minChunkBytes, minEntriesPerChunk*len(data)))
		l.unused = l.current.chunk.data
	}
	copied := l.unused[:len(data):len(data)]
	copy(copied, data)
	l.unused = l.unused[len(data):]
	// The index falls only after a truncation, which has removed the entries after it.
	l.current.lastIndex = index
	return copied
}

func (l *chunkList) closeChunk() {
	if l.current.chunk != nil {
		l.filled = append(l.filled, l.current)
	}
	l.current = usedChunk{}
	l.unused = nil
}

// releaseChunks removes the chunks that hold no data of an entry after index.
func (l *chunkList) releaseChunks(index uint64, releaseChunk func(*Chunk)) {
	if l.current.lastIndex <= index {
		l.closeChunk()
	}
	releasedCount := 0
	for ; releasedCount < len(l.filled) && l.filled[releasedCount].lastIndex <= index; releasedCount++ {
		releaseChunk(l.filled[releasedCount].chunk)
	}
	l.filled = slices.Delete(l.filled, 0, releasedCount)
}
