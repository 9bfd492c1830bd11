package mutation

import (
	"strings"
	"testing"
)

// rangeQueryMutations break one rule of reverse pages, counts or comparisons each.
var rangeQueryMutations = []mutation{
	{
		name: "comparison_ignores_gap", path: "internal/storage/history/comparison.go",
		scenario:    "TestRangeReadsMatchModel",
		original:    "isComplete = isComplete && comparison.Low",
		replacement: "isComplete = comparison.Low",
	},
	{
		name: "comparison_trusts_exported_versions", path: "internal/storage/history/comparison.go",
		scenario:    "TestRangeReadsMatchModelAcrossMerges",
		original:    "comparison.Low >= l.absorbed.findSpan(comparison.Keys).Floor",
		replacement: "comparison.Low >= 0",
	},
	{
		name: "range_page_passes_old_intent", path: "internal/cell/list_range.go",
		scenario:    "TestLocksEndReversePagesAndCounts",
		original:    "case lock.Holder.CanReadBefore(firstRevision):",
		replacement: "case lock.Holder.Revision > 0:",
	},
	{
		name: "write_search_ignores_gap", path: "internal/storage/history/write_search.go",
		scenario:    "TestRangeReadsMatchModel",
		original:    "if !isRetained {",
		replacement: "if !isRetained && false {",
	},
	{
		name: "restore_passes_unapplied_entries", path: "internal/cell/replica/restoring_writes.go",
		scenario:    "TestRestoringWriteFailsAfterPutAndDelete",
		original:    "r.group.HasUnappliedProposals()",
		replacement: "false",
	},
	{
		name: "restore_follows_unchecked_writes", path: "internal/cell/replica/restoring_writes.go",
		scenario:    "TestRestoringWritePrecedesWritesThatWaitedForIt",
		original:    "slices.Insert(r.writes.unproposed, 0, passed...)",
		replacement: "append(r.writes.unproposed, passed...)",
	},
}

func TestRangeQueryMutations(t *testing.T) {
	runScriptedMutations(t, rangeQueryMutations, func(scenario string) string {
		if strings.HasPrefix(scenario, "TestLocks") {
			return "./internal/cell"
		}
		if strings.HasPrefix(scenario, "TestRestoringWrite") {
			return "./internal/cell/replica"
		}
		return "./internal/storage/history"
	})
}
