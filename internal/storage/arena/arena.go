// Package arena allocates the bulk memory of a node in pages of one size, so that a
// page that one structure frees is usable by any other.
//
// Pages are parts of large pointer-free chunks, so freeing a page creates no garbage, and
// the kernel can back the chunks with huge pages. Chunks start small, on the Go heap. The
// large ones are mapped outside it where that is supported. All live as long as their Arena.
package arena

import (
	"cmp"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/muralto/cutline/internal/platform/executor"
)

const (
	// PageBytes is the size of a page.
	PageBytes = 32 << 10

	chunkPageBits = 10
	maxChunkPages = 1 << chunkPageBits
	minChunkPages = 4
	// Smaller chunks do not use huge pages, whose granularity would dominate their size.
	minHugeChunkBytes = 8 << 20
	// maxIdlePages bounds the free pages that stay resident, unless LimitIdleBytes lowers it.
	maxIdlePages = (384 << 20) / PageBytes
	// An arena with huge pages keeps reservePages resident, which it maps in batches.
	reservePages      = (32 << 20) / PageBytes
	reserveBatchPages = (2 << 20) / PageBytes
)

// Page identifies a page: the index of its chunk, and its index in the chunk.
type Page uint32

// Arena is a page allocator. It is safe for concurrent use. The zero Arena is empty,
// has only chunks on the Go heap, and maps each page on its first access.
type Arena struct {
	// chunks only grows, and is stored with mutex held.
	chunks atomic.Pointer[[][]byte]
	// The padding keeps allocations from invalidating the cache line of chunks.
	_ [64]byte

	mutex sync.Mutex
	// idlePages and unmappedPages are free. Only the former occupy physical memory.
	idlePages, unmappedPages []Page
	pageCount                int
	workers                  executor.Executor
	isReserving              bool
	// idleLimit is the number of pages of LimitIdleBytes, or 0.
	idleLimit int
}

// New returns an empty arena. Once it is large, workers map its pages ahead of their
// allocation: the first access to a huge page can take milliseconds.
func New(workers executor.Executor) *Arena { return &Arena{workers: workers} }

// AllocatePage returns a page with arbitrary content.
func (a *Arena) AllocatePage() Page {
	a.mutex.Lock()
	free := &a.idlePages
	if len(*free) == 0 {
		if free = &a.unmappedPages; len(*free) == 0 {
			a.addChunk(a.allocateChunk(a.getNextChunkBytes()))
		}
	}
	page := (*free)[len(*free)-1]
	*free = (*free)[:len(*free)-1]
	needsReserve := len(a.idlePages) < reservePages-reserveBatchPages && !a.isReserving && a.workers != nil && a.getNextChunkBytes() >= minHugeChunkBytes
	a.isReserving = a.isReserving || needsReserve
	a.mutex.Unlock()
	if needsReserve {
		a.workers.Post(a.extendReserve)
	}
	return page
}

// extendReserve maps one batch of pages, and posts itself until the reserve is full.
func (a *Arena) extendReserve() {
	a.mutex.Lock()
	if len(a.unmappedPages) == 0 {
		size := a.getNextChunkBytes()
		a.mutex.Unlock()
		chunk := a.allocateChunk(size)
		a.mutex.Lock()
		a.addChunk(chunk)
	}
	start := max(len(a.unmappedPages)-reserveBatchPages, 0)
	batch := slices.Clone(a.unmappedPages[start:])
	a.unmappedPages = a.unmappedPages[:start]
	a.mutex.Unlock()
	for _, page := range batch {
		mapMemory(a.GetBytes(page))
	}
	a.mutex.Lock()
	a.idlePages = append(a.idlePages, batch...)
	isFull := len(a.idlePages) >= reservePages
	a.isReserving = !isFull
	a.mutex.Unlock()
	if !isFull {
		a.workers.Post(a.extendReserve)
	}
}

func (a *Arena) getNextChunkBytes() int {
	return min(max(a.pageCount/2, minChunkPages), maxChunkPages) * PageBytes
}

// mappedBytes is the size of the chunks outside the Go heap, in all arenas.
var mappedBytes atomic.Int64

// GetMappedBytes returns the memory of all arenas that the Go runtime does not count.
func GetMappedBytes() int64 { return mappedBytes.Load() }

func (a *Arena) allocateChunk(size int) []byte {
	if size < minHugeChunkBytes || a.workers == nil {
		return make([]byte, size)
	}
	chunk := mapHugeChunk(size)
	if chunk == nil {
		return make([]byte, size)
	}
	mappedBytes.Add(int64(size))
	// The addresses stay reserved, because the collector does not see what still refers to them.
	runtime.AddCleanup(a, func(chunk []byte) {
		unmapMemory(chunk)
		mappedBytes.Add(-int64(len(chunk)))
	}, chunk)
	return chunk
}

func (a *Arena) addChunk(chunk []byte) {
	var chunks [][]byte
	if previous := a.chunks.Load(); previous != nil {
		chunks = *previous
	}
	pageCount := len(chunk) / PageBytes
	for index := pageCount - 1; index >= 0; index-- {
		a.unmappedPages = append(a.unmappedPages, Page(len(chunks)<<chunkPageBits|index))
	}
	a.pageCount += pageCount
	chunks = append(chunks, chunk)
	a.chunks.Store(&chunks)
}

// FreePages makes pages available again. Their memory must not be used afterwards.
func (a *Arena) FreePages(pages ...Page) {
	if len(pages) == 0 {
		return
	}
	a.mutex.Lock()
	idleCount := min(len(pages), max(cmp.Or(a.idleLimit, maxIdlePages)-len(a.idlePages), 0))
	a.idlePages = append(a.idlePages, pages[:idleCount]...)
	a.mutex.Unlock()
	if pages = pages[idleCount:]; len(pages) == 0 {
		return
	}
	for _, page := range pages {
		unmapMemory(a.GetBytes(page))
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.unmappedPages = append(a.unmappedPages, pages...)
}

// LimitIdleBytes returns the free pages beyond byteCount to the kernel, now and later. The reserve stays resident.
func (a *Arena) LimitIdleBytes(byteCount int64) {
	a.mutex.Lock()
	a.idleLimit = int(min(max(byteCount/PageBytes, reservePages), maxIdlePages))
	keptCount := min(len(a.idlePages), a.idleLimit+reserveBatchPages)
	excess := slices.Clone(a.idlePages[keptCount:])
	a.idlePages = a.idlePages[:keptCount]
	a.mutex.Unlock()
	a.FreePages(excess...)
}

// GetBytes returns the memory of page.
func (a *Arena) GetBytes(page Page) []byte {
	offset := int(page%maxChunkPages) * PageBytes
	return (*a.chunks.Load())[page/maxChunkPages][offset : offset+PageBytes : offset+PageBytes]
}

// GetElements returns the memory of page as elements of T, which must be pointer-free.
func GetElements[T any](memory *Arena, page Page) []T {
	return unsafe.Slice((*T)(unsafe.Pointer(&memory.GetBytes(page)[0])), GetElementsPerPage[T]())
}

// GetElementsPerPage returns the length of the result of GetElements.
func GetElementsPerPage[T any]() uint {
	var element T
	return PageBytes / uint(unsafe.Sizeof(element))
}

// GetFreeBytes returns the size of the free pages.
func (a *Arena) GetFreeBytes() int64 {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return int64(len(a.idlePages)+len(a.unmappedPages)) * PageBytes
}

// GetAllocatedBytes returns the size of the pages that are in use.
func (a *Arena) GetAllocatedBytes() int64 {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return int64(a.pageCount-len(a.idlePages)-len(a.unmappedPages)) * PageBytes
}
