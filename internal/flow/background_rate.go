package flow

import "time"

const (
	// adjustmentInterval is the least time between two changes of the rate.
	adjustmentInterval = 100 * time.Millisecond
	// decreaseInterval separates two halvings, because the samples just after one still show the earlier rate.
	decreaseInterval = 2 * adjustmentInterval
	// maxBytesPerSecond is above what any node can do, so it stands for no limit.
	maxBytesPerSecond = 64 << 30
	// In each interval with normal latencies the rate grows by growthFactor, or by idleGrowthFactor
	// if there is no foreground work to protect, or if that is far from any delay.
	growthFactor     = 1.08
	idleGrowthFactor = 2
	// Beside foreground work, the rate is at most headroomFactor times what is used, or times the floor.
	// Work that starts suddenly therefore starts slowly.
	headroomFactor = 3
	// The floor grows with the foreground, which shows how fast the machine is. floorBytesPerRequest is
	// about a tenth of what a typical request transfers.
	floorBytesPerRequest = 48
	// maxRequestGap without a request shows that the foreground has ended. At the lowest rate that
	// gets a verdict, one gap in 1,800 is that long.
	maxRequestGap = 750 * time.Millisecond
)

// backgroundRate is the controller of a Throttle. The rate rises slowly while latencies are normal,
// and halves when they are not (journal/background-work.md).
type backgroundRate struct {
	minFloor, bytesPerSecond float64
	// requestCount counts the foreground requests since adjustedAt, and requestRate averages the earlier intervals.
	requestCount  int
	requestRate   float64
	lastRequestAt time.Duration
	// requests measures foreground requests. roundTrips measures pings, which protect the
	// liveness of a node that has few requests.
	requests, roundTrips congestionDetector
	hasOverflowed        bool
	// isLimitedByRequests is set if the latest change of the rate followed the latency of requests.
	isLimitedByRequests bool
	// usedBytes counts the work since adjustedAt, and usedRate averages the earlier intervals.
	usedBytes                  int
	usedRate                   float64
	adjustedAt, nextDecreaseAt time.Duration
}

func newBackgroundRate(minFloor float64, now time.Duration) backgroundRate {
	return backgroundRate{
		minFloor:       minFloor,
		bytesPerSecond: maxBytesPerSecond,
		requests:       congestionDetector{quantile: 0.9, minThreshold: 5 * time.Millisecond},
		roundTrips:     congestionDetector{quantile: 0.5, minThreshold: 50 * time.Millisecond},
		adjustedAt:     now,
	}
}

// endRequestLimit follows the end of the requests that the limit protected. Doubling from the floor would take
// another second.
func (r *backgroundRate) endRequestLimit() {
	r.bytesPerSecond = maxBytesPerSecond
	r.isLimitedByRequests = false
}

// adjustRate judges the latencies at most once in adjustmentInterval.
func (r *backgroundRate) adjustRate(now time.Duration) {
	// The detector dates samples by their verdict, so by itself it notices the end up to half a second later.
	if r.isLimitedByRequests && now-r.lastRequestAt >= maxRequestGap {
		r.requests.restartSampling(now, false)
		r.endRequestLimit()
	}
	elapsed := now - r.adjustedAt
	if elapsed < adjustmentInterval {
		return
	}
	// One page can be the work of several intervals, so a single interval says little.
	weight := min(1, elapsed.Seconds()/(4*adjustmentInterval).Seconds())
	lastRate := float64(r.usedBytes) / elapsed.Seconds()
	r.usedRate += weight * (lastRate - r.usedRate)
	r.requestRate += weight * (float64(r.requestCount)/elapsed.Seconds() - r.requestRate)
	floor := max(r.minFloor, floorBytesPerRequest*r.requestRate)
	isMinimal := min(r.usedRate, r.bytesPerSecond) < 1.5*floor
	requests := r.requests.judgeSamples(now, isMinimal)
	roundTrips := r.roundTrips.judgeSamples(now, isMinimal)
	ceiling := headroomFactor * max(r.usedRate, floor)
	switch {
	case r.hasOverflowed || requests == verdictCongested || roundTrips == verdictCongested:
		if now >= r.nextDecreaseAt {
			r.bytesPerSecond = max(min(r.bytesPerSecond, ceiling/2)/2, floor)
			r.nextDecreaseAt = now + decreaseInterval
		}
		r.isLimitedByRequests = !r.hasOverflowed && roundTrips != verdictCongested
	case requests == verdictLight:
		r.bytesPerSecond = min(r.bytesPerSecond*idleGrowthFactor, max(ceiling, idleGrowthFactor*lastRate))
		r.isLimitedByRequests = true
	case requests == verdictNormal:
		r.bytesPerSecond = min(r.bytesPerSecond*growthFactor, ceiling)
		r.isLimitedByRequests = true
	case requests == verdictIdle && r.isLimitedByRequests:
		r.endRequestLimit()
	case requests == verdictIdle && roundTrips != verdictPending:
		r.bytesPerSecond = min(r.bytesPerSecond*idleGrowthFactor, maxBytesPerSecond)
	}
	r.hasOverflowed = false
	r.usedBytes = 0
	r.requestCount = 0
	r.adjustedAt = now
}

// getRoundDuration returns about the time in which every waiting stream gets one page. A page is one burst of
// work, so beside foreground requests it is no more than the allowance of the time that one of them takes.
func (r *backgroundRate) getRoundDuration() time.Duration {
	if !r.requests.isActive {
		return maxRoundDuration
	}
	return min(max(r.requests.baseline, r.requests.minThreshold), maxRoundDuration)
}
