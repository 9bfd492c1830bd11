package simulation

import (
	"testing"
	"time"

	"github.com/muralto/cutline/internal/node"
)

// During the copy, one of many cells writes more than an equal share of the retained log.
func TestCopyOfBusyCellConverges(t *testing.T) {
	config := Config{CellsPerRegion: 31, Tuning: node.Tuning{RetainedLogBytes: 512 << 10}}
	runScenario(t, scenarioOptions{Config: config, seedCount: 2}, func(s *scenario) {
		leader, followers := s.getRoles(s.cell.ID)
		follower := followers[1]
		s.outrunLog(follower)
		follower.Start()
		follower.GetProcess().SetExecutorDelay("recovery", 500*time.Millisecond)
		writeUntil := func(description string, condition func() bool) {
			s.WaitUntil(RecoveryTimeout, description, func() bool {
				s.requireAcknowledged(s.putRandomValue(formatKey(s.cell, "large"), 4<<10, leader))
				s.Scheduler.RunFor(100 * time.Millisecond)
				return condition()
			})
		}
		writeUntil("the follower has installed a copy", func() bool { return s.countInstalledCheckpoints(follower, s.cell.ID) > 0 })
		installedAt := s.Scheduler.GetTime()
		writeUntil("a second copy would have ended", func() bool { return s.Scheduler.GetTime() > installedAt+5*time.Second })
		copyCount := s.countInstalledCheckpoints(follower, s.cell.ID)
		s.require(copyCount == 1, "the follower installed %d checkpoints; expected 1", copyCount)
		s.require(s.isCaughtUp(follower), "the follower has not caught up")
	})
}

func TestRepairDoesNotWaitForBackgroundWork(t *testing.T) {
	config := Config{Tuning: node.Tuning{RetainedLogBytes: 512 << 10}}
	runScenario(t, scenarioOptions{Config: config}, func(s *scenario) {
		_, followers := s.getRoles(s.cell.ID)
		follower := followers[1]
		s.outrunLog(follower)
		follower.Start()
		s.stepUntil(RecoveryTimeout, "the follower runs", func() bool { return follower.GetRunning() != nil })
		defer s.stallMoves()()
		s.WaitUntil(3*time.Second, "the follower has installed a copy", func() bool {
			return s.countInstalledCheckpoints(follower, s.cell.ID) > 0
		})
	})
}
