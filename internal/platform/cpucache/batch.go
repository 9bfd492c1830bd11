package cpucache

import "unsafe"

// maxRangeBytes bounds what a Batch prefetches for one value or slice.
const maxRangeBytes = (LineBytes - 1) * LineBytes

// Batch collects memory ranges, and prefetches them in one loop. A prefetch that misses the TLB stalls the
// processor once its reorder buffer is full, so such misses overlap only if few instructions lie between them
// (journal/apply-batches.md). A Batch keeps no memory alive. The zero Batch is empty.
type Batch struct {
	rangeCount int
	// A range is the address of its first line, plus the number of further lines.
	ranges [64]uintptr
}

// AddValue adds the cache lines of *value to batch.
func AddValue[T any](batch *Batch, value *T) {
	batch.addRange(uintptr(unsafe.Pointer(value)), unsafe.Sizeof(*value))
}

// AddPrefix adds the cache lines of the first maxBytes of *value to batch.
func AddPrefix[T any](batch *Batch, value *T, maxBytes uintptr) {
	batch.addRange(uintptr(unsafe.Pointer(value)), min(unsafe.Sizeof(*value), maxBytes))
}

// AddSlice adds the cache lines of the first maxBytes of values to batch.
func AddSlice[T any](batch *Batch, values []T, maxBytes uintptr) {
	size := min(uintptr(len(values))*unsafe.Sizeof(values[0]), maxBytes)
	batch.addRange(uintptr(unsafe.Pointer(unsafe.SliceData(values))), size)
}

func (b *Batch) addRange(start, size uintptr) {
	if size == 0 {
		return
	}
	if b.rangeCount == len(b.ranges) {
		b.PrefetchRanges()
	}
	b.ranges[b.rangeCount] = encodeRange(start, size)
	b.rangeCount++
}

// PrefetchRanges prefetches the ranges of b, and empties it.
func (b *Batch) PrefetchRanges() {
	if b.rangeCount > 0 {
		prefetchRanges(&b.ranges[0], b.rangeCount)
		b.rangeCount = 0
	}
}

// Range is the cache lines of a value, for a later prefetch. It keeps no memory alive. The zero Range is empty.
type Range struct{ encoded uintptr }

// NewRange returns the cache lines of *value, whose size is above 0.
func NewRange[T any](value *T) Range {
	return Range{encodeRange(uintptr(unsafe.Pointer(value)), unsafe.Sizeof(*value))}
}

// PrefetchLines prefetches the cache lines of r.
func (r Range) PrefetchLines() {
	if r.encoded != 0 {
		prefetchRanges(&r.encoded, 1)
	}
}

func encodeRange(start, size uintptr) uintptr {
	offset := start % LineBytes
	return start - offset + (offset+min(size, maxRangeBytes)-1)/LineBytes
}
