package mutation

import "testing"

// recoveryMutations make a recovery wrong in ways that the comparison of lineages must catch.
var recoveryMutations = []mutation{
	{
		name: "report_late_lost_after", path: "internal/control/recovery/plan.go",
		scenario: "TestRandomDisasters", needsViolation: true,
		original:    "= messages[last].LostAfter, messages[last].LostThrough",
		replacement: "= messages[last].LostAfter+100_000, messages[last].LostThrough",
	},
	{
		name: "start_lost_interval_late", path: "internal/cell/lost_intervals.go",
		scenario: "TestRandomDisasters", needsViolation: true,
		original:    "lost.SourceRevision = c.revision",
		replacement: "lost.SourceRevision = c.revision + 100_000",
	},
	{
		name: "select_oldest_replica_as_source", path: "internal/control/recovery/sources/sources.go",
		scenario: "TestRandomDisasters", needsViolation: true,
		original:    "compareLogs(other, candidate) > 0",
		replacement: "compareLogs(other, candidate) < 0",
	},
	{
		name: "accept_messages_of_another_lineage", path: "internal/network/peer/recovery_ids.go",
		scenario: "TestReplicasConvergeAfterRepeatedEpochs", needsViolation: true,
		original:    "if e.reserveDirectoryMessage(sender) {\n\t\te.replyToAnyNode(sender.id, kindDirectoryQuery, nil)\n\t}\n\treturn nil, false",
		replacement: "return payload[recoveryIDBytes:], true",
	},
	{
		name: "let_earlier_recovery_of_root_prevail", path: "internal/model/directory/root_recoveries.go",
		scenario: "TestLaterRecoveryOfRootSupersedesOneThatItHasMissed", needsViolation: true,
		original:    "cmp.Compare(id.GetTime(), other.GetTime())",
		replacement: "cmp.Compare(other.GetTime(), id.GetTime())",
	},
	{
		name: "ignore_divergence_of_root", path: "internal/model/directory/root_recoveries.go",
		scenario: "TestLaterRecoveryOfRootSupersedesOneThatItHasMissed", needsViolation: true,
		original:    "len(other.RootRecoveryIDs) > 0 &&",
		replacement: "len(other.RootRecoveryIDs) < 0 &&",
	},
}

func TestRecoveryMutations(t *testing.T) {
	runScriptedMutations(t, recoveryMutations, func(string) string { return simulationPackage })
}
