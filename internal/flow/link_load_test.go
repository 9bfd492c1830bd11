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
		minInterval, maxInterval time.Duration
		isCongested              bool
	}{
		{"one slow peer of two", []time.Duration{millisecond, time.Second}, time.Minute, 0, millisecond, false},
		{"queues", []time.Duration{10 * millisecond}, 3 * time.Second, 4 * millisecond, 6 * millisecond, true},
		{"collapse", []time.Duration{time.Second}, time.Minute, MaxPacketInterval, MaxPacketInterval, true},
		{"relief", []time.Duration{millisecond}, 2 * time.Second, 0, millisecond, true},
		{"idle", []time.Duration{millisecond}, congestionHoldTime, 0, millisecond, false},
	} {
		for endAt := now + step.duration; now < endAt; now += 10 * millisecond {
			for _, roundTrip := range step.roundTrips {
				load.RecordRoundTrip(roundTrip, now)
			}
		}
		interval := load.GetPacketInterval()
		if interval < step.minInterval || interval > step.maxInterval || load.IsCongested(now) != step.isCongested {
			t.Errorf("%s: the interval is %v, and IsCongested is %t", step.name, interval, load.IsCongested(now))
		}
	}
}
