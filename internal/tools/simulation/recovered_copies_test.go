package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/muralto/cutline/internal/model/directory"
)

var recoveredCopyOptions = scenarioOptions{Config: Config{CellsPerRegion: 2, HasRecoveries: true}, seedCount: 2}

// The copy admits no learner, because a voter of the cell that is not recovered stays silent.
func TestRecoveredCellGrowsWithoutDeferredCopy(t *testing.T) {
	runSeeds(t, recoveredCopyOptions, func(s *scenario) {
		s.StopLoad()
		original, copied, wiped, key := s.Nodes[0], s.Nodes[1], s.Nodes[2], formatKey(s.cell, "key")
		// This makes original the source.
		copied.Kill()
		s.waitForPut(RecoveryTimeout, key, original)
		s.Scheduler.RunFor(3 * time.Second)
		replaceDisks(wiped)
		startOnCopy(copied)
		s.Scheduler.RunFor(4 * time.Second)
		s.RecoverGroups(newRootRecovery(), original)
		s.RecoverGroups(newPrefixRecovery(key), original)
		s.waitForPut(2*RecoveryTimeout, key, original)
		s.require(!copied.GetGroup(s.Initial.Cells[0].ID).IsAdmitted(), "the copy has admitted the cell that was not recovered")
	})
}

// recoverRootFromCopies returns the source of the root. Its node and the other survivor are unconfirmed copies.
func (s *scenario) recoverRootFromCopies() (source *Node, copies []*Node) {
	s.StopLoad()
	copies = s.Nodes[:2]
	s.Nodes[2].Destroy()
	restartOnCopies(copies...)
	s.Scheduler.RunFor(4 * time.Second)
	s.RecoverGroups(newRootRecovery(), copies...)
	return s.FindLeader(directory.RootGroupID), copies
}

func TestRecoveredRootOnUnconfirmedCopyRestarts(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{0, 3 * time.Second} {
		t.Run(fmt.Sprint("delay=", delay), func(t *testing.T) {
			runSeeds(t, recoveredCopyOptions, func(s *scenario) {
				source, copies := s.recoverRootFromCopies()
				s.Scheduler.RunFor(delay)
				cutPower([]*Node{source})()
				s.WaitUntil(RecoveryTimeout, "the root has a leader", func() bool { return s.FindLeader(directory.RootGroupID) != nil })
				s.require(!source.GetGroup(s.cell.ID).IsAdmitted(), "the copy has admitted a cell that was not recovered")
				s.RecoverGroups(newPrefixRecovery(""), copies...)
				s.waitForPut(2*RecoveryTimeout, formatKey(s.cell, "key"), copies...)
			})
		})
	}
}

func TestCopyOfRecoveredCopyNeedsConfirmation(t *testing.T) {
	runSeeds(t, recoveredCopyOptions, func(s *scenario) {
		source, copies := s.recoverRootFromCopies()
		restartOnCopies(source)
		s.requireNoAdmission(RecoveryTimeout, directory.RootGroupID, []*Node{source})
		confirmCopies(copies...)
		s.WaitUntil(RecoveryTimeout, "the root has a leader", func() bool { return s.FindLeader(directory.RootGroupID) != nil })
	})
}
