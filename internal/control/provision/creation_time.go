package provision

import (
	"slices"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/platform/clock"
)

// computeCreationTime returns the lowest cluster time at which one of the described nodes can start. The
// clock of this process does not count: if it were ahead, reads at the first revisions would fail as expired.
// No node starts below the result, so a minority of slow nodes or regions does not count either.
func computeCreationTime(descriptions []*cutlinev1.DescribeNodeResponse) int64 {
	timesByRegion := map[string][]int64{}
	for _, description := range descriptions {
		region := description.GetIdentity().GetRegion()
		timesByRegion[region] = append(timesByRegion[region], description.GetWallTime())
	}
	var startTimes []int64
	for _, times := range timesByRegion {
		startTimes = append(startTimes, findLowestNearMedian(times, clock.MaxWallClockLead))
	}
	return findLowestNearMedian(startTimes, clock.MaxRegionOffset)
}

// findLowestNearMedian returns the lowest of times, but at least their lower median minus maxOffset. It sorts times.
func findLowestNearMedian(times []int64, maxOffset int64) int64 {
	slices.Sort(times)
	return max(times[0], times[(len(times)-1)/2]-maxOffset)
}
