package arena

import (
	"os"

	"golang.org/x/sys/unix"
)

// enableHugePages requests transparent huge pages for an unused chunk. The heap may
// have mapped it with small pages before. A failure only costs speed.
func enableHugePages(chunk []byte) {
	_ = unix.Madvise(chunk, unix.MADV_HUGEPAGE)
	unmapMemory(chunk)
}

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
