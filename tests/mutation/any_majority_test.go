package mutation

import "testing"

const multiraftPath = "internal/consensus/multiraft/"

// Each fault drops one condition of the read rule or of follower commit.
func TestAnyMajorityMutations(t *testing.T) {
	runScriptedMutations(t, []mutation{
		{
			name: "count_sample_of_other_membership", path: multiraftPath + "reads.go", scenario: "TestReadScripts",
			original: "if reply.generation != t.generation {", replacement: "if reply.generation != t.generation && reply.sample == 0 {",
		},
		{
			name: "count_sample_of_earlier_probe", path: multiraftPath + "reads.go", scenario: "TestReadScripts",
			original: "voter.sampleRound >= read.round", replacement: "voter.sampleRound != 0",
		},
		{
			name: "use_filter_with_gap", path: "internal/consensus/keylog/keylog.go", scenario: "TestReadScripts",
			original: "f.After > after || ", replacement: "",
		},
		{
			name: "skip_entries_of_earlier_terms", path: "internal/consensus/keylog/keylog.go", scenario: "TestReadScripts",
			original: "addRecord(index-1, AllKeys)", replacement: "addRecord(0, AllKeys)",
		},
		{
			name: "sample_entry_of_earlier_term", path: multiraftPath + "read_status.go", scenario: "TestScripts",
			original: "sampled.term != g.hardState.Term || ", replacement: "",
		},
		{
			name: "sample_below_floor", path: multiraftPath + "read_status.go", scenario: "TestScripts",
			original: "!g.admission.isPreferred(sampled) || ", replacement: "",
		},
		{
			name: "sample_beside_unapplied_change", path: multiraftPath + "read_status.go", scenario: "TestScripts",
			original: "g.changeIndex <= g.applied.index && ", replacement: "",
		},
		{
			name: "commit_without_own_sync", path: multiraftPath + "follower_commit.go", scenario: "TestScripts",
			original: "min(peerEntry.index, g.syncedEntry.index)", replacement: "min(peerEntry.index, g.getLastEntry().index)",
		},
		{
			name: "commit_by_notice_of_earlier_term", path: multiraftPath + "follower_commit.go", scenario: "TestScripts",
			original: "peerEntry.term == term && ", replacement: "",
		},
		{
			name: "commit_entry_of_earlier_term", path: multiraftPath + "follower_commit.go", scenario: "TestScripts",
			original: " && g.hasEntry(shared)", replacement: "",
		},
		{
			name: "announce_beyond_commit_limit", path: multiraftPath + "follower_commit.go", scenario: "TestScripts",
			original: "min(g.syncedEntry.index, g.findCommitLimit())", replacement: "g.syncedEntry.index",
		},
		{
			name: "announce_among_five_voters", path: multiraftPath + "follower_commit.go", scenario: "TestScripts",
			original: "Voters) == followerCommitVoterCount", replacement: "Voters) >= followerCommitVoterCount",
		},
		{
			name: "keep_notice_of_restored_disk", path: multiraftPath + "admission.go", scenario: "TestScripts",
			original: "g.followerCommit.discardNotices()", replacement: "",
		},
		{
			name: "exchange_without_grant", path: multiraftPath + "log_exchange.go", scenario: "TestScripts",
			original: "!g.hasCommitGrant() || ", replacement: "",
		},
		{
			name: "exchange_log_of_earlier_term", path: multiraftPath + "log_exchange.go", scenario: "TestScripts",
			original: " || received.last.term != g.hardState.Term", replacement: "",
		},
	}, func(string) string { return "./" + multiraftPath })
}

func TestAnyMajorityMutationsInSimulation(t *testing.T) {
	const scenario = "TestHistoryOfReadsDuringStallsOfTheLeader"
	runScriptedMutations(t, []mutation{
		{
			name: "read_at_commit_index_of_leader", path: multiraftPath + "read_status.go", scenario: "TestHistoryOfReadsOnLeaderWithLateAcknowledgements",
			original: "readIndex = g.findCommitLimit()", replacement: "",
		},
		{
			name: "take_lowest_sample", path: multiraftPath + "reads.go", scenario: scenario,
			original: "return slices.Max(samples)", replacement: "return slices.Min(samples)",
		},
		{
			name: "skip_entries_without_filter", path: multiraftPath + "reads.go", scenario: scenario,
			original: "t.voters[index].filter.Excludes(key, after, through)", replacement: "t.voters[index].sampleRound != 0",
		},
		{
			name: "never_exchange_logs", path: multiraftPath + "reads.go", scenario: scenario,
			original: "g.startLogExchange(awaitedIndex)", replacement: "_ = awaitedIndex",
		},
	}, func(string) string { return simulationPackage })
}
