package provision

import (
	"math"
	"slices"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/platform/clock"
)

// computeCreationTime returns the lowest cluster time at which one of the described nodes can start. The
// clock of this process does not count: if it were ahead, reads at the first revisions would fail as expired.
func computeCreationTime(descriptions []*cutlinev1.DescribeNodeResponse) int64 {
	timesByRegion := map[string][]int64{}
	for _, description := range descriptions {
		region := description.GetIdentity().GetRegion()
		timesByRegion[region] = append(timesByRegion[region], description.GetWallTime())
	}
	creationTime := int64(math.MaxInt64)
	for _, times := range timesByRegion {
		slices.Sort(times)
		median := times[(len(times)-1)/2]
		creationTime = min(creationTime, max(times[0], median-clock.MaxWallClockLead))
	}
	return creationTime
}
