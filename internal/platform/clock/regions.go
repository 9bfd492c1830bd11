package clock

import (
	"slices"
	"time"
)

const (
	// MaxRemoteReadingAge is how long a reading from another region may be passed to Adjust.
	MaxRemoteReadingAge = 5 * time.Second
	// surveyDuration is how long other regions are sampled after the last reason to do so.
	surveyDuration = 2 * time.Second
	// maxUncorrectedLead exceeds the error of a reading from another region.
	maxUncorrectedLead = 2 * MaxWallClockLead
)

// RemoteRegions has one element for each other region of the cluster: the current readings of its
// nodes, of which there may be none.
type RemoteRegions [][]Reading

type majorityTime struct {
	// offset is the median time of the regions minus elapsed time.
	offset      int64
	isConfirmed bool
}

// GetMajorityTime returns the lower median of the cluster times of the regions that have answered,
// including this one, and whether those are most regions. It is meaningful only while cluster time
// is valid. The other regions are sampled for as long as calls continue.
func (c *Cluster) GetMajorityTime() (now int64, isConfirmed bool) {
	c.isMajorityRequested.Store(true)
	majority := c.majority.Load()
	if majority == nil {
		return 0, false
	}
	return majority.offset + c.GetElapsed().Microseconds(), majority.isConfirmed
}

func (c *Cluster) updateMajorityTime(now int64, regions RemoteRegions) {
	times := append(regions.listValidTimes(), now)
	c.majority.Store(&majorityTime{
		offset:      getLowerMedian(times) - c.readAt.Microseconds(),
		isConfirmed: len(times) >= regions.getMajorityCount(),
	})
}

// NeedsSurvey reports whether the caller of Adjust should sample the clocks of all other regions.
func (c *Cluster) NeedsSurvey() bool { return c.GetElapsed() < c.surveyUntil }

func (c *Cluster) requestSurvey() { c.surveyUntil = c.GetElapsed() + surveyDuration }

// hasDistantTime reports whether own is valid, and more than maxStep from another valid time.
func hasDistantTime(own Reading, peers []Reading, regions RemoteRegions) bool {
	containsDistantTime := func(readings []Reading) bool {
		return slices.ContainsFunc(readings, func(reading Reading) bool {
			return reading.Trust == TrustValid && getDistance(reading.ClusterTime, own.ClusterTime) > maxStep
		})
	}
	return own.Trust == TrustValid && (containsDistantTime(peers) || slices.ContainsFunc(regions, containsDistantTime))
}

// getMajorityCount returns the size of a majority of all regions, which include this one.
func (r RemoteRegions) getMajorityCount() int { return (len(r)+1)/2 + 1 }

// hasMajorityNear reports whether this region, at ownTime, forms a majority with the regions whose
// remoteTimes are within maxStep of it.
func (r RemoteRegions) hasMajorityNear(ownTime int64, remoteTimes []int64) bool {
	regionCount := 1
	for _, remoteTime := range remoteTimes {
		if getDistance(remoteTime, ownTime) <= maxStep {
			regionCount++
		}
	}
	return regionCount >= r.getMajorityCount()
}

// confirmsWallTime reports whether most regions, and at least two, have the wallTime of this one.
func (r RemoteRegions) confirmsWallTime(wallTime int64) bool {
	return len(r) > 0 && r.hasMajorityNear(wallTime, r.listWallTimes())
}

// listValidTimes returns the cluster time of each region that has one.
func (r RemoteRegions) listValidTimes() (times []int64) {
	for _, readings := range r {
		if validTimes := listClusterTimes(readings, TrustValid); len(validTimes) > 0 {
			times = append(times, getLowerMedian(validTimes))
		}
	}
	return times
}

// listWallTimes returns the median wall time of each region with at least two readings. With one
// reading, a single bad clock would vote for its region.
func (r RemoteRegions) listWallTimes() (times []int64) {
	for _, readings := range r {
		if len(readings) > 1 {
			times = append(times, getMedianWallTime(readings))
		}
	}
	return times
}

// catchUpTime returns the cluster time that most regions have reached if now is more than maxStep
// behind it, and otherwise now.
func (r RemoteRegions) catchUpTime(now int64) int64 {
	times := r.listValidTimes()
	slices.Sort(times)
	if index := len(times) - r.getMajorityCount(); index >= 0 && times[index]-now > maxStep {
		return times[index]
	}
	return now
}

// isAheadOfMajority reports whether now is clearly ahead of most wall clocks in readings, and of the cluster times of
// enough other regions to form a majority with this one.
func (r RemoteRegions) isAheadOfMajority(now int64, readings []Reading) bool {
	limit := now - maxUncorrectedLead
	wallClockCount, regionCount := 0, 1
	for _, reading := range readings {
		if reading.WallTime < limit {
			wallClockCount++
		}
	}
	if 2*wallClockCount <= len(readings) {
		return false
	}
	for _, remoteTime := range r.listValidTimes() {
		if remoteTime < limit {
			regionCount++
		}
	}
	return len(r) > 0 && regionCount >= r.getMajorityCount()
}
