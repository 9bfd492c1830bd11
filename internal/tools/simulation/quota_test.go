package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/node"
	"github.com/muralto/cutline/internal/tools/checker"
)

func (s *scenario) setQuota(prefix string, quotaBytes int64) {
	isDone := false
	Request(s.Nodes[0], RecoveryTimeout, func(running *node.Node, respond func(*cutlinev1.Rule, error)) {
		running.SetRule(&cutlinev1.SetRuleRequest{Prefix: []byte(prefix), QuotaBytes: &quotaBytes}, RecoveryTimeout, respond)
	}, func(_ *cutlinev1.Rule, err error) { isDone = err == nil })
	s.WaitUntil(RecoveryTimeout, "the quota is set", func() bool { return isDone })
}

func TestQuotaHoldsWithoutRootAndAfterElection(t *testing.T) {
	options := scenarioOptions{Config: Config{RegionCount: 3, NodesPerRegion: 4}, seedCount: 2}
	runScenario(t, options, func(s *scenario) {
		prefix, putCount := formatKey(s.cell, "limited/"), 0
		putNewKey := func(target *Node) *checker.Operation {
			putCount++
			s.Scheduler.RunFor(100 * time.Millisecond)
			return s.putKey(fmt.Sprint(prefix, putCount), target)
		}
		leader, _ := s.getRoles(s.cell.ID)
		s.setQuota(prefix, 1<<10)
		for !strings.Contains(putNewKey(leader).Error, "quota") {
			s.require(putCount < 200, "%d puts have not reached the quota", putCount)
		}
		leader, followers := s.getRoles(s.FindCell([]byte(prefix)).ID)
		s.partitionNodes(s.ListRegionNodes(leader.RegionIndex)...)
		leader.Kill()
		s.Scheduler.RunFor(failoverTimeout)
		refused := putNewKey(followers[0])
		s.require(strings.Contains(refused.Error, "quota"), "the new leader answers %+v", refused)
		s.requireAcknowledged(s.putKey(formatKey(s.cell, "unlimited"), followers[0]))
		s.Heal()
		s.waitForHealth()
		s.setQuota(prefix, 0)
		s.waitForPut(failoverTimeout, prefix+"last", leader)
	})
}
