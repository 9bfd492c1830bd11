package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/node"
	"github.com/muralto/cutline/internal/tools/checker"
)

// The power fails as the leader applies the split, so a majority has the entry, and no disk has the child.
func TestConfirmedCopiesRecoverBothHalvesOfSplittingCell(t *testing.T) {
	for _, regionCount := range []int{1, 3} {
		t.Run(fmt.Sprint("regions=", regionCount), func(t *testing.T) {
			options := scenarioOptions{Config: Config{RegionCount: regionCount, HasRecoveries: true}, seedCount: 3}
			// The log keeps the load, and the empty entry of the first leader.
			options.Tuning.FlushBytes, options.Tuning.FlushInterval = 1<<24, time.Hour
			runSeeds(t, options, func(s *scenario) {
				s.StopLoad()
				var writes []*checker.Operation
				for _, name := range []string{"a", "x"} {
					writes = append(writes, s.waitForPut(failoverTimeout, formatKey(s.cell, name), s.Nodes...))
				}
				s.Scheduler.RunFor(2 * time.Second)
				leader, _ := s.getRoles(s.cell.ID)
				leader.GetRunning().SplitCell([]byte(formatKey(s.cell, "m")), func(*cutlinev1.Error) {})
				s.stepUntil(failoverTimeout, "the leader applies the split", func() bool {
					return len(leader.GetRunning().Replicas.ListSplits(s.cell.ID)) > 0
				})
				restartOnCopies(s.Nodes...)
				createConfirmationFiles(node.ConfirmationFileName, s.Nodes...)
				s.WaitUntil(RecoveryTimeout, "the cluster is healthy", s.IsHealthy)
				s.waitForValues(writes, s.Nodes...)
			})
		})
	}
}

// Each seed stops the cluster at another point of two splits, of which the second divides the child of the first.
func TestConfirmedCopiesRecoverChainOfSplits(t *testing.T) {
	runSeeds(t, scenarioOptions{Config: Config{HasRecoveries: true}, seedCount: 8}, func(s *scenario) {
		s.StopLoad()
		var writes []*checker.Operation
		for _, name := range []string{"a", "p", "x"} {
			writes = append(writes, s.waitForPut(failoverTimeout, formatKey(s.cell, name), s.Nodes...))
		}
		gateway, logLineCount := s.Nodes[0].GetRunning(), 1+s.random.IntN(6)
		gateway.SplitCell([]byte(formatKey(s.cell, "m")), func(*cutlinev1.Error) {
			gateway.SplitCell([]byte(formatKey(s.cell, "t")), func(*cutlinev1.Error) {})
		})
		s.stepUntil(failoverTimeout, "the replicas apply the splits", func() bool { return s.countLogLines("split a cell") >= logLineCount })
		s.Scheduler.RunFor(chooseDuration(s.random, 0, 2*time.Millisecond))
		restartOnCopies(s.Nodes...)
		createConfirmationFiles(node.ConfirmationFileName, s.Nodes...)
		s.WaitUntil(RecoveryTimeout, "the cluster is healthy", s.IsHealthy)
		s.waitForValues(writes, s.Nodes...)
	})
}

// The power fails as the first replica applies the second split, so no disk has its child.
func TestConfirmedCopiesRecoverUnsavedChildOfChild(t *testing.T) {
	options := scenarioOptions{Config: Config{HasRecoveries: true}, seedCount: 3}
	options.Tuning.FlushBytes, options.Tuning.FlushInterval = 1<<24, time.Hour
	runSeeds(t, options, func(s *scenario) {
		s.StopLoad()
		var writes []*checker.Operation
		for _, name := range []string{"a", "p", "x"} {
			writes = append(writes, s.waitForPut(failoverTimeout, formatKey(s.cell, name), s.Nodes...))
		}
		s.Scheduler.RunFor(2 * time.Second)
		gateway := s.Nodes[0].GetRunning()
		gateway.SplitCell([]byte(formatKey(s.cell, "m")), func(*cutlinev1.Error) {
			gateway.SplitCell([]byte(formatKey(s.cell, "t")), func(*cutlinev1.Error) {})
		})
		s.stepUntil(failoverTimeout, "a replica applies the second split", func() bool {
			return slices.ContainsFunc(s.Nodes, func(member *Node) bool {
				replicas := member.GetRunning().Replicas
				splits := replicas.ListSplits(s.cell.ID)
				return len(splits) > 0 && len(replicas.ListSplits(splits[0].Child)) > 0
			})
		})
		restartOnCopies(s.Nodes...)
		createConfirmationFiles(node.ConfirmationFileName, s.Nodes...)
		s.WaitUntil(RecoveryTimeout, "the cluster is healthy", s.IsHealthy)
		s.waitForValues(writes, s.Nodes...)
	})
}
