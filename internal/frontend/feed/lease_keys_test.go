package feed

import (
	"encoding/binary"
	"slices"
	"testing"

	"github.com/muralto/cutline/internal/model/lease"
	"github.com/muralto/cutline/internal/model/record"
	"github.com/muralto/cutline/internal/storage/history"
)

func TestFeedHasKeyOfEarlierReleaseWithFormOfLease(t *testing.T) {
	key, page := lease.BuildKey(1), new(history.ChangePage)
	for _, version := range []record.Record{
		{Revision: 1},
		{Revision: 2, Deleted: true, SourceRevision: 1},
		{Revision: 3, Expiry: record.Expiry{ExpiresAt: 1, Lease: 1}},
		{Revision: 4, Deleted: true},
	} {
		body := version.AppendBody(nil)
		header := binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(nil, uint32(len(key))), uint32(len(body)))
		page.Entries = slices.Concat(page.Entries, header, key, body)
	}
	changes, err := new(Hub).decodeChanges(nil, page, false)
	if err != nil || len(changes) != 2 || changes[0].Revision != 1 || changes[1].Revision != 2 || changes[1].SourceRevision != 0 {
		t.Fatalf("the changes are %v, with the error %v; expected the put and the delete of the key", changes, err)
	}
	// A tail selects entries before it decodes them, and relies on both steps omitting the same ones.
	page.SelectEntries(false, func(key, body []byte) bool { return !isLeaseEntry(key, body) })
	selected, err := new(Hub).decodeChanges(nil, page, false)
	if err != nil || len(selected) != len(changes) || page.CountEntries() != len(changes) {
		t.Fatalf("%d selected entries have the changes %v, with the error %v; expected %v", page.CountEntries(), selected, err, changes)
	}
}
