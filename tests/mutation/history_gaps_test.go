package mutation

import "testing"

// historyGapMutations each break a rule of the replicas that vote before they have their older history.
var historyGapMutations = []mutation{
	{
		name: "remove_last_copies_of_history", path: "internal/consensus/multiraft/history_copies.go",
		scenario:    "TestSuccessiveMovesKeepTwoCopiesOfHistory",
		original:    "remainingCount >= MinHistoryCopyCount",
		replacement: "remainingCount >= 1",
	},
	{
		name: "report_gap_as_expired", path: "internal/storage/history/gap.go",
		scenario:    "TestRetainedSnapshotsSurviveReplacement",
		original:    "l.gap.IsOpen() && errors.Is(err, ErrExpired)",
		replacement: "l.gap.IsOpen() && errors.Is(err, ErrIncomplete)",
	},
}

func TestHistoryGapMutations(t *testing.T) {
	runScriptedMutations(t, historyGapMutations, func(string) string { return simulationPackage })
}
