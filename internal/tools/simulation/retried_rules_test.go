package simulation

import (
	"fmt"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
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

func TestDelayedAttemptWithChangeIDUndoesNoLaterChange(t *testing.T) {
	runScenario(t, scenarioOptions{}, func(s *scenario) {
		s.StopLoad()
		settings, err := awaitRequest(s, s.Nodes[0], func(running *node.Node, respond func(*cutlinev1.GetSettingsResponse, error)) {
			running.GetSettings(attemptTimeout, respond)
		})
		s.requireSuccess(err)
		id := &cutlinev1.ChangeId{Random: make([]byte, cutlinev1.RequestIDBytes), ChangeCount: settings.ChangeCount}
		prefix := []byte(formatKey(s.cell, "tenant/"))
		setRetention := func(entry *Node, retention time.Duration, id *cutlinev1.ChangeId) error {
			request := &cutlinev1.SetRuleRequest{Prefix: prefix, RetentionMs: new(uint64(retention.Milliseconds())), ChangeId: id}
			_, err := awaitRequest(s, entry, func(running *node.Node, respond func(*cutlinev1.Rule, error)) {
				running.SetRule(request, attemptTimeout, respond)
			})
			return err
		}
		sendAttempts := func(entry *Node) (errs [3]error) {
			errs[0] = setRetention(entry, 2*time.Hour, id)
			_, errs[1] = awaitRequest(s, entry, func(running *node.Node, respond func(*cutlinev1.UpdateAccessResponse, error)) {
				grants := []*cutlinev1.Grant{{Principal: "dns", Level: cutlinev1.AccessLevel_ACCESS_LEVEL_WRITE}}
				request := &cutlinev1.UpdateAccessRequest{Grants: grants, ChangeId: id}
				running.UpdateAccess(directory.AdminPrincipalID, request, attemptTimeout, respond)
			})
			_, errs[2] = awaitRequest(s, entry, func(running *node.Node, respond func(*cutlinev1.PinSchedule, error)) {
				request := &cutlinev1.PinSchedule{Name: "late", Period: cutlinev1.PinPeriod_PIN_PERIOD_DAILY, TtlMs: 1000, ChangeId: id}
				running.Root.CreatePinSchedule(request, attemptTimeout, respond)
			})
			return errs
		}
		requireLaterChanges := func() {
			root := s.invariants.root
			s.require(root.Directory.ResolveRule(prefix).Retention == 720*time.Hour, "an attempt has changed the retention")
			grants := root.Directory.Access.GetPrincipal(root.Directory.Access.ListIDs("dns")[0]).Grants
			s.require(len(grants) == 0, "an attempt has set the grants %v", grants)
			s.require(len(root.Schedules) == 0, "an attempt has created the schedule")
		}

		s.require(sendAttempts(s.Nodes[0]) == [3]error{}, "a first attempt has failed")
		s.requireSuccess(setRetention(s.Nodes[0], 720*time.Hour, nil))
		s.requireGrantResult(s.Nodes[0], &cutlinev1.Grant{Principal: "dns"}, cutlinev1.ErrorCode_ERROR_CODE_UNSPECIFIED)
		s.requireSuccess(Await(s.Cluster, func(done func(error)) {
			s.Nodes[0].GetRunning().Root.DeletePinScheduleAs(0, "late", nil, attemptTimeout, done)
		}))
		s.require(sendAttempts(s.Nodes[1]) == [3]error{}, "a delayed attempt has not returned the first result")
		requireLaterChanges()

		// The root drops the first results.
		for range 1024 {
			s.requireSuccess(setRetention(s.Nodes[0], 720*time.Hour, nil))
		}
		for _, err := range sendAttempts(s.Nodes[1]) {
			s.require(cutlinev1.FindError(err).GetCode() == cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN, "the error is %v", err)
		}
		requireLaterChanges()
	})
}
