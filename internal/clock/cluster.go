package clock

import (
	"slices"
	"sync/atomic"
	"time"
)

const (
	// tolerance is how far cluster time may lie from the regional median.
	tolerance = int64(100 * time.Millisecond / time.Microsecond)
	// maxFollowedStep is the largest step of wall clocks that a running node follows, in microseconds.
	maxFollowedStep = int64(time.Second / time.Microsecond)
	// agreementTimeout is how long a starting node waits for a clock that agrees
	// with its own before it selects among clocks that disagree.
	agreementTimeout = 2 * time.Second
)

// Trust ranks the clock of a node.
type Trust uint8

const (
	// TrustSuspect marks a wall clock that is behind a time that the node has used.
	TrustSuspect Trust = iota
	// TrustStarting marks a wall clock that no peer has confirmed.
	TrustStarting
	// TrustValid marks cluster time.
	TrustValid
)

// Reading is the state of one node's clock at one instant, in Unix microseconds.
type Reading struct {
	Trust       Trust
	ClusterTime int64
	WallTime    int64
}

// Cluster is the Clock of a node. It starts at the wall time, runs on the
// monotonic clock, and is clamped to the median of the node's regional peers, so
// that one bad wall clock has no effect on it.
type Cluster struct {
	source Source
	// offset is cluster time minus elapsed time, in microseconds.
	offset atomic.Int64
	trust  atomic.Uint32
	// startWallOffset is wall time minus elapsed time at the start of the node, in microseconds.
	startWallOffset int64
	// disagreeingSince is the last elapsed time at which no peer had a reading.
	disagreeingSince time.Duration
}

// NewCluster returns a clock that is not yet valid. lastTime is the latest cluster
// time that the node has recorded, or 0.
func NewCluster(source Source, lastTime int64) *Cluster {
	created := &Cluster{source: source, disagreeingSince: source.GetElapsed()}
	wallTime := source.GetWallTime()
	created.startWallOffset = wallTime - source.GetElapsed().Microseconds()
	created.offset.Store(max(wallTime, lastTime) - source.GetElapsed().Microseconds())
	if wallTime >= lastTime-2*tolerance {
		created.trust.Store(uint32(TrustStarting))
	}
	return created
}

// GetElapsed implements Clock.
func (c *Cluster) GetElapsed() time.Duration { return c.source.GetElapsed() }

// GetClusterTime implements Clock.
func (c *Cluster) GetClusterTime() (now int64, isValid bool) {
	// Adjust stores the offset before the trust, so the trust is loaded first.
	isValid = Trust(c.trust.Load()) == TrustValid
	return c.offset.Load() + c.source.GetElapsed().Microseconds(), isValid
}

// GetReading returns the state of the clock, for peers.
func (c *Cluster) GetReading() Reading {
	trust := Trust(c.trust.Load())
	now, _ := c.GetClusterTime()
	return Reading{Trust: trust, ClusterTime: now, WallTime: c.source.GetWallTime()}
}

// Adjust clamps the clock to the current readings of regional peers. Calls must
// not overlap.
func (c *Cluster) Adjust(peers []Reading) {
	if len(peers) == 0 {
		c.disagreeingSince = c.GetElapsed()
		return
	}
	own := c.GetReading()
	readings := append(slices.Clip(peers), own)
	bestTrust := TrustSuspect
	for _, reading := range readings {
		bestTrust = max(bestTrust, reading.Trust)
	}
	var times, wallTimes []int64
	for _, reading := range readings {
		wallTimes = append(wallTimes, reading.WallTime)
		if reading.Trust == bestTrust {
			times = append(times, reading.ClusterTime)
		}
	}
	lower, upper := getMedians(times)
	if bestTrust != TrustValid {
		if isAgreed := len(times) > 1 && upper-lower <= tolerance; !isAgreed {
			if c.GetElapsed()-c.disagreeingSince < agreementTimeout {
				return
			}
			// A time that is too low is corrected below once a majority of wall clocks
			// is known. A time that is too high would expire history.
			upper = lower
		}
	}
	adjusted := min(max(own.ClusterTime, lower-tolerance), upper+tolerance)
	// Follow a majority of wall clocks forward, except through a large step since the start of this
	// node. Revisions never fall, so a wrong step would be permanent, and would expire history and pins.
	lowerWallTime, _ := getMedians(wallTimes)
	unsteppedWallTime := c.startWallOffset + c.GetElapsed().Microseconds()
	maxFollowedTime := max(adjusted, unsteppedWallTime) + maxFollowedStep
	if adjusted < lowerWallTime-2*tolerance && lowerWallTime <= maxFollowedTime {
		adjusted = lowerWallTime
	}
	c.offset.Add(adjusted - own.ClusterTime)
	c.trust.Store(uint32(TrustValid))
}

// getMedians sorts values and returns the lower and the upper median.
func getMedians(values []int64) (lower, upper int64) {
	slices.Sort(values)
	return values[(len(values)-1)/2], values[len(values)/2]
}
