package cell

import (
	"strconv"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/muralto/cutline/internal/cell/namespace"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/record"
)

func TestSuspendedLeaseStartsWhenNamespaceReopens(t *testing.T) {
	const remaining = 45_000_000
	source := newNamespaceHarness(t, 1<<20)
	source.execute(newEtcdGrant(1, 60))
	source.execute(newEtcdTxn(newEtcdPut("a", "v", 1)))
	for _, hasCorrectedRules := range []bool{true, false} {
		h := newNamespaceHarness(t, 1<<20)
		h.hasCorrectedRules = hasCorrectedRules
		h.now += time.Hour.Microseconds()
		h.target.CreatedAt = 0
		for row := range source.cell.table.Scan(keyspace.Range{}) {
			if deadline := row.Expiry.ExpiresAt; namespace.IsLeaseKey(row.Key) {
				row.Value = namespace.SuspendLease(row.Key, row.Value, deadline, deadline-remaining).EncodeValue()
				row.Expiry = record.Expiry{}
			}
			row.SourceRevision = row.Revision
			h.cell.LoadRecord(row)
		}
		h.execute(&namespace.Request{Kind: namespace.KindPurge})
		h.requireKeys(0, "a=v@2")
		expected := namespace.Lease{ID: 1, TTL: 60}
		if hasCorrectedRules {
			expected.Deadline = h.now + remaining
		}
		if actual := h.execute(&namespace.Request{Kind: namespace.KindListLeases}).Leases[0]; actual != expected {
			t.Errorf("with hasCorrectedRules %t, the lease is %+v; expected %+v", hasCorrectedRules, actual, expected)
		}
	}
}

func TestNamespaceOfEmptiedCellStaysClosedUntilItsLoad(t *testing.T) {
	newEmptiedHarness := func(hasCorrectedRules bool) *namespaceHarness {
		h := newNamespaceHarness(t, 1<<20)
		h.hasCorrectedRules = hasCorrectedRules
		h.now += time.Minute.Microseconds()
		h.applyEntry(EncodeLossEntry(h.now - 1))
		return h
	}
	purge := &namespace.Request{Kind: namespace.KindPurge}
	h := newEmptiedHarness(true)
	h.requireStatus(namespace.StatusEmptied, purge)
	h.requireStatus(namespace.StatusEmptied, newEtcdTxn(newEtcdPut("a", "", 0)))
	h.requireStatus(namespace.StatusDiscontinued, newEtcdRange(0))
	row := &mvccpb.KeyValue{Key: []byte("a"), Value: []byte("v"), CreateRevision: 2, ModRevision: 3, Version: 2}
	h.execute(&namespace.Request{Kind: namespace.KindLoad, Rows: []*mvccpb.KeyValue{row}})
	h.execute(&namespace.Request{Kind: namespace.KindFinishLoad})
	h.requireKeys(0, "a=v@3")

	// A later namespace opens, also with a reused name.
	for _, sign := range []int64{1, -1} {
		later := newEmptiedHarness(true)
		later.target.CreatedAt = sign * later.now
		later.execute(newEtcdTxn(newEtcdPut("a", "", 0)))
	}

	// The log of an earlier release has opened the namespace.
	newEmptiedHarness(false).execute(purge)
}

func TestRefillReplacesRowsOfIncompleteRefill(t *testing.T) {
	h := newNamespaceHarness(t, 1<<20)
	h.hasCorrectedRules = true
	h.now += time.Minute.Microseconds()
	h.applyEntry(EncodeLossEntry(h.now - 1))
	startRefill := func() (refillID int64) {
		for {
			if response := h.execute(&namespace.Request{Kind: namespace.KindLoad, Revision: namespace.StartRefill}); !response.HasMore {
				return response.Revision
			}
		}
	}
	newLoad := func(refillID int64, key, value string) *namespace.Request {
		row := &mvccpb.KeyValue{Key: []byte(key), Value: []byte(value), CreateRevision: 2, ModRevision: 3, Version: 2}
		return &namespace.Request{Kind: namespace.KindLoad, Revision: refillID, Rows: []*mvccpb.KeyValue{row}}
	}
	firstID := startRefill()
	// The removal of these rows takes several commands.
	for index := range 1500 {
		h.execute(newLoad(firstID, strconv.Itoa(index), "old"))
	}
	secondID := startRefill()
	h.execute(newLoad(secondID, "0", "new"))
	h.requireStatus(namespace.StatusSuperseded, newLoad(firstID, "late", "old"))
	h.requireStatus(namespace.StatusSuperseded, &namespace.Request{Kind: namespace.KindFinishLoad, Revision: firstID})
	h.execute(&namespace.Request{Kind: namespace.KindFinishLoad, Revision: secondID})
	h.requireKeys(0, "0=new@3")
	h.requireStatus(namespace.StatusOpen, &namespace.Request{Kind: namespace.KindLoad, Revision: namespace.StartRefill})
	h.requireKeys(0, "0=new@3")
}

func TestRefilledLeaseStartsAtFirstWrite(t *testing.T) {
	const remaining = 45_000_000
	h := newNamespaceHarness(t, 1<<20)
	h.hasCorrectedRules = true
	h.now += time.Minute.Microseconds()
	h.applyEntry(EncodeLossEntry(h.now - 1))
	h.target.SuspendsLeases = true
	refillID := h.execute(&namespace.Request{Kind: namespace.KindLoad, Revision: namespace.StartRefill}).Revision
	load := &namespace.Request{
		Kind: namespace.KindLoad, Revision: refillID, Leases: []namespace.Lease{{ID: 1, TTL: 60, Deadline: h.now + remaining}},
		Rows: []*mvccpb.KeyValue{{Key: []byte("a"), Value: []byte("v"), CreateRevision: 2, ModRevision: 3, Version: 2, Lease: 1}},
	}
	finish := &namespace.Request{Kind: namespace.KindFinishLoad, Revision: refillID}
	h.execute(load)
	h.execute(finish)
	for _, repeated := range []*namespace.Request{load, finish, {Kind: namespace.KindLoad, Revision: namespace.StartRefill}} {
		h.requireStatus(namespace.StatusOpen, repeated)
	}
	var state record.Record
	if h.cell.table.Find(namespace.BuildStateKey(h.target.Prefix), &state); !namespace.IsCompleteState(state.Value) {
		t.Error("IsCompleteState refuses the refilled namespace, so its backup cannot be loaded")
	}

	h.target.SuspendsLeases = false
	h.now += time.Hour.Microseconds()
	h.execute(&namespace.Request{Kind: namespace.KindPurge})
	h.requireKeys(0, "a=v@3")
	actual := h.execute(&namespace.Request{Kind: namespace.KindListLeases}).Leases[0].Deadline - h.now
	if actual < remaining-time.Second.Microseconds() || actual > remaining {
		t.Errorf("the lease has %d microseconds left; expected about %d", actual, remaining)
	}
}
