package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/node"
)

// getUsedBytes returns the usage of prefix that observer lists, or nil.
func (s *scenario) getUsedBytes(observer *Node, prefix string) *int64 {
	response, err := awaitRequest(s, observer, func(running *node.Node, respond func(*cutlinev1.ListRulesResponse, error)) {
		running.ListRules(attemptTimeout, respond)
	})
	s.requireSuccess(err)
	for _, rule := range response.Rules {
		if string(rule.Prefix) == prefix {
			return rule.UsedBytes
		}
	}
	return nil
}

// The root cannot record the merge, so the directory keeps the right cell.
func TestMergeCountsNoRowTwiceAgainstQuota(t *testing.T) {
	runScenario(t, scenarioOptions{Config: Config{RegionCount: 3}, meanDelay: 400 * time.Millisecond}, func(s *scenario) {
		prefix, regionNodes := s.startLimitedPrefix(30), s.ListRegionNodes(2)
		s.setQuota(prefix, 1<<30)
		s.splitAt(prefix+"!", s.Nodes...)
		s.Scheduler.RunFor(3 * time.Second)
		s.setQuota(prefix, *s.getUsedBytes(regionNodes[0], prefix)*3/2)
		s.runUntilMergeStep(prefix+"!", cell.FreezeStep)
		s.partitionNodes(regionNodes...)
		s.WaitUntil(failoverTimeout, "the merge has committed", func() bool {
			return s.FindCell([]byte(prefix)).Range.Equal(keyspace.NewPrefixRange([]byte(prefix)))
		})
		s.Scheduler.RunFor(time.Second)
		s.requireAcknowledged(s.putKey(prefix, regionNodes[0]))
	})
}

func TestQuotaKeepsSizeOfUnreachableCell(t *testing.T) {
	options := scenarioOptions{Config: Config{RegionCount: 3}, meanDelay: 2 * time.Second}
	options.Tuning.ReportInterval = 250 * time.Millisecond
	runSeeds(t, options, func(s *scenario) {
		s.StopLoad()
		prefix, regionNodes := s.startLimitedPrefix(0), s.ListRegionNodes(2)
		s.setQuota(prefix, 1<<30)
		s.setPlacement(prefix+"remote/", "r01")
		s.Scheduler.RunFor(10 * time.Second)
		s.waitForHealth()
		for index := range 10 {
			s.waitForPut(failoverTimeout, fmt.Sprint(prefix, "remote/", index), s.ListRegionNodes(1)...)
		}
		s.Scheduler.RunFor(2 * time.Second)
		usedBytes := *s.getUsedBytes(regionNodes[0], prefix)
		s.setQuota(prefix, usedBytes)
		s.partitionNodes(s.ListRegionNodes(1)...)
		s.Scheduler.RunFor(65 * time.Second)
		refused := s.putKey(prefix+"local", regionNodes[0])
		s.require(strings.Contains(refused.Error, "quota"), "the put beyond the quota has the result %+v", refused)
		s.require(*s.getUsedBytes(regionNodes[0], prefix) == usedBytes, "the usage has changed from %d bytes", usedBytes)

		restartNodes(regionNodes...)
		s.Scheduler.RunFor(2 * failoverTimeout)
		s.require(s.getUsedBytes(s.Nodes[0], prefix) == nil, "accountants that lack a cell report a usage")
	})
}

// One accountant keeps the size from before the delete.
func TestQuotaIgnoresAccountantBehindBrokenLink(t *testing.T) {
	runScenario(t, scenarioOptions{meanDelay: 400 * time.Millisecond}, func(s *scenario) {
		prefix := s.startLimitedPrefix(1)
		leader, followers := s.getRoles(s.FindCell([]byte(prefix)).ID)
		s.setQuota(prefix, 1)
		s.Scheduler.RunFor(time.Second)
		s.blockLinks([]*Node{leader}, followers[:1])
		s.Scheduler.RunFor(time.Second)
		s.requireAcknowledged(s.deleteKey(prefix+"0", leader))
		s.Scheduler.RunFor(3 * time.Second)
		usedBytes := s.getUsedBytes(followers[1], prefix)
		s.require(*usedBytes == 0, "the emptied prefix has %d bytes", *usedBytes)
	})
}

func (s *scenario) requireUnrecordedSuccess(operation *cutlinev1.Operation) {
	client := s.NewClient("tenant", s.Nodes...)
	client.prepareOperation(operation)
	result := Await(s.Cluster, func(done func(*cutlinev1.Result)) { client.startAttempt(operation, 1, done) })
	s.require(result.Error == nil, "%v failed: %v", operation.Type, result.Error)
}

func TestFullPrefixAcceptsWritesThatAddNoData(t *testing.T) {
	runSeeds(t, scenarioOptions{}, func(s *scenario) {
		s.StopLoad()
		prefix := s.startLimitedPrefix(0)
		s.requireSuccess(Await(s.Cluster, func(done func(error)) { s.NewClient("operator", s.Nodes...).SetGroupDepth(prefix, 1, done) }))
		key := prefix + "group/large"
		s.requireAcknowledged(s.putRandomValue(key, 1<<20, s.Nodes...))
		s.setQuota(prefix, 1)
		s.Scheduler.RunFor(time.Second)
		for range 20 {
			request := &cutlinev1.TxnRequest{Success: []*cutlinev1.TxnOperation{
				{Kind: &cutlinev1.TxnOperation_Read{Read: &cutlinev1.TxnRead{Key: []byte(key)}}},
				{Kind: &cutlinev1.TxnOperation_Delete{Delete: &cutlinev1.TxnDelete{Key: []byte(key + "/absent")}}},
			}}
			operation, err := request.BuildOperation()
			s.require(err == nil, "the transaction is invalid: %v", err)
			s.requireUnrecordedSuccess(operation)
		}
		s.requireUnrecordedSuccess(&cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_DELETE, Key: []byte(key)})
	})
}

func TestFullPrefixAcceptsAdvanceOfPrincipal(t *testing.T) {
	runSeeds(t, scenarioOptions{}, func(s *scenario) {
		s.StopLoad()
		prefix := s.startLimitedPrefix(1)
		s.setQuota(prefix, 1)
		s.Scheduler.RunFor(time.Second)
		advance := &cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_ADVANCE, Key: []byte(prefix), Principal: 1}
		s.requireUnrecordedSuccess(advance)
	})
}
