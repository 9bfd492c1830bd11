package flow

import (
	"testing"
	"time"
)

func TestReturnFollowsCatchUp(t *testing.T) {
	var progress Return
	var now time.Duration
	runSteps := func(duration time.Duration, staleCount int) (penalty Penalty) {
		for endAt := now + duration; now < endAt; now += ReturnStepInterval {
			penalty = progress.UpdatePenalty(staleCount, now)
		}
		return penalty
	}
	for index, phase := range []struct {
		duration   time.Duration
		staleCount int
		expected   Penalty
	}{
		// The catch-up may take longer than maxCatchUpStall while it makes progress.
		{50 * time.Second, 3, MaxPenalty},
		{50 * time.Second, 2, MaxPenalty},
		{50 * time.Second, 1, MaxPenalty},
		{settlingStepCount * ReturnStepInterval, 0, MaxPenalty},
		{3 * ReturnStepInterval, 0, MaxPenalty - 3},
		// A replica falls behind under the additional work.
		{50 * time.Second, 1, MaxPenalty - 3},
		// It never catches up.
		{15 * time.Second, 1, 0},
	} {
		if penalty := runSteps(phase.duration, phase.staleCount); penalty != phase.expected {
			t.Fatalf("the penalty is %d after phase %d; expected %d", penalty, index, phase.expected)
		}
	}
}
