package client

import (
	"testing"
	"time"
)

func TestSendIntervalFollowsQueueingDelay(t *testing.T) {
	const roundTrip = 30 * time.Millisecond
	paced, now := &connection{roundTrip: roundTrip}, time.Duration(0)
	for _, step := range []struct {
		name     string
		delays   []time.Duration
		duration time.Duration
		expected time.Duration
	}{
		{"distance alone", []time.Duration{0}, time.Second, minSendInterval},
		{"some slow operations", []time.Duration{time.Second, 0, time.Second}, time.Second, minSendInterval},
		{"a brief delay", []time.Duration{time.Second}, latencyWindow / 2, minSendInterval},
		{"congestion", []time.Duration{6 * time.Millisecond, time.Second}, time.Second, 2 * time.Millisecond},
		{"overload", []time.Duration{time.Second}, time.Second, maxSendInterval},
		{"the first fast result", []time.Duration{0}, time.Millisecond, minSendInterval},
	} {
		for endAt := now + step.duration; now < endAt; now += time.Millisecond {
			for _, delay := range step.delays {
				paced.latency.addSample(roundTrip+delay, now)
			}
		}
		if actual, fixed := paced.getSendInterval(0), paced.getSendInterval(-1); actual != step.expected || fixed != -1 {
			t.Errorf("%s: the interval is %v, and %v if configured; expected %v and -1ns", step.name, actual, fixed, step.expected)
		}
	}
}
