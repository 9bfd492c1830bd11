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
	// The baseline moves by 1/baselineWeight of its distance from each measurement.
	baselineWeight = 32
	// A latency of up to 1/toleranceDivisor above the baseline is normal.
	toleranceDivisor = 4
	// So is one within noiseFactor times the noise, up to half of the baseline.
	noiseFactor = 3
)

// verdict is what the recent samples of a congestionDetector show.
type verdict uint8

const (
	// verdictIdle means that too few samples arrive for any verdict.
	verdictIdle verdict = iota
	// verdictPending means that more samples are expected.
	verdictPending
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
	// baseline is 0 until the first measurement. noise is the mean distance of such measurements from it.
	baseline, noise time.Duration
}

func (d *congestionDetector) addSample(latency time.Duration) {
	if len(d.samples) < maxSampleCount {
		d.samples = append(d.samples, latency)
	}
}

// judgeSamples consumes the samples, if there are enough. isBackgroundMinimal states that too
// little background work has run to affect them.
func (d *congestionDetector) judgeSamples(now time.Duration, isBackgroundMinimal bool) verdict {
	samples := d.samples
	hasEnough := len(samples) >= minSampleCount
	if hasEnough || now-d.startAt >= maxSampleAge {
		d.samples = samples[:0]
		d.startAt = now
		d.isActive = hasEnough
	}
	switch {
	case !d.isActive:
		return verdictIdle
	case !hasEnough:
		return verdictPending
	}
	slices.Sort(samples)
	latency := samples[int(d.quantile*float64(len(samples)-1))]
	if d.baseline == 0 {
		d.baseline = latency
	}
	tolerance := max(d.baseline/toleranceDivisor, noiseFactor*d.noise, d.minThreshold-d.baseline)
	threshold := d.baseline + tolerance
	// The baseline rises only while background work is minimal. Otherwise it would follow the delay that
	// the work causes. If the foreground itself becomes slower, the work first falls to its floor.
	if isBackgroundMinimal || latency < d.baseline-d.noise {
		// One long stall must not raise the baseline for many seconds.
		distance := min(latency-d.baseline, d.baseline)
		d.baseline += distance / baselineWeight
		d.noise += (distance.Abs() - d.noise) / baselineWeight
		d.noise = min(d.noise, d.baseline/(2*noiseFactor))
	}
	switch {
	case latency > threshold:
		return verdictCongested
	case isBackgroundMinimal && latency > d.baseline+d.baseline/16+d.noise && latency > d.minThreshold:
		// The baseline is still rising. More work now would freeze it, with most of the tolerance used up.
		return verdictPending
	default:
		return verdictNormal
	}
}
