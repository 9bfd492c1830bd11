package clock

import (
	"slices"
	"time"
)

const (
	// agreementTimeout is how long a starting node waits for clocks that agree with its own before
	// it selects among those that it has.
	agreementTimeout = 2 * time.Second
	// maxPlausibleDowntime is the largest lead over the recorded time at which a wall clock counts.
	maxPlausibleDowntime = 7 * 24 * 3600 * second
)

type startState struct {
	// lastTime is the argument of NewCluster.
	lastTime int64
	// waitingSince is the last elapsed time at which the clock lacked the readings that it needs to start.
	waitingSince time.Duration
	// rejectedOffset, unless 0, is the higher time of a tie at the start, minus elapsed time.
	rejectedOffset int64
	// isDowntimeUnknown is set while the wall clocks of the only region have been implausible since the start.
	isDowntimeUnknown bool
}

// GetRecordedTime returns the last cluster time that the node had recorded before its start.
func (c *Cluster) GetRecordedTime() int64 { return c.start.lastTime }

// PermitStartAlone lets the clock become valid without a reading of any other node. The source of a recovery of the
// root may be the last node of the cluster, and no other can join before the root has a valid time.
func (c *Cluster) PermitStartAlone() {
	c.mayStartAlone.Store(true)
	c.PermitStartWithoutRegion()
}

// PermitStartWithoutRegion lets the clock become valid without a regional peer, once another region can check its
// wall clock. The source of a recovery of a cell may be the last node of its region.
func (c *Cluster) PermitStartWithoutRegion() { c.mayStartWithoutRegion.Store(true) }

func isPlausibleStart(wallTime, lastTime int64) bool {
	downtime := wallTime - lastTime
	return lastTime == 0 || IsPlausibleDowntime(downtime)
}

// joinTime returns the first time of a node in a region whose medians are lower and upper. It
// prefers the wall clock, which is more precise than a reading that has crossed the network.
func joinTime(own Reading, lower, upper int64) int64 {
	if own.WallTime >= lower-tolerance && own.WallTime <= upper+tolerance {
		return own.WallTime
	}
	return lower
}

// listPlausibleWallTimes returns the start times that the wall clocks of starting nodes propose.
func listPlausibleWallTimes(readings []Reading) []int64 {
	wallTimes := listClusterTimes(readings, TrustStarting)
	for _, reading := range readings {
		if reading.Trust == TrustSuspect && isPlausibleStart(reading.WallTime, reading.ClusterTime) {
			wallTimes = append(wallTimes, max(reading.WallTime, reading.ClusterTime))
		}
	}
	return wallTimes
}

// selectStartTime returns the first time of a region in which no node has a valid time.
func (c *Cluster) selectStartTime(own Reading, readings []Reading, regions RemoteRegions) (int64, bool) {
	// Below a time that the region has used, its cells would find every deadline expired.
	usedTime := c.start.lastTime
	for _, recordedTime := range listClusterTimes(readings, TrustSuspect) {
		usedTime = max(usedTime, recordedTime)
	}
	hasTimedOut := c.readAt-c.start.waitingSince >= agreementTimeout
	wallTimes := listPlausibleWallTimes(readings)
	hasWallTime := len(wallTimes) > 0
	selected := usedTime
	isAgreed := false
	if hasWallTime {
		// The lower median counts, because only a time that is too low can be corrected later.
		lower, upper := getMedians(wallTimes)
		selected = max(lower, usedTime)
		if c.start.lastTime-lower > tolerance {
			c.isRecordedTimeNeeded.Store(true)
		}
		isAgreed = len(wallTimes) > 1 && upper-lower <= tolerance
		if hasTimedOut && upper-lower > tolerance && len(regions) == 0 {
			c.start.rejectedOffset = upper - c.readAt.Microseconds()
		}
	}
	if !hasWallTime || selected-usedTime > maxStep {
		// The region alone cannot tell a downtime from an error that its wall clocks share.
		c.requestSurvey()
		wallTime := getMedianWallTime(readings)
		if len(readings) == 1 && !c.mayStartAlone.Load() && !regions.canCheckWallTime(wallTime) {
			c.start.waitingSince = c.readAt
			return 0, false
		}
		isConfirmed := !hasWallTime && regions.confirmsWallTime(wallTime)
		if isConfirmed {
			// After a long downtime of the cluster, a later step would fail the writes in flight.
			selected = wallTime
		}
		isAgreed = isAgreed && regions.canDecideStart(selected)
		corrected := regions.correctStartTime(selected, hasWallTime)
		if isConfirmed {
			// A minority of regions that has started earlier must not lower the time of the majority.
			corrected = max(corrected, selected)
		}
		selected = max(usedTime, corrected)
	}
	return joinTime(own, selected, selected), isAgreed || hasTimedOut
}

// GetUnconfirmedDowntime returns the lead of most wall clocks if the only region has started at its recorded time
// although they show a downtime above maxPlausibleDowntime, and otherwise 0. Either time may be the right one, so a
// revision of either could put a write on the wrong side of a snapshot of a time. It returns to 0 once an operator
// has corrected or accepted the wall clocks.
func (c *Cluster) GetUnconfirmedDowntime() time.Duration {
	return time.Duration(c.unconfirmedDowntime.Load()) * time.Microsecond
}

// settleDowntime returns the cluster time instead of now, and the next result of GetUnconfirmedDowntime. If the only
// region has started with implausible wall clocks, it takes the step of that start once they are plausible. A node that
// has been running has measured its time, and a region among others learns it from them.
func (c *Cluster) settleDowntime(now int64, own Reading, readings []Reading, regions RemoteRegions) (settled, downtime int64) {
	if len(regions) > 0 || own.Trust == TrustValid && !c.start.isDowntimeUnknown {
		return now, 0
	}
	lead := getMedianWallTime(readings) - now
	c.start.isDowntimeUnknown = !IsPlausibleDowntime(lead)
	switch {
	case lead > maxPlausibleDowntime:
		return now, lead
	case own.Trust == TrustValid && lead > MaxWallClockLead:
		return now + lead, 0
	}
	return now, 0
}

// resolveStartTie accepts wallTime, the median of the region, if it is the time that lost a tie at
// the start. A cluster of one region has no other region to catch up to, so one slow wall clock
// would otherwise leave it behind for good.
func (c *Cluster) resolveStartTie(wallTime int64) {
	rejectedTime := c.start.rejectedOffset + c.readAt.Microseconds()
	if c.start.rejectedOffset != 0 && getDistance(wallTime, rejectedTime) <= maxStep {
		c.start.rejectedOffset = 0
		// The window ends once the regional peers have had time to adopt it.
		c.AcceptTime(wallTime + agreementTimeout.Microseconds() - acceptanceWindow)
	}
}

// listStartTimes returns the time of each region that is valid, or has two plausible wall clocks.
func (r RemoteRegions) listStartTimes() (times []int64) {
	for _, readings := range r {
		if validTimes := listClusterTimes(readings, TrustValid); len(validTimes) > 0 {
			times = append(times, getLowerMedian(validTimes))
		} else if wallTimes := listPlausibleWallTimes(readings); len(wallTimes) > 1 {
			times = append(times, getLowerMedian(wallTimes))
		}
	}
	return times
}

// canCheckWallTime reports whether a region has a time for correctStartTime, or one of its nodes agrees with wallTime.
func (r RemoteRegions) canCheckWallTime(wallTime int64) bool {
	isNear := func(reading Reading) bool { return getDistance(reading.WallTime, wallTime) <= maxStep }
	return len(r.listStartTimes()) > 0 || slices.ContainsFunc(slices.Concat(r...), isNear)
}

// canDecideStart reports whether all regions have answered, or a majority agrees with proposed.
func (r RemoteRegions) canDecideStart(proposed int64) bool {
	times := r.listStartTimes()
	return len(times) == len(r) || r.hasMajorityNear(proposed, times)
}

// correctStartTime returns the time of the other regions if it contradicts proposed, which is the
// wall time of this region if isWallTime is set, and otherwise a fallback.
func (r RemoteRegions) correctStartTime(proposed int64, isWallTime bool) int64 {
	times := r.listValidTimes()
	if len(times) == 0 {
		times = r.listStartTimes()
	}
	if len(times) == 0 {
		return proposed
	}
	if !isWallTime {
		return getLowerMedian(times)
	}
	// A wall time is only lowered here. Otherwise one region that is ahead would pass its error to
	// each region that starts after it.
	if median := getLowerMedian(append(times, proposed)); proposed-median > maxStep {
		return median
	}
	return proposed
}

// IsPlausibleDowntime reports whether a starting node would believe wall clocks that show downtime, in microseconds.
func IsPlausibleDowntime(downtime int64) bool {
	return downtime >= -MaxWallClockLead && downtime <= maxPlausibleDowntime
}
