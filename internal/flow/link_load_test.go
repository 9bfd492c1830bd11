package flow

import (
	"testing"
	"time"
)

func TestLinkLoadFollowsTheMajorityOfPeers(t *testing.T) {
	const millisecond = time.Millisecond
	var load LinkLoad
	var now time.Duration
	for _, step := range []struct {
		name                     string
		roundTrips               []time.Duration
		duration                 time.Duration
		minEstimate, maxEstimate time.Duration
		isCongested              bool
	}{
		{"one slow peer of two", []time.Duration{millisecond, time.Second}, time.Minute, 0, 2 * millisecond, false},
		{"queues", []time.Duration{10 * millisecond}, 3 * time.Second, 8 * millisecond, 12 * millisecond, true},
		{"collapse", []time.Duration{time.Second}, time.Minute, maxTypicalRoundTrip, maxTypicalRoundTrip, true},
		{"relief", []time.Duration{millisecond}, 2 * time.Second, 0, 2 * millisecond, true},
		{"idle", []time.Duration{millisecond}, congestionHoldTime, 0, 2 * millisecond, false},
	} {
		for endAt := now + step.duration; now < endAt; now += 10 * millisecond {
			for _, roundTrip := range step.roundTrips {
				load.RecordRoundTrip(roundTrip, now)
			}
		}
		estimate := time.Duration(load.typicalRoundTrip.Load())
		if estimate < step.minEstimate || estimate > step.maxEstimate || load.IsCongested(now) != step.isCongested {
			t.Errorf("%s: the estimate is %v, and IsCongested is %t", step.name, estimate, load.IsCongested(now))
		}
	}
}
