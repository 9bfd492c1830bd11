package checker

import (
	"fmt"
	"slices"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// recoveredStore has lost the write "lost" of key "a", which lostCut contains, and kept the write "kept".
type recoveredStore struct {
	*referenceStore
	keptCut, lostCut *CutObservation
	lostRows         []Row
	lost             *LostRange
}

func newRecoveredStore() *recoveredStore {
	s := &recoveredStore{referenceStore: newReferenceStore()}
	s.putKey("a", "kept")
	s.keptCut = s.sealCut()
	s.putKey("a", "lost")
	s.lostCut = s.sealCut()
	s.lostRows = s.scanCut(s.lostCut).Rows
	s.versions["a"] = s.versions["a"][:1]
	s.revision += 100
	interval := LostInterval{After: s.keptCut.Watermark, Through: s.revision - 1}
	ranges := []LostRange{{End: "m", LostInterval: interval}}
	s.history.Recoveries = []*Recovery{{Call: s.advanceClock(), Ranges: ranges}}
	s.lost = &ranges[0]
	return s
}

func (s *recoveredStore) failWithInterval(read *SnapshotRead) {
	markExpired(read)
	read.Error = fmt.Sprintf("the lost interval after %d and through %d", s.lost.After, s.lost.Through)
}

// startLaggingWatch returns a watch that starts long after the lost interval, except for its lagging keys.
func (s *recoveredStore) startLaggingWatch(lagging RangePosition) *Feed {
	s.now += Timestamp(10 * time.Second)
	feed := &Feed{Kind: FeedWatch, Call: s.advanceClock()}
	feed.Batches = []FeedBatch{{Return: s.advanceClock(), IsLagging: true, Lagging: []RangePosition{lagging}}}
	return feed
}

func (s *recoveredStore) failFeedWithInterval(feed *Feed) {
	err := cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_EXPIRED, "the lost interval after %d and through %d", s.lost.After, s.lost.Through)
	s.history.FinishFeed(feed, err, s.advanceClock())
}

func TestRecoveryLosesOnlyItsInterval(t *testing.T) {
	for _, test := range []struct {
		name     string
		violated Promise
		run      func(s *recoveredStore)
	}{
		{"new write", "", func(s *recoveredStore) { s.putKey("a", "new") }},
		{"kept cut", "", func(s *recoveredStore) { s.scanCut(s.keptCut) }},
		{"lost cut reads as before", "", func(s *recoveredStore) { s.scanCut(s.lostCut).Rows = s.lostRows }},
		{"lost cut names the interval", "", func(s *recoveredStore) { s.failWithInterval(s.scanCut(s.lostCut)) }},
		{"lost cut reads differently", PromiseCutRead, func(s *recoveredStore) { s.scanCut(s.lostCut) }},
		{"lost cut names nothing", PromiseRetention, func(s *recoveredStore) { markExpired(s.scanCut(s.lostCut)) }},
		{"kept cut fails", PromiseLostInterval, func(s *recoveredStore) { s.failWithInterval(s.scanCut(s.keptCut)) }},
		{"interval starts too late", PromiseDurable, func(s *recoveredStore) { s.lost.After = s.lostCut.Watermark }},
		{"interval has other keys", PromiseDurable, func(s *recoveredStore) { s.lost.Start = "b" }},
		{"fenced replica answers", PromiseDurable, func(s *recoveredStore) { s.getKey("a").Rows = s.lostRows }},
		{"fenced replica answers at its revision", PromiseLostInterval, func(s *recoveredStore) {
			read := s.getKey("a")
			read.Rows = s.lostRows
			read.Revision = s.lostCut.Watermark
		}},
		{"watch skips the interval", PromiseLostInterval, func(s *recoveredStore) {
			feed := &Feed{Kind: FeedWatch, FromRevision: &s.lost.After, Call: s.advanceClock()}
			feed.Batches = []FeedBatch{{Return: s.advanceClock(), Revision: s.revision}}
			s.history.FinishFeed(feed, nil, s.advanceClock())
		}},
		{"lagging range skips the interval", PromiseLostInterval, func(s *recoveredStore) {
			feed := s.startLaggingWatch(RangePosition{End: "m", Position: s.lost.After})
			feed.Batches = append(feed.Batches, FeedBatch{Return: s.advanceClock(), Revision: time.Duration(s.now).Microseconds()})
			s.history.FinishFeed(feed, nil, s.advanceClock())
		}},
		{"lagging range names the interval", "", func(s *recoveredStore) {
			s.failFeedWithInterval(s.startLaggingWatch(RangePosition{End: "m", Position: s.lost.After}))
		}},
		{"lagging range starts after the interval and names it", PromiseLostInterval, func(s *recoveredStore) {
			s.failFeedWithInterval(s.startLaggingWatch(RangePosition{End: "m", Position: s.lost.Through}))
		}},
		{"watch with other lagging keys names the interval", PromiseLostInterval, func(s *recoveredStore) {
			s.failFeedWithInterval(s.startLaggingWatch(RangePosition{Start: "m", Position: s.lost.After}))
		}},
	} {
		store := newRecoveredStore()
		test.run(store)
		report := store.finishAndVerify(Options{})
		isCaught := test.violated != "" && report.Promises[test.violated].ViolationCount > 0
		if !isCaught && (test.violated != "" || !report.IsPassed()) {
			t.Errorf("%s: expected a violation of %q:\n%v", test.name, test.violated, report)
		}
	}
}

// A recovery may apply the first attempt of a write whose retry has failed, but only if both are in the lost interval.
func TestRecoveryAppliesOnlyFailedRetryWithinItsInterval(t *testing.T) {
	const after, through = 100, 200
	for _, test := range []struct {
		name                            string
		isRetried                       bool
		failureRevision, effectRevision int64
		isValid                         bool
	}{
		{"first revision of the interval", true, after + 2, after + 1, true},
		{"last revision of the interval", true, after + 2, through, true},
		{"no retry", false, after + 2, after + 1, false},
		{"failure after the interval", true, through + 1, after + 1, false},
		{"effect before the interval", true, after + 2, after, false},
		{"effect after the interval", true, after + 2, through + 1, false},
	} {
		row := Row{Key: "a", Value: "retried", Revision: test.effectRevision, CreateRevision: test.effectRevision, Version: 1}
		history := &History{
			Operations: []*Operation{
				{Kind: KindPut, Key: "a", Value: "competing", Call: 1, Return: 2, Outcome: OutcomeOK, Revision: after + 1},
				{
					Kind: KindPut, Key: "a", Value: "retried", IfRevision: new(int64), IsRetried: test.isRetried,
					Call: 1, Return: 3, Outcome: OutcomeConditionFailed, Revision: test.failureRevision,
				},
				{Kind: KindGet, Key: "a", Call: 5, Return: 6, Outcome: OutcomeOK, Revision: through + 2, Rows: []Row{row}},
			},
			Recoveries: []*Recovery{{Call: 4, Ranges: []LostRange{{LostInterval: LostInterval{After: after, Through: through}}}}},
		}
		if report := Verify(history, Options{}); (report.ViolationCount == 0) != test.isValid {
			t.Errorf("%s: expected the validity %t:\n%v", test.name, test.isValid, report)
		}
	}
}

// Only the second row of the batch is in a lost interval, because a later split has divided its keys.
func TestCountOfBatchIncludesExactlyItsLostRows(t *testing.T) {
	for storedCount, expectedCount := range map[int64]int{1: 2, 2: 0, 3: 2} {
		history := &History{
			Operations: []*Operation{
				{Kind: KindWriteRows, Key: "a", Call: 1, Return: 2, Outcome: OutcomeOK, Revision: 150, Counter: storedCount},
				{Kind: KindPut, Key: "a", Value: "first", IsRow: true, Txn: 1, Call: 1, Return: 2, Outcome: OutcomeOK, Revision: 150},
				{Kind: KindPut, Key: "n", Value: "second", IsRow: true, Txn: 1, Call: 1, Return: 2, Outcome: OutcomeOK, Revision: 150},
			},
			Recoveries: []*Recovery{{Call: 3, Ranges: []LostRange{{Start: "m", LostInterval: LostInterval{After: 100, Through: 200}}}}},
		}
		// The former and the surviving history both check the count.
		if report := Verify(history, Options{}); report.Promises[PromiseAtomic].ViolationCount != expectedCount {
			t.Errorf("with the count %d, expected %d violations of %s:\n%v", storedCount, expectedCount, PromiseAtomic, report)
		}
	}
}

// The former history has no final cut, so the surviving one must check the inclusion of its writes.
func TestWriteBeforeRecoveryMustReachCutUnlessItIsLost(t *testing.T) {
	for key, expectedCount := range map[string]int{"lost": 0, "outside": 1} {
		s := newReferenceStore()
		keptCut := s.sealCut()
		s.putKey(key, "value")
		ranges := []LostRange{{End: "m", LostInterval: LostInterval{After: keptCut.Watermark, Through: s.revision + 100}}}
		s.history.Recoveries = []*Recovery{{Call: s.advanceClock(), Ranges: ranges}}
		if report := Verify(&s.history, Options{}); report.Promises[PromiseCutInclusion].ViolationCount != expectedCount {
			t.Errorf("key %q: expected %d violations of %s:\n%v", key, expectedCount, PromiseCutInclusion, report)
		}
	}
}

// Increments with distinct deltas are not interchangeable, so a search of their subsets would reach the step limit.
func TestManyLostWritesOfOneKeyAreConclusive(t *testing.T) {
	for _, keptCount := range []int{0, 5} {
		store := newReferenceStore()
		lostAfter := store.executeRequest(newIncrement("n", 1)).Revision
		for delta := range int64(200) {
			store.executeRequest(newIncrement("n", 2+delta))
		}
		store.versions["n"] = store.versions["n"][:1+keptCount]
		lost := LostRange{LostInterval: LostInterval{After: lostAfter, Through: store.revision}}
		store.history.Recoveries = []*Recovery{{Call: store.advanceClock(), Ranges: []LostRange{lost}}}
		store.executeRequest(newIncrement("n", 1))
		if report := store.finishAndVerify(Options{}); !report.IsPassed() {
			t.Errorf("with %d kept writes:\n%v", keptCount, report)
		}
	}
}

// The read of an earlier cut returns after the increments were sent, so any subset of them could precede it.
func TestLostWritesDuringSlowSnapshotReadAreConclusive(t *testing.T) {
	const writeCount = 40
	for _, keptCount := range []int{30, writeCount} {
		store := newReferenceStore()
		store.executeRequest(newIncrement("n", 1))
		keptCut := store.sealCut()
		slowRead := store.scanCut(keptCut)
		for index := range writeCount {
			store.executeRequest(newIncrement("n", 2<<index))
		}
		slowRead.Return = store.advanceClock()
		store.versions["n"] = store.versions["n"][:1+keptCount]
		lost := LostRange{LostInterval: LostInterval{After: keptCut.getPosition("n"), Through: store.revision}}
		store.history.Recoveries = []*Recovery{{Call: store.advanceClock(), Ranges: []LostRange{lost}}}
		store.executeRequest(newIncrement("n", 1))
		if report := store.finishAndVerify(Options{StepLimit: 1_000_000}); !report.IsPassed() {
			t.Errorf("with %d kept writes:\n%v", keptCount, report)
		}
	}
}

func TestAwaitedCutIsCheckedInLostIntervalOfRoot(t *testing.T) {
	for _, offset := range []int64{0, 1} {
		store := newReferenceStore()
		store.putKey("a", "first")
		lostCut := store.sealCut()
		lostCut.WriteKey, lostCut.WriteRevision = "a", lostCut.Watermark+offset
		// This write reaches no cut before the recovery.
		store.putKey("a", "second")
		lost := LostInterval{After: int64(lostCut.Number) - 1, Through: int64(lostCut.Number)}
		store.history.Recoveries = []*Recovery{{Call: store.advanceClock(), Cuts: lost}}
		report := store.finishAndVerify(Options{})
		if report.IsPassed() != (offset == 0) || report.Promises[PromiseCutInclusion].ViolationCount != int(offset) {
			t.Errorf("with an awaited revision at offset %d from the position of the cut:\n%v", offset, report)
		}
	}
}

// A node serves the cuts that it holds until the recovery takes effect, which can be long after its first request.
func TestFeedOfLostCutsIsCheckedInFormerHistory(t *testing.T) {
	for _, deliveredValue := range []ByteString{"value", "unwritten"} {
		store := newReferenceStore()
		store.putKey("b", "earlier")
		keptCut := store.sealCut()
		store.putKey("a", "value")
		lostCut := store.sealCut()
		row := store.scanCut(lostCut).Rows[0]
		lost := LostInterval{After: int64(keptCut.Number), Through: int64(lostCut.Number)}
		store.history.Recoveries = []*Recovery{{Call: store.advanceClock(), Cuts: lost}}
		readChanges := func(cut *CutObservation, delivered Row) {
			feed := &Feed{Kind: FeedChanges, FromCut: cut.Number - 1, Call: store.advanceClock()}
			changes := []Change{{Row: delivered, Cut: cut.Number}}
			feed.Batches = []FeedBatch{{Return: store.advanceClock(), Changes: changes, CompletedCut: cut.Number}}
			store.history.FinishFeed(feed, nil, store.advanceClock())
		}
		// The first cut of the new epoch has the positions of keptCut, so the write reaches a cut again.
		revision := store.revision
		store.revision = keptCut.Watermark
		store.sealCut()
		store.revision = revision
		readChanges(store.sealCut(), row)
		row.Value = deliveredValue
		readChanges(lostCut, row)
		report, isValid := store.finishAndVerify(Options{}), deliveredValue == "value"
		if report.IsPassed() != isValid || (report.Promises[PromiseFeedContent].ViolationCount == 0) != isValid {
			t.Errorf("with the value %q in a lost cut:\n%v", deliveredValue, report)
		}
	}
}

func TestLostCutIsNotServedOnceRecoveryIsKnown(t *testing.T) {
	for name, readLostCut := range map[string]func(*referenceStore, *CutObservation, Row){
		"scan": func(store *referenceStore, cut *CutObservation, _ Row) { store.scanCut(cut) },
		"feed": func(store *referenceStore, cut *CutObservation, row Row) {
			feed := &Feed{Kind: FeedChanges, FromCut: cut.Number - 1, Call: store.advanceClock()}
			feed.Batches = []FeedBatch{{Return: store.advanceClock(), Changes: []Change{{Row: row, Cut: cut.Number}}, CompletedCut: cut.Number}}
			store.history.FinishFeed(feed, nil, store.advanceClock())
		},
	} {
		for _, isKnown := range []bool{false, true} {
			store := newReferenceStore()
			keptCut := store.sealCut()
			store.putKey("a", "value")
			lostCut := store.sealCut()
			row := store.scanCut(lostCut).Rows[0]
			recovery := &Recovery{Call: store.advanceClock(), Cuts: LostInterval{int64(keptCut.Number), int64(lostCut.Number)}}
			store.history.Recoveries = []*Recovery{recovery}
			if isKnown {
				recovery.KnownAt = store.advanceClock()
			}
			readLostCut(store, lostCut, row)
			if report := store.finishAndVerify(Options{}); (report.Promises[PromiseLostInterval].ViolationCount > 0) != isKnown {
				t.Errorf("with a %s of a lost cut, and KnownAt %d:\n%v", name, recovery.KnownAt, report)
			}
		}
	}
}

func TestEachReportedIntervalOfRootIsRecordedOnce(t *testing.T) {
	history := &History{Recoveries: []*Recovery{{Cuts: LostInterval{After: 1, Through: 10}}}}
	history.RecordRecovery(&cutlinev1.RecoverResponse{Groups: []*cutlinev1.GroupRecovery{{
		LostAfter: 21, LostThrough: 30,
		EarlierIntervals: []*cutlinev1.RecoveryInterval{{LostAfter: 1, LostThrough: 10}, {LostAfter: 11, LostThrough: 20}},
	}}}, true, 5)
	var recorded []LostInterval
	for _, recovery := range history.Recoveries {
		recorded = append(recorded, recovery.Cuts)
	}
	if expected := []LostInterval{{1, 10}, {11, 20}, {21, 30}}; !slices.Equal(recorded, expected) {
		t.Errorf("the recorded intervals are %v; expected %v", recorded, expected)
	}
}

// A recovery loses the result of a request together with its evaluation, so a repetition is evaluated again.
func TestRepetitionMayStoreKeptRowOnlyAfterLossOfItsResult(t *testing.T) {
	const after, through = 100, 200
	for _, test := range []struct {
		name                string
		repetition          *cutlinev1.Result
		failureRevision     int64
		expectsNoViolations bool
	}{
		{"lost and repeated", &cutlinev1.Result{Revision: through + 2, Counter: 1}, after + 2, true},
		{"unknown repetition", unknownResult, after + 2, true},
		{"lost", nil, after + 2, false},
		{"repeated", &cutlinev1.Result{Revision: through + 2, Counter: 1}, after, false},
		{"original result", &cutlinev1.Result{Revision: after + 2}, after + 2, false},
		{"refused repetition", &cutlinev1.Result{Error: &cutlinev1.Error{Code: cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE}}, after + 2, false},
	} {
		row := Row{Key: "a", Value: "row", Revision: through + 2, CreateRevision: through + 2, Version: 1}
		history := &History{
			Operations: []*Operation{{Kind: KindPut, Key: "a", Value: "competing", Call: 1, Return: 2, Outcome: OutcomeOK, Revision: test.failureRevision - 1}},
			Recoveries: []*Recovery{{Call: 5, Ranges: []LostRange{{LostInterval: LostInterval{After: after, Through: through}}}}},
		}
		request := newRequest(cutlinev1.OperationType_OPERATION_TYPE_WRITE_ROWS, "a")
		request.IfRevision, request.Value = new(int64), cutlinev1.AppendBatchRow(nil, []byte("a"), []byte("row"), 0)
		write := history.BeginOperation("client", request, 3)
		if write.Finish(&cutlinev1.Result{Revision: test.failureRevision}, 4); test.repetition != nil {
			write.RecordRepetition(test.repetition)
		}
		history.Operations = append(history.Operations,
			&Operation{Kind: KindGet, Key: "a", Call: 6, Return: 7, Outcome: OutcomeOK, Revision: through + 3, Rows: []Row{row}})
		if report := Verify(history, Options{}); (report.ViolationCount == 0) != test.expectsNoViolations {
			t.Errorf("%s: expected the validity %t:\n%v", test.name, test.expectsNoViolations, report)
		}
	}
}
