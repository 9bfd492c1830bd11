package server

import (
	"syscall"
	"time"
)

// getCPUTimePerCore returns the CPU time of the process so far, divided by its number of cores.
func getCPUTimePerCore() time.Duration {
	var usage syscall.Rusage
	// It fails only for invalid arguments.
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano()+usage.Stime.Nano()) / time.Duration(reserveProcessors())
}
