package quorummodel

import (
	"flag"
	"slices"
	"testing"
)

var (
	scheduleFactor     = flag.Int("schedule-factor", 1, "multiplies the number of random schedules")
	includesLongSearch = flag.Bool("long", false, "adds the exhaustive search with an old disk and a crash")
)

const (
	planFixed      = "ABC"
	planLearner    = "ABC ABC+D ABC"
	planReplaceOne = "ABC ABC+D ABD"
	planReplaceTwo = "ABC ABC+DE ADE"
	planReplaceAll = "ABC ABC+DEF DEF"
	planGrow       = "ABC ABC+DE ABCDE CDE"
	planShrink     = "ABCDE ABC+DE"
	planFourVoters = "ABCD BCD+A"
)

// getRandomBounds enables every kind of action.
func getRandomBounds(plan string) bounds {
	return bounds{
		plan: plan, maxTerm: 7, writeCount: 6, crashCount: 3, delayedCount: maxDelayedCount,
		hasTwoStepSync: true, hasOldDisk: true, hasCheckpoints: true, hasSlowRead: true,
	}
}

func TestRandomSchedulesAreSafe(t *testing.T) {
	for _, plan := range []string{planFixed, planLearner, planReplaceOne, planReplaceTwo, planReplaceAll, planGrow, planShrink, planFourVoters} {
		t.Run(plan, func(t *testing.T) {
			t.Parallel()
			m := newModel(getRandomBounds(plan), 0)
			found := m.searchRandomly(0, 3000**scheduleFactor)
			if found.trace != nil {
				t.Fatalf("schedule %d:\n%s", found.scheduleCount, m.formatTrace(found.trace))
			}
			t.Logf("%+v", found)
			if found.followerCommitCount == 0 || found.confirmedReadCount == 0 || found.completedPlanCount == 0 {
				t.Errorf("the schedules have not exercised all rules: %+v", found)
			}
		})
	}
}

func TestAllSmallSchedulesAreSafe(t *testing.T) {
	cases := map[string]bounds{
		"crash":    {plan: planFixed, maxTerm: 1, writeCount: 1, crashCount: 1},
		"old disk": {plan: planFixed, maxTerm: 1, writeCount: 1, hasOldDisk: true},
	}
	if *includesLongSearch {
		cases["long"] = bounds{plan: planFixed, maxTerm: 1, writeCount: 1, crashCount: 1, hasOldDisk: true}
	}
	for name, limits := range cases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newModel(limits, 0)
			found := m.searchExhaustively()
			if found.trace != nil {
				t.Fatal(m.formatTrace(found.trace))
			}
			t.Logf("%+v", found)
			if found.followerCommitCount == 0 {
				t.Errorf("no follower has committed in %d states", found.stateCount)
			}
		})
	}
}

// checkCounterexample requires that trace violates a property with faults, and none without them.
func checkCounterexample(t *testing.T, limits bounds, faults fault, trace []action) {
	t.Helper()
	m := newModel(limits, faults)
	enabled, s := m.replayTrace(trace)
	if s.violation == violationNone {
		t.Fatalf("no violation after %d actions", len(enabled))
	}
	t.Log("\n" + m.formatTrace(enabled))
	if _, s := newModel(limits, 0).replayTrace(trace); s.violation != violationNone {
		t.Errorf("the trace also fails without the fault: %v", s.violation)
	}
}

func TestRandomSearchCatchesFaults(t *testing.T) {
	for _, c := range []struct {
		name   string
		faults fault
		plan   string
	}{
		{"c1", faultNoStartIndex, planFixed},
		{"c2", faultLateSample, planFixed},
		{"c3", faultSampleOfOldTerm, planFixed},
		{"c4", faultSampleBelowFloor, planFixed},
		{"c5", faultSampleDespiteChange, "ABC+DE ADE"},
		{"c6 admission", faultUnadmittedSample, planFixed},
		{"c6 and c7 learners", faultLearnerSample | faultCountsLearners, "ABC+D ABD"},
		{"c7 majority", faultMinority, planFixed},
		{"c9", faultAnySampleGeneration, "ABC+D ABD"},
		{"c10 commit index", faultCommitAsReadIndex, planFixed},
		{"c10 synced index", faultSyncedAsReadIndex, planFixed},
		{"c11 term of entries", faultSkipsOldTerms, "ABC+DEF DEF"},
		{"c12 base", faultAnyFilterBase, planFixed},
		{"c12 earlier terms", faultFilterOmitsOldTerms, planFixed},
		{"c13", faultUnsyncedNotice, planFixed},
		{"c14", faultNoticeBeyondChange, "ABC+D ABD"},
		{"c15 grant", faultNoGrant, planFixed},
		{"c15 generation", faultAnyGrantGeneration, "ABC+D ABD"},
		{"c17", faultUnsyncedRecipient, planFixed},
		{"c19 later term", faultRelayIntoLaterTerm, "ABC+D ABD"},
		{"notice with five voters", faultAnyVoterCount, planShrink},
		{"relay of an earlier term", faultRelayOfOldTerm, planFixed},
		{"no barrier", faultNoBarrier, "ABC+D ABD"},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			limits := getRandomBounds(c.plan)
			checkCounterexample(t, limits, c.faults, newModel(limits, c.faults).searchRandomly(0, 20_000).trace)
		})
	}
}

// The IDs of the replicas in scripted traces.
const (
	replicaA uint8 = iota
	replicaB
	replicaC
	replicaD
)

func TestNoticeMustNotOutliveAdmission(t *testing.T) {
	checkCounterexample(t, getRandomBounds(planFixed), faultNoticeOutlivesAdmission, []action{
		{kind: actionCopyDisk, actor: replicaB},
		{kind: actionSendNotice, actor: replicaA, peer: replicaB},
		{kind: actionWrite, actor: replicaA},
		{kind: actionSendAppend, actor: replicaA, peer: replicaB},
		{kind: actionSendAppend, actor: replicaA, peer: replicaC, slot: 1},
		{kind: actionSync, actor: replicaB},
		{kind: actionSendNotice, actor: replicaB, peer: replicaC},
		{kind: actionCrash, actor: replicaA},
		{kind: actionRestoreDisk, actor: replicaB},
		{kind: actionAnswerAdmission, actor: replicaA},
		{kind: actionAnswerAdmission, actor: replicaC},
		{kind: actionAdmit, actor: replicaB},
		{kind: actionAnswerAdmission, actor: replicaA},
		{kind: actionAnswerAdmission, actor: replicaC},
		{kind: actionAdmit, actor: replicaB},
		{kind: actionDeliver, slot: 1},
		{kind: actionSync, actor: replicaC},
	})
}

// The trace uses no notice, relay or sample, and ends with the election of a leader that lacks the committed write.
func TestAdmissionNeedsSecondRound(t *testing.T) {
	checkCounterexample(t, getRandomBounds(planFixed), faultSingleAdmissionRound, []action{
		{kind: actionCopyDisk, actor: replicaB},
		// The model reads only the other key, so no stale read ends the trace before the election.
		{kind: actionWrite, actor: replicaA, argument: 1},
		{kind: actionSendAppend, actor: replicaA, peer: replicaB},
		{kind: actionSync, actor: replicaB},
		{kind: actionAcknowledge, actor: replicaB, peer: replicaA},
		{kind: actionRestoreDisk, actor: replicaB},
		{kind: actionAnswerAdmission, actor: replicaC},
		{kind: actionSendAppend, actor: replicaA, peer: replicaC},
		{kind: actionSync, actor: replicaC},
		{kind: actionAcknowledge, actor: replicaC, peer: replicaA},
		{kind: actionCrash, actor: replicaA},
		{kind: actionAnswerAdmission, actor: replicaA},
		{kind: actionAdmit, actor: replicaB},
		{kind: actionCampaign, actor: replicaA},
		{kind: actionRequestVote, actor: replicaA, peer: replicaB},
		{kind: actionSync, actor: replicaB},
		{kind: actionGrantVote, actor: replicaB, peer: replicaA},
	})
}

// listReplicationActions makes A sync its log, and send it to followers, which sync and acknowledge it. Each applies one entry.
func listReplicationActions(followers ...uint8) []action {
	actions := []action{{kind: actionSync, actor: replicaA}}
	for _, follower := range followers {
		actions = append(actions,
			action{kind: actionSendAppend, actor: replicaA, peer: follower},
			action{kind: actionSync, actor: follower},
			action{kind: actionApply, actor: follower},
			action{kind: actionAcknowledge, actor: follower, peer: replicaA})
	}
	return append(actions, action{kind: actionApply, actor: replicaA})
}

// Only D knows that joint consensus is committed. B loses its vote for D, and votes for A in the same term.
func TestAdmissionNeedsJoiningVoter(t *testing.T) {
	checkCounterexample(t, getRandomBounds("ABC+D ABD"), faultAdmissionByKnownVoters, slices.Concat([]action{
		{kind: actionCopyDisk, actor: replicaB},
		{kind: actionProposeChange, actor: replicaA},
	}, listReplicationActions(replicaC, replicaD), []action{
		{kind: actionSendAppend, actor: replicaA, peer: replicaB},
		{kind: actionCrash, actor: replicaA},
		{kind: actionCampaign, actor: replicaD},
		{kind: actionRequestVote, actor: replicaD, peer: replicaB},
		{kind: actionSync, actor: replicaB},
		{kind: actionGrantVote, actor: replicaB, peer: replicaD},
		{kind: actionRestoreDisk, actor: replicaB},
		{kind: actionAnswerAdmission, actor: replicaA},
		{kind: actionAnswerAdmission, actor: replicaC},
		{kind: actionAdmit, actor: replicaB},
		{kind: actionAnswerAdmission, actor: replicaA},
		{kind: actionAnswerAdmission, actor: replicaC},
		{kind: actionAdmit, actor: replicaB},
		{kind: actionRequestVote, actor: replicaD, peer: replicaC},
		{kind: actionSync, actor: replicaC},
		{kind: actionGrantVote, actor: replicaC, peer: replicaD},
		{kind: actionCampaign, actor: replicaA},
		{kind: actionRequestVote, actor: replicaA, peer: replicaB},
		{kind: actionSync, actor: replicaB},
		{kind: actionGrantVote, actor: replicaB, peer: replicaA},
	}))
}

// Outgoing leader C commits with an acknowledgement that D has lost. B then ends joint consensus early, and D elects it.
func TestAdmissionNeedsOutgoingVoter(t *testing.T) {
	proposal := []action{{kind: actionProposeChange, actor: replicaA}}
	committedStep := slices.Concat(proposal, listReplicationActions(replicaB, replicaC, replicaD))
	checkCounterexample(t, getRandomBounds("ABC+D ABD"), faultAdmissionByKnownVoters, slices.Concat(committedStep, committedStep, proposal, []action{
		{kind: actionSendAppend, actor: replicaA, peer: replicaB},
		{kind: actionSync, actor: replicaB},
		{kind: actionSendAppend, actor: replicaA, peer: replicaC},
		{kind: actionCopyDisk, actor: replicaD},
		{kind: actionCampaign, actor: replicaC},
		{kind: actionRequestVote, actor: replicaC, peer: replicaA},
		{kind: actionSync, actor: replicaA},
		{kind: actionGrantVote, actor: replicaA, peer: replicaC},
		{kind: actionRequestVote, actor: replicaC, peer: replicaD},
		{kind: actionSync, actor: replicaD},
		{kind: actionGrantVote, actor: replicaD, peer: replicaC},
		{kind: actionSync, actor: replicaC},
		{kind: actionSendAppend, actor: replicaC, peer: replicaD},
		{kind: actionSync, actor: replicaD},
		{kind: actionAcknowledge, actor: replicaD, peer: replicaC},
		{kind: actionRestoreDisk, actor: replicaD},
		{kind: actionAnswerAdmission, actor: replicaA},
		{kind: actionAnswerAdmission, actor: replicaB},
		{kind: actionAdmit, actor: replicaD},
		{kind: actionAnswerAdmission, actor: replicaA},
		{kind: actionAnswerAdmission, actor: replicaB},
		{kind: actionAdmit, actor: replicaD},
		{kind: actionSendAppend, actor: replicaC, peer: replicaA},
		{kind: actionSync, actor: replicaA},
		{kind: actionAcknowledge, actor: replicaA, peer: replicaC},
		{kind: actionExitEarly, actor: replicaB},
		{kind: actionCampaign, actor: replicaB},
		{kind: actionCampaign, actor: replicaB},
		{kind: actionRequestVote, actor: replicaB, peer: replicaD},
		{kind: actionSync, actor: replicaD},
		{kind: actionGrantVote, actor: replicaD, peer: replicaB},
	}))
}

// A deposed leader would take its own entries for those below the sample of a later term.
func TestSamplesMustHaveTermOfReader(t *testing.T) {
	checkCounterexample(t, getRandomBounds(planFixed), faultAnySampleTerm, []action{
		{kind: actionWrite, actor: replicaA, argument: 1},
		{kind: actionWrite, actor: replicaA, argument: 1},
		{kind: actionCampaign, actor: replicaB},
		{kind: actionRequestVote, actor: replicaB, peer: replicaC},
		{kind: actionSync, actor: replicaC},
		{kind: actionGrantVote, actor: replicaC, peer: replicaB},
		{kind: actionWrite, actor: replicaB},
		{kind: actionSync, actor: replicaB},
		{kind: actionSendAppend, actor: replicaB, peer: replicaC},
		{kind: actionSync, actor: replicaC},
		{kind: actionAcknowledge, actor: replicaC, peer: replicaB},
	})
}
