package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/muralto/cutline/internal/model/directory"
)

func TestKnownBugRecoveryOfRegionWithTimeAheadBlocksWrites(t *testing.T) {
	t.Parallel()
	options := newClockOptions(3)
	options.HasRecoveries = true
	// The lead 0 is the control.
	for _, lead := range []time.Duration{0, time.Hour} {
		t.Run(lead.String(), func(t *testing.T) {
			runSeeds(t, options, func(s *scenario) {
				s.MirrorPrefix("r02", "r01")
				s.StopLoad()
				lostNodes, survivors := s.ListRegionNodes(2), s.ListRegionNodes(1)
				s.moveRegionTime(lead, lostNodes)
				// The recovery moves the revisions with this lead to another region.
				s.invariants.leadingRegion = ""
				s.waitForHealth()
				s.Scheduler.RunFor(2 * failoverTimeout)
				for _, victim := range lostNodes {
					victim.Destroy()
				}
				s.RecoverGroups(newPrefixRecovery("r02"), survivors...)
				if key := formatKey(s.cell, "key"); lead == 0 {
					s.waitForPut(RecoveryTimeout, key, survivors...)
				} else {
					s.requireNoPut(RecoveryTimeout, key, survivors...)
				}
			})
		})
	}
}

func TestKnownBugPartitionDuringMoveBetweenRegionsLeavesCellUnavailable(t *testing.T) {
	runSeeds(t, newClockOptions(2), func(s *scenario) {
		s.setPlacement("r01", "r00")
		hasQuorum := func(regionIndex int) bool {
			return s.GetMembership(s.cell.ID).HasQuorum(func(replica directory.ReplicaID) bool {
				return slices.ContainsFunc(s.ListRegionNodes(regionIndex), func(member *Node) bool { return member.GetID() == replica.GetNode() })
			})
		}
		s.stepUntil(RecoveryTimeout, "the cell needs both regions", func() bool { return !hasQuorum(0) && !hasQuorum(1) })
		s.partitionNodes(s.ListRegionNodes(0)...)
		s.requireNoPut(4*failoverTimeout, formatKey(s.cell, "key"), s.Nodes...)
		s.Network.Heal()
		s.waitForPut(RecoveryTimeout, formatKey(s.cell, "key"), s.Nodes...)
	})
}
