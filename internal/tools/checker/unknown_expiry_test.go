package checker

import (
	"strconv"
	"testing"
)

// Two swaps of one revision have unknown outcomes, and the key is absent at time 100. Only the expiry of the second can
// explain that.
func TestUnknownPutsWithDifferentExpiriesAreDistinct(t *testing.T) {
	for secondExpiresFrom, isLinearizable := range map[Timestamp]bool{50: true, 200: false} {
		history := &History{Operations: []*Operation{
			{Kind: KindPut, Key: "a", Value: "initial", Call: 1, Return: 2, Outcome: OutcomeOK, Revision: 10},
			{Kind: KindPut, Key: "a", Value: "first", IfRevision: new(int64(10)), Call: 3, Outcome: OutcomeUnknown, ExpiresFrom: 300},
			{Kind: KindPut, Key: "a", Value: "second", IfRevision: new(int64(10)), Call: 4, Outcome: OutcomeUnknown, ExpiresFrom: secondExpiresFrom},
			{Kind: KindPut, Key: "a", Value: "last", IfRevision: new(int64(0)), Call: 100, Return: 101, Outcome: OutcomeOK, Revision: 20},
		}}
		report := Verify(history, Options{lacksFinalCut: true})
		if (report.Promises[PromiseLinearizable].ViolationCount == 0) != isLinearizable {
			t.Errorf("the report with an expiry from %d is:\n%v", secondExpiresFrom, report)
		}
	}
}

// buildUnknownCreations returns a history with count expiring creations of key "a" whose outcomes are unknown.
func buildUnknownCreations(count int, laterOperations ...*Operation) *History {
	history := &History{Operations: laterOperations}
	for index := range count {
		call := Timestamp(1 + index)
		history.Operations = append(history.Operations, &Operation{
			Kind: KindPut, Key: "a", Value: ByteString(strconv.Itoa(index)), IfRevision: new(int64(0)),
			Call: call, Outcome: OutcomeUnknown, ExpiresFrom: call,
		})
	}
	return history
}

func TestSearchWithManyUnknownCreationsFindsViolation(t *testing.T) {
	history := buildUnknownCreations(40,
		&Operation{Kind: KindPut, Key: "a", Value: "first", IfRevision: new(int64(0)), Call: 100, Return: 101, Outcome: OutcomeOK, Revision: 100},
		&Operation{Kind: KindPut, Key: "a", Value: "second", IfRevision: new(int64(0)), Call: 102, Return: 103, Outcome: OutcomeOK, Revision: 102},
	)
	report := Verify(history, Options{StepLimit: 100_000, lacksFinalCut: true})
	if report.Promises[PromiseLinearizable].ViolationCount != 1 {
		t.Errorf("two creations without a delete have the report:\n%v", report)
	}
}

func TestExpiryOfUnknownCreationFollowsItsObservation(t *testing.T) {
	for name, observation := range map[string]*Operation{
		"failed condition": {Kind: KindPut, Value: "failed", IfRevision: new(int64(0)), Outcome: OutcomeConditionFailed},
		"read":             {Kind: KindGet, Outcome: OutcomeOK, Rows: []Row{{Key: "a", Value: "0", Revision: 50, CreateRevision: 50, Version: 1}}},
	} {
		observation.Key, observation.Call, observation.Return, observation.Revision = "a", 100, 101, 100
		history := buildUnknownCreations(1, observation,
			&Operation{Kind: KindPut, Key: "a", Value: "last", IfRevision: new(int64(0)), Call: 102, Return: 103, Outcome: OutcomeOK, Revision: 102})
		if report := Verify(history, Options{lacksFinalCut: true}); report.ViolationCount != 0 {
			t.Errorf("the report with a %s is:\n%v", name, report)
		}
	}
}
