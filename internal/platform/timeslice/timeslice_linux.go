package timeslice

import (
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// shortenSlices has no effect on kernels before 6.12. A new thread inherits the setting of its
// creator. A failure only costs latency.
func shortenSlices() {
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		id, _ := strconv.Atoi(thread.Name())
		if attributes, err := unix.SchedGetAttr(id, 0); err == nil && attributes.Policy == unix.SCHED_NORMAL {
			attributes.Runtime = uint64(Duration)
			_ = unix.SchedSetAttr(id, attributes, 0)
		}
	}
}

// yieldCore keeps the goroutine's processor, which a handoff would cost two wake-ups.
func yieldCore() { _, _ = unix.RawSyscallNoError(unix.SYS_SCHED_YIELD, 0, 0, 0) }
