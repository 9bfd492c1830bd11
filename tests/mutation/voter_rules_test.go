package mutation

import "testing"

// voterRuleMutations each break a rule of the cells whose voters span regions.
var voterRuleMutations = []mutation{
	{
		name: "replace_voter_in_leading_region", path: "internal/control/placement/balancer.go",
		scenario:    "TestDeadVoterIsReplacedInItsRegion",
		original:    "r.selectNode(cell, voters, index, voter.Region)",
		replacement: "r.selectNode(cell, voters, index, r.view.Region)",
	},
	{
		name: "grow_spanning_cell_in_one_region", path: "internal/node/epochs.go",
		scenario:    "TestRecoveredSpanningCellGrowsToThreeVotersInOneRegion",
		original:    "!rule.SpansRegions()",
		replacement: "rule.ReplicaCount > 0",
	},
	{
		name: "accept_majority_in_one_region", path: "internal/policy/voters.go",
		scenario:    "TestUpdatesOfVoters",
		original:    "voterCount > len(regions)/2",
		replacement: "voterCount == len(regions)",
	},
	{
		name: "follow_outdated_voter_regions", path: "internal/policy/rules.go",
		scenario:    "TestOutdatedBalancerKeepsSpanningVoters",
		original:    "slices.Equal(s.RuleVoterRegions, own.RuleVoterRegions)",
		replacement: "true",
	},
	{
		name: "report_placement_before_voters_move", path: "internal/frontend/gateway/placement_status.go",
		scenario:    "TestRuleChangesVotersInEveryDirection",
		original:    "isPlaced(voters) && isPlaced(finalVoters)",
		replacement: "isPlaced(voters) || isPlaced(finalVoters)",
	},
	{
		name: "report_placement_before_step_commits", path: "internal/consensus/multiraft/membership.go",
		scenario:    "TestUncommittedMoveKeepsCellMisplaced",
		original:    "g.changes.requestCount.Load() > 0 || g.changes.isProposed.Load()",
		replacement: "g.changes.requestCount.Load() > 0",
	},
	{
		name: "remove_region_of_future_mirror", path: "internal/control/placement/rules.go",
		scenario:    "TestVoterThatIsDownBecomesMirror",
		original:    "if r.keepsRegionCount(cell, voters) {",
		replacement: "if r.keepsRegionCount(cell, cell.voters) {",
	},
	{
		name: "await_lost_region_after_restart", path: "internal/node/epochs.go",
		scenario:    "TestMajorityOfSpanningCellRestartsWithoutLostRegion",
		original:    "awaited = nil",
		replacement: "awaited = newest.ListReplicas()",
	},
	{
		name: "route_only_to_first_region", path: "internal/frontend/gateway/routing.go",
		scenario:    "TestIdleGatewaysSkipLostRegion",
		original:    "current.SpansRegions(cell.Membership.Voters)",
		replacement: "current.SpansRegions(nil)",
	},
	{
		name: "keep_two_entries_across_regions", path: "internal/cell/replica/entry_pacing.go",
		scenario:    "TestWritesToSpanningCellTakeOneRoundTrip",
		original:    ">= maxPacedEntries",
		replacement: ">= maxUncommittedEntries",
	},
	{
		name: "share_time_between_regions", path: "internal/cell/replica/handover.go",
		scenario:    "TestQuickElectionInRegionAheadShortensNoTTL",
		original:    "previous.Region == current.Region",
		replacement: `previous.Region != ""`,
	},
}

func TestVoterRuleMutations(t *testing.T) {
	runScriptedMutations(t, voterRuleMutations, func(scenario string) string {
		if scenario == "TestUpdatesOfVoters" {
			return "./internal/policy"
		}
		return simulationPackage
	})
}
