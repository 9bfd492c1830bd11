package simulation

import (
	"fmt"
	"slices"
	"strings"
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
					s.requireNoPut(RecoveryTimeout, ErrTimedOut.Message, key, survivors...)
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
		s.requireNoPut(4*failoverTimeout, "is reachable", formatKey(s.cell, "key"), s.Nodes...)
		s.Network.Heal()
		s.waitForPut(RecoveryTimeout, formatKey(s.cell, "key"), s.Nodes...)
	})
}

// The restarted cell has no mirror, and is not the target of the command.
func TestKnownBugRestartedCellWaitsForRootAfterFailedRecovery(t *testing.T) {
	t.Parallel()
	options := recoveryOptions
	options.seedCount = 1
	for _, hasFailedRecovery := range []bool{true, false} {
		t.Run(fmt.Sprint("hasFailedRecovery=", hasFailedRecovery), func(t *testing.T) {
			runSeeds(t, options, func(s *scenario) {
				s.MirrorPrefix("r02", "r01")
				s.StopLoad()
				others := excludeNodes(excludeNodes(s.Nodes, s.ListRegionNodes(2)...), s.ListReplicaNodes(rootID)...)
				gateway, isolated, region := others[1], others[0], s.ListRegionNodes(1)
				cutPower(s.ListRegionNodes(2))
				s.Scheduler.RunFor(5 * time.Second)
				if hasFailedRecovery {
					result := startRecovery(gateway, newPrefixRecovery("r02"))
					s.Scheduler.RunFor(time.Second)
					s.partitionNodes(isolated)
					s.WaitUntil(recoverTimeout, "the command has failed", func() bool { return *result != nil })
					s.require(strings.Contains((*result).Error(), "has not stored"), "the command has the error %v", *result)
				}
				s.partitionNodes(region...)
				restartNodes(region...)
				key := formatKey(s.FindCell([]byte("r01")), "key")
				if hasFailedRecovery {
					s.requireNoPut(4*failoverTimeout, "waiting for its peers to verify its disk", key, region...)
					s.Network.Heal()
				}
				s.waitForPut(4*failoverTimeout, key, region...)
			})
		})
	}
}
