package executor

import (
	"testing"
	"time"
)

type fixedClock time.Duration

func (c fixedClock) GetClusterTime() (int64, bool) { return time.Duration(c).Microseconds(), false }

func TestAlignedDelayEndsAtPhaseAndSkipsNearRun(t *testing.T) {
	const interval, phase = 80 * time.Millisecond, 30 * time.Millisecond
	for now, expected := range map[time.Duration]time.Duration{0: 30, 19: 11, 29: 81, 30: 80, 31: 79, 8000: 30, -60: 90} {
		if actual := GetAlignedDelay(fixedClock(now*time.Millisecond), interval, phase); actual != expected*time.Millisecond {
			t.Errorf("the delay at %d ms is %v, expected %d ms", now, actual, expected)
		}
	}
}
