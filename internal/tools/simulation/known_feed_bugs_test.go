package simulation

import (
	"testing"
	"time"
)

// The puts use about a quarter of the capacity of the cell. A throttled page has 16 KiB, and takes one pass over a delta file.
func TestKnownBugThrottledWatchStaysBehindWrites(t *testing.T) {
	const liveLag, throttledLag, duration = 4 * time.Second, 6 * time.Second, 4 * time.Second
	c := startLimitedCluster(t, 3, 1, smallMachine)
	traffic := c.StartTraffic(TrafficConfig{Rate: 650, ValueBytes: 4 << 10})
	c.Scheduler.RunFor(throttledLag)
	measureFinalLag := func(initialLag time.Duration) time.Duration {
		result := runReplays(c.Nodes[0], "", c.GetTrueTime()-initialLag.Microseconds(), 1, duration)
		if len(result.failures) > 0 || result.changeCount == 0 {
			t.Fatalf("the watch with the initial lag %v has %d changes and the errors %v", initialLag, result.changeCount, result.failures)
		}
		return time.Duration(c.GetTrueTime()-result.highestRevision) * time.Microsecond
	}
	checkAtMost(t, "the final lag of the control, which is not background work,", measureFinalLag(liveLag), time.Second)
	if lag := measureFinalLag(throttledLag); lag <= throttledLag {
		t.Errorf("the lag of the watch fell from %v to %v in %v, so the known bug is fixed", throttledLag, lag, duration)
	}
	traffic.Stop()
}
