package main

import (
	"slices"
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
)

const (
	microsecondsPerSecond = 1_000_000
	lockedAccount         = "pt/a/k/00"
)

// newGroupRecovery returns a recovery of "pt/a/" whose source has reached 100 s, and whose interval ends at 110 s.
func newGroupRecovery(lostAfterSeconds int64, keysInDoubt ...client.Range) *cutlinev1.GroupRecovery {
	group := &cutlinev1.GroupRecovery{
		Start: []byte("pt/a/"), End: []byte("pt/a0"), LostAfter: lostAfterSeconds * microsecondsPerSecond,
		SourceRevision: 100 * microsecondsPerSecond, LostThrough: 110 * microsecondsPerSecond,
	}
	for _, keys := range keysInDoubt {
		group.KeysInDoubt = append(group.KeysInDoubt, &cutlinev1.KeyRange{Start: []byte(keys.Start), End: []byte(keys.End)})
	}
	return group
}

func TestOnlyKeysInDoubtGetLongerInterval(t *testing.T) {
	group := newGroupRecovery(90, getKeyRange(lockedAccount), getKeyRange("pt/m/k/00"))
	expected := []LostInterval{
		{client.Prefix("pt/a/"), group.SourceRevision, group.LostThrough},
		{getKeyRange(lockedAccount), group.LostAfter, group.LostThrough},
	}
	if actual := listLostIntervals(group); !slices.Equal(actual, expected) {
		t.Fatalf("the intervals are %+v; expected %+v", actual, expected)
	}
}

func TestKeysInDoubtNeedRecordedTransaction(t *testing.T) {
	newTransfer := func(key string, callSeconds int64, outcome Outcome) *Call {
		call := &Call{Kind: "transfer", Puts: []Put{{Key: key}}, CallTime: callSeconds * microsecondsPerSecond, Outcome: outcome}
		if outcome == outcomeSucceeded {
			call.Revision = call.CallTime + 1000
		}
		return call
	}
	locked := getKeyRange(lockedAccount)
	calls := []*Call{
		newTransfer(lockedAccount, 50, outcomeUnknown), newTransfer(lockedAccount, 88, outcomeSucceeded),
		newTransfer(lockedAccount, 90, outcomeUnknown), newTransfer("pt/a/k/01", 101, outcomeUnknown),
	}
	earlierLoss := []LostInterval{{client.Prefix("pt/a/"), 87 * microsecondsPerSecond, 89 * microsecondsPerSecond}}
	for name, test := range map[string]struct {
		group            *cutlinev1.GroupRecovery
		earlierIntervals []LostInterval
		isValid          bool
	}{
		"open transfer":               {newGroupRecovery(90, locked), nil, true},
		"no key in doubt":             {newGroupRecovery(100), nil, true},
		"lock before lost transfer":   {newGroupRecovery(50, locked), earlierLoss, true},
		"lock before kept transfer":   {newGroupRecovery(50, locked), nil, false},
		"whole cell":                  {newGroupRecovery(90, client.Prefix("pt/a/")), nil, false},
		"range from the locked key":   {newGroupRecovery(90, client.Between(lockedAccount, "pt/a0")), nil, false},
		"key without transfer":        {newGroupRecovery(90, locked, getKeyRange("pt/a/k/02")), nil, false},
		"transfer after the source":   {newGroupRecovery(90, locked, getKeyRange("pt/a/k/01")), nil, false},
		"key outside of transactions": {newGroupRecovery(90, getKeyRange("pc/a/k/00")), nil, false},
	} {
		t.Run(name, func(t *testing.T) {
			history := &History{LostIntervals: slices.Clone(test.earlierIntervals)}
			history.Spaces[transferSpace].Calls = calls
			history.recordRecovery(test.group)
			if violations := history.checkKeysInDoubt(); (len(violations) == 0) != test.isValid {
				t.Fatalf("the violations are %v; expected validity %t", violations, test.isValid)
			}
		})
	}
}
