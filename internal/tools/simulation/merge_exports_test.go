package simulation

import (
	"strings"
	"testing"
	"time"

	"github.com/muralto/cutline/internal/node"
)

func TestRepeatedMergeQueuesNoSecondExport(t *testing.T) {
	runScenario(t, scenarioOptions{meanDelay: 500 * time.Millisecond}, func(s *scenario) {
		boundary, _ := s.splitWithWrites()
		resume := stallExecutor(s.FindLeader(s.FindCell([]byte(boundary)).ID), node.ReadExecutor)
		operator := s.NewClient("operator", s.Nodes...)
		var err error
		for deadline := s.Scheduler.GetTime() + 7*time.Second; s.Scheduler.GetTime() < deadline; {
			err = Await(s.Cluster, func(done func(error)) { operator.MergeCell([]byte(boundary), done) })
		}
		s.require(err != nil && strings.Contains(err.Error(), "for an earlier attempt"), "the merge returned error %v", err)
		resume()
		s.mergeAt(boundary, s.Nodes...)
	})
}
