package checker

import (
	"slices"
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// recordFeed records a correct feed of a put of "b", a put of "a" and a delete of "b", between two scans.
func (s *referenceStore) recordFeed(kind FeedKind) *Feed {
	initial := s.putKey("a", "first")
	first := s.sealCut()
	s.scanCut(first)
	feed := &Feed{Kind: kind, Call: s.advanceClock()}
	created, updated := s.putKey("b", "second"), s.putKey("a", "third")
	deleted := s.executeRequest(newRequest(cutlinev1.OperationType_OPERATION_TYPE_DELETE, "b"))
	last := s.sealCut()
	s.scanCut(last)
	batch := FeedBatch{Changes: []Change{
		{Row: Row{"b", "second", created.Revision, created.Revision, 1, 0}},
		{Row: Row{"a", "third", updated.Revision, initial.Revision, 2, 0}},
		{Row: Row{"b", "", deleted.Revision, created.Revision, 2, 0}, Deleted: true},
	}}
	if kind == FeedChanges {
		feed.FromCut, batch.CompletedCut = first.Number, last.Number
		for index := range batch.Changes {
			batch.Changes[index].Cut = last.Number
		}
	} else {
		feed.FromRevision, batch.Revision = &first.Watermark, last.Watermark
	}
	feed.Batches = []FeedBatch{batch}
	s.history.FinishFeed(feed, nil, s.advanceClock())
	return feed
}

func TestFeedViolationsAreCaught(t *testing.T) {
	cases := map[string]struct {
		expected Promise
		alter    func(s *referenceStore, feed *Feed, batch *FeedBatch)
	}{
		"no violation":   {"", func(*referenceStore, *Feed, *FeedBatch) {}},
		"missing write":  {PromiseFeedComplete, func(_ *referenceStore, _ *Feed, b *FeedBatch) { b.Changes = slices.Delete(b.Changes, 1, 2) }},
		"repeated write": {PromiseFeedOrder, func(_ *referenceStore, _ *Feed, b *FeedBatch) { b.Changes = append(b.Changes, b.Changes[2]) }},
		"swapped writes": {PromiseFeedOrder, func(_ *referenceStore, _ *Feed, b *FeedBatch) { slices.Reverse(b.Changes[:2]) }},
		"wrong value":    {PromiseFeedContent, func(_ *referenceStore, _ *Feed, b *FeedBatch) { b.Changes[0].Value = "other" }},
		"expiry":         {PromiseRetention, func(_ *referenceStore, f *Feed, _ *FeedBatch) { f.Outcome = OutcomeExpired }},
		"premature progress": {PromiseFeedOrder, func(_ *referenceStore, f *Feed, b *FeedBatch) {
			f.Batches = []FeedBatch{{CompletedCut: b.CompletedCut, Revision: b.Revision}, *b}
		}},
		// Only the scan at the end shows this delete.
		"missing unacknowledged delete": {PromiseFeedReplay, func(s *referenceStore, _ *Feed, b *FeedBatch) {
			markUnknown(s.history.Operations[len(s.history.Operations)-1])
			b.Changes = b.Changes[:2]
		}},
	}
	for name, test := range cases {
		for _, kind := range []FeedKind{FeedChanges, FeedOrderedWatch} {
			store := newReferenceStore()
			feed := store.recordFeed(kind)
			test.alter(store, feed, &feed.Batches[0])
			report := store.finishAndVerify(Options{})
			if test.expected == "" && !report.IsPassed() || test.expected != "" && report.Promises[test.expected].ViolationCount == 0 {
				t.Errorf("%s in a feed of kind %s: expected a violation of %q:\n%v", name, kind, test.expected, report)
			}
		}
	}
}

func TestFalseDeleteMarkersAreCaught(t *testing.T) {
	for _, name := range []string{"valid", "repeated", "key is live", "delete follows the feed"} {
		store := newReferenceStore()
		store.putKey("a", "first")
		liveCut := store.sealCut()
		store.scanCut(liveCut)
		feed := &Feed{Kind: FeedHistory, Start: "a", End: "a\x00", Call: store.advanceClock()}
		earlyReturn := store.advanceClock()
		deleted := store.executeRequest(newRequest(cutlinev1.OperationType_OPERATION_TYPE_DELETE, "a"))
		revisions, returnedAt := []int64{deleted.Revision}, store.advanceClock()
		switch name {
		case "repeated":
			revisions = append(revisions, deleted.Revision+1)
		case "key is live":
			revisions[0] = liveCut.getPosition("a")
		case "delete follows the feed":
			returnedAt = earlyReturn
		}
		markUnknown(store.history.Operations[len(store.history.Operations)-1])
		for _, revision := range revisions {
			feed.Batches = append(feed.Batches, FeedBatch{Changes: []Change{{Row: Row{Key: "a", Revision: revision}, Deleted: true}}})
		}
		store.history.FinishFeed(feed, nil, returnedAt)
		if report := store.finishAndVerify(Options{}); (report.Promises[PromiseFeedContent].ViolationCount == 0) != (name == "valid") {
			t.Errorf("case %q has the report:\n%v", name, report)
		}
	}
}
