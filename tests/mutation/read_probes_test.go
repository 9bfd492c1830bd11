package mutation

import "testing"

// The random simulation misses this fault in 200 seeds.
func TestReadProbeMutations(t *testing.T) {
	runScriptedMutations(t, []mutation{{
		name: "answer_probe_with_cached_term", path: "internal/consensus/multiraft/read_probes.go",
		scenario:    "TestReadScripts",
		original:    "known.refreshView(statusVersion)",
		replacement: "known.refreshView(0)",
	}}, func(string) string { return "./internal/consensus/multiraft" })
}

func TestReadProbeMutationsInSimulation(t *testing.T) {
	runScriptedMutations(t, []mutation{{
		name: "answer_probe_with_cached_term", path: "internal/consensus/multiraft/read_probes.go",
		scenario: "TestProbesRevealNewTermToStalledLeader", needsViolation: true,
		original:    "known.refreshView(statusVersion)",
		replacement: "known.refreshView(0)",
	}}, func(string) string { return simulationPackage })
}
