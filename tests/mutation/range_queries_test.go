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
		original:    "case lock.Holder.Revision > firstRevision:",
		replacement: "case lock.Holder.Revision > 0:",
	},
}

func TestRangeQueryMutations(t *testing.T) {
	runScriptedMutations(t, rangeQueryMutations, func(scenario string) string {
		if strings.HasPrefix(scenario, "TestLocks") {
			return "./internal/cell"
		}
		return "./internal/storage/history"
	})
}
