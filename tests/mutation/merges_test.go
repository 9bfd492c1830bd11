package mutation

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// mergeMutations break one rule of cell merges each. The scenario is in the package of the mutated file, or else in
// the simulation.
var mergeMutations = []mutation{
	{
		name: "write_in_frozen_cell", path: "internal/cell/cell.go", scenario: "TestFrozenCellServesNothingUntilItResumes",
		original:    "case c.isFrozen:",
		replacement: "case false:",
	},
	{
		name: "read_in_frozen_cell", path: "internal/cell/read.go", scenario: "TestFrozenCellServesNothingUntilItResumes",
		original:    "c.isFrozen || ",
		replacement: "",
	},
	{
		name: "stage_after_abort", path: "internal/cell/merge.go", scenario: "TestAbortedMergeNeverCommits",
		original:    "case phase == MergeUnknown && (",
		replacement: "case phase != MergeOpen && (",
	},
	{
		name: "merge_below_frozen_revision", path: "internal/cell/merge.go",
		scenario:    "TestMergeKeepsRetryResultsAndRevivesNoRow",
		original:    "c.revision = max(c.revision, right.revision+1)",
		replacement: "",
	},
	{
		name: "merge_other_lost_intervals", path: "internal/cell/merge.go",
		scenario:    "TestCellsWithOtherLostIntervalsDoNotMerge",
		original:    "!directory.AreLostIntervalsEqual(c.lostIntervals, right.lostIntervals)",
		replacement: "!directory.AreLostIntervalsEqual(c.lostIntervals, c.lostIntervals)",
	},
	{
		name: "split_staged_cell", path: "internal/cell/split.go", scenario: "TestStagedCellRefusesSplits",
		original:    " || c.merge.Open != nil",
		replacement: "",
	},
	{
		name: "merge_without_retry_results", path: "internal/cell/merge_export.go",
		scenario:    "TestMergeKeepsRetryResultsAndRevivesNoRow",
		original:    "c.absorbResults(right)",
		replacement: "",
	},
	{
		name: "merge_without_purge", path: "internal/cell/merge_export.go",
		scenario:    "TestMergeKeepsRetryResultsAndRevivesNoRow",
		original:    "for c.PurgeBatch() {",
		replacement: "for false {",
	},
	{
		name: "merge_without_decisions", path: "internal/cell/merge_export.go", scenario: "TestMergeKeepsDecisions",
		original:    "c.commits.AddDecision(decision)",
		replacement: "_ = decision",
	},
	{
		name: "merge_without_measured_time", path: "internal/cell/merge_export.go", scenario: "TestMergeKeepsDeadlines",
		original:    "expiry.Basis+e.basisShift",
		replacement: "expiry.Basis",
	},
	{
		name: "merge_without_fences", path: "internal/leasing/merge.go", scenario: "TestMergeKeepsFencesAndStaleChecks",
		original:    "s.fences.setFence(key, stored)",
		replacement: "_, _ = key, stored",
	},
	{
		name: "read_versions_from_before_split", path: "internal/storage/history/absorption.go",
		scenario:    "TestMergedHistoryMatchesModel",
		original:    "input = &filteredSource{source: input, hidden: a.spans[index].Keys}",
		replacement: "",
	},
	{
		name: "read_unexported_position", path: "internal/storage/history/absorption.go",
		scenario:    "TestMergedHistoryMatchesModel",
		original:    "position < span.Floor &&",
		replacement: "false &&",
	},
	{
		name: "read_absorbed_changes_from_base", path: "internal/storage/history/absorption.go",
		scenario:    "TestMergedHistoryMatchesModel",
		original:    "span.revision-1)",
		replacement: "span.revision)",
	},
	{
		name: "identify_layout_by_range_count", path: "internal/root/state/layout.go",
		scenario:    "TestCutsKeepTheirLayoutsAcrossMerges",
		original:    "(hash == currentHash ||",
		replacement: "(currentHash != 0 ||",
	},
	{
		name: "commit_unsaved_merge", path: "internal/control/merge/attempt.go",
		scenario:    "TestMergeAbortsWithoutEveryReplica",
		original:    "statuses.isTrueOfAll(func(status replica.MergeStatus) bool { return status.IsSaved })",
		replacement: "isOpen(statuses)",
	},
	{
		name: "resume_without_abort", path: "internal/control/merge/attempt.go",
		scenario:    "TestFrozenCellWaitsForLeftCellAndIsRecoveredWithIt",
		original:    "left.getPhase(); phase == cell.MergeAborted {",
		replacement: "left.getPhase(); phase != cell.MergeCommitted {",
	},
	{
		name: "resume_after_requested_commit", path: "internal/control/merge/attempt.go",
		scenario:    "TestKnownBugFrozenCellWaitsForLeftCellOnceCommitIsRequested",
		original:    "a.canExcludeCommit = false",
		replacement: "",
	},
	{
		name: "recover_without_recorded_merge", path: "internal/cell/replica/merge.go", scenario: "TestRecoveryDuringMerge",
		original:    "case state.Open != nil && !state.IsFrozen() &&",
		replacement: "case false &&",
	},
	{
		name: "wait_for_voters_of_absorbed_cell", path: "internal/consensus/multiraft/admission.go",
		scenario:    "TestAbsorbedCellIsDeletedFromCopiedDirectory",
		original:    " && !g.changes.getNewestMembership().IsFinal()",
		replacement: "",
	},
	{
		name: "export_without_timeout", path: "internal/control/merge/attempt.go",
		scenario:    "TestFrozenCellResumesWhileItsExportStalls",
		original:    "PostAfter(attemptTimeout,",
		replacement: "PostAfter(time.Hour,",
	},
	{
		name: "divide_transaction_at_merged_boundary", path: "internal/frontend/feed/divided_cells.go",
		scenario:    "TestWatchFromBeforeMergeDividesNoTransaction",
		original:    " || mergeCount != c.mergeCount",
		replacement: "",
	},
}

func TestMergeMutations(t *testing.T) {
	scenarios, err := os.ReadFile(filepath.Join(repositoryRoot, simulationPackage, "merges_test.go"))
	requireSuccess(t, err)
	runScriptedMutations(t, mergeMutations, func(scenario string) string {
		if strings.Contains(string(scenarios), scenario) {
			return simulationPackage
		}
		index := slices.IndexFunc(mergeMutations, func(listed mutation) bool { return listed.scenario == scenario })
		return "./" + filepath.Dir(mergeMutations[index].path)
	})
}
