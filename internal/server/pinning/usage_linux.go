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
	// If hasCPUTimes, foreignSeconds is the user time of other processes.
	foreignSeconds float64
	spare, loops   cpuTimes
	hasCPUTimes    bool
}

// cpuTimes are seconds of a set of CPUs. user is their sum, and includes nice. The others are means.
type cpuTimes struct{ user, meanNice, meanIdle float64 }

// measureUsage returns the usage of cpus since the previous call. If that is unknown, or the node is idle,
// the result is zero, which never pins. The first spareCount of cpus have no loop.
func (m *usageMeter) measureUsage(cpus []int, spareCount int) usage {
	var resources unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &resources) // It fails only for invalid arguments.
	ownTime := time.Duration(resources.Utime.Nano() + resources.Stime.Nano())
	previous := *m
	*m = usageMeter{readAt: time.Now(), ownSeconds: ownTime.Seconds()}
	elapsedSeconds := m.readAt.Sub(previous.readAt).Seconds()
	ownShare := (m.ownSeconds - previous.ownSeconds) / elapsedSeconds / float64(len(cpus))
	if ownShare >= minOwnShare/hysteresisFactor {
		statistics, err := readStatistics()
		m.spare = sumCPUTimes(statistics, cpus[:spareCount])
		m.loops = sumCPUTimes(statistics, cpus[spareCount:])
		m.foreignSeconds = m.spare.user + m.loops.user - time.Duration(resources.Utime.Nano()).Seconds()
		m.hasCPUTimes = err == nil
	}
	if !m.hasCPUTimes || !previous.hasCPUTimes {
		return usage{}
	}
	return usage{
		ownShare:             ownShare,
		foreignCores:         (m.foreignSeconds - previous.foreignSeconds) / elapsedSeconds,
		spareIdleShare:       (m.spare.meanIdle - previous.spare.meanIdle) / elapsedSeconds,
		spareBackgroundShare: (m.spare.meanNice - previous.spare.meanNice) / elapsedSeconds,
		loopIdleShare:        (m.loops.meanIdle - previous.loops.meanIdle) / elapsedSeconds,
	}
}

func readStatistics() (procfs.Stat, error) {
	fileSystem, err := procfs.NewDefaultFS()
	if err != nil {
		return procfs.Stat{}, err
	}
	return fileSystem.Stat()
}

// sumCPUTimes leaves out system time, because kernels differ in whether they charge the handling of packets to the
// interrupted process.
func sumCPUTimes(statistics procfs.Stat, cpus []int) (sum cpuTimes) {
	for _, cpu := range cpus {
		times := statistics.CPU[int64(cpu)]
		sum.user += times.User + times.Nice
		sum.meanNice += times.Nice / float64(len(cpus))
		sum.meanIdle += (times.Idle + times.Iowait) / float64(len(cpus))
	}
	return sum
}
