package simulation

import (
	"testing"
	"time"
)

// The random run has range queries too. This test adds mirrors and lost intervals.
func TestRangeQueriesAcrossDisaster(t *testing.T) {
	options := recoveryOptions
	options.seedCount = 3
	options.meanDelay = 100 * time.Millisecond
	runSeeds(t, options, func(s *scenario) {
		s.MirrorPrefix("", "r00", "r01", "r02")
		s.startAllLoads()
		for range 4 {
			s.StartRangeQueryLoad()
		}
		s.Scheduler.RunFor(5 * time.Second)
		d := newDisaster(s)
		d.loseNodes()
		d.recoverGroups()
		d.returnNodes()
		s.Finish(0)
		for _, name := range []string{"listed_row", "scanned_row", "difference"} {
			s.require(s.workload.rangeQueryCounts[name] > 0, "no %s was checked", name)
		}
	})
}
