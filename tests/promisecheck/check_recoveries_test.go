package main

import (
	"slices"
	"testing"

	"github.com/muralto/cutline/client"
)

// The namespace is recovered with the lost interval from 20 s through 30 s, and then continues from recoveredRevision.
const (
	second            = 1_000_000
	recoveredRevision = 30*second + 1
	etcdTestKey       = "pe/a/k/00"
)

func newEtcdPut(id, callTime, revision int64) *Call {
	return &Call{
		ID: id, Kind: "etcd-put", Puts: []Put{{Key: etcdTestKey}}, Outcome: outcomeSucceeded,
		CallTime: callTime, ReturnTime: callTime + 1, Revision: revision, Header: revision,
	}
}

func getEtcdRow(put *Call) Version {
	return Version{Key: etcdTestKey, Value: put.ID * valueFactor, Revision: put.Revision}
}

// newRecoveredNamespace returns a valid history with two kept puts, a lost one, a read after the recovery, a later
// put, and a watch that the recovery has ended.
func newRecoveredNamespace() *History {
	first, kept, lost := newEtcdPut(1, 5*second, 2), newEtcdPut(2, 10*second, 3), newEtcdPut(3, 25*second, 4)
	read := &Call{
		ID: 4, Outcome: outcomeSucceeded, CallTime: 35 * second, ReturnTime: 36 * second, Header: recoveredRevision,
		Reads: []Read{{getKeyRange(etcdTestKey), recoveredRevision, []Version{getEtcdRow(kept)}, true}},
	}
	later := newEtcdPut(5, 40*second, recoveredRevision+1)
	watch := &Subscription{
		Keys: etcdSpace.getKeys(), FromRevision: 2, ClosedRevision: 4, CompactedAt: 31 * second,
		Events: []Event{{Version: getEtcdRow(kept)}, {Version: getEtcdRow(lost)}},
	}
	history := &History{UsesRecovery: true, NamespacePrefix: "~n/", LostIntervals: []LostInterval{{client.Prefix("~"), 20 * second, 30 * second}}}
	calls := &history.Spaces[etcdSpace]
	*calls = CallHistory{Calls: []*Call{first, kept, lost, read, later}, Subscriptions: []*Subscription{watch}, FinalRevision: 50 * second}
	for _, survivor := range []*Call{first, kept, later} {
		calls.Log = append(calls.Log, Version{Key: etcdTestKey, Value: survivor.ID * valueFactor, Revision: survivor.CallTime})
	}
	return history
}

func requireViolation(t *testing.T, violations []Violation, expectedCheck string) {
	t.Helper()
	isFound := slices.ContainsFunc(violations, func(violation Violation) bool { return violation.Check == expectedCheck })
	if !isFound && (expectedCheck != "" || len(violations) > 0) {
		t.Fatalf("the violations are %v; expected one of %q", violations, expectedCheck)
	}
}

func TestEtcdCallsAcrossRecovery(t *testing.T) {
	for _, test := range []struct {
		name, expectedCheck string
		corrupt             func(*CallHistory)
	}{
		{"valid", "", func(*CallHistory) {}},
		{"put lost before the interval", "durable", func(h *CallHistory) { h.Calls[2].CallTime, h.Calls[2].ReturnTime = 15*second, 16*second }},
		{"revision with two meanings", "namespace", func(h *CallHistory) { h.Calls[3].Reads[0].Rows[0].Revision = 4 }},
		{"header that decreases", "namespace", func(h *CallHistory) { h.Calls[3].Header = 3 }},
		{"put applied twice", "at_most_once", func(h *CallHistory) { h.Log = append(h.Log, h.Log[2]) }},
		{"refused put survives", "refusal", func(h *CallHistory) { h.Calls[0].Outcome = outcomeRefused }},
		{"read of a lost put", "exact_read", func(h *CallHistory) { h.Calls[3].Reads[0].Rows[0] = getEtcdRow(h.Calls[2]) }},
		{"read of a replaced put", "exact_read", func(h *CallHistory) { h.Calls[3].Reads[0].Rows[0] = getEtcdRow(h.Calls[0]) }},
		{"read without the key", "exact_read", func(h *CallHistory) { h.Calls[3].Reads[0].Rows = nil }},
		{"read of a former revision", "lost_interval", func(h *CallHistory) {
			h.Calls[3].Reads[0].Revision, h.Calls[3].Reads[0].IsCurrent = 3, false
		}},
		{"watch across the recovery", "lost_interval", func(h *CallHistory) { h.Subscriptions[0].ClosedRevision = recoveredRevision }},
		{"watch without a put", "feed_complete", func(h *CallHistory) { h.Subscriptions[0].Events = nil }},
		{"watch compacted early", "api", func(h *CallHistory) { h.Subscriptions[0].CompactedAt = 12 * second }},
	} {
		t.Run(test.name, func(t *testing.T) {
			history := newRecoveredNamespace()
			test.corrupt(&history.Spaces[etcdSpace])
			requireViolation(t, createChecker(history).runCheck(etcdSpace.String()), test.expectedCheck)
		})
	}
}

// newRecoveredRoot returns a valid history in which a recovery has lost the cuts 3 to 100. One stream has received cut 3.
func newRecoveredRoot() *History {
	newCut := func(number uint64, position int64) Cut {
		return Cut{Number: number, Watermark: position, Starts: []string{""}, Positions: []int64{position}}
	}
	history := &History{
		UsesRecovery: true, LostCuts: []LostCuts{{After: 2, Through: 100, RecoveredAt: 10}}, Episodes: []Episode{{EndTime: 20_000}},
		Cuts: []Cut{newCut(1, 1), newCut(2, 2), newCut(101, 4), newCut(102, 5)}, FormerCuts: map[uint64]Cut{3: newCut(3, 3)},
		CutQueries: []CutQuery{{Method: "GetCut", Cut: 3, RequestedCut: 3, CallTime: 5}},
	}
	for _, numbers := range [][]uint64{{1, 2, 101, 102}, {1, 2, 3, 101, 102}} {
		var stream []CutObservation
		for _, number := range numbers {
			stream = append(stream, CutObservation{number, history.getCut(number).computeHash()})
		}
		history.CutStreams = append(history.CutStreams, stream)
	}
	return history
}

func TestCutsAcrossRecoveryOfRoot(t *testing.T) {
	for _, test := range []struct {
		name, expectedCheck string
		corrupt             func(*History)
	}{
		{"valid", "", func(*History) {}},
		{"cut lost below lost_after", "cuts", func(h *History) { h.Cuts[1].SealedAt++ }},
		{"lost number with two meanings", "cuts", func(h *History) { h.CutStreams[1][2].Hash++ }},
		{"stream skips a kept cut", "cuts", func(h *History) { h.CutStreams[0] = slices.Delete(h.CutStreams[0], 1, 2) }},
		{"position decreases", "cuts", func(h *History) { h.CutStreams, h.Cuts[2].Positions[0] = nil, 1 }},
		{"lost cut is served later", "lost_interval", func(h *History) { h.CutQueries[0].CallTime = 30 }},
	} {
		t.Run(test.name, func(t *testing.T) {
			history := newRecoveredRoot()
			test.corrupt(history)
			requireViolation(t, append(history.checkLostCuts(), createChecker(history).runCheck("cuts")...), test.expectedCheck)
		})
	}
}
