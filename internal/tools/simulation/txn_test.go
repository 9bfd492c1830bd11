package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/node"
	"github.com/muralto/cutline/internal/tools/checker"
)

func (s *scenario) executeTxn(keys ...string) *checker.Operation {
	var txn client.Txn
	for _, key := range keys {
		txn.Then = append(txn.Then, client.OpPut(key, s.NewClient("scenario").newValue()))
	}
	operation, err := txn.BuildOperation()
	s.requireSuccess(err)
	return s.executeOperation(operation, s.Nodes...)
}

func (s *scenario) waitForGroupDepth(prefix string, expected uint32) {
	s.WaitUntil(RecoveryTimeout, fmt.Sprintf("every node has group depth %d for %q", expected, prefix), func() bool {
		return !slices.ContainsFunc(s.Nodes, func(member *Node) bool {
			return member.GetRunning().GetDirectory().ResolveRule([]byte(prefix)).GroupDepth != int(expected)
		})
	})
}

// Exactly one of a declaration and a split inside one of its groups succeeds. Groups that were
// declared before keep working either way.
func TestDeclarationRacesWithSplit(t *testing.T) {
	runScenario(t, scenarioOptions{Config: Config{RegionCount: 3}}, func(s *scenario) {
		caller := s.NewClient("scenario", s.ListReplicaNodes(s.cell.ID)...)
		counts := map[string]int{}
		for round := range 24 {
			prefix := formatKey(s.cell, fmt.Sprintf("race-%02d/", round))
			depth := checker.GetTxnGroupDepth(prefix) - 1
			s.requireSuccess(Await(s.Cluster, func(done func(error)) { caller.SetGroupDepth(prefix, depth+1, done) }))
			var errors []error
			var declarationErr, splitErr error
			// The split starts from 0.3 s before the declaration to 0.9 s after it.
			s.Scheduler.Schedule(time.Duration(round)*50*time.Millisecond, func() {
				caller.SplitCell([]byte(prefix+"g/m"), func(err error) { splitErr, errors = err, append(errors, err) })
			})
			s.Scheduler.Schedule(300*time.Millisecond, func() {
				caller.SetGroupDepth(prefix, depth, func(err error) { declarationErr, errors = err, append(errors, err) })
			})
			for len(errors) < 2 {
				s.requireAcknowledged(s.executeTxn(prefix+"g/a/1", prefix+"g/a/2"))
				s.Scheduler.RunFor(50 * time.Millisecond)
			}
			s.require((declarationErr == nil) != (splitErr == nil) && slices.ContainsFunc(errors, func(err error) bool {
				return cutlinev1.FindError(err).GetCode() == cutlinev1.ErrorCode_ERROR_CODE_INVALID
			}), "round %d: the declaration ended with %v, and the split with %v", round, declarationErr, splitErr)
			expectedDepth, expectedOutcome, winner := depth, checker.OutcomeOK, "declaration"
			if splitErr == nil {
				expectedDepth, expectedOutcome, winner = depth+1, checker.OutcomeInvalid, "split"
			}
			counts[winner]++
			s.Scheduler.RunFor(2 * time.Second)
			s.waitForGroupDepth(prefix, expectedDepth)
			record := s.executeTxn(prefix+"g/a/3", prefix+"g/z/3")
			s.require(record.Outcome == expectedOutcome, "round %d: a transaction after the %s ended as %s: %s", round, winner, record.Outcome, record.Error)
		}
		// Each round changes the declarations twice, unless the root rejects one or withdraws it.
		version := s.Nodes[0].GetRunning().GetDirectory().KeyGroupsVersion
		withdrawnCount := (int(version) - 24 - counts["declaration"]) / 2
		s.require(counts["declaration"] > 0 && withdrawnCount > 0, "the winners are %v, and %d declarations were withdrawn", counts, withdrawnCount)
	})
}

func TestInvalidDeclarationChangesNoOtherSetting(t *testing.T) {
	runScenario(t, scenarioOptions{Config: Config{RegionCount: 3}}, func(s *scenario) {
		s.StopLoad()
		members, withdrawnCount := s.ListReplicaNodes(s.cell.ID), 0
		for round := range 12 {
			prefix := formatKey(s.cell, fmt.Sprintf("race-%02d/", round))
			request := &cutlinev1.SetRuleRequest{Prefix: []byte(prefix), GroupDepth: new(uint32(1)), RetentionMs: new(uint64(7_200_000))}
			s.NewClient("scenario", members...).SplitCell([]byte(prefix+"g/m"), func(error) {})
			s.Scheduler.RunFor(time.Duration(round) * 25 * time.Millisecond)
			err := Await(s.Cluster, func(done func(error)) {
				Request(members[0], 3*attemptTimeout, func(running *node.Node, respond func(*cutlinev1.Rule, error)) {
					running.SetRule(request, 2*attemptTimeout, respond)
				}, func(_ *cutlinev1.Rule, err error) { done(err) })
			})
			s.Scheduler.RunFor(3 * time.Second)
			if hasRule := members[0].GetRunning().GetDirectory().FindRuleIndex(request.Prefix) >= 0; err != nil && hasRule {
				withdrawnCount++
				s.require(cutlinev1.FindError(err).GetCode() == cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN,
					"round %d: the retention is set after the error %v", round, err)
			}
		}
		s.require(withdrawnCount > 0, "no declaration was withdrawn")
	})
}

func TestTransactionsWorkWithoutRootAndAfterRestart(t *testing.T) {
	runScenario(t, scenarioOptions{Config: Config{RegionCount: 3}}, func(s *scenario) {
		s.StartTxnLoad()
		members, prefix := s.ListReplicaNodes(s.cell.ID), formatKey(s.cell, "group/")
		s.requireSuccess(Await(s.Cluster, func(done func(error)) { s.NewClient("scenario", members...).SetGroupDepth(prefix, 1, done) }))
		s.Scheduler.RunFor(3 * time.Second)
		s.partitionNodes(members...)
		restartNodes(members...)
		s.waitForPut(RecoveryTimeout, formatKey(s.cell, "probe"), members...)
		operation, err := client.Txn{Then: []client.Op{client.OpPut(prefix+"a", []byte("a")), client.OpPut(prefix+"z", []byte("z"))}}.BuildOperation()
		s.requireSuccess(err)
		s.requireAcknowledged(s.executeOperation(operation, members...))
		err = Await(s.Cluster, func(done func(error)) { s.NewClient("scenario", members...).SplitCell([]byte(prefix+"m"), done) })
		s.require(cutlinev1.FindError(err).GetCode() == cutlinev1.ErrorCode_ERROR_CODE_INVALID, "a split inside the group ended with %v", err)
	})
}
