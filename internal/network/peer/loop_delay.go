package peer

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/muralto/cutline/internal/platform/executor"
)

const (
	// loopDelayWeight is the inverse of the weight of one sample in the moving average.
	loopDelayWeight = 2
	// maxLoopDelaySample keeps one long stall from raising that average for many seconds.
	maxLoopDelaySample = 400 * time.Millisecond
	// maxTickLateness does the same for one pause of the process.
	maxTickLateness = 2 * tickInterval
	// A tick that is later than minShortageLateness found no CPU. Timers alone are late by up to 1 ms.
	minShortageLateness = 2 * time.Millisecond
	// cpuShortageWeight is the inverse of the weight of one tick in loopDelayMeter.cpuShortage.
	cpuShortageWeight = 20
	// minPauseDuration exceeds each silence timeout.
	minPauseDuration = 2 * time.Second
)

// loopDelayMeter measures how long a task waits for the slowest loop of this node. Pings cannot show that,
// because they bypass those loops.
//
// A probe starts only while the process runs, so it misses most of the time in which the process has no CPU. The
// lateness of the ticks measures that time, and is added to each sample.
type loopDelayMeter struct {
	// pendingCount probes have not run, and the last of the others ran at finishedAt.
	pendingCount atomic.Int32
	finishedAt   atomic.Int64

	// The remaining fields belong to Config.Loop.
	startedAt time.Duration
	average   time.Duration
	// cpuShortage is flow.NodeReport.CPUShortage. Each tick samples whether the process can get a CPU, whatever its load.
	cpuShortage time.Duration
	// tickDueAt is 0 before the first tick. tickCount and totalLateness count from the last sample.
	tickDueAt     time.Duration
	tickCount     int
	totalLateness time.Duration
}

// measureTickLateness runs on each tick.
func (e *Endpoint) measureTickLateness(now time.Duration) {
	meter := &e.speed.loopDelay
	meter.tickCount++
	lateness := max(now-cmp.Or(meter.tickDueAt, now), 0)
	meter.totalLateness += min(lateness, maxTickLateness)
	meter.sampleCPUShortage(min(lateness, maxTickLateness))
	if lateness >= minPauseDuration && e.handlePause != nil {
		e.handlePause()
	}
	meter.tickDueAt = now + executor.GetAlignedDelay(e.config.Clock, tickInterval, 0)
}

// sampleCPUShortage counts a tick with lateness, and the ticks that were skipped meanwhile.
func (m *loopDelayMeter) sampleCPUShortage(lateness time.Duration) {
	var sample time.Duration
	if lateness > minShortageLateness {
		sample = time.Second
	}
	for range 1 + lateness/tickInterval {
		m.cpuShortage += (sample - m.cpuShortage) / cpuShortageWeight
	}
}

// getCPUShortage never returns 0, which would mean unknown.
func (m *loopDelayMeter) getCPUShortage() time.Duration { return max(m.cpuShortage, time.Nanosecond) }

// measureLoopDelay returns the moving average up to its previous call, and starts the next sample.
func (e *Endpoint) measureLoopDelay(now time.Duration) time.Duration {
	meter := &e.speed.loopDelay
	sample := now - meter.startedAt
	if meter.pendingCount.Load() == 0 {
		sample = time.Duration(meter.finishedAt.Load()) - meter.startedAt
		meter.startedAt = now
		for _, probed := range slices.Concat(e.config.Loops.Consensus, e.config.Loops.Client) {
			meter.pendingCount.Add(1)
			probed.Post(func() {
				meter.finishedAt.Store(int64(e.config.Clock.GetElapsed()))
				meter.pendingCount.Add(-1)
			})
		}
	}
	lateness := meter.totalLateness / time.Duration(max(meter.tickCount, 1))
	meter.tickCount = 0
	meter.totalLateness = 0
	meter.average += (min(sample, maxLoopDelaySample) + lateness - meter.average) / loopDelayWeight
	// A latency of 0 would mean unknown.
	return max(meter.average, time.Nanosecond)
}
