package flow

import (
	"slices"
	"time"
)

const (
	// A latency is slow above slowFactor times the median of the region, and normal again below
	// normalFactor times that median. The median rises with load, so a busy region, which could
	// not absorb the share of a node, tolerates much more than an idle one (journal/slow-nodes.md).
	slowFactor   = 8
	normalFactor = 4
	// minSlowLatency is normal in any region. It is above the distance between two zones.
	minSlowLatency = 20 * time.Millisecond
	// minComparedCount nodes are needed for a median that one slow node cannot move.
	minComparedCount = 3
	// minObserverCount peers must agree, because one peer cannot tell which end of its link is slow.
	minObserverCount = 2
	// A RoundTripWindow holds roundTripSampleCount samples, and returns the one with the
	// index roundTripRank in ascending order.
	roundTripSampleCount = 10
	roundTripRank        = 7
	// MaxReportAge is the age at which a measurement or a NodeReport is ignored.
	MaxReportAge = 2 * time.Second
)

// RoundTripWindow holds the latest round trips to one peer. The zero value is empty. It is not safe
// for concurrent use.
type RoundTripWindow struct {
	samples   [roundTripSampleCount]time.Duration
	sampledAt [roundTripSampleCount]time.Duration
	// oldestIndex is that of the sample to replace next.
	oldestIndex int
}

// AddSample adds a measurement that ended at now.
func (w *RoundTripWindow) AddSample(roundTrip, now time.Duration) {
	w.samples[w.oldestIndex] = roundTrip
	w.sampledAt[w.oldestIndex] = now
	w.oldestIndex = (w.oldestIndex + 1) % roundTripSampleCount
}

// GetUpperQuartile returns 0 unless the window is full of recent samples. A median would miss a
// node that is stopped for half of the time, and a maximum would follow single outliers.
func (w *RoundTripWindow) GetUpperQuartile(now time.Duration) time.Duration {
	oldestAt := w.sampledAt[w.oldestIndex]
	if oldestAt == 0 || now-oldestAt > MaxReportAge {
		return 0
	}
	sorted := w.samples
	slices.Sort(sorted[:])
	return sorted[roundTripRank]
}

// CombineRoundTrips returns the round trip that more than half of the peers have observed or
// exceeded, or 0 if there are too few. It sorts observed.
func CombineRoundTrips(observed []time.Duration) time.Duration {
	if len(observed) < minObserverCount {
		return 0
	}
	slices.Sort(observed)
	return observed[(len(observed)-1)/2]
}

// NodeReport is what a node tells its peers about its speed. A latency of 0 is unknown.
type NodeReport struct {
	// ID orders the nodes that were demoted at the same time.
	ID uint64
	// RoundTrip is the result of CombineRoundTrips for the pings of its peers.
	RoundTrip time.Duration
	// SyncLatency is the mean time until a batch of its WAL was durable.
	SyncLatency time.Duration
	// LoopDelay is the time that a task waits for the slowest of its event loops.
	LoopDelay time.Duration
	// CPUShortage is the part of each second in which the process could not get a CPU.
	CPUShortage time.Duration
	Penalty     Penalty
}

// GetAnswerDelay returns the time until a loop of the node answers a peer. Unlike a ping, that includes LoopDelay.
func (r NodeReport) GetAnswerDelay() time.Duration { return r.RoundTrip + r.LoopDelay }

// Comparison holds the report of one node, and the recent ones of the live peers in its region.
type Comparison struct {
	Own   NodeReport
	Peers []NodeReport
	// FailedPeerCount is the number of live peers to which a channel has recently failed.
	// DemotedFailedPeerCount of them are demoted.
	FailedPeerCount, DemotedFailedPeerCount int
	// SchedulingDelay is the part of Own.LoopDelay in which the process waited for a CPU.
	SchedulingDelay time.Duration
}

// HasFailedChannels reports whether FailedPeerCount locates the fault at this node. The demotion of a peer
// explains the failures of its channels, unless this node has failures with all its peers.
func (c Comparison) HasFailedChannels() bool {
	unexplainedCount := c.FailedPeerCount - c.DemotedFailedPeerCount
	return unexplainedCount >= minObserverCount || unexplainedCount > 0 && c.FailedPeerCount >= max(minObserverCount, len(c.Peers))
}

// GetMedians returns the latencies of the region, each of which is 0 if too few nodes report it.
func (c Comparison) GetMedians() (roundTrip, syncLatency time.Duration) {
	roundTrip = c.getMedian(func(report NodeReport) time.Duration { return report.RoundTrip })
	syncLatency = c.getMedian(func(report NodeReport) time.Duration { return report.SyncLatency })
	return roundTrip, syncLatency
}

// GetMedianLoopDelay returns 0 if too few nodes report a LoopDelay.
func (c Comparison) GetMedianLoopDelay() time.Duration {
	return c.getMedian(func(report NodeReport) time.Duration { return report.LoopDelay })
}

// getMedian returns the upper median, which only a minority of the nodes can exceed.
func (c Comparison) getMedian(getLatency func(NodeReport) time.Duration) time.Duration {
	latencies := []time.Duration{getLatency(c.Own)}
	for _, report := range c.Peers {
		latencies = append(latencies, getLatency(report))
	}
	latencies = slices.DeleteFunc(latencies, func(latency time.Duration) bool { return latency <= 0 })
	if len(latencies) < minComparedCount {
		return 0
	}
	slices.Sort(latencies)
	return latencies[len(latencies)/2]
}

// exceedsMedians reports whether a latency of the node is above factor times that of its region.
func (c Comparison) exceedsMedians(factor time.Duration) bool {
	roundTrip, syncLatency := c.GetMedians()
	if roundTrip > 0 && c.Own.RoundTrip > max(factor*roundTrip, minSlowLatency) {
		return true
	}
	// A commit takes a round trip and an fsync, so a disk matters only in relation to their sum.
	return syncLatency > 0 && c.Own.SyncLatency > max(factor*(roundTrip+syncLatency), minSlowLatency)
}

// isDemotionLimitReached reports whether a third of the nodes are demoted peers with an ID below idLimit.
func (c Comparison) isDemotionLimitReached(idLimit uint64) bool {
	return c.isThirdOfRegion(func(report NodeReport) bool {
		return report.Penalty == MaxPenalty && report.ID < idLimit
	})
}

// isPenaltyLimitReached reports whether a third of the nodes are peers with any penalty and an ID below idLimit.
func (c Comparison) isPenaltyLimitReached(idLimit uint64) bool {
	return c.isThirdOfRegion(func(report NodeReport) bool { return report.Penalty > 0 && report.ID < idLimit })
}

// isThirdOfRegion reports whether a third of the nodes are peers that match. A region has the capacity to lose one
// zone of three, and may have no more.
func (c Comparison) isThirdOfRegion(matches func(NodeReport) bool) bool {
	matchCount := 0
	for _, report := range c.Peers {
		if matches(report) {
			matchCount++
		}
	}
	return matchCount >= max(1, (len(c.Peers)+1)/3)
}
