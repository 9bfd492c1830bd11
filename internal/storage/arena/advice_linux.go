package arena

import (
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

const hugePageBytes = 2 << 20

// mapHugeChunk returns size bytes for which transparent huge pages are requested, or nil.
func mapHugeChunk(size int) []byte {
	mapped, err := unix.Mmap(-1, 0, size+hugePageBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return nil
	}
	chunk := mapped[-uintptr(unsafe.Pointer(&mapped[0]))%hugePageBytes:][:size:size]
	EnableHugePages(chunk)
	return chunk
}

// EnableHugePages requests transparent huge pages for memory, which starts at a page of the
// operating system. A failure only costs speed.
func EnableHugePages(memory []byte) { _ = unix.Madvise(memory, unix.MADV_HUGEPAGE) }

// mapMemory takes the page faults of memory in a system call, during which the
// goroutine does not delay the scheduler or the collector. A failure only defers them.
func mapMemory(memory []byte) { _ = unix.Madvise(memory, unix.MADV_POPULATE_WRITE) }

// unmapMemory discards the content of whole pages, and returns their physical
// memory to the kernel. A failure only costs memory.
func unmapMemory(memory []byte) {
	// The kernel rounds the length up, which would discard the memory that follows.
	if len(memory)%os.Getpagesize() == 0 {
		_ = unix.Madvise(memory, unix.MADV_DONTNEED)
	}
}
