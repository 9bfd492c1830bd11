// Package cpucache starts loading memory into the CPU cache without waiting for it,
// so that independent cache misses overlap. Its functions affect no result, and do
// nothing on architectures other than amd64 and arm64.
package cpucache

import "unsafe"

// LineBytes is the size of a cache line.
const LineBytes = 64

// PrefetchValue prefetches the cache lines of *value.
func PrefetchValue[T any](value *T) { prefetchRange(unsafe.Pointer(value), unsafe.Sizeof(*value)) }

// PrefetchPrefix prefetches the cache lines of the first maxBytes of *value. Taking the address of its first
// field instead would load from it, to check that value is not nil.
func PrefetchPrefix[T any](value *T, maxBytes uintptr) {
	prefetchRange(unsafe.Pointer(value), min(unsafe.Sizeof(*value), maxBytes))
}

// PrefetchSlice prefetches the cache lines of the first maxBytes of values.
func PrefetchSlice[T any](values []T, maxBytes uintptr) {
	if len(values) > 0 {
		prefetchRange(unsafe.Pointer(&values[0]), min(uintptr(len(values))*unsafe.Sizeof(values[0]), maxBytes))
	}
}

// PrefetchValueForWrite is PrefetchValue, and also takes the lines from other cores.
func PrefetchValueForWrite[T any](value *T) {
	prefetchRangeForWrite(unsafe.Pointer(value), unsafe.Sizeof(*value))
}

// PrefetchSpareCapacity prefetches, for writing, up to maxBytes after the end of buffer.
func PrefetchSpareCapacity[T any](buffer []T, maxBytes int) {
	if spare := buffer[len(buffer):cap(buffer)]; len(spare) > 0 {
		spareBytes := len(spare) * int(unsafe.Sizeof(spare[0]))
		prefetchRangeForWrite(unsafe.Pointer(&spare[0]), uintptr(min(spareBytes, maxBytes)))
	}
}

// PrefetchClosure prefetches the first variables that function has captured. A func value is a pointer to them.
func PrefetchClosure[Argument any](function func(Argument)) {
	prefetchRange(*(*unsafe.Pointer)(unsafe.Pointer(&function)), 1)
}
