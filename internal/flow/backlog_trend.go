package flow

import "time"

const (
	// A backlog is persistent if it shrinks so little within a period that it would outlast maxBacklogDuration.
	maxBacklogDuration = 5 * time.Second
	backlogPeriod      = 250 * time.Millisecond
	// A backlog that delays no commit does not slow its writers, so the replies behind it pile up. Its period and
	// one transfer must fit in maxQueueDelay, after which admission refuses the writes that the transfer would relieve.
	unthrottledBacklogPeriod = maxQueueDelay / 2
	// A period also lasts periodRoundTripCount round trips of the region, up to maxBacklogPeriod. Where those are long,
	// most backlogs come from a host that withholds processor time for a moment, and a transfer costs more.
	periodRoundTripCount = 64
	maxBacklogPeriod     = maxBacklogDuration / 2
	// The groups with 1/shedDivisor of a persistent backlog change their leader in one period.
	shedDivisor = 4
	// A group dominates a link if it has 1/dominanceDivisor more of its bytes than all others together.
	dominanceDivisor = 2
	// Each sample discounts the earlier appends by 1/trafficDecayDivisor.
	trafficDecayDivisor = 16
)

// IsTransferSlow reports whether a region with these latencies should move no leader for a backlog. A transfer
// pauses the writes of its group for several of each, and a region that slow has no better node to offer.
func IsTransferSlow(roundTrip, syncLatency, loopDelay time.Duration) bool {
	return roundTrip > minSaturatedRoundTrip || syncLatency > minSlowLatency || loopDelay > minSaturatedDelay
}

// IsSlowForAllLeaders reports whether a node with answerDelay explains its backlogs itself, so no transfer helps.
func IsSlowForAllLeaders(answerDelay, medianAnswerDelay time.Duration) bool {
	return answerDelay > max(2*medianAnswerDelay, minAppendDelay)
}

// BacklogTrend tells a link that is catching up from one that carries less than its groups write. The leaders
// of some of those groups must then move to other nodes. The zero value has no backlog. It is not safe for
// concurrent use.
type BacklogTrend struct {
	// startBytes is the backlog at the start of the period that ends at periodEndAt, or 0.
	startBytes          int64
	period, periodEndAt time.Duration
	minPeriod           time.Duration

	// If one group has most of the recent totalBytes, it is majorGroup, and it has about surplusBytes more than
	// the others (the majority vote of Boyer and Moore).
	majorGroup               uint64
	surplusBytes, totalBytes int64
}

// SetRoundTrip sets the median round trip of the region for the following periods.
func (t *BacklogTrend) SetRoundTrip(roundTrip time.Duration) {
	t.minPeriod = min(periodRoundTripCount*roundTrip, maxBacklogPeriod)
}

// RecordAppend counts new entries of group for the link, whether they are sent or withheld.
func (t *BacklogTrend) RecordAppend(group uint64, byteCount int64) {
	t.totalBytes += byteCount
	switch {
	case group == t.majorGroup:
		t.surplusBytes += byteCount
	case byteCount <= t.surplusBytes:
		t.surplusBytes -= byteCount
	default:
		t.majorGroup = group
		t.surplusBytes = byteCount - t.surplusBytes
	}
}

// RecordBacklog adds a sample, of which a period needs several. It returns how many bytes of the backlog should
// move to other leaders now. isDelayingCommits states that a part of it is AppendRequired. Writers then slow
// down to the rate of the link, so the size of the backlog shows nothing.
func (t *BacklogTrend) RecordBacklog(sizeBytes int64, isDelayingCommits bool, now time.Duration) (excessBytes int64) {
	t.totalBytes -= t.totalBytes / trafficDecayDivisor
	t.surplusBytes -= t.surplusBytes / trafficDecayDivisor
	hasLasted := sizeBytes > 0 && t.startBytes > 0
	if hasLasted && now < t.periodEndAt {
		return 0
	}
	isShrinking := sizeBytes < t.startBytes-t.startBytes*t.period.Milliseconds()/maxBacklogDuration.Milliseconds()
	t.startBytes = sizeBytes
	t.period = backlogPeriod
	if !isDelayingCommits {
		t.period = unthrottledBacklogPeriod
	}
	t.period = max(t.period, t.minPeriod)
	t.periodEndAt = now + t.period
	// A hot cell would overload the links of its next leader too. Admission limits it instead.
	hasHotGroup := t.surplusBytes > t.totalBytes/dominanceDivisor
	if !hasLasted || hasHotGroup || isShrinking && !isDelayingCommits {
		return 0
	}
	return max(1, sizeBytes/shedDivisor)
}
