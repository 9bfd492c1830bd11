package simulation

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/node"
	"github.com/muralto/cutline/internal/tools/checker"
)

func (s *scenario) setQuota(prefix string, quotaBytes int64) {
	isDone := false
	Request(s.Nodes[0], RecoveryTimeout, func(running *node.Node, respond func(*cutlinev1.Rule, error)) {
		running.SetRule(&cutlinev1.SetRuleRequest{Prefix: []byte(prefix), QuotaBytes: &quotaBytes}, RecoveryTimeout, respond)
	}, func(_ *cutlinev1.Rule, err error) { isDone = err == nil })
	s.stepUntil(RecoveryTimeout, "the quota is set", func() bool { return isDone })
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

// startLimitedPrefix returns a prefix with its own cell, rowCount rows and no quota.
func (s *scenario) startLimitedPrefix(rowCount int) string {
	prefix := formatKey(s.cell, "limited/")
	s.setQuota(prefix, 1<<30)
	s.WaitUntil(RecoveryTimeout, "the prefix has a cell", func() bool {
		return s.FindCell([]byte(prefix)).Range.Equal(keyspace.NewPrefixRange([]byte(prefix)))
	})
	s.setQuota(prefix, 0)
	for index := range rowCount {
		s.waitForPut(failoverTimeout, fmt.Sprint(prefix, index), s.Nodes[0])
	}
	s.Scheduler.RunFor(2 * time.Second)
	return prefix
}

func TestSplitCountsNoRowTwiceAgainstAQuota(t *testing.T) {
	runScenario(t, scenarioOptions{seedCount: 2}, func(s *scenario) {
		prefix := s.startLimitedPrefix(30)
		leader, _ := s.getRoles(s.FindCell([]byte(prefix)).ID)
		sumSizes := func() (totalBytes int64, cellCount int) {
			for _, cell := range leader.GetRunning().Replicas.ListSizes() {
				if strings.HasPrefix(string(cell.Range.Start), prefix) {
					totalBytes += cell.SizeBytes
					cellCount++
				}
			}
			return totalBytes, cellCount
		}
		expectedBytes, _ := sumSizes()
		s.setQuota(prefix+"1", 1<<30)
		s.stepUntil(RecoveryTimeout, "the cell has split twice", func() bool {
			totalBytes, cellCount := sumSizes()
			s.require(totalBytes <= expectedBytes, "the cells have %d bytes; expected %d", totalBytes, expectedBytes)
			return cellCount == 3
		})
		s.Scheduler.RunFor(2 * time.Second)
		totalBytes, _ := sumSizes()
		s.require(totalBytes == expectedBytes, "the purged cells have %d bytes; expected %d", totalBytes, expectedBytes)
	})
}

func TestChangedQuotaAppliesOnceItIsSet(t *testing.T) {
	runScenario(t, scenarioOptions{seedCount: 2}, func(s *scenario) {
		prefix := s.startLimitedPrefix(1)
		leader, _ := s.getRoles(s.FindCell([]byte(prefix)).ID)
		putUnderQuota := func(quotaBytes int64) *checker.Operation {
			s.setQuota(prefix, quotaBytes)
			for _, member := range s.Nodes {
				hasQuota := slices.ContainsFunc(member.GetRunning().GetDirectory().Rules, func(rule directory.Rule) bool {
					return rule.QuotaBytes == quotaBytes
				})
				s.require(hasQuota, "%s lacks the quota of %d bytes", member.Identity.Name, quotaBytes)
			}
			// The first total needs a round trip within the region.
			s.Scheduler.RunFor(10 * time.Millisecond)
			return s.putKey(prefix+"new", leader)
		}
		refused := putUnderQuota(1)
		s.require(strings.Contains(refused.Error, "quota"), "the put beyond the quota has the result %+v", refused)
		s.requireAcknowledged(putUnderQuota(1 << 30))
	})
}
