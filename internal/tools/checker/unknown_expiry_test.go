package checker

import "testing"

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
