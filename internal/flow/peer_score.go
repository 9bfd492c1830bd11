package flow

import "time"

// journal/scores-and-hedging.md has the measurements behind these values.
const (
	// A latency above the estimate of a PeerScore closes 1/latencyRiseDivisor of the difference. Otherwise the
	// estimate falls towards 0, to half in halvingTime.
	latencyRiseDivisor = 4
	halvingTime        = time.Second

	// Each limit of a PeerBaseline is one of these multiples of the usual value, plus MinLateness.
	stallRatio = 1.5
	lagRatio   = 1.5
	hedgeRatio = 1.75
	// MinLateness is the delay beyond the usual one that never counts as late.
	MinLateness = 8 * time.Millisecond
	// A peer lags until its recent latency has lost all but 1/returnDivisor of the excess that the limit allows.
	returnDivisor = 4
	// initialLimit applies until a PeerBaseline has a response.
	initialLimit = 100 * time.Millisecond
)

// PeerScore estimates how long a request to one peer will wait, from two observations:
//
//   - The silence is the time for which the peer has owed a response. It reveals a stall while that lasts.
//   - The recent latency rises quickly and falls slowly, so it lies near the upper quartile. It reveals a queue, and
//     remembers stalls that recur.
//
// The zero value has seen nothing. It is not safe for concurrent use.
type PeerScore struct {
	isAwaiting   bool
	awaitedSince time.Duration
	// latency is the recent latency at updatedAt.
	latency, updatedAt time.Duration
}

// RecordRequest notes a request that the peer should answer soon.
func (s *PeerScore) RecordRequest(now time.Duration) {
	if !s.isAwaiting {
		s.isAwaiting = true
		s.awaitedSince = now
	}
}

// RecordProgress ends the silence. isAwaiting states whether the peer owes a further response.
func (s *PeerScore) RecordProgress(isAwaiting bool, now time.Duration) {
	s.isAwaiting = isAwaiting
	s.awaitedSince = now
}

// RecordLatency adds the latency of a response. limit is the recent latency from which the caller avoids the peer. A
// latency counts as at most twice that, so one long stall does not keep out a peer that is otherwise fast.
func (s *PeerScore) RecordLatency(latency, limit, now time.Duration) {
	latency = min(latency, 2*limit)
	previous := s.GetRecentLatency(now)
	s.latency = previous + max(latency-previous, 0)/latencyRiseDivisor
	s.updatedAt = now
}

// GetSilence returns 0 if the peer owes no response.
func (s *PeerScore) GetSilence(now time.Duration) time.Duration {
	if !s.isAwaiting {
		return 0
	}
	return now - s.awaitedSince
}

// GetRecentLatency falls while the peer gets no requests, so that a peer that was slow is tried again.
func (s *PeerScore) GetRecentLatency(now time.Duration) time.Duration {
	return time.Duration(float64(s.latency) * float64(halvingTime) / float64(halvingTime+max(now-s.updatedAt, 0)))
}

// GetExpectedWait ranks peers.
func (s *PeerScore) GetExpectedWait(now time.Duration) time.Duration {
	return max(s.GetSilence(now), s.GetRecentLatency(now))
}

// PeerBaseline holds what is usual for the peers of one sender, and derives from that when one of them is late. If the
// sender or its network is slow, all its peers seem slow, and the limits rise with them.
//
// The zero value has seen nothing. It is not safe for concurrent use.
type PeerBaseline struct {
	// silence is the 90th percentile of the silences that responses have ended, and latency the median of all latencies.
	silence, latency runningQuantile
}

// RecordResponse updates score and b. latency is that of the newest request that the response answers, or 0 if it has
// no result. isAwaiting states whether the peer owes a further response.
func (b *PeerBaseline) RecordResponse(score *PeerScore, latency time.Duration, isAwaiting bool, now time.Duration) {
	if latency > 0 {
		b.latency.addSample(latency, 0.5, now)
	}
	if silence := score.GetSilence(now); silence > 0 {
		b.silence.addSample(silence, 0.9, now)
		latency = max(latency, silence)
	}
	score.RecordProgress(isAwaiting, now)
	score.RecordLatency(latency, b.getLagLimit(), now)
}

// GetMedianLatency returns 0 before the first result.
func (b *PeerBaseline) GetMedianLatency() time.Duration { return b.latency.value }

// GetSilenceLimit returns the silence from which a peer counts as stalled.
func (b *PeerBaseline) GetSilenceLimit() time.Duration {
	if b.silence.value == 0 {
		return initialLimit
	}
	return time.Duration(stallRatio*float64(b.silence.value)) + MinLateness
}

// getLagLimit returns the recent latency from which a peer lags, or 0 before the first result.
func (b *PeerBaseline) getLagLimit() time.Duration {
	if b.latency.value == 0 {
		return 0
	}
	return time.Duration(lagRatio*float64(b.latency.value)) + MinLateness
}

// IsLagging reports whether the peer of score should get no requests. A peer that wasLagging must come close to the usual
// latency again.
func (b *PeerBaseline) IsLagging(score *PeerScore, wasLagging bool, now time.Duration) bool {
	limit := b.getLagLimit()
	if wasLagging {
		limit = b.latency.value + (limit-b.latency.value)/returnDivisor
	}
	return score.GetRecentLatency(now) > limit
}

// GetHedgeDelay returns the age from which a read that needs no other region is late.
func (b *PeerBaseline) GetHedgeDelay() time.Duration {
	if b.latency.value == 0 {
		return initialLimit
	}
	return time.Duration(hedgeRatio*float64(b.latency.value)) + MinLateness
}

const (
	// A runningQuantile changes by at most its own value in quantilePeriod, and by maxQuantileStep of it for one sample.
	quantilePeriod  = 250 * time.Millisecond
	maxQuantileStep = 1.0 / 4
)

// runningQuantile follows a quantile of a series. Its steps do not depend on the size of a sample, so an outlier moves
// it no further than any other sample does.
type runningQuantile struct {
	value, updatedAt time.Duration
}

func (q *runningQuantile) addSample(sample time.Duration, fraction float64, now time.Duration) {
	step := float64(q.value) * min(float64(now-q.updatedAt)/float64(quantilePeriod), maxQuantileStep)
	q.updatedAt = now
	switch {
	case q.value == 0:
		q.value = sample
	case sample > q.value:
		q.value += time.Duration(step*fraction) + 1
	default:
		q.value -= time.Duration(step * (1 - fraction))
	}
}
