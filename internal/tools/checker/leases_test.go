package checker

import "testing"

func TestLeaseViolationsAreFound(t *testing.T) {
	const fencedKey = "a" + LeaseKeyMarker + fencedKeyName
	for name, test := range map[string]struct {
		violated Promise
		change   func(history *LeaseHistory, first *LeaseTrace)
	}{
		"correct":            {"", func(*LeaseHistory, *LeaseTrace) {}},
		"early expiry":       {PromiseNoEarlyExpiry, func(_ *LeaseHistory, first *LeaseTrace) { first.RenewalCall++ }},
		"use after the end":  {PromiseLeaseEnd, func(_ *LeaseHistory, first *LeaseTrace) { first.LastLiveCall = 111 }},
		"key after revoking": {PromiseLeaseEnd, func(_ *LeaseHistory, first *LeaseTrace) { first.RevocationReturn = 119 }},
		"remaining key": {PromiseLeaseEnd, func(history *LeaseHistory, _ *LeaseTrace) {
			history.FinalRows = append(history.FinalRows, Row{Key: "a" + LeaseKeyMarker + "lock"})
		}},
		"late write": {PromiseFencing, func(history *LeaseHistory, _ *LeaseTrace) { history.FinalRows[0].Revision = 9 }},
		"effect of a fenced write": {PromiseFencing, func(_ *LeaseHistory, first *LeaseTrace) {
			first.FencedWrites[0].Outcome = OutcomeConditionFailed
		}},
	} {
		first := &LeaseTrace{
			Lease: 1, TTL: 100, RenewalCall: 10, FirstEndReturn: 110, LastKeyCall: 120, Lock: "lock", Token: 5,
			FencedWrites: []*FencedWrite{{Key: fencedKey, Outcome: OutcomeUnknown}},
		}
		history := LeaseHistory{
			Traces:       []*LeaseTrace{{Lease: 2, Lock: "lock", Token: 9}, first},
			FinalRows:    []Row{{Key: fencedKey, Revision: 8}},
			HasFinalRows: true,
		}
		test.change(&history, first)
		report := Verify(&History{Leases: history}, Options{})
		for promise, result := range report.Promises {
			if isViolated := result.ViolationCount > 0; isViolated != (promise == test.violated) {
				t.Errorf("%s: promise %s has %d violations", name, promise, result.ViolationCount)
			}
		}
	}
}
