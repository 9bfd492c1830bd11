package simulation

import (
	"path"
	"strings"
	"testing"
	"time"

	"github.com/muralto/cutline/internal/tools/simulation/environment"
)

// failHistoryReads makes all reads of the history files in the present checkpoint directory of owner fail with EIO.
func (s *scenario) failHistoryReads(owner *Node) (storePath string) {
	storePath = path.Dir(listFiles(owner, formatGroupPath(s.cell.ID))[0].Path) + "/"
	owner.InjectDiskFault(environment.Fault{Operations: environment.OperationRead, PathSubstring: storePath + "0"})
	return storePath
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
	})
}
