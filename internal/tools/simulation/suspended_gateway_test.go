package simulation

import (
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/tools/checker"
)

// The node is cut off, so that its cluster time stays behind by the length of the suspend.
func TestSuspendedNodeTakesNoPastTimeForInvalid(t *testing.T) {
	runSeeds(t, newClockOptions(1), func(s *scenario) {
		s.StopLoad()
		_, followers := s.getRoles(s.cell.ID)
		suspended := followers[0]
		s.partitionNodes(suspended)
		s.suspendNode(suspended, 2*cutlinev1.MaxTimeout)
		for lead, isInvalid := range map[time.Duration]bool{0: false, time.Hour: true} {
			failure := suspended.running.Gateway.CheckRevision("from_revision", s.GetTrueTime()+lead.Microseconds())
			s.require(failure != nil && (failure.Code == cutlinev1.ErrorCode_ERROR_CODE_INVALID) == isInvalid, "a revision %v ahead has the error %v", lead, failure)
		}
		read := s.scanReplica(Target{AsOf: s.GetTrueTime()}, s.cell.Range, suspended)
		s.require(read.Outcome == checker.OutcomeRefused, "a scan as of the true time ended as %s: %s", read.Outcome, read.Error)
		for _, afterRevision := range []int64{0, s.GetTrueTime()} {
			writer := s.NewClient("writer", suspended)
			writer.highestRevision = afterRevision
			write := Await(s.Cluster, func(done func(*checker.Operation)) { writer.Put(formatKey(s.cell, "key"), done) })
			s.require(write.Outcome == checker.OutcomeRefused, "a put after revision %d ended as %s: %s", afterRevision, write.Outcome, write.Error)
		}
		s.Network.Heal()
	})
}

func (s *scenario) suspendNode(suspended *Node, duration time.Duration) {
	process := suspended.Machine.GetProcess()
	process.Pause()
	s.Scheduler.RunFor(duration)
	process.StepElapsed(-duration)
	process.Resume()
}

func TestReadAsOfFutureTimeMovesNoCellAhead(t *testing.T) {
	runScenario(t, scenarioOptions{}, func(s *scenario) {
		reader := s.Nodes[0]
		// The scan waits for its time, which must therefore be within its timeout.
		const lead, maxClockError = 750 * time.Millisecond, 5 * time.Millisecond
		options := ScanOptions{Target: Target{AsOf: s.GetTrueTime() + lead.Microseconds()}, Keys: s.cell.Range, ExtraTimeout: lead}
		read := Await(s.Cluster, func(done func(*checker.SnapshotRead)) { s.NewClient("scenario", reader).Scan(options, done) })
		s.require(read.Outcome == checker.OutcomeOK, "the scan ended as %s: %s", read.Outcome, read.Error)
		write := s.requireAcknowledged(s.putKey(formatKey(s.cell, "key"), reader))
		now := reader.running.Gateway.GetClusterTime()
		s.require(write.Revision < now+maxClockError.Microseconds(), "a write has revision %d at the time %d", write.Revision, now)
	})
}

// The elapsed time of these machines omits the suspend, as when a hypervisor stops all their clocks. This test passes while
// its entry in the known issues (README.md and docs/known-issues.md) is true.
func TestKnownBugOnlyRegionStaysBehindAfterUnmeasuredSuspend(t *testing.T) {
	runSeeds(t, scenarioOptions{}, func(s *scenario) {
		const suspendDuration = 20 * time.Second
		s.StopLoad()
		for _, suspended := range s.Nodes {
			suspended.Machine.GetProcess().Pause()
		}
		s.Scheduler.RunFor(suspendDuration)
		for _, suspended := range s.Nodes {
			suspended.Machine.GetProcess().StepElapsed(-suspendDuration)
			suspended.Machine.GetProcess().Resume()
		}
		s.Scheduler.RunFor(suspendDuration)
		s.requireTimeLead(-suspendDuration, maxTimeError, s.Nodes...)
	})
}
