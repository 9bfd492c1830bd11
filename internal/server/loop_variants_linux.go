package server

import (
	"runtime"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

var (
	allowedCPUs     = listAllowedCPUs()
	pinnedLoopCount atomic.Int32
)

func listAllowedCPUs() (cpus []int) {
	var mask unix.CPUSet
	_ = unix.SchedGetaffinity(0, &mask) // An empty mask disables pinning.
	for cpu := 0; len(cpus) < mask.Count(); cpu++ {
		if mask.IsSet(cpu) {
			cpus = append(cpus, cpu)
		}
	}
	return cpus
}

// pinLoop binds the calling goroutine to a thread, and that to the next allowed CPU.
func pinLoop() {
	if len(allowedCPUs) == 0 {
		return
	}
	runtime.LockOSThread()
	var mask unix.CPUSet
	mask.Set(allowedCPUs[int(pinnedLoopCount.Add(1))%len(allowedCPUs)])
	_ = unix.SchedSetaffinity(0, &mask) // A failure leaves the loop unpinned.
}
