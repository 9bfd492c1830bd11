package simulation

import (
	"path"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/muralto/cutline/internal/tools/checker"
	"github.com/muralto/cutline/internal/tools/simulation/environment"
)

// failHistoryReads makes all reads of the history files in the present checkpoint directory of owner fail with EIO.
func (s *scenario) failHistoryReads(owner *Node) (storePath string) {
	storePath = path.Dir(listFiles(owner, formatGroupPath(s.cell.ID))[0].Path) + "/"
	owner.InjectDiskFault(environment.Fault{Operations: environment.OperationRead, PathSubstring: storePath + "0"})
	return storePath
}

// requireCollectedFiles overwrites a large value, and requires that each of members deletes most of its versions from
// the disk. A scan cannot show that, because it expires whether or not the files are collected.
func (s *scenario) requireCollectedFiles(members ...*Node) {
	const valueBytes, writeCount = 32 << 10, 40
	// A pin of the load would keep the versions between its base and its position.
	s.StopLoad()
	groupPath, initialBytes := formatGroupPath(s.cell.ID), make([]int64, len(members))
	for index, member := range members {
		initialBytes[index] = sumFileBytes(member, groupPath)
	}
	for range writeCount {
		// A repair that is still running restarts its replica, which may be the leader.
		s.WaitUntil(failoverTimeout, "a large put is acknowledged", func() bool {
			return s.putRandomValue(formatKey(s.cell, "large"), valueBytes, s.Nodes...).Outcome == checker.OutcomeOK
		})
		s.Scheduler.RunFor(100 * time.Millisecond)
	}
	// All versions are in files by then.
	s.Scheduler.RunFor(2 * s.config.Tuning.FlushInterval)
	for index, member := range members {
		s.WaitUntil(RecoveryTimeout, member.Identity.Name+" has collected the overwritten versions", func() bool {
			return sumFileBytes(member, groupPath)-initialBytes[index] < valueBytes*writeCount/4
		})
	}
}

func TestUnreadableHistoryIsRepaired(t *testing.T) {
	for _, role := range []string{"leader", "follower"} {
		t.Run(role, func(t *testing.T) {
			runScenario(t, scenarioOptions{Config: shortRetention, meanDelay: 100 * time.Millisecond, seedCount: 2}, func(s *scenario) {
				damaged, followers := s.getRoles(s.cell.ID)
				if role == "follower" {
					damaged = followers[0]
				}
				storePath := s.failHistoryReads(damaged)
				s.WaitUntil(RecoveryTimeout, "the unreadable files are replaced", func() bool { return len(listFiles(damaged, storePath)) == 0 })
				s.waitForHealth()
				s.requireCollectedFiles(damaged)
			})
		})
	}
}

func TestUnreadableHistoryOfAllReplicasIsKept(t *testing.T) {
	runScenario(t, scenarioOptions{Config: shortRetention, meanDelay: 100 * time.Millisecond, seedCount: 2}, func(s *scenario) {
		write := s.waitForPut(failoverTimeout, formatKey(s.cell, "before"), s.Nodes...)
		storePaths := make([]string, len(s.Nodes))
		for index, damaged := range s.Nodes {
			storePaths[index] = s.failHistoryReads(damaged)
		}
		s.Scheduler.RunFor(RecoveryTimeout)
		s.require(strings.Contains(s.log.String(), "checkpoint is unreadable"), "no repair has started")
		s.waitForPut(failoverTimeout, formatKey(s.cell, "during"), s.Nodes...)
		for index, damaged := range s.Nodes {
			s.require(len(listFiles(damaged, storePaths[index])) > 0, "%s has discarded its checkpoint", damaged.Identity.Name)
			damaged.ClearDiskFaults()
		}
		s.waitForHealth()
		s.requireValue(write, s.Nodes...)
		s.requireCollectedFiles(s.Nodes...)
	})
}

// ext4 answers EBADMSG for an inode with a wrong checksum, also to unlink.
func TestDamagedInodeIsRepairedAndEndsNoLaterStart(t *testing.T) {
	runScenario(t, scenarioOptions{Config: shortRetention, meanDelay: 100 * time.Millisecond}, func(s *scenario) {
		_, followers := s.getRoles(s.cell.ID)
		damaged := followers[0]
		storePath := path.Dir(listFiles(damaged, formatGroupPath(s.cell.ID))[0].Path)
		damaged.InjectDiskFault(environment.Fault{Operations: environment.OperationRead, PathSubstring: storePath + "/0", Err: syscall.EBADMSG})
		s.stepUntil(RecoveryTimeout, "a repair has begun", func() bool {
			return len(listFiles(damaged, formatGroupPath(s.cell.ID))) > len(listFiles(damaged, storePath+"/"))
		})
		damaged.InjectDiskFault(environment.Fault{Operations: environment.OperationMetadata, PathSubstring: storePath, Err: syscall.EBADMSG})
		s.WaitUntil(RecoveryTimeout, "the removal has failed", func() bool { return s.countLogLines("could not remove an obsolete checkpoint") > 0 })
		restartNodes(damaged)
		s.WaitUntil(failoverTimeout, "the node has started", func() bool { return damaged.GetRunning() != nil && s.IsHealthy() })
	})
}
