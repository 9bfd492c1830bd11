package flow

import (
	"testing"
	"time"
)

func TestSilenceTimeoutFollowsRoundTrips(t *testing.T) {
	const minimum = 250 * time.Millisecond
	var timeout SilenceTimeout
	for _, step := range []struct{ now, roundTrip, expected time.Duration }{
		{now: 0, roundTrip: 60, expected: 250},
		{now: 50, roundTrip: 150, expected: 600},
		{now: 150, roundTrip: 1, expected: 550},
		{now: 200, roundTrip: 60_000, expected: 1000},
		{now: 1700, roundTrip: 1, expected: 250},
	} {
		now := step.now * time.Millisecond
		timeout.RecordRoundTrip(step.roundTrip*time.Millisecond, now)
		if actual := timeout.GetTimeout(minimum, now); actual != step.expected*time.Millisecond {
			t.Errorf("the timeout at %v is %v, expected %v", now, actual, step.expected*time.Millisecond)
		}
	}
}
