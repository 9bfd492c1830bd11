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
	// foreignSeconds is the user time of other processes, if hasForeignTime.
	foreignSeconds float64
	hasForeignTime bool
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
	ownShare := (m.ownSeconds - previous.ownSeconds) / elapsedSeconds / float64(len(cpus))
	if ownShare >= minOwnShare/hysteresisFactor {
		userSeconds, err := readUserSeconds(cpus)
		m.foreignSeconds = userSeconds - time.Duration(resources.Utime.Nano()).Seconds()
		m.hasForeignTime = err == nil
	}
	if !m.hasForeignTime || !previous.hasForeignTime {
		return usage{}
	}
	return usage{ownShare: ownShare, foreignCores: (m.foreignSeconds - previous.foreignSeconds) / elapsedSeconds}
}

// readUserSeconds returns the user time of all processes on cpus. System time is left out, because kernels
// differ in whether they charge the handling of packets to the interrupted process.
func readUserSeconds(cpus []int) (totalSeconds float64, _ error) {
	fileSystem, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, err
	}
	statistics, err := fileSystem.Stat()
	for _, cpu := range cpus {
		times := statistics.CPU[int64(cpu)]
		totalSeconds += times.User + times.Nice
	}
	return totalSeconds, err
}
