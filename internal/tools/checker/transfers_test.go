package checker

import (
	"slices"
	"testing"
)

// A slow audit sees the second of two consecutive writes, but not the first. Each key by itself is linearizable.
func TestReversedOrderAcrossKeysIsCaught(t *testing.T) {
	for secondCall, expectedCount := range map[Timestamp]int{15: 0, 30: 1} {
		row := Row{Key: "b", Value: "second", Revision: 100, CreateRevision: 100, Version: 1}
		history := &History{Operations: []*Operation{
			{Kind: KindPut, Key: "a", Value: "first", Call: 10, Return: 20, Outcome: OutcomeOK, Revision: 300},
			{Kind: KindPut, Key: "b", Value: "second", Call: secondCall, Return: 40, Outcome: OutcomeOK, Revision: 100},
			{Kind: KindGet, Key: "a", Call: 1, Return: 50, Outcome: OutcomeNotFound, Revision: 200, Txn: 1, IsCrossCell: true},
			{Kind: KindGet, Key: "b", Call: 1, Return: 50, Outcome: OutcomeOK, Revision: 200, Txn: 1, IsCrossCell: true, Rows: []Row{row}},
		}}
		report := Verify(history, Options{lacksFinalCut: true})
		if report.ViolationCount != expectedCount || report.Promises[PromiseSerializable].ViolationCount != expectedCount {
			t.Errorf("the report with the second put at %d is:\n%v", secondCall, report)
		}
	}
}

func TestUnbalancedLedgersAreCaught(t *testing.T) {
	debit := Row{Key: "a", Value: "-5", Revision: 100, CreateRevision: 100, Version: 1}
	credit := Row{Key: "b", Value: "5", Revision: 100, CreateRevision: 100, Version: 1}
	newFeed := func(creditCut, completedCut uint64) History {
		batch := FeedBatch{Changes: []Change{{Row: debit, Cut: 2}, {Row: credit, Cut: 2}}, CompletedCut: completedCut}
		batch.Changes = append(batch.Changes,
			Change{Row: Row{Key: "a", Value: "-6", Revision: 200}, Cut: 3}, Change{Row: Row{Key: "b", Value: "6", Revision: 200}, Cut: creditCut})
		return History{Feeds: []*Feed{{Kind: FeedChanges, FromCut: 1, Outcome: OutcomeOK, Batches: []FeedBatch{batch}}}}
	}
	newScan := func(rows ...Row) History {
		return History{SnapshotReads: []*SnapshotRead{{AsOf: 100, Outcome: OutcomeOK, Rows: slices.Clone(rows)}}}
	}
	for name, test := range map[string]struct {
		history        History
		violationCount int
	}{
		"whole snapshot":      {newScan(debit, credit), 0},
		"partial snapshot":    {newScan(debit), 1},
		"whole cuts":          {newFeed(3, 4), 0},
		"divided by a cut":    {newFeed(4, 4), 1},
		"cut without its end": {newFeed(4, 2), 0},
	} {
		history := &test.history
		history.Ledgers = []*Ledger{{Accounts: []ByteString{"a", "b"}}}
		history.Operations = []*Operation{
			{Kind: KindIncrement, Key: "a", Delta: -5, Outcome: OutcomeUnknown}, {Kind: KindIncrement, Key: "b", Delta: 5, Outcome: OutcomeUnknown},
		}
		result := Verify(history, Options{}).Promises[PromiseConstantSum]
		if result.CheckCount == 0 || result.ViolationCount != test.violationCount {
			t.Errorf("%s: the result is %+v; expected %d violations", name, result, test.violationCount)
		}
	}
}
