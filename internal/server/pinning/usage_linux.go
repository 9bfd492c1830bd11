package pinning

import (
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// usageMeter holds the previous reading of the CPU times.
type usageMeter struct {
	readAt     time.Time
	ownSeconds float64
	// unusedSeconds is 0 if it was not read.
	unusedSeconds float64
}

// measureUsage returns the usage of cpus since the previous call. If that is unknown, or the node is idle,
// the result is zero, which never pins.
func (m *usageMeter) measureUsage(cpus []int) usage {
	var resources unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &resources) // It fails only for invalid arguments.
	ownTime := time.Duration(resources.Utime.Nano() + resources.Stime.Nano())
	previous := *m
	*m = usageMeter{readAt: time.Now(), ownSeconds: ownTime.Seconds()}
	elapsedSeconds := m.readAt.Sub(previous.readAt).Seconds()
	cpuCount := float64(len(cpus))
	ownCores := (m.ownSeconds - previous.ownSeconds) / elapsedSeconds
	if ownCores/cpuCount >= minOwnShare/hysteresisFactor {
		m.unusedSeconds = readUnusedSeconds(cpus)
	}
	if m.unusedSeconds == 0 || previous.unusedSeconds == 0 {
		return usage{}
	}
	unusedCores := (m.unusedSeconds - previous.unusedSeconds) / elapsedSeconds
	return usage{ownShare: ownCores / cpuCount, foreignCores: cpuCount - unusedCores - ownCores}
}

// readUnusedSeconds returns the total time in which no process ran on cpus, or 0 after a failure. The kernel
// measures idle time exactly, but only samples the time of processes.
func readUnusedSeconds(cpus []int) (totalSeconds float64) {
	fileSystem, err := procfs.NewDefaultFS()
	if err != nil {
		return 0
	}
	statistics, err := fileSystem.Stat()
	if err != nil {
		return 0
	}
	for _, cpu := range cpus {
		times := statistics.CPU[int64(cpu)]
		totalSeconds += times.Idle + times.Iowait + times.IRQ + times.SoftIRQ + times.Steal
	}
	return totalSeconds
}
