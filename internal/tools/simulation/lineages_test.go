package simulation

import (
	"strings"
	"testing"
	"time"
)

// requireUnreportedLosses requires that some writes are lost outside the lost intervals, and that isExpected holds for
// each. Later checks accept exactly those writes.
func (s *scenario) requireUnreportedLosses(isExpected func(committedVersion) bool) {
	losses := s.invariants.listUnreportedLosses()
	s.require(len(losses) > 0, "each lost write is in a lost interval, so the bug is fixed")
	for _, version := range losses {
		s.require(isExpected(version), "%v, from %v, is lost outside the lost intervals too", version, version.committedAt)
		s.invariants.expectedLosses[version.versionID] = true
	}
}

// requireLossOfLateWrites is requireUnreportedLosses for the writes that nodes have committed since the last recovery
// was requested, although that has declared them stopped.
func (s *scenario) requireLossOfLateWrites() {
	call := s.History.Recoveries[len(s.History.Recoveries)-1].Call
	stoppedAt := s.Scheduler.GetTime() - time.Duration(s.GetTimestamp()-call)
	s.requireUnreportedLosses(func(version committedVersion) bool { return version.committedAt >= stoppedAt })
}

// expectUnreportedLoss lets a later recovery lose the write of key at revision outside its interval. The caller
// requires that loss.
func (s *scenario) expectUnreportedLoss(key string, revision int64) {
	for _, version := range s.invariants.groups[s.FindCell([]byte(key)).ID].versions {
		if version.key == key && version.revision == revision {
			s.invariants.expectedLosses[version.versionID] = true
		}
	}
}

// requireViolation requires that run fails with a message that contains expected.
// If the failure was inside a node, the cluster cannot continue.
func (s *scenario) requireViolation(expected string, run func()) {
	reporter := s.reporter
	s.reporter = panickingReporter{}
	defer func() {
		s.reporter = reporter
		cause := recover()
		message, _ := cause.(reportedFailure)
		s.require(strings.Contains(string(message), expected), "the run ended with %v; expected a failure that contains %q", cause, expected)
	}()
	run()
}

// Both recoveries have the same epoch, so only the lineages tell their entries apart.
func TestEntryOfAnotherLineageFailsRun(t *testing.T) {
	runSeeds(t, recoveryOptions, func(s *scenario) {
		s.recoverRootTwice(0, func() {
			for index := range 100 {
				s.waitForPut(RecoveryTimeout, formatKey(s.cell, index), s.ListRegionNodes(2)...)
			}
		})
		lineages := s.invariants.lineages[s.cell.ID]
		s.require(len(lineages) == 3, "the cell has %d lineages; expected 3", len(lineages))
		earlier, later := lineages[1], lineages[2]
		s.require(earlier.getMembership().GetEpoch() == later.getMembership().GetEpoch(), "the recoveries have different epochs")
		s.WaitUntil(RecoveryTimeout, "the next index is a proposal in the earlier lineage", func() bool {
			return len(earlier.proposals[len(later.entries)]) > 0
		})
		offset := len(later.entries)
		s.requireViolation("from another lineage", func() {
			s.invariants.checkEntry(s.FindLeader(s.cell.ID), s.cell.ID, uint64(offset)+2, earlier.entries[offset].term, earlier.proposals[offset])
		})
	})
}
