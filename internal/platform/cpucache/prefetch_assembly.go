//go:build amd64 || arm64

package cpucache

import "unsafe"

//go:noescape
func prefetchRange(start unsafe.Pointer, size uintptr)

//go:noescape
func prefetchRangeForWrite(start unsafe.Pointer, size uintptr)

//go:noescape
func prefetchRanges(ranges *uintptr, count int)
