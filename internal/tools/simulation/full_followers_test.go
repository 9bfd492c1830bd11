package simulation

import (
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/tools/checker"
)

// A leader that filled the disks of both followers would lose its quorum, and could then commit no delete.
func TestLeaderWithSpaceKeepsDiskReserveOfItsQuorum(t *testing.T) {
	config := shortRetention
	config.Budgets.DiskReserveBytes = 4 << 20
	config.Tuning.LogSegmentBytes = 64 << 10
	config.Tuning.LogTargetBytes = 256 << 10
	for name, isOneDown := range map[string]bool{"two_full": false, "one_full_one_down": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, scenarioOptions{Config: config, meanDelay: 500 * time.Millisecond}, func(s *scenario) {
				leader, followers := s.getRoles(s.cell.ID)
				for _, follower := range followers {
					disk := follower.Machine.GetDisk()
					disk.SetCapacity(disk.GetUsedBytes() + config.Budgets.DiskReserveBytes + 1<<20)
				}
				if isOneDown {
					followers[1].Kill()
				}
				first := s.requireAcknowledged(s.putKey(formatKey(s.cell, "first"), leader))
				last := first
				for index := 0; index < 600 && isAcknowledgedWrite(last); index++ {
					last = s.putRandomValue(formatKey(s.cell, index), 16<<10, leader)
					s.Scheduler.RunFor(50 * time.Millisecond)
				}
				s.require(last.Outcome == checker.OutcomeRefused, "the last put ended as %s", last.Outcome)
				s.Scheduler.RunFor(failoverTimeout)
				s.require(s.countLogLines("no space left") == 0, "a write failed with ENOSPC")
				s.requireValue(first, leader)
				s.requireAcknowledged(s.deleteKey(formatKey(s.cell, 0), leader))

				// A merge may have freed a little space since the refusal.
				for _, follower := range followers {
					follower.SetDiskCapacity(config.Budgets.DiskReserveBytes / 2)
				}
				s.Scheduler.RunFor(time.Second)
				s.requireCellStates(s.getStatus(leader), 0, cutlinev1.CellState_CELL_STATE_REFUSING_PUTS)
				followers[0].ClearDiskFaults()
				s.waitForPut(failoverTimeout, formatKey(s.cell, "resumed"), leader)
			})
		})
	}
}
