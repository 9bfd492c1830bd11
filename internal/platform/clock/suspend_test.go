package clock

import (
	"testing"
	"time"
)

func TestElapsedTimeIncludesSuspendButNoStepOfWallClock(t *testing.T) {
	var suspendedTime time.Duration
	meter := &suspendMeter{readSuspendedTime: func() time.Duration { return suspendedTime }}
	for _, step := range []struct {
		name                                 string
		monotonic, wall, suspended, expected time.Duration
	}{
		{"running", time.Second, time.Second, 0, time.Second},
		{"wall_step", 2 * time.Second, time.Hour, 0, 2 * time.Second},
		{"resume", 3 * time.Second, time.Hour + 21*time.Second, 20 * time.Second, 23 * time.Second},
		{"wall_step_back_with_low_bound", 4 * time.Second, 24 * time.Second, 19 * time.Second, 24 * time.Second},
	} {
		suspendedTime = step.suspended
		if elapsed := meter.addSuspendedTime(step.monotonic, step.wall); elapsed != step.expected {
			t.Fatalf("%s: the elapsed time is %v, expected %v", step.name, elapsed, step.expected)
		}
	}
}
