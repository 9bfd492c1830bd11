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

func TestKnownBugRecoveredRootOnUnconfirmedCopyStopsAtRestart(t *testing.T) {
	t.Parallel()
	for _, isRestarted := range []bool{false, true} {
		t.Run(fmt.Sprint("isRestarted=", isRestarted), func(t *testing.T) {
			runSeeds(t, recoveredCopyOptions, func(s *scenario) {
				s.StopLoad()
				copies := s.Nodes[:2]
				s.Nodes[2].Destroy()
				restartOnCopies(copies...)
				s.Scheduler.RunFor(4 * time.Second)
				s.RecoverGroups(newRootRecovery(), copies...)
				s.Scheduler.RunFor(3 * time.Second)
				if isRestarted {
					restartNodes(s.FindLeader(directory.RootGroupID))
				}
				s.Scheduler.RunFor(RecoveryTimeout)
				hasLeader := func() bool { return s.FindLeader(directory.RootGroupID) != nil }
				s.require(hasLeader() != isRestarted, "hasLeader is %t, expected %t", hasLeader(), !isRestarted)
				confirmCopies(copies...)
				s.WaitUntil(RecoveryTimeout, "the root has a leader", hasLeader)
			})
		})
	}
}
