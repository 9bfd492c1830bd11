package checker

import (
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

func TestDeliveredUnknownDeleteExplainsNoMarker(t *testing.T) {
	checkMarkerBesideUnknownDelete(t, false)
	checkMarkerBesideUnknownDelete(t, true)
}

func checkMarkerBesideUnknownDelete(t *testing.T, isMarkerFirst bool) {
	store := newReferenceStore()
	created := store.executeRequest(newRequest(cutlinev1.OperationType_OPERATION_TYPE_PUT, "a")).Revision
	feed := &Feed{Kind: FeedHistory, Start: "a", End: "a\x00", Call: store.advanceClock()}
	deleted := store.executeRequest(newRequest(cutlinev1.OperationType_OPERATION_TYPE_DELETE, "a")).Revision
	markUnknown(store.history.Operations[len(store.history.Operations)-1])
	changes := []Change{
		{Row: Row{Key: "a", Revision: created, CreateRevision: created, Version: 1}},
		{Row: Row{Key: "a", Revision: deleted, CreateRevision: created, Version: 2}, Deleted: true},
		{Row: Row{Key: "a", Revision: deleted + 1}, Deleted: true},
	}
	if isMarkerFirst {
		changes = []Change{{Row: Row{Key: "a", Revision: created - 1}, Deleted: true}, changes[0], changes[1]}
	}
	feed.Batches = []FeedBatch{{Changes: changes}}
	store.history.FinishFeed(feed, nil, store.advanceClock())
	if violationCount := store.finishAndVerify(Options{}).Promises[PromiseFeedContent].ViolationCount; violationCount != 1 {
		t.Errorf("with isMarkerFirst %t, the history has %d violations, expected 1", isMarkerFirst, violationCount)
	}
}
