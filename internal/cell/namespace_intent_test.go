package cell

import (
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell/namespace"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/record"
	"github.com/muralto/cutline/internal/twophase"
)

func newRecordingHarness(t *testing.T, stepKeyCount int) *namespaceHarness {
	h := newNamespaceHarness(t, 1<<30)
	h.hasCorrectedRules, h.target.StepKeyCount, h.versions = true, stepKeyCount, []record.Record{}
	return h
}

// readSnapshot returns the rows that the recorded versions give at position, by key.
func (h *namespaceHarness) readSnapshot(position int64) map[string]record.Record {
	rows := map[string]record.Record{}
	for _, version := range h.versions {
		if version.Revision > position {
			continue
		}
		if rows[string(version.Key)] = version; version.Deleted {
			delete(rows, string(version.Key))
		}
	}
	return rows
}

// formatSnapshot lists the keys and the values of readSnapshot.
func (h *namespaceHarness) formatSnapshot(position int64) (formatted []string) {
	rows := h.readSnapshot(position)
	for _, key := range slices.Sorted(maps.Keys(rows)) {
		formatted = append(formatted, fmt.Sprintf("%q=%q", key[len(h.target.Prefix):], rows[key].Value))
	}
	return formatted
}

// restartCell replaces the cell by one from its checkpoint.
func (h *namespaceHarness) restartCell() {
	state := h.cell.CaptureState()
	defer state.Release()
	h.cell = restoreState(h.t, state)
	for _, row := range h.readSnapshot(state.Revision) {
		h.cell.LoadRecord(&row)
	}
}

func (h *namespaceHarness) buildLeaseKey(id int64) []byte {
	return binary.BigEndian.AppendUint64(append(slices.Clone(h.target.Prefix), keyspace.NamespaceLeaseSection...), uint64(id))
}

// requireLockedReads checks the current native reads, as if they had started at firstRevision.
func (h *namespaceHarness) requireLockedReads(expected bool, firstRevision int64) {
	h.t.Helper()
	key := append(slices.Clone(h.target.Prefix), namespace.KeySection...)
	end := keyspace.NewPrefixRange(key).End
	listRange, _ := (&cutlinev1.ListRangeRequest{Range: &cutlinev1.KeyRange{Start: key, End: end}, CountOnly: true}).MarshalVT()
	for _, read := range []*cutlinev1.Operation{
		{Type: cutlinev1.OperationType_OPERATION_TYPE_GET, Key: append(slices.Clone(key), '5')},
		{Type: cutlinev1.OperationType_OPERATION_TYPE_LIST, Key: key, End: end},
		{Type: cutlinev1.OperationListRange, Key: key, Value: listRange},
	} {
		if result := h.cell.RepeatRead(read, firstRevision, cutlinev1.PageBytes, new(ResultBuffer)); result.Error.IsKeyLocked() != expected {
			h.t.Fatalf("a read of type %v has the result %v; expected a lock: %v", read.Type, result, expected)
		}
	}
}

// One namespace applies each deletion key by key, and the other at once. Each of their snapshots must have the same rows.
func TestNamespaceStepsHaveOneCellRevision(t *testing.T) {
	stepped, atomic := newRecordingHarness(t, 1), newRecordingHarness(t, 0)
	random := rand.New(rand.NewPCG(3, 4))
	drawKey := func() string { return fmt.Sprint(random.IntN(10)) }
	stepCount := 0
	for index := range 200 {
		request := newEtcdTxn()
		for range 1 + random.IntN(6) {
			operation := newEtcdPut(drawKey(), fmt.Sprint(index), random.Int64N(2))
			if random.IntN(6) == 0 {
				operation = newEtcdDelete(drawKey())
			}
			request.Txn.Success = append(request.Txn.Success, operation)
		}
		switch index % 10 {
		case 9:
			request = &namespace.Request{Kind: namespace.KindRevokeLease, Leases: []namespace.Lease{{ID: 1}}}
		case 0:
			request = newEtcdGrant(1, 60)
		}
		before := atomic.formatSnapshot(atomic.cell.GetRevision())
		atomic.execute(request)
		isPending := stepped.execute(request).IsPending
		revision := stepped.cell.GetRevision()
		for ; isPending; stepCount++ {
			if random.IntN(4) == 0 {
				stepped.restartCell()
			}
			if resolved := stepped.cell.GetResolvedRevision(keyspace.Range{}); resolved != revision-1 {
				t.Fatalf("during request %d, the resolved revision is %d; expected %d", index, resolved, revision-1)
			}
			stepped.requireLockedReads(true, revision-2)
			stepped.execute(&namespace.Request{Kind: namespace.KindRenewLeases, Leases: []namespace.Lease{{ID: 1}}})
			isPending = stepped.execute(&namespace.Request{Kind: namespace.KindPurge}).IsPending
		}
		stepped.requireLockedReads(false, revision)
		after := atomic.formatSnapshot(atomic.cell.GetRevision())
		for position, expected := range map[int64][]string{revision - 1: before, revision: after, stepped.cell.GetRevision(): after} {
			if actual := stepped.formatSnapshot(position); !slices.Equal(actual, expected) {
				t.Fatalf("%d revisions after request %d, %+v, the rows are\n%s\nexpected\n%s", position-revision, index, request, actual, expected)
			}
		}
	}
	if stepCount < 100 {
		t.Fatalf("the requests have taken %d further steps; expected at least 100", stepCount)
	}
}

func TestInterruptedNamespaceStepsKeepTheirCellRevision(t *testing.T) {
	loseInterval := func(h *namespaceHarness) {
		h.applyEntry(EncodeExactLossEntry(h.now+1000, false))
		h.now += 2000
		h.requireStatus(namespace.StatusDiscontinued, newEtcdTxn(newEtcdPut("a", "", 0)))
	}
	expireLease := func(h *namespaceHarness) { h.cell.expireNamespaceLease(h.buildLeaseKey(1), false, h) }
	purge := func(h *namespaceHarness) { h.execute(&namespace.Request{Kind: namespace.KindPurge}) }
	for name, test := range map[string]struct {
		isRecovered bool
		executeStep func(*namespaceHarness)
	}{
		"recovery":            {true, purge},
		"expiry":              {false, expireLease},
		"recovery and expiry": {true, expireLease},
		"destruction":         {false, func(h *namespaceHarness) { h.execute(&namespace.Request{Kind: namespace.KindDestroy}) }},
	} {
		t.Run(name, func(t *testing.T) {
			h := newRecordingHarness(t, 1)
			h.execute(newEtcdGrant(1, 60))
			h.putNumberedKeys(5)
			h.execute(newEtcdTxn(newEtcdDelete("k")))
			revision := h.cell.GetRevision()
			if test.isRecovered {
				loseInterval(h)
			}
			for stepCount := 0; h.cell.HasIntents(); stepCount++ {
				if test.executeStep(h); stepCount > 5 {
					t.Fatal("the steps do not end")
				}
			}
			if rows := fmt.Sprint(h.formatSnapshot(revision)); strings.Contains(rows, namespace.KeySection) {
				t.Errorf("the revision of the deletion has the rows %s", rows)
			}
			if test.isRecovered {
				h.requireStatus(namespace.StatusDiscontinued, newEtcdRange(0))
			}
		})
	}
}

func TestPendingWritesOfTwoNamespacesHaveSeparateIntents(t *testing.T) {
	h := newRecordingHarness(t, 1)
	prefixes := [][]byte{h.target.Prefix, keyspace.BuildNamespacePrefix("r00", 8)}
	for _, h.target.Prefix = range prefixes {
		h.putNumberedKeys(3)
	}
	// A transaction has prepared at the revision before the first deletion.
	other := twophase.NewNamespaceIntent(keyspace.BuildNamespacePrefix("r00", 9), h.cell.GetRevision()+1)
	h.cell.commits.AddIntent(other)
	for _, h.target.Prefix = range prefixes {
		h.execute(newEtcdTxn(newEtcdDelete("k")))
	}
	if h.restartCell(); len(h.cell.commits.ListIntents()) != 3 {
		t.Errorf("the cell has the intents %v; expected 3", h.cell.commits.ListIntents())
	}
}

func TestNamespaceStepsOfStoredLogKeepTheirRevisions(t *testing.T) {
	h := newRecordingHarness(t, 1)
	h.hasCorrectedRules = false
	h.putNumberedKeys(3)
	for isPending := h.execute(newEtcdTxn(newEtcdDelete("k"))).IsPending; isPending; {
		isPending = h.execute(&namespace.Request{Kind: namespace.KindPurge}).IsPending
		if last := h.versions[len(h.versions)-1]; h.cell.HasIntents() || last.Revision != h.cell.GetRevision() {
			t.Fatalf("the step at revision %d has an intent, or the late version %+v", h.cell.GetRevision(), last)
		}
	}
}

// The steps are commits, so deadlines run until the namespace reopens.
func TestLeaseIsRenewedDuringStepsAfterRecovery(t *testing.T) {
	const ttlSeconds = 3
	h := newRecordingHarness(t, 1)
	h.execute(newEtcdGrant(1, ttlSeconds))
	h.putNumberedKeys(8)
	h.execute(newEtcdTxn(newEtcdDelete("k")))
	h.applyEntry(EncodeExactLossEntry(h.now+1000, false))
	for h.cell.HasIntents() {
		h.now += 1_000_000
		renewed := h.execute(&namespace.Request{Kind: namespace.KindRenewLeases, Leases: []namespace.Lease{{ID: 1}, {ID: 2}}})
		if expected := []namespace.Lease{{ID: 1, TTL: ttlSeconds}, {ID: 2}}; !slices.Equal(renewed.Leases, expected) {
			t.Fatalf("the renewal has the response %+v; expected the leases %v", renewed, expected)
		}
		var row record.Record
		if h.cell.table.Find(h.buildLeaseKey(1), &row); h.cell.getCurrentDeadline(&row.Expiry) < h.now+ttlSeconds*1_000_000 {
			t.Fatalf("after a renewal at %d, the lease has the expiry %+v", h.now, row.Expiry)
		}
		h.execute(&namespace.Request{Kind: namespace.KindPurge})
	}
	// A renewal must not make the revisions from before the recovery readable.
	h.requireStatus(namespace.StatusDiscontinued, newEtcdRange(0))
}

// A read that has started before the deletion, or during it, continues from the snapshot of its first response.
func TestCompactionDuringNamespaceStepsChangesNoEarlierSnapshot(t *testing.T) {
	h := newRecordingHarness(t, 1)
	h.putNumberedKeys(4)
	floor := h.execute(newEtcdTxn(newEtcdPut("a", "", 0))).Revision
	h.now += 60_000_000
	h.execute(newEtcdTxn(newEtcdDelete("k")))
	readRevision := h.cell.GetRevision()
	if !h.execute(&namespace.Request{Kind: namespace.KindCompact, Revision: floor}).HasMore {
		t.Error("the compaction reports no further step")
	}
	h.requireStatus(namespace.StatusCompacted, newEtcdRange(floor-1))
	for h.cell.HasIntents() {
		h.execute(&namespace.Request{Kind: namespace.KindPurge})
	}
	h.execute(&namespace.Request{Kind: namespace.KindPurge})
	scan := &namespace.Request{Kind: namespace.KindScan, Scan: namespace.Scan{Snapshot: namespace.Position{Revision: floor - 1}}}
	h.requireStatus(namespace.StatusCompacted, scan)

	rows := h.readSnapshot(readRevision)
	h.cell = newRecordingHarness(t, 1).cell
	for _, row := range rows {
		h.cell.LoadRecord(&row)
	}
	h.execute(scan)
}
