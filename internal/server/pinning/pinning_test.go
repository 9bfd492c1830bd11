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
