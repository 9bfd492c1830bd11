package flow

import (
	"math"
	"slices"
	"time"
)

const (
	// A measurement needs minSampleCount samples from the last maxSampleAge. It uses at most maxSampleCount.
	minSampleCount = 10
	maxSampleCount = 1024
	maxSampleAge   = time.Second
	// One measurement changes a rate by at most maxRateFactor, and the baseline by the baselineWeight-th root of it.
	maxRateFactor  = 2.0
	baselineWeight = 16
)

// delaySignal compares a quantile of some delay with its baseline, which is the value of that quantile without
// background work. No fixed target could serve instead: a request takes 1 ms on one cluster, and 100 ms on another.
type delaySignal struct {
	quantile  float64
	minTarget time.Duration

	samples []time.Duration
	// startAt is when samples was last emptied, and isActive is set if there were enough samples then.
	startAt  time.Duration
	isActive bool
	// delay is the result of the last call of measureDelay, or 0 if that had too few samples.
	delay time.Duration
	// recent holds the last measurements. Its elements and baseline are 0 until there is one.
	recent   [5]time.Duration
	baseline time.Duration
}

func (d *delaySignal) addSample(delay time.Duration) {
	if len(d.samples) < maxSampleCount {
		d.samples = append(d.samples, delay)
	}
}

func (d *delaySignal) restartSampling(now time.Duration, isActive bool) {
	d.samples = d.samples[:0]
	d.startAt = now
	d.isActive = isActive
}

// measureDelay consumes the samples, if there are enough. The baseline rises only if isAtFloor states that background
// work has had no more than its floor. Otherwise the baseline would follow the delay that the work causes.
func (d *delaySignal) measureDelay(now time.Duration, isAtFloor bool) {
	d.delay = 0
	if len(d.samples) < minSampleCount {
		if now-d.startAt >= maxSampleAge {
			d.restartSampling(now, false)
		}
		return
	}
	slices.Sort(d.samples)
	d.delay = max(d.samples[int(d.quantile*float64(len(d.samples)-1))], 1)
	d.restartSampling(now, true)
	copy(d.recent[1:], d.recent[:])
	d.recent[0] = d.delay
	if d.baseline == 0 {
		d.baseline = d.delay
	} else if isAtFloor {
		step := math.Pow(getBoundedRatio(d.delay, d.baseline), 1.0/baselineWeight)
		d.baseline = time.Duration(step * float64(d.baseline))
	}
	// A baseline from an earlier, higher load would let background work take the difference.
	d.baseline = min(d.baseline, slices.Max(d.recent[:]))
}

// getRateFactor returns the change of a rate whose work may multiply the delay by tolerance.
func (d *delaySignal) getRateFactor(tolerance float64) float64 {
	switch {
	case !d.isActive:
		return maxRateFactor
	case d.delay == 0:
		return 1
	default:
		return getBoundedRatio(d.getTarget(tolerance), d.delay)
	}
}

// isLate reports whether the last measurement has missed the target.
func (d *delaySignal) isLate(tolerance float64) bool {
	return d.isActive && d.recent[0] > d.getTarget(tolerance)
}

func (d *delaySignal) getTarget(tolerance float64) time.Duration {
	return max(time.Duration(tolerance*float64(d.baseline)), d.minTarget)
}

func getBoundedRatio(dividend, divisor time.Duration) float64 {
	return min(max(float64(dividend)/float64(divisor), 1/maxRateFactor), maxRateFactor)
}
