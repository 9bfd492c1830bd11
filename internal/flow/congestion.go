package flow

import (
	"slices"
	"time"
)

const (
	// A verdict needs minSampleCount samples from the last maxSampleAge. It uses at most maxSampleCount.
	minSampleCount = 10
	maxSampleCount = 1024
	maxSampleAge   = time.Second
	// The baseline moves by 1/slowWeight of its distance from a measurement, or by 1/fastWeight if that is
	// clearly lower. A baseline from an earlier, higher load would let background work take the difference.
	slowWeight = 32
	fastWeight = 4
	// A latency is normal up to noiseFactor times the noise above the baseline, within these shares of the baseline.
	noiseFactor       = 2
	minToleratedShare = 0.2
	maxToleratedShare = 0.5
)

// verdict is what the recent samples of a congestionDetector show.
type verdict uint8

const (
	// verdictIdle means that too few samples arrive for any verdict.
	verdictIdle verdict = iota
	// verdictPending means that more samples are expected.
	verdictPending
	// verdictLight means that the latency could double, and would still be below minThreshold.
	verdictLight
	verdictNormal
	verdictCongested
)

// congestionDetector compares a quantile of some latency with its baseline, which is the value
// of that quantile without background work. No fixed threshold could serve instead: a normal
// request takes 1 ms on one cluster, and 100 ms on another.
type congestionDetector struct {
	quantile float64
	// minThreshold is a latency that is always normal.
	minThreshold time.Duration

	samples []time.Duration
	// startAt is when samples was last emptied.
	startAt time.Duration
	// isActive is set if there were enough samples then.
	isActive bool
	// baseline and previous, the last measurement, are 0 until there is one.
	baseline, previous time.Duration
	// noise is the mean relative difference between consecutive measurements without background work.
	noise float64
}

func (d *congestionDetector) addSample(latency time.Duration) {
	if len(d.samples) < maxSampleCount {
		d.samples = append(d.samples, latency)
	}
}

func (d *congestionDetector) restartSampling(now time.Duration, isActive bool) {
	d.samples = d.samples[:0]
	d.startAt = now
	d.isActive = isActive
}

// judgeSamples consumes the samples, if there are enough. isBackgroundMinimal states that too
// little background work has run to affect them.
func (d *congestionDetector) judgeSamples(now time.Duration, isBackgroundMinimal bool) verdict {
	samples := d.samples
	hasEnough := len(samples) >= minSampleCount
	if hasEnough || now-d.startAt >= maxSampleAge {
		d.restartSampling(now, hasEnough)
	}
	switch {
	case !d.isActive:
		return verdictIdle
	case !hasEnough:
		return verdictPending
	}
	slices.Sort(samples)
	latency := samples[int(d.quantile*float64(len(samples)-1))]
	d.updateBaseline(max(latency, 1), isBackgroundMinimal)
	tolerance := d.getTolerance()
	switch {
	case 2*latency < d.minThreshold:
		return verdictLight
	case latency <= d.minThreshold:
		return verdictNormal
	case latency > d.baseline+tolerance:
		return verdictCongested
	case isBackgroundMinimal && latency > d.baseline+tolerance/4:
		// The baseline is still rising. More work now would freeze it, with most of the tolerance used up.
		return verdictPending
	default:
		return verdictNormal
	}
}

func (d *congestionDetector) getTolerance() time.Duration {
	share := min(max(noiseFactor*d.noise, minToleratedShare), maxToleratedShare)
	return time.Duration(share * float64(d.baseline))
}

// updateBaseline raises the baseline only while background work is minimal. Otherwise it would follow the delay
// that the work causes. If the foreground itself becomes slower, the work first falls to its floor.
func (d *congestionDetector) updateBaseline(latency time.Duration, isBackgroundMinimal bool) {
	distance := latency - d.baseline
	switch {
	case d.baseline == 0:
		d.baseline = latency
	case distance < -d.getTolerance():
		d.baseline += distance / fastWeight
	case isBackgroundMinimal:
		// One long stall must not raise the baseline for many seconds.
		d.baseline += min(distance, d.baseline) / slowWeight
		change := float64((latency - d.previous).Abs()) / float64(max(latency, d.previous))
		d.noise += (change - d.noise) / slowWeight
	case distance < 0:
		d.baseline += distance / slowWeight
	}
	d.previous = latency
}
