package peer

import (
	"slices"
	"sync/atomic"
	"time"
)

const (
	// loopDelayWeight is the inverse of the weight of one sample in the moving average.
	loopDelayWeight = 2
	// maxLoopDelaySample keeps one long stall from raising that average for many seconds.
	maxLoopDelaySample = 400 * time.Millisecond
)

// loopDelayMeter measures how long a task waits for the slowest loop of this node. Pings cannot show that,
// because they bypass those loops.
type loopDelayMeter struct {
	// pendingCount probes have not run, and the last of the others ran at finishedAt.
	pendingCount atomic.Int32
	finishedAt   atomic.Int64

	// The remaining fields belong to Config.Loop.
	startedAt time.Duration
	average   time.Duration
}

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
	meter.average += (min(sample, maxLoopDelaySample) - meter.average) / loopDelayWeight
	// A latency of 0 would mean unknown.
	return max(meter.average, time.Nanosecond)
}
