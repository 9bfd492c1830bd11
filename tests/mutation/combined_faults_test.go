package mutation

import "testing"

// combinedFaultMutations need combinations that TestRandomFaults and TestRandomDisasters lack. Each scenario is a
// random test with such a combination.
var combinedFaultMutations = []mutation{
	{
		name: "show_lost_interval_to_replayed_decision", path: "internal/cell/txn_steps.go",
		scenario: "TestRecoveriesJustAfterWrites", needsViolation: true,
		original:    "c.precedesLoss(vote.Revision)",
		replacement: "len(c.lostIntervals) > 0 && vote.Revision < c.lostIntervals[len(c.lostIntervals)-1].Through",
	},
	{
		name: "drop_uncommitted_tail", path: "internal/cell/replica/epochs.go",
		scenario: "TestRecoveriesJustAfterWrites", needsViolation: true,
		original:    "r.settleMergeInEpoch(cluster, uncommitted, firstRevision)",
		replacement: "r.settleMergeInEpoch(cluster, nil, firstRevision)",
	},
	{
		name: "merge_into_cell_without_mirror", path: "internal/control/merge/attempt.go",
		scenario: "TestMirrorsAmongMergesUnderRandomFaults", needsViolation: true,
		original:    "!slices.Contains(leftRegions, region)",
		replacement: "len(leftRegions) == 0",
	},
	{
		name: "start_revert_at_time_of_node", path: "internal/frontend/gateway/cells.go",
		scenario: "TestRevertStartsUnderRandomFaults", needsViolation: true,
		original:    "max(minTime, survey.Revision)",
		replacement: "minTime",
	},
	{
		name: "start_revert_before_cells_reach_it", path: "internal/frontend/gateway/cells.go",
		scenario: "TestRevertStartsUnderRandomFaults", needsViolation: true,
		original:    "second.readRanges(ranges)",
		replacement: "second.readRanges(nil)",
	},
	{
		name: "relay_through_voter_without_leader", path: "internal/consensus/multiraft/group.go",
		scenario:    "TestRandomBrokenLinks",
		original:    "lostAt != 0 &&",
		replacement: "lostAt < 0 &&",
	},
	{
		name: "keep_write_on_paired_node_without_link_to_leader", path: "internal/frontend/gateway/relay.go",
		scenario:    "TestRandomBrokenLinks",
		original:    "c.failureCount > 0 && f.isCutOffFromLeadingVoter(c)",
		replacement: "false",
	},
}

func TestCombinedFaultMutations(t *testing.T) {
	runScriptedMutations(t, combinedFaultMutations, func(string) string { return simulationPackage })
}

func TestEtcdPageMutations(t *testing.T) {
	runScriptedMutations(t, []mutation{
		{
			name: "read_pages_beyond_header", path: "internal/frontend/etcdapi/txn.go",
			scenario:    "TestPagesAmongRandomWrites",
			original:    "remainder.Snapshot.Revision > executed.Revision",
			replacement: "remainder.Snapshot.Revision < 0",
		},
		{
			name: "join_lease_keys_of_several_revisions", path: "internal/frontend/etcdapi/leases.go",
			scenario:    "TestPagesAmongRandomWrites",
			original:    "last.Revision != firstRevision {\n\t\tkeys, err =",
			replacement: "last.Revision < firstRevision {\n\t\tkeys, err =",
		},
	}, func(string) string { return "./internal/frontend/etcdapi" })
}
