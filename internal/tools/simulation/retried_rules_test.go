package simulation

import (
	"fmt"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/node"
)

// ruleCall is a SetRule whose first response from the root is lost.
type ruleCall struct {
	isDone bool
	rule   *cutlinev1.Rule
	err    error
}

// findRemoteNode returns a node that is neither in the region of s.cell nor in that of the root leader.
func (s *scenario) findRemoteNode() *Node {
	for _, member := range s.Nodes {
		if member.RegionIndex != s.FindLeader(rootID).RegionIndex && member.RegionIndex != s.FindLeader(s.cell.ID).RegionIndex {
			return member
		}
	}
	s.Failf("the cluster has no third region")
	return nil
}

// setRuleWithLostResponse isolates entry for 1.5 s once the root has applied request, and then returns.
func (s *scenario) setRuleWithLostResponse(entry *Node, request *cutlinev1.SetRuleRequest) *ruleCall {
	call := new(ruleCall)
	Request(entry, 6*attemptTimeout, func(running *node.Node, respond func(*cutlinev1.Rule, error)) {
		running.SetRule(request, 5*attemptTimeout, respond)
	}, func(rule *cutlinev1.Rule, err error) { *call = ruleCall{isDone: true, rule: rule, err: err} })
	s.stepUntil(failoverTimeout, "the root has applied the change", func() bool {
		return call.isDone || s.invariants.root.Directory.FindRuleIndex(request.Prefix) >= 0
	})
	s.partitionNodes(entry)
	s.Scheduler.Schedule(1500*time.Millisecond, s.Network.Heal)
	return call
}

func (s *scenario) waitForRuleCall(call *ruleCall) {
	s.stepUntil(RecoveryTimeout, "SetRule has returned", func() bool { return call.isDone })
	s.Scheduler.RunFor(3 * time.Second)
}

func TestRetriedDeclarationRacesWithSplit(t *testing.T) {
	runSeeds(t, scenarioOptions{Config: Config{RegionCount: 3}, seedCount: 2}, func(s *scenario) {
		s.StopLoad()
		withdrawnCount := 0
		for round := range 8 {
			// Each split must be in the lowest cell, which is s.cell.
			prefix := formatKey(s.cell, fmt.Sprintf("race-%02d/", 99-round))
			splitErr := fmt.Errorf("the split has not returned")
			s.Scheduler.Schedule(time.Duration(round)*40*time.Millisecond, func() {
				s.NewClient("scenario", s.FindLeader(s.cell.ID)).SplitCell([]byte(prefix+"g/m"), func(err error) { splitErr = err })
			})
			call := s.setRuleWithLostResponse(s.findRemoteNode(), &cutlinev1.SetRuleRequest{Prefix: []byte(prefix), GroupDepth: new(uint32(1))})
			s.waitForRuleCall(call)
			s.require((call.err == nil) != (splitErr == nil),
				"round %d: the declaration ended with {%v} and %v, and the split with %v", round, call.rule, call.err, splitErr)
			s.require(call.err != nil || call.rule.GroupDepth == 1, "round %d: the declaration returned {%v}", round, call.rule)
			if call.err != nil && s.invariants.root.Directory.FindRuleIndex([]byte(prefix)) >= 0 {
				withdrawnCount++
			}
		}
		s.require(withdrawnCount > 0, "no split has withdrawn a declaration")
	})
}

func TestRetriedRuleChangeReturnsItsOwnResult(t *testing.T) {
	runSeeds(t, scenarioOptions{Config: Config{RegionCount: 3}, seedCount: 2}, func(s *scenario) {
		const firstMs, secondMs = 7_200_000, 9_000_000
		s.StopLoad()
		prefix := []byte(formatKey(s.cell, "audit/"))
		first := s.setRuleWithLostResponse(s.findRemoteNode(), &cutlinev1.SetRuleRequest{Prefix: prefix, RetentionMs: new(uint64(firstMs))})
		second, err := awaitRequest(s, s.FindLeader(rootID), func(running *node.Node, respond func(*cutlinev1.Rule, error)) {
			running.SetRule(&cutlinev1.SetRuleRequest{Prefix: prefix, RetentionMs: new(uint64(secondMs))}, attemptTimeout, respond)
		})
		s.requireSuccess(err)
		s.require(!first.isDone, "the first change has returned before the second")
		s.waitForRuleCall(first)
		s.requireSuccess(first.err)
		s.require(first.rule.RetentionMs == firstMs && first.rule.DirectoryVersion < second.DirectoryVersion && string(first.rule.Prefix) == string(prefix),
			"the first change returned {%v}, and the second {%v}", first.rule, second)
		stored := s.invariants.root.Directory.ResolveRule(prefix).Retention
		s.require(stored == secondMs*time.Millisecond, "the retry has changed the retention to %v", stored)
	})
}
