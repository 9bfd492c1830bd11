package pinning

import "testing"

func TestLoopsArePinnedOnlyWhileBusyAndAlone(t *testing.T) {
	var decision policy
	for index, step := range []struct {
		sample   usage
		expected bool
	}{
		{usage{ownShare: 0.3}, false},
		{usage{ownShare: 0.8, foreignCores: 0.4}, false},
		{usage{ownShare: 0.8, foreignCores: 0.1}, true},
		{usage{ownShare: 0.7, foreignCores: 1}, true},
		{usage{ownShare: 0.3, foreignCores: 0.4}, true},
		{usage{ownShare: 0.7, foreignCores: 1}, true},
		{usage{ownShare: 0.7, foreignCores: 1}, false},
		{usage{ownShare: 0.8}, true},
		{usage{}, true},
		{usage{}, false},
	} {
		decision.recordUsage(step.sample)
		if decision.isPinned != step.expected {
			t.Fatalf("after sample %d, %+v, isPinned is %t", index, step.sample, decision.isPinned)
		}
	}
}

func TestOnlyBriefBackgroundWorkMaySaturateTheSpareCPU(t *testing.T) {
	for name, test := range map[string]struct {
		sample        usage
		expectedCount int
	}{
		"flushes":    {usage{ownShare: 0.9, spareBackgroundShare: 0.5}, maxSaturatedSampleCount},
		"requests":   {usage{ownShare: 0.9, spareBackgroundShare: 0.1}, 0},
		"idle loops": {usage{ownShare: 0.7, spareBackgroundShare: 0.5, loopIdleShare: 0.4}, 0},
	} {
		var decision policy
		for range confineSampleCount {
			decision.recordUsage(usage{ownShare: 0.8, spareIdleShare: 0.5})
		}
		confinedCount := 0
		for range 2 * maxSaturatedSampleCount {
			decision.recordUsage(test.sample)
			if decision.isConfined() {
				confinedCount++
			}
		}
		if confinedCount != test.expectedCount {
			t.Errorf("%s: confined for %d samples; expected %d", name, confinedCount, test.expectedCount)
		}
	}
}
