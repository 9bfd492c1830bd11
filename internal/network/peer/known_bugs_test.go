package peer

import (
	"testing"
	"time"
)

func measureClockLead(regionOffsets ...[]time.Duration) time.Duration {
	scheduler, _, observer, _ := startPair()
	scheduler.RunFor(5 * time.Second)
	spread, _ := measureRegions(observer, 0, regionOffsets...)
	return spread.Lead
}

// An etcd header must cover the writes of that region, and all later writes must be above it. The etcd API therefore
// refuses calls on keys at a spread above 3 s, as etcdapi.TestLargeClockOffsetRefusesWritesButNotLeaseCalls shows.
func TestKnownBugLeadOfOneRegionExceedsCommitWaitOfEtcdAPI(t *testing.T) {
	if lead := measureClockLead([]time.Duration{0}, []time.Duration{10 * time.Second}); lead <= 3*time.Second {
		t.Fatalf("the lead is %v, so the bug is fixed", lead)
	}
}
