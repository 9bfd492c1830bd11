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
