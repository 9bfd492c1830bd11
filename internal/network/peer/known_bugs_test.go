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

// Neither of two regions is an outlier. The etcd API refuses calls on keys at a spread above 3 s, as
// etcdapi.TestLargeClockOffsetRefusesWritesButNotLeaseCalls shows.
func TestKnownBugOffsetBetweenTwoRegionsExceedsCommitWaitOfEtcdAPI(t *testing.T) {
	if lead := measureClockLead([]time.Duration{10 * time.Second}); lead <= 3*time.Second {
		t.Fatalf("the lead is %v, so the bug is fixed", lead)
	}
}

// An etcd header covers only this lead, so it can omit a native write to a cell that an outlier leads.
func TestKnownBugBoundOfEtcdHeaderOmitsClockOfOutlier(t *testing.T) {
	if lead := measureClockLead([]time.Duration{0}, []time.Duration{10 * time.Second}); lead > time.Second {
		t.Fatalf("the lead is %v, so the bug is fixed", lead)
	}
}
