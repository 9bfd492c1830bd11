package mutation

import (
	"strings"
	"testing"
)

// twoPhaseMutations break one rule of package twophase each. Most need several delayed messages in one order, so
// scenario is a scripted test, in package cell or in the simulation.
var twoPhaseMutations = []mutation{
	{
		name: "get_ignores_intent", path: "internal/cell/txn_locks.go", scenario: "TestLocksDelayEachKindOfOperation",
		original:    "if mustWait && lock.Holder.CanReadBefore(firstRevision) {",
		replacement: "if mustWait {",
	},
	{
		name: "page_passes_intent", path: "internal/cell/txn_locks.go", scenario: "TestLocksEndPagesAndDeletions",
		original:    "page.NextKey = lock.Key",
		replacement: "return true",
	},
	{
		name: "no_read_locks", path: "internal/twophase/locks.go", scenario: "TestStepsOfReadOnlyTxnShareLocks",
		original:    "(access.IsWrite || lock.IsExclusive) &&",
		replacement: "lock.IsExclusive &&",
	},
	{
		name: "always_wait", path: "internal/twophase/locks.go", scenario: "TestStepsWaitOnlyForYoungerHolders",
		original:    "return !priority.IsOlderThan(holder.Priority)",
		replacement: "return false",
	},
	{
		name: "settle_without_marker", path: "internal/cell/txn_steps.go", scenario: "TestStepsAbortStaysFinal",
		original:    "!exists && c.revision <= settle.Deadline {",
		replacement: "!exists && c.revision > settle.Deadline {",
	},
	{
		name: "conflict_without_marker", path: "internal/cell/txn_steps.go", scenario: "TestStepsAbortStaysFinal",
		original:    "if outcome.code == codeAborted || outcome.code == codeLeaseRejection {",
		replacement: "if outcome.code == codeLeaseRejection {",
	},
	{
		name: "split_drops_markers", path: "internal/cell/split.go", scenario: "TestStepsAbortStaysFinal",
		original:    "childState.Splits = nil",
		replacement: "childState.Splits = nil; childState.Release()",
	},
	{
		name: "split_drops_intents", path: "internal/cell/divider.go", scenario: "TestStepsKeepDecisionUntilForget",
		original:    "d.child.commits = d.state.commits.BuildState()",
		replacement: "",
	},
	{
		name: "decide_after_lost_marker", path: "internal/cell/txn_steps.go", scenario: "TestStepsAbortStaysFinal",
		original:    "return c.precedesLoss(vote.Revision) ||",
		replacement: "return c.precedesLoss(vote.Revision) &&",
	},
	{
		name: "no_stored_result", path: "internal/cell/txn_steps.go", scenario: "TestStepsTakeEffectAtMostOnce",
		original:    "isRetry && !decide.IsReadOnly {",
		replacement: "isRetry && decide.IsReadOnly {",
	},
	{
		name: "forget_at_deadline", path: "internal/cell/txn_steps.go", scenario: "TestStepsKeepDecisionUntilForget",
		original:    "FindDecision(settle.Attempt); decision != nil {",
		replacement: "FindDecision(settle.Attempt); decision != nil && c.revision <= settle.Deadline {",
	},
	{
		name: "commit_duplicate_prepare", path: "internal/cell/txn_steps.go", scenario: "TestStepsTakeEffectAtMostOnce",
		original:    "isCommit && intent.Revision < resolve.Revision {",
		replacement: "isCommit {",
	},
	{
		name: "resolve_below_commit", path: "internal/twophase/messages.go", scenario: "TestStepsCommitAtOneRevision",
		original:    ", AfterRevision: r.Revision}",
		replacement: "}",
	},
	{
		name: "local_revisions", path: "internal/cell/txn_steps.go", scenario: "TestStepsCommitAtOneRevision",
		original:    "intent.Principal, resolve.Revision, NoCostLimit)",
		replacement: "intent.Principal, c.revision, NoCostLimit)",
	},
	{
		name: "decide_below_prepare", path: "internal/frontend/gateway/txn_coordinator.go",
		scenario:    "TestTwoPhaseCommitsAboveRevisionOfEachPart",
		original:    "max(t.floor, t.attempt.highestVote)",
		replacement: "t.floor",
	},
	{
		name: "unilateral_abort", path: "internal/frontend/gateway/txn_coordinator.go",
		scenario:    "TestTwoPhaseCommitsAfterPartition",
		original:    "attempt.mayBeDecided = attempt.mayBeDecided || isUnknown",
		replacement: "attempt.mayBeDecided = isUnknown",
	},
	{
		name: "forget_before_resolve", path: "internal/frontend/gateway/txn_steps.go",
		scenario:    "TestTwoPhaseCommitsAfterPartition",
		original:    "mayForget = mayForget && result.Error == nil",
		replacement: "",
	},
	{
		name: "abort_without_verdict", path: "internal/frontend/gateway/txn_steps.go",
		scenario:    "TestTwoPhaseCommitsAfterPartition",
		original:    "if answer.Error != nil {",
		replacement: "if answer == nil {",
	},
	{
		name: "settle_request_outside_home", path: "internal/frontend/gateway/txn.go",
		scenario:    "TestTwoPhaseRetryOnOutdatedNodeSettlesNothing",
		original:    "result.Revision = 0",
		replacement: "",
	},
}

func TestTwoPhaseMutations(t *testing.T) {
	runScriptedMutations(t, twoPhaseMutations, func(scenario string) string {
		if strings.HasPrefix(scenario, "TestTwoPhase") {
			return simulationPackage
		}
		return "./internal/cell"
	})
}
