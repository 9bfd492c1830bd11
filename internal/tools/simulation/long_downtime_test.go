package simulation

import (
	"strings"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// longDowntime exceeds the downtime that a region believes of its wall clocks.
const longDowntime = 8 * 24 * time.Hour

// restartWithUnconfirmedDowntime requires that the only region then serves reads and refuses writes.
func (s *scenario) restartWithUnconfirmedDowntime(downtime, step time.Duration) {
	s.StopLoad()
	written := s.requireAcknowledged(s.putKey(formatKey(s.cell, "key"), s.Nodes...))
	s.restartWithClockStep(downtime, step, s.Nodes...)
	s.Scheduler.RunFor(failoverTimeout)
	read := s.requireAcknowledged(s.getKey(formatKey(s.cell, "key"), s.Nodes...))
	s.require(read.Revision >= written.Revision, "the get has revision %d; expected at least %d", read.Revision, written.Revision)
	s.scanThrough(s.Nodes[0], Target{AsOf: s.Nodes[0].GetRunning().Gateway.GetClusterTime()}, getScenarioRange(s.cell))
	for _, gateway := range s.Nodes {
		// The node sets the deadline of a put that has none.
		put := buildKeyOperation(cutlinev1.OperationType_OPERATION_TYPE_PUT, formatKey(s.cell, "refused"))
		result := Await(s.Cluster, func(done func(*cutlinev1.Result)) { startUnrecorded(gateway, put, time.Second, done) })
		s.require(result.GetError().GetCode() == cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE && strings.Contains(result.Error.Message, "--accept-time"),
			"a put returned {%v} at the true time %d", result, s.GetTrueTime())
	}
}

func (s *scenario) requirePutAtTrueTime() {
	write := s.waitForPut(2*failoverTimeout, formatKey(s.cell, "later"), s.Nodes...)
	lag := time.Duration(s.GetTrueTime()-write.Revision) * time.Microsecond
	s.require(lag.Abs() <= 2*time.Second, "the revision of a put is %v before the true time", lag)
}

func TestOnlyRegionWritesAfterLongDowntimeOnceItsTimeIsAccepted(t *testing.T) {
	runSeeds(t, newClockOptions(1), func(s *scenario) {
		s.restartWithUnconfirmedDowntime(longDowntime, 0)
		s.Nodes[0].AcceptedTime = s.GetTrueTime()
		restartNodes(s.Nodes[0])
		s.requirePutAtTrueTime()
	})
}

func TestOnlyRegionWritesAfterStartWithWrongClocksOnceTheyAreCorrected(t *testing.T) {
	runSeeds(t, newClockOptions(1), func(s *scenario) {
		s.restartWithUnconfirmedDowntime(time.Minute, oneYear)
		stepClocks(-oneYear, s.Nodes...)
		s.requirePutAtTrueTime()
	})
}

// The machines boot with reset hardware clocks, which time synchronization then corrects.
func TestOnlyRegionCatchesUpOnceResetClocksAreCorrected(t *testing.T) {
	runSeeds(t, newClockOptions(1), func(s *scenario) {
		s.StopLoad()
		s.restartWithClockStep(time.Minute, -oneYear, s.Nodes...)
		s.Scheduler.RunFor(failoverTimeout)
		stepClocks(oneYear, s.Nodes...)
		s.Scheduler.RunFor(time.Second)
		s.requireTimeLead(0, maxTimeError, s.Nodes...)
		s.requirePutAtTrueTime()
	})
}

// The region cannot tell that downtime from wrong wall clocks.
func TestKnownBugPartitionedRegionStaysBehindAfterLongDowntime(t *testing.T) {
	runSeeds(t, newClockOptions(3), func(s *scenario) {
		s.StopLoad()
		region := s.ListRegionNodes(2)
		startNodes := cutPower(s.Nodes)
		s.Scheduler.RunFor(longDowntime)
		s.partitionNodes(region...)
		startNodes()
		s.Scheduler.RunFor(failoverTimeout)
		s.requireTimeLead(-longDowntime, time.Minute, region...)
		put := buildKeyOperation(cutlinev1.OperationType_OPERATION_TYPE_PUT, formatLeasedKey(s.cell, "unrecorded"))
		write := Await(s.Cluster, func(done func(*cutlinev1.Result)) { startUnrecorded(region[0], put, time.Second, done) })
		s.require(write.Error == nil, "a put has failed with {%v}, so the bug is fixed", write.Error)
		lag := time.Duration(s.GetTrueTime()-write.Revision) * time.Microsecond
		s.require(lag > longDowntime-time.Minute, "the revision of a put is %v before the true time, so the bug is fixed", lag)
		s.Heal()
		s.Scheduler.RunFor(failoverTimeout)
		s.requirePutAtTrueTime()
	})
}
