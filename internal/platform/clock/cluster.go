package clock

import (
	"slices"
	"sync/atomic"
	"time"
)

// Times and offsets of type int64 are in microseconds.
const (
	second = int64(time.Second / time.Microsecond)
	// tolerance is how far cluster time may lie from the regional median.
	tolerance = second / 10
	// MaxWallClockLead is how far cluster time stays behind the median wall clock of its region
	// before it follows.
	MaxWallClockLead = 2 * tolerance
	// maxStep is the largest step that the wall clocks of one region can cause.
	maxStep = second
	// MaxRegionOffset is the largest offset at which the times of two regions agree.
	MaxRegionOffset = 2 * second
	// MaxRevisionLead is how far after_revision may be ahead of cluster time before a write waits.
	// It bounds how far revisions can run ahead.
	MaxRevisionLead = second
	// MaxSkew is the lead above which a time from a caller is invalid.
	MaxSkew = 5 * second
	// A clock that is ahead runs slower by 1 part in slewDivisor.
	slewDivisor = 10
)

// GetRevisionWait returns how long a write with afterRevision waits on a node whose cluster time is now. An offset
// above MaxSkew counts as MaxSkew.
func GetRevisionWait(afterRevision, now int64) time.Duration {
	return time.Duration(max(min(afterRevision-now, MaxSkew)-MaxRevisionLead, 0)) * time.Microsecond
}

// Trust ranks the clock of a node.
type Trust uint8

const (
	// TrustSuspect marks a node whose wall clock is behind its recorded time, or implausibly far
	// beyond it. Its Reading.ClusterTime continues from the recorded time. A starting node also
	// announces its recorded time this way, if its region is about to start below it.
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
	// AcceptedTime is the time that an operator has named, or 0.
	AcceptedTime int64
}

// Cluster is the Clock of a node. It starts at a time that its peers confirm (start.go), runs on
// the monotonic clock, and is clamped to the median of the node's regional peers, so that one bad
// wall clock has no effect on it. Revisions never decrease, so a step forward cannot be undone;
// steps.go decides which ones are taken. Once valid, it slows down instead of stepping back, unless its source is
// faulty: below a revision that it has assigned, a node would find deadlines expired and revisions invalid.
type Cluster struct {
	source Source
	// offset is cluster time minus elapsed time, in microseconds.
	offset atomic.Int64
	// slewBase plus the slowed elapsed time is a lower bound of cluster time.
	slewBase     atomic.Int64
	trust        atomic.Uint32
	acceptedTime atomic.Int64
	majority     atomic.Pointer[majorityTime]
	recentSteps  atomic.Pointer[[]Step]
	// isMajorityRequested is set by GetMajorityTime, and cleared by Adjust.
	isMajorityRequested   atomic.Bool
	mayStartAlone         atomic.Bool
	mayStartWithoutRegion atomic.Bool
	// isRecordedTimeNeeded is set once the wall clocks of a starting region have been below start.lastTime.
	isRecordedTimeNeeded atomic.Bool
	// unconfirmedDowntime is the result of GetUnconfirmedDowntime, in microseconds.
	unconfirmedDowntime atomic.Int64

	// The remaining fields belong to the caller of Adjust.
	start startState
	steps stepState
	// readAt is the argument of the running Adjust.
	readAt time.Duration
	// surveyUntil is the elapsed time until which Adjust needs the readings of other regions.
	surveyUntil time.Duration
}

// NewCluster returns a clock that is not yet valid. lastTime is the latest cluster
// time that the node has recorded, or 0.
func NewCluster(source Source, lastTime int64) *Cluster {
	elapsed := source.GetElapsed()
	created := &Cluster{source: source, start: startState{lastTime: lastTime, waitingSince: elapsed}}
	startTime := lastTime
	if wallTime := source.GetWallTime(); isPlausibleStart(wallTime, lastTime) {
		startTime = max(wallTime, lastTime)
		created.trust.Store(uint32(TrustStarting))
	}
	created.offset.Store(startTime - elapsed.Microseconds())
	return created
}

// GetElapsed implements Clock.
func (c *Cluster) GetElapsed() time.Duration { return c.source.GetElapsed() }

// GetClusterTime implements Clock.
func (c *Cluster) GetClusterTime() (now int64, isValid bool) {
	// Adjust stores the offset before the trust, so the trust is loaded first.
	isValid = Trust(c.trust.Load()) == TrustValid
	return c.convertElapsed(c.source.GetElapsed()), isValid
}

// convertElapsed returns the cluster time at the elapsed time elapsed.
func (c *Cluster) convertElapsed(elapsed time.Duration) int64 {
	// Adjust raises slewBase before it lowers the offset, so the offset is loaded first.
	target := c.offset.Load() + elapsed.Microseconds()
	return max(target, c.slewBase.Load()+getSlowedTime(elapsed))
}

func getSlowedTime(elapsed time.Duration) int64 {
	return (elapsed - elapsed/slewDivisor).Microseconds()
}

// GetReading returns the state of the clock, for peers.
func (c *Cluster) GetReading() Reading {
	reading := c.getOwnReading()
	if reading.Trust == TrustStarting && c.isRecordedTimeNeeded.Load() {
		reading.Trust, reading.ClusterTime = TrustSuspect, c.start.lastTime
	}
	return reading
}

func (c *Cluster) getOwnReading() Reading {
	trust := Trust(c.trust.Load())
	now, _ := c.GetClusterTime()
	return Reading{Trust: trust, ClusterTime: now, WallTime: c.source.GetWallTime(), AcceptedTime: c.acceptedTime.Load()}
}

// getReadingAt returns the state of the clock at the past elapsed time readAt.
func (c *Cluster) getReadingAt(readAt time.Duration) Reading {
	reading := c.getOwnReading()
	reading.ClusterTime = c.convertElapsed(readAt)
	// A pause before this line only lowers the wall time, and cluster time follows no wall clock backwards.
	reading.WallTime -= (c.GetElapsed() - readAt).Microseconds()
	return reading
}

// Adjust corrects the clock with the readings of regional peers and of the other regions, which hold at the elapsed
// time readAt. It compares all clocks at that instant, or a pause of this process would appear as an offset.
// Calls must not overlap.
func (c *Cluster) Adjust(readAt time.Duration, peers []Reading, regions RemoteRegions) {
	c.readAt = readAt
	own := c.getReadingAt(readAt)
	if c.isMajorityRequested.Swap(false) || hasDistantTime(own, peers, regions) {
		c.requestSurvey()
	}
	if len(peers) == 0 && (own.Trust == TrustValid || !c.mayStartWithoutRegion.Load()) {
		c.start.waitingSince = readAt
		c.steps.isAgreed = false
		c.updateMajorityTime(c.catchUpAlone(own, regions), regions)
		return
	}
	readings := append(slices.Clip(peers), own)
	adjusted, isSelected := c.selectTime(own, readings, regions)
	if !isSelected {
		return
	}
	adjusted = c.followWallClocks(c.followRunningPeers(adjusted, readings), own, readings, regions)
	adjusted = regions.catchUpTime(adjusted)
	if own.Trust == TrustValid && adjusted <= own.ClusterTime && regions.isAheadOfMajority(adjusted, readings) {
		// A small lead is slewed below, so the region slows down until it agrees.
		adjusted = min(adjusted, own.ClusterTime-tolerance)
		c.requestSurvey()
	}
	adjusted, downtime := c.settleDowntime(adjusted, own, readings, regions)
	c.updateMajorityTime(adjusted, regions)
	// A write must not get the earlier time, so the downtime is set before the new time, and cleared after it.
	if downtime != 0 {
		c.unconfirmedDowntime.Store(downtime)
	}
	switch lead := own.ClusterTime - adjusted; {
	case own.Trust != TrustValid:
	case lead > maxStep:
		// Most monotonic and wall clocks of the region contradict this one. During a slew, it would pass its error
		// to the revisions of its cells and to starting peers.
		c.slewBase.Store(0)
		c.steps.formerOffset, c.steps.formerUntil = own.ClusterTime-readAt.Microseconds(), readAt+formerTimeRetention
	case lead > 0:
		elapsed := c.GetElapsed()
		c.slewBase.Store(c.convertElapsed(elapsed) - getSlowedTime(elapsed))
	default:
		c.recordStep(Step{Start: own.ClusterTime, End: adjusted})
	}
	c.offset.Store(adjusted - readAt.Microseconds())
	c.trust.Store(uint32(TrustValid))
	c.unconfirmedDowntime.Store(downtime)
}

// catchUpAlone steps a valid clock without regional readings to the time of most regions, if it is far behind that,
// and returns its time. Such a node would otherwise keep the lag of a suspend.
func (c *Cluster) catchUpAlone(own Reading, regions RemoteRegions) int64 {
	if own.Trust != TrustValid {
		return own.ClusterTime
	}
	c.requestSurvey()
	caughtUp := regions.catchUpTime(own.ClusterTime)
	if caughtUp > own.ClusterTime {
		c.recordStep(Step{Start: own.ClusterTime, End: caughtUp})
		c.offset.Store(caughtUp - c.readAt.Microseconds())
	}
	return caughtUp
}

// selectTime returns the time of this node within its region. readings includes own.
func (c *Cluster) selectTime(own Reading, readings []Reading, regions RemoteRegions) (selected int64, isSelected bool) {
	validTimes := listClusterTimes(readings, TrustValid)
	if len(validTimes) == 0 {
		return c.selectStartTime(own, readings, regions)
	}
	lower, upper := getMedians(validTimes)
	if own.Trust != TrustValid {
		return joinTime(own, lower, upper), true
	}
	return min(max(own.ClusterTime, lower-tolerance), upper+tolerance), true
}

// listClusterTimes returns the cluster times of the readings that have trust.
func listClusterTimes(readings []Reading, trust Trust) (times []int64) {
	for _, reading := range readings {
		if reading.Trust == trust {
			times = append(times, reading.ClusterTime)
		}
	}
	return times
}

// getMedianWallTime returns the highest time that most wall clocks of readings have reached.
func getMedianWallTime(readings []Reading) int64 {
	wallTimes := make([]int64, len(readings))
	for index, reading := range readings {
		wallTimes[index] = reading.WallTime
	}
	return getLowerMedian(wallTimes)
}

// getMedians sorts values and returns the lower and the upper median.
func getMedians(values []int64) (lower, upper int64) {
	slices.Sort(values)
	return values[(len(values)-1)/2], values[len(values)/2]
}

func getLowerMedian(values []int64) int64 {
	lower, _ := getMedians(values)
	return lower
}

func getDistance(left, right int64) int64 { return max(left-right, right-left) }
