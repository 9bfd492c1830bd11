package simulation

import (
	"fmt"
	"path"
	"syscall"
	"testing"
	"time"

	"github.com/muralto/cutline/internal/tools/simulation/environment"
)

// An abandoned checkpoint is removed only after its successor has caught up, so neither step may wait for free space.
func TestRejoinedNodeFreesAbandonedDataOnExhaustedDisk(t *testing.T) {
	for name, canSaveDirectory := range map[string]bool{"followers_pause": true, "directory_is_not_saved": false} {
		t.Run(name, func(t *testing.T) {
			options := newSmallDiskOptions()
			options.Budgets.DiskReserveBytes = 64 << 20
			runScenario(t, options, func(s *scenario) {
				leader, followers := s.getRoles(s.cell.ID)
				victim := followers[0]
				formerID := victim.GetID()
				s.writeHistory(10, leader)
				victim.Kill()
				abandonedPath := path.Dir(listFiles(victim, formatGroupPath(s.cell.ID))[0].Path)
				victim.MayLoseData = true
				s.damageFiles(victim, `/wal/manifest$`, flipBits)
				victim.SetDiskCapacity(options.Budgets.DiskReserveBytes / 8)
				if !canSaveDirectory {
					victim.InjectDiskFault(environment.Fault{
						Operations: environment.OperationWrite, PathSubstring: "/directory", Err: syscall.ENOSPC,
					})
				}
				victim.Start()
				s.writeHistory(30, leader)
				s.WaitUntil(RecoveryTimeout, "the cell has replaced the abandoned replica", func() bool {
					return !leader.GetGroup(s.cell.ID).GetMembership().HasNode(formerID)
				})
				s.WaitUntil(RecoveryTimeout, "the abandoned checkpoint is removed", func() bool {
					return len(listFiles(victim, abandonedPath)) == 0
				})

				// The new voter pauses like any other follower.
				s.writeHistory(10, leader)
				s.require(!s.isCaughtUp(victim), "the follower on the exhausted disk still accepts entries")
				victim.ClearDiskFaults()
				s.waitForHealth()
			})
		})
	}
}

// rejoinWithFreeBytes restarts a follower of a cell of 10 MiB with a corrupt WAL. It returns the directory of its
// abandoned checkpoint.
func (s *scenario) rejoinWithFreeBytes(victim *Node, freeBytes int64) (abandonedPath string) {
	s.StopLoad()
	s.writeHistory(320, s.FindLeader(s.cell.ID))
	victim.Kill()
	abandonedPath = path.Dir(listFiles(victim, formatGroupPath(s.cell.ID))[0].Path)
	victim.MayLoseData = true
	s.damageFiles(victim, `/wal/manifest$`, flipBits)
	// The start releases the ballast.
	victim.SetDiskCapacity(freeBytes - sumFileBytes(victim, "ballast"))
	victim.Start()
	return abandonedPath
}

func TestRejoinedNodeFreesAbandonedDataForCopyThatDoesNotFit(t *testing.T) {
	for _, freeMiB := range []int64{1, 5, 9} {
		t.Run(fmt.Sprintf("free_mib=%d", freeMiB), func(t *testing.T) {
			runSeeds(t, newSmallDiskOptions(), func(s *scenario) {
				_, followers := s.getRoles(s.cell.ID)
				formerID := followers[0].GetID()
				s.rejoinWithFreeBytes(followers[0], freeMiB<<20)
				s.WaitUntil(time.Minute, "the cell has replaced the abandoned replica", func() bool {
					return !s.GetMembership(s.cell.ID).HasNode(formerID)
				})
				s.waitForHealth()
			})
		})
	}
}

func TestRejoinedNodeKeepsAbandonedDataOfCellThatCommitsNothing(t *testing.T) {
	options := newSmallDiskOptions()
	options.RegionCount = 3
	runSeeds(t, options, func(s *scenario) {
		_, followers := s.getRoles(s.cell.ID)
		abandonedPath := s.rejoinWithFreeBytes(followers[0], 1<<20)
		// Both other voters still answer the rejoined node.
		others := excludeNodes(s.ListRegionNodes(2), followers[0])
		s.blockLinks(others[:1], others[1:])
		s.Scheduler.RunFor(time.Minute)
		for _, keptPath := range []string{abandonedPath, path.Join(abandonedPath, "../../wal")} {
			s.require(len(listFiles(followers[0], keptPath)) > 0, "%s was removed", keptPath)
		}
		s.Network.Heal()
		s.WaitUntil(RecoveryTimeout, "the abandoned checkpoint is removed", func() bool {
			return len(listFiles(followers[0], abandonedPath)) == 0
		})
		s.waitForHealth()
	})
}
