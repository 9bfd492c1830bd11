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
	// If hasCPUTimes, foreignSeconds is the user time of other processes, and spareIdleSeconds is the mean idle
	// time of the spare CPUs.
	foreignSeconds, spareIdleSeconds float64
	hasCPUTimes                      bool
}

// measureUsage returns the usage of cpus since the previous call. If that is unknown, or the node is idle,
// the result is zero, which never pins.
func (m *usageMeter) measureUsage(cpus, spareCPUs []int) usage {
	var resources unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &resources) // It fails only for invalid arguments.
	ownTime := time.Duration(resources.Utime.Nano() + resources.Stime.Nano())
	previous := *m
	*m = usageMeter{readAt: time.Now(), ownSeconds: ownTime.Seconds()}
	elapsedSeconds := m.readAt.Sub(previous.readAt).Seconds()
	ownShare := (m.ownSeconds - previous.ownSeconds) / elapsedSeconds / float64(len(cpus))
	if ownShare >= minOwnShare/hysteresisFactor {
		userSeconds, idleSeconds, err := readCPUTimes(cpus, spareCPUs)
		m.spareIdleSeconds = idleSeconds / float64(len(spareCPUs))
		m.foreignSeconds = userSeconds - time.Duration(resources.Utime.Nano()).Seconds()
		m.hasCPUTimes = err == nil
	}
	if !m.hasCPUTimes || !previous.hasCPUTimes {
		return usage{}
	}
	return usage{
		ownShare:       ownShare,
		foreignCores:   (m.foreignSeconds - previous.foreignSeconds) / elapsedSeconds,
		spareIdleShare: (m.spareIdleSeconds - previous.spareIdleSeconds) / elapsedSeconds,
	}
}

// readCPUTimes returns the user time of all processes on cpus, and the idle time of spareCPUs. System time is left
// out, because kernels differ in whether they charge the handling of packets to the interrupted process.
func readCPUTimes(cpus, spareCPUs []int) (userSeconds, idleSeconds float64, _ error) {
	fileSystem, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, 0, err
	}
	statistics, err := fileSystem.Stat()
	for _, cpu := range cpus {
		times := statistics.CPU[int64(cpu)]
		userSeconds += times.User + times.Nice
	}
	for _, cpu := range spareCPUs {
		times := statistics.CPU[int64(cpu)]
		idleSeconds += times.Idle + times.Iowait
	}
	return userSeconds, idleSeconds, err
}
