package root

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/muralto/cutline/internal/policy"
)

// minLagGain is the gain in cut lag for which the root is rearranged.
const minLagGain = 15 * time.Millisecond

// maxCommitRoundTrip is the round trip from the leader to a majority above which the root moves even during an outage.
const maxCommitRoundTrip = 500 * time.Millisecond

// roundTripMatrix holds the round-trip time for each ordered pair of regions.
type roundTripMatrix map[string]map[string]time.Duration

// listMeasured returns the elements of regions that r has.
func (r roundTripMatrix) listMeasured(regions []string) []string {
	return slices.DeleteFunc(slices.Clone(regions), func(region string) bool { return r[region] == nil })
}

// hasSlowCommits reports whether r has a majority of voterRegions, and the first needs more than maxCommitRoundTrip to
// reach one.
func (r roundTripMatrix) hasSlowCommits(voterRegions []string) bool {
	fromLeader, measured := r[voterRegions[0]], r.listMeasured(voterRegions)
	if fromLeader == nil || len(measured) <= len(voterRegions)/2 {
		return false
	}
	near := slices.DeleteFunc(measured, func(region string) bool { return fromLeader[region] > maxCommitRoundTrip })
	return len(near) <= len(voterRegions)/2
}

// estimateCutLag returns the lag of the worst region with root voters in voterRegions and the
// leader in the first: to the leader, a commit by the nearest majority, and back.
func (r roundTripMatrix) estimateCutLag(voterRegions []string) time.Duration {
	fromLeader := r[voterRegions[0]]
	var commitTimes []time.Duration
	for _, region := range voterRegions {
		commitTimes = append(commitTimes, fromLeader[region])
	}
	slices.Sort(commitTimes)
	return slices.Max(slices.Collect(maps.Values(fromLeader))) + commitTimes[len(commitTimes)/2]
}

// planRegionOrder returns the order of regions that gives the lowest cut lag, for
// Directory.RegionOrder: the leader's region, then the others by their distance from it. It
// returns nil unless that is clearly better than voters in currentRegions, of which the first
// leads. roundTrips must be complete.
func planRegionOrder(roundTrips roundTripMatrix, currentRegions []string) (best []string) {
	regions := slices.Sorted(maps.Keys(roundTrips))
	voterCount := policy.GetRootVoterCount(len(regions))
	if len(regions) < voterCount {
		return nil
	}
	bestLag := roundTrips.estimateCutLag(currentRegions) - minLagGain
	for index, leader := range regions {
		others := slices.Delete(slices.Clone(regions), index, index+1)
		slices.SortStableFunc(others, func(left, right string) int { return cmp.Compare(roundTrips[leader][left], roundTrips[leader][right]) })
		order := append([]string{leader}, others...)
		if lag := roundTrips.estimateCutLag(order[:voterCount]); lag < bestLag {
			best, bestLag = order, lag
		}
	}
	return best
}
