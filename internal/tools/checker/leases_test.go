package checker

import (
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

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
		"early fencing":      {PromiseNoEarlyExpiry, func(_ *LeaseHistory, first *LeaseTrace) { first.FirstFencedReturn = 109 }},
		"remaining key": {PromiseLeaseEnd, func(history *LeaseHistory, _ *LeaseTrace) {
			history.FinalRows = append(history.FinalRows, Row{Key: "a" + LeaseKeyMarker + "lock"})
		}},
		"late write": {PromiseFencing, func(history *LeaseHistory, _ *LeaseTrace) { history.FinalRows[0].Revision = 9 }},
		"write after an update of the lock": {"", func(history *LeaseHistory, _ *LeaseTrace) {
			history.Traces = append(history.Traces, &LeaseTrace{Lease: 1, Lock: "lock", Token: 6})
		}},
		"earlier token after a reacquisition": {PromiseFencing, func(history *LeaseHistory, _ *LeaseTrace) {
			history.Traces = append(history.Traces, &LeaseTrace{Lease: 3, Lock: "lock", Token: 6}, &LeaseTrace{Lease: 1, Lock: "lock", Token: 7})
		}},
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

// expireKey deletes key without a record in the history.
func (s *referenceStore) expireKey(key string) (revision int64) {
	revision = s.deleteKey(key).Revision
	s.history.Operations = s.history.Operations[:len(s.history.Operations)-1]
	return revision
}

func TestExpiringKeysAreCheckedInListsCutsAndFeeds(t *testing.T) {
	const key = "a" + LeaseKeyMarker + "expiring"
	// watchExpiry records a watch that delivers put, and its expiry deleteCount times.
	watchExpiry := func(deleteCount int) func(*referenceStore, *Operation) {
		return func(s *referenceStore, put *Operation) {
			changes := []Change{{Row: ConvertRows(s.findRow(key, s.revision))[0]}}
			deleted := Row{Key: key, Revision: s.expireKey(key), CreateRevision: put.Revision, Version: 2}
			for range deleteCount {
				changes = append(changes, Change{Row: deleted, Deleted: true})
				deleted.Revision++
			}
			s.revision = deleted.Revision
			s.scanCut(s.sealCut())
			feed := &Feed{Kind: FeedWatch, FromRevision: new(put.Revision - 1), Call: s.advanceClock()}
			feed.Batches = []FeedBatch{{Return: s.advanceClock(), Revision: s.revision, Changes: changes}}
			s.history.FinishFeed(feed, nil, s.advanceClock())
		}
	}
	for name, test := range map[string]struct {
		violated Promise
		run      func(s *referenceStore, put *Operation)
	}{
		"feed has the expiry once":  {"", watchExpiry(1)},
		"feed omits the expiry":     {PromiseFeedReplay, watchExpiry(0)},
		"feed has the expiry twice": {PromiseFeedContent, watchExpiry(2)},
		"list shows an early expiry": {PromiseLinearizable, func(s *referenceStore, put *Operation) {
			put.ExpiresFrom += Timestamp(time.Hour)
			s.expireKey(key)
		}},
		"cut omits the live key": {PromiseCutRead, func(s *referenceStore, _ *Operation) {
			s.scanCut(s.sealCut()).Rows = nil
			s.putKey("b", "value")
			s.scanCut(s.sealCut())
		}},
		"cut has the expired key": {PromiseCutRead, func(s *referenceStore, _ *Operation) {
			rows := s.listKeys().Rows
			s.expireKey(key)
			s.getKey(key)
			s.scanCut(s.sealCut()).Rows = rows
		}},
	} {
		store := newReferenceStore()
		put := store.putKey(key, "value")
		put.ExpiresFrom = put.Return
		test.run(store, put)
		report := store.finishAndVerify(Options{})
		isCaught := test.violated != "" && report.Promises[test.violated].ViolationCount > 0
		if !isCaught && (test.violated != "" || !report.IsPassed()) {
			t.Errorf("%s: expected a violation of %q:\n%v", name, test.violated, report)
		}
	}
}

func TestFencedWriteMayBeMissingOnlyInLostInterval(t *testing.T) {
	for _, offset := range []int64{0, 1} {
		store := newRecoveredStore()
		write := &FencedWrite{Key: "a", Outcome: OutcomeOK, Revision: store.lost.After + offset}
		trace := &LeaseTrace{FencedWrites: []*FencedWrite{write}, KeyPrefixes: []ByteString{"a"}}
		store.history.Leases = LeaseHistory{Traces: []*LeaseTrace{trace}, HasFinalRows: true}
		if report := store.finishAndVerify(Options{}); report.IsPassed() != (offset > 0) {
			t.Errorf("a missing write at offset %d from the lost interval:\n%v", offset, report)
		}
	}
}

func TestRecoveryExcusesOnlyLeasesThatOverlapItsRange(t *testing.T) {
	const leaseCell = cutlinev1.LeaseKeyPrefix
	for event, recordEvent := range map[string]func(trace *LeaseTrace, recoveredAt Timestamp){
		"early fencing": func(trace *LeaseTrace, recoveredAt Timestamp) {
			trace.TTL, trace.FirstFencedReturn = time.Duration(2*recoveredAt), recoveredAt+1
		},
		"use after the end": func(trace *LeaseTrace, recoveredAt Timestamp) {
			trace.FirstEndReturn, trace.LastLiveCall = recoveredAt-1, recoveredAt+1
		},
		"key after the revocation": func(trace *LeaseTrace, recoveredAt Timestamp) {
			trace.RevocationReturn, trace.LastKeyCall = recoveredAt-1, recoveredAt+1
		},
	} {
		for _, test := range []struct {
			start, end ByteString
			isExcused  bool
		}{
			{"n", "o", true},
			{leaseCell, leaseCell + "1", true},
			{"o", "p", false},
			{leaseCell + "1", "", false},
		} {
			store := newRecoveredStore()
			recovery := store.history.Recoveries[0]
			recovery.Ranges = append(recovery.Ranges, LostRange{test.start, test.end, store.lost.LostInterval})
			trace := &LeaseTrace{Lease: 1, KeyPrefixes: []ByteString{"n"}}
			recordEvent(trace, recovery.Call)
			store.history.Leases = LeaseHistory{Traces: []*LeaseTrace{trace}, HasFinalRows: true}
			if report := store.finishAndVerify(Options{}); report.IsPassed() != test.isExcused {
				t.Errorf("%s, with the lost range [%q, %q):\n%v", event, test.start, test.end, report)
			}
		}
	}
}
