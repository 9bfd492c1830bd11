package feed

import (
	"encoding/binary"
	"math"
	"slices"
	"testing"

	"github.com/muralto/cutline/internal/model/lease"
	"github.com/muralto/cutline/internal/model/record"
	"github.com/muralto/cutline/internal/storage/history"
)

func encodeLeaseEntry(revision int64) []byte {
	key := lease.BuildKey(1)
	body := (&record.Record{Revision: revision, Version: 1, Expiry: record.Expiry{ExpiresAt: 1, Lease: 1}}).AppendBody(nil)
	header := binary.LittleEndian.AppendUint32(nil, uint32(len(key)))
	return slices.Concat(binary.LittleEndian.AppendUint32(header, uint32(len(body))), key, body)
}

func TestRevisionEndsWithPartThatHasNoChange(t *testing.T) {
	const revision = 8
	hub := &Hub{config: Config{PageBytes: minPageBytes}}
	w := &watch{isDirty: true}
	w.consumer = &consumer{hub: hub}
	w.owner = w
	w.cursors = []*cursor{{
		subscription: &w.subscription, state: stateCatchingUp, limit: math.MaxInt64,
		position: revision - 1, delivered: revision - 1, nextKey: []byte("next"), isMidRevision: true,
	}}
	hub.finishRead(&sharedRead{members: slices.Clone(w.cursors)}, history.ChangePage{Position: revision, HasMore: true, Entries: encodeLeaseEntry(revision)}, nil)
	positions := w.appendDelivered(nil)
	if incomplete := w.findIncompleteRevision(w.getDelivered()); incomplete != 0 || len(positions) != 1 || positions[0].position != revision {
		t.Fatalf("the incomplete revision is %d, and the delivered positions are %v", incomplete, positions)
	}
}
