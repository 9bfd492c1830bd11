package latency

import (
	"testing"
	"time"
)

func TestBoundsAreInclusive(t *testing.T) {
	var histogram Histogram
	var batch Batch
	for _, duration := range []time.Duration{0, firstBound, firstBound + 1, time.Millisecond, time.Millisecond + 1, time.Hour} {
		histogram.AddDuration(duration)
		batch.AddDuration(duration, 9)
		batch.MoveTo(&histogram)
	}
	count, sum, counts := histogram.GetTotals()
	for bound, expected := range map[float64]uint64{0.000125: 20, 0.00025: 30, 0.0005: 30, 0.001: 40, 0.002: 50, 16.384: 50} {
		if counts[bound] != expected {
			t.Errorf("%d durations are at most %g s, expected %d", counts[bound], bound, expected)
		}
	}
	if count != 60 || sum < 36000 || sum > 36001 {
		t.Errorf("the count is %d and the sum %g s, expected 60 and 36000", count, sum)
	}
}
