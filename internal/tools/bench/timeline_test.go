package bench

import (
	"slices"
	"testing"
	"time"
)

func TestSecondRoundsLatencyUp(t *testing.T) {
	for latency := time.Duration(0); latency <= requestTimeout; latency += time.Microsecond + (latency / 50).Truncate(time.Microsecond) {
		var second Second
		second.addLatency(latency)
		if p99 := second.getP99(); p99 < latency || p99 > latency+latency/16 {
			t.Fatalf("p99 of one sample of %v is %v; expected at most 1/16 more", latency, p99)
		}
	}
}

func TestTimelineMergesSeconds(t *testing.T) {
	var first, second Timeline
	for range 99 {
		first.getSecond(0).addLatency(10 * time.Microsecond)
	}
	first.getSecond(0).AchievedCount = 99
	second.getSecond(0).addLatency(infiniteDuration)
	second.getSecond(2 * time.Second).addLatency(infiniteDuration)
	first.addTimeline(second)
	expected := []SecondReport{{99, 0.01, 0}, {0, 0, 0}, {0, InfiniteMilliseconds, 0}}
	if actual := first.buildReport(); !slices.Equal(actual, expected) {
		t.Fatalf("the timeline is %v; expected %v", actual, expected)
	}
}

func TestTimelineP99CoversAllSeconds(t *testing.T) {
	var timeline Timeline
	for range 98 {
		timeline.getSecond(0).addLatency(10 * time.Microsecond)
	}
	timeline.getSecond(time.Second).addLatency(20 * time.Microsecond)
	timeline.getSecond(2 * time.Second).addLatency(infiniteDuration)
	if actual := timeline.GetP99(); actual != 0.02 {
		t.Errorf("the p99 is %v; expected 0.02 ms", actual)
	}
}
