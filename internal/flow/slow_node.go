package flow

import (
	"slices"
	"time"
)

const (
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

// GetMinimum returns 0 unless the window is full. It follows a longer path, but not yet a queue that has begun to grow.
func (w *RoundTripWindow) GetMinimum() time.Duration { return slices.Min(w.samples[:]) }

// CombineRoundTrips returns the round trip that more than half of the peers have observed or
// exceeded, or 0 if there are too few. It sorts observed.
func CombineRoundTrips(observed []time.Duration) time.Duration { return combineObservations(observed) }

func combineObservations[T time.Duration | Lateness](observed []T) T {
	if len(observed) < minObserverCount {
		return 0
	}
	return findLowerMedian(observed)
}

// NodeReport is what a node tells its peers about its speed. A latency of 0 is unknown.
type NodeReport struct {
	// ID orders the nodes that got a penalty at the same time.
	ID uint64
	// RoundTrip is the result of CombineRoundTrips for the pings of its peers.
	RoundTrip time.Duration
	// SyncLatency is the mean time until a batch of its WAL was durable.
	SyncLatency time.Duration
	// LoopDelay is the time that a task waits for the slowest of its event loops.
	LoopDelay time.Duration
	// CPUShortage is the part of each second in which the process could not get a CPU.
	CPUShortage time.Duration
	// UsualWait is ProgressJudge.GetUsualWait for the acknowledgements that the node receives.
	UsualWait time.Duration
	// Lateness is the higher result of CombineLateness for pings and for acknowledgements.
	Lateness Lateness
	Penalty  Penalty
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

// GetRegionWait returns the UsualWait that two thirds of the nodes reach, or 0 if too few report one. A median would follow
// one slow zone, which also raises the UsualWait of each node that has most of its followers there.
func (c Comparison) GetRegionWait() time.Duration {
	return c.getQuantile(3, func(report NodeReport) time.Duration { return report.UsualWait })
}

// getMedian returns the upper median, which only a minority of the nodes can exceed.
func (c Comparison) getMedian(getLatency func(NodeReport) time.Duration) time.Duration {
	return c.getQuantile(2, getLatency)
}

// getQuantile returns the latency below which 1/divisor of the nodes lie.
func (c Comparison) getQuantile(divisor int, getLatency func(NodeReport) time.Duration) time.Duration {
	latencies := []time.Duration{getLatency(c.Own)}
	for _, report := range c.Peers {
		latencies = append(latencies, getLatency(report))
	}
	latencies = slices.DeleteFunc(latencies, func(latency time.Duration) bool { return latency <= 0 })
	if len(latencies) < minComparedCount {
		return 0
	}
	slices.Sort(latencies)
	return latencies[len(latencies)/divisor]
}
