package flow

import (
	"testing"
	"time"
)

func TestFrameIntervalDoesNotSustainItself(t *testing.T) {
	var load LinkLoad
	for _, step := range []struct{ networkRoundTrip, minInterval, maxInterval time.Duration }{
		{time.Second, 5 * time.Millisecond, MaxPacketInterval},
		{500 * time.Microsecond, 0, 600 * time.Microsecond},
	} {
		for range 1000 {
			// In the worst case, both the ping and the pong wait for a whole interval.
			load.RecordRoundTrip(step.networkRoundTrip+2*load.GetFrameInterval(), 0)
		}
		if interval := load.GetFrameInterval(); interval < step.minInterval || interval > step.maxInterval {
			t.Errorf("the interval is %v with network round trips of %v, expected %v to %v",
				interval, step.networkRoundTrip, step.minInterval, step.maxInterval)
		}
	}
}
