package simulation

import (
	"syscall"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/tools/simulation/environment"
)

// Compressed batches of rows give a follower, whose flushes fail, a backlog of five times its memory budget.
func TestElectedFollowerWithFailingFlushesKeepsBudgetAndYields(t *testing.T) {
	const budgetBytes, valueBytes = 16 << 20, 512 << 10
	var options scenarioOptions
	options.Budgets.MemoryBytes = budgetBytes
	runSeeds(t, options, func(s *scenario) {
		s.StopLoad()
		leader, followers := s.getRoles(s.cell.ID)
		victim, other := followers[0], followers[1]
		victim.InjectDiskFault(environment.Fault{
			Operations: environment.OperationWrite, PathSubstring: formatGroupPath(s.cell.ID), Err: syscall.EIO,
		})
		key := formatKey(s.cell, "row")
		for range 5 * budgetBytes / valueBytes {
			write := buildKeyOperation(cutlinev1.OperationType_OPERATION_TYPE_WRITE_ROWS, key)
			write.Value = cutlinev1.AppendBatchRow(nil, write.Key, make([]byte, valueBytes), 0)
			result := Await(s.Cluster, func(done func(*cutlinev1.Result)) { startUnrecorded(leader, write, attemptTimeout, done) })
			s.require(result.Error == nil, "a batch of rows has failed: %v", result.Error)
			s.Scheduler.RunFor(50 * time.Millisecond)
		}
		// Only victim has the last write, and so wins the election.
		s.partitionNodes(other)
		last := s.waitForPut(failoverTimeout, formatKey(s.cell, "last"), leader)
		leader.Kill()
		s.Network.Heal()
		s.waitForLeader(RecoveryTimeout, s.cell.ID, victim)
		s.Scheduler.RunFor(failoverTimeout)
		usedBytes := victim.GetRunning().Replicas.GetMemoryBytes()
		s.require(usedBytes < 2*budgetBytes, "the node holds %d bytes with a budget of %d", usedBytes, budgetBytes)
		s.requireValue(last, other)
		victim.ClearDiskFaults()
		leader.Start()
		s.waitForHealth()
		s.requireValue(last, victim)
	})
}

func TestEstablishedLeaderWithFailingFlushesYields(t *testing.T) {
	runSeeds(t, scenarioOptions{}, func(s *scenario) {
		s.StopLoad()
		leader, followers := s.getRoles(s.cell.ID)
		leader.InjectDiskFault(environment.Fault{
			Operations: environment.OperationMetadata, PathSubstring: formatGroupPath(s.cell.ID), Err: syscall.ENOSPC,
		})
		for range 24 {
			s.WaitUntil(failoverTimeout, "a large put is acknowledged", func() bool {
				return isAcknowledgedWrite(s.putRandomValue(formatKey(s.cell, "large"), 256<<10, followers...))
			})
			s.Scheduler.RunFor(200 * time.Millisecond)
		}
		s.waitForWarnings(followers[0], leader.Identity.Name+" cannot flush")
		hasReturned := s.Scheduler.RunUntil(70*time.Second, func() bool { return isLeader(leader, s.cell.ID) })
		s.require(!hasReturned, "the replica whose flushes fail leads again")
		leader.ClearDiskFaults()
		s.waitForNoWarning(followers[0])
	})
}
