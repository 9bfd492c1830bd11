package heap

import (
	"golang.org/x/sys/unix"

	"github.com/muralto/cutline/internal/platform/timeslice"
)

// mapPages takes the page faults of memory without changing its content. A failure only defers them.
func mapPages(memory addressRange) {
	// The kernel holds the lock of the address space during a call.
	const stepBytes = 2 << 20
	for offset := uintptr(0); offset < memory.size; offset += stepBytes {
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, memory.start+offset, min(stepBytes, memory.size-offset), unix.MADV_POPULATE_WRITE)
		timeslice.Yield()
	}
}
