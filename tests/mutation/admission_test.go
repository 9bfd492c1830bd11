package mutation

import "testing"

func TestAdmissionMutations(t *testing.T) {
	const admissionPath = "internal/consensus/multiraft/admission.go"
	runScriptedMutations(t, []mutation{
		{
			name: "admit_copy_after_one_round", path: admissionPath,
			scenario:    "TestRestoredDiskKeepsWriteCommittedBetweenReplies",
			original:    " && a.advanceRounds()",
			replacement: "",
		},
		{
			name: "count_reply_of_first_round_again", path: admissionPath, scenario: "TestScripts",
			original:    "replier.hasRepliedInRound || isOfCurrentRound",
			replacement: "true",
		},
		{
			name: "admit_copy_without_joining_voter", path: admissionPath, scenario: "TestScripts",
			original:    "a.isSuspect && !isJoining &&",
			replacement: "false &&",
		},
		{
			name: "reply_with_applied_membership", path: admissionPath, scenario: "TestScripts",
			original:    "query.startID&laterRoundFlag != 0",
			replacement: "false",
		},
	}, func(scenario string) string {
		if scenario == "TestScripts" {
			return "./internal/consensus/multiraft"
		}
		return simulationPackage
	})
}
