package simulation

import (
	"slices"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/node"
	"github.com/muralto/cutline/internal/platform/objectstore"
	"github.com/muralto/cutline/internal/platform/objectstore/memorystore"
)

func TestOtherArchiveAnswersGapOfCellThatLeftAndReturned(t *testing.T) {
	runScenario(t, scenarioOptions{Config: Config{RegionCount: 2}, meanDelay: 200 * time.Millisecond}, func(s *scenario) {
		startedAt := s.GetTrueTime()
		s.StartArchives(0)
		firstCut, _ := s.WaitForArchives()
		store := s.GetStore(formatArchiveURL(1))
		store.SetFaults(func(memorystore.Operation, string) memorystore.Fault {
			return memorystore.Fault{Err: objectstore.ErrFull}
		})
		for _, region := range []string{"r00", "r01"} {
			s.Scheduler.RunFor(time.Minute)
			_, err := awaitRequest(s, s.Nodes[0], func(running *node.Node, respond func(*cutlinev1.Rule, error)) {
				running.SetRule(&cutlinev1.SetRuleRequest{Prefix: []byte("r01"), Region: &region}, serverTimeout, respond)
			})
			s.requireSuccess(err)
			s.WaitUntil(RecoveryTimeout, "the cell has moved", func() bool { return s.GetDirectory().FindCellByID(s.cell.ID).Region == region })
		}
		store.SetFaults(nil)
		_, archives := s.WaitForArchives()
		s.require(slices.ContainsFunc(archives, func(archive *cutlinev1.ArchiveStatus) bool { return len(archive.Gaps) > 0 }),
			"no archive has a gap: %v", archives)
		s.CheckArchives(startedAt, firstCut)
	})
}
