package leasing

import (
	"slices"
	"testing"

	"github.com/muralto/cutline/internal/model/record"
)

func TestMergeKeepsFencesAndStaleChecks(t *testing.T) {
	var left, right State
	left.fences.startRevision = 50
	right.fences.startRevision = 10
	right.rejectChecksBelow(7, 40)
	released := fence{lease: 8, startRevision: 15, state: fenceReleased}
	right.fences.setFence("released", released)
	// The left cell would derive a tenure from revision 30.
	held := &record.Record{Key: []byte("held"), CreateRevision: 20, Revision: 30, Expiry: record.Expiry{Lease: 9}}
	left.AbsorbState(&right, slices.Values([]*record.Record{held}), 100)
	if !left.isCheckStale(7, 39) || left.isCheckStale(7, 40) {
		t.Error("the merge has changed which checks of lease 7 are stale")
	}
	if actual, _ := left.fences.byKey.Get("released"); actual != released {
		t.Errorf("the released fence is %+v, expected %+v", actual, released)
	}
	if actual, _ := left.fences.byKey.Get("held"); actual.startRevision != 20 {
		t.Errorf("the tenure of the held key starts at %d, expected 20", actual.startRevision)
	}
}
