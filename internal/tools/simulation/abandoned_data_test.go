package simulation

import (
	"path"
	"syscall"
	"testing"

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
