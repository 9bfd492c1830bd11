package provision

import (
	"fmt"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/platform/clock"
)

func TestCreationTimeIsLowestPossibleClusterTime(t *testing.T) {
	const now = int64(1_900_000_000_000_000)
	for _, test := range []struct {
		offsetsByRegion [][]time.Duration
		expected        time.Duration
	}{
		{[][]time.Duration{{0, -time.Millisecond, time.Hour}}, -time.Millisecond},
		{[][]time.Duration{{0, 0, -time.Hour}}, -time.Duration(clock.MaxWallClockLead) * time.Microsecond},
		{[][]time.Duration{{0, 0, 0}, {time.Hour, time.Hour, time.Hour}}, 0},
		{[][]time.Duration{{0, 0, 0}, {0, -time.Hour, -time.Hour}}, -time.Hour},
		{[][]time.Duration{{0}, {0}, {-time.Second}}, -time.Second},
		{[][]time.Duration{{0}, {0}, {-time.Hour}}, -time.Duration(clock.MaxRegionOffset) * time.Microsecond},
	} {
		var descriptions []*cutlinev1.DescribeNodeResponse
		for regionIndex, offsets := range test.offsetsByRegion {
			for _, offset := range offsets {
				descriptions = append(descriptions, &cutlinev1.DescribeNodeResponse{
					Identity: &cutlinev1.NodeIdentity{Region: fmt.Sprint(regionIndex)}, WallTime: now + offset.Microseconds(),
				})
			}
		}
		actual := time.Duration(computeCreationTime(descriptions)-now) * time.Microsecond
		if actual != test.expected {
			t.Errorf("the clock offsets %v give the offset %v; expected %v", test.offsetsByRegion, actual, test.expected)
		}
	}
}
