package simulation

import (
	"syscall"
	"testing"
	"time"

	"github.com/muralto/cutline/internal/node"
	"github.com/muralto/cutline/internal/tools/simulation/environment"
)

const largeValueBytes = 512 << 10

// overwriteLargeValue puts byteCount bytes to one key through leader.
func (s *scenario) overwriteLargeValue(byteCount int, leader *Node) {
	for range byteCount / largeValueBytes {
		s.WaitUntil(failoverTimeout, "a large put is acknowledged", func() bool {
			return isAcknowledgedWrite(s.putRandomValue(formatKey(s.cell, "large"), largeValueBytes, leader))
		})
		s.Scheduler.RunFor(50 * time.Millisecond)
	}
}

func TestRetainedLogOfIdleCellFollowsLoweredMemoryLimit(t *testing.T) {
	const writtenBytes, loweredBytes = 48 << 20, 32 << 20
	runSeeds(t, scenarioOptions{Config: Config{Tuning: node.Tuning{RetainedLogBytes: 1 << 30, FlushInterval: time.Hour}}, seedCount: 1}, func(s *scenario) {
		s.StopLoad()
		leader, followers := s.getRoles(s.cell.ID)
		followers[0].Kill()
		s.overwriteLargeValue(writtenBytes, leader)
		last := s.waitForPut(failoverTimeout, formatKey(s.cell, "last"), leader)
		s.Scheduler.RunFor(2 * time.Second)
		memory := leader.GetRunning().Memory
		s.require(memory.RetainedLog.GetHeldBytes() > loweredBytes, "the leader retains only %d bytes", memory.RetainedLog.GetHeldBytes())
		memory.SetLimits(loweredBytes, loweredBytes/2)
		s.WaitUntil(3*time.Second, "the leader is within its limit", func() bool { return !memory.Total.IsExceeded() })
		followers[0].Start()
		s.waitForHealth()
		s.requireValue(last, followers[0])
	})
}

func TestFollowerThatCannotFlushBoundsItsLogAndStillFormsMajority(t *testing.T) {
	const budgetBytes, writtenBytes = 8 << 20, 48 << 20
	runSeeds(t, scenarioOptions{Config: Config{Tuning: node.Tuning{RetainedLogBytes: 1 << 30}}, seedCount: 1}, func(s *scenario) {
		s.StopLoad()
		leader, followers := s.getRoles(s.cell.ID)
		victim, other := followers[0], followers[1]
		memory := victim.GetRunning().Memory
		memory.SetLimits(2*budgetBytes, budgetBytes)
		victim.InjectDiskFault(environment.Fault{
			Operations: environment.OperationWrite, PathSubstring: formatGroupPath(s.cell.ID), Err: syscall.EIO,
		})
		s.overwriteLargeValue(writtenBytes, leader)
		s.require(memory.Total.GetHeldBytes() < 2*budgetBytes, "the follower holds %d bytes with a budget of %d", memory.Total.GetHeldBytes(), budgetBytes)
		other.Kill()
		last := s.waitForPut(RecoveryTimeout, formatKey(s.cell, "last"), leader)
		victim.ClearDiskFaults()
		other.Start()
		s.waitForHealth()
		s.requireValue(last, victim)
	})
}
