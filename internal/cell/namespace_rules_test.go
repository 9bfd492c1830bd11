package cell

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/muralto/cutline/internal/cell/namespace"
)

// runWithBothRules also runs test with the commands of a stored log, which must keep their results.
func runWithBothRules(t *testing.T, quotaBytes int64, test func(*testing.T, *namespaceHarness)) {
	for _, hasCorrectedRules := range []bool{false, true} {
		t.Run(fmt.Sprint("corrected=", hasCorrectedRules), func(t *testing.T) {
			h := newNamespaceHarness(t, quotaBytes)
			h.hasCorrectedRules = hasCorrectedRules
			test(t, h)
		})
	}
}

func (h *namespaceHarness) selectStatus(earlier, corrected namespace.Status) namespace.Status {
	if h.hasCorrectedRules {
		return corrected
	}
	return earlier
}

func (h *namespaceHarness) putNumberedKeys(keyCount int) {
	var puts []*pb.RequestOp
	for index := range keyCount {
		puts = append(puts, newEtcdPut(fmt.Sprint("k", index), "", 0))
	}
	h.execute(newEtcdTxn(puts...))
}

func TestNamespacePutKeepsNothingOfKeyThatItsTxnHasDeleted(t *testing.T) {
	runWithBothRules(t, 1<<20, func(_ *testing.T, h *namespaceHarness) {
		h.execute(newEtcdTxn(newEtcdPut("m", "value", 0)))
		for _, request := range []*pb.PutRequest{{Key: []byte("m"), IgnoreValue: true}, {Key: []byte("m"), IgnoreLease: true}} {
			put := &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: request}}
			h.execute(newEtcdTxn(newEtcdDelete("n"), put))
			h.requireStatus(h.selectStatus(namespace.StatusOK, namespace.StatusKeyNotFound), newEtcdTxn(newEtcdDelete("a"), newEtcdDelete("n"), put))
		}
	})
}

func TestNamespaceQuotaAcceptsTxnThatShrinksIt(t *testing.T) {
	runWithBothRules(t, 100<<10, func(_ *testing.T, h *namespaceHarness) {
		value := strings.Repeat("v", 45<<10)
		h.execute(newEtcdTxn(newEtcdPut("a", value, 0), newEtcdPut("queue", value, 0)))
		// A key counts once, however many operations remove its value.
		deletion := newEtcdDelete("queue")
		h.requireStatus(namespace.StatusNoSpace, newEtcdTxn(deletion, deletion, newEtcdPut("b", value+value, 0)))
		h.requireStatus(namespace.StatusNoSpace, newEtcdTxn(deletion, newEtcdPut("queue", value+value, 0)))
		h.requireStatus(h.selectStatus(namespace.StatusNoSpace, namespace.StatusOK), newEtcdTxn(deletion, newEtcdPut("b", value, 0)))
	})
}

func TestNamespaceEndsComparisonsAtTheirLimit(t *testing.T) {
	runWithBothRules(t, 1<<30, func(_ *testing.T, h *namespaceHarness) {
		h.putNumberedKeys(1000)
		comparison := &pb.Compare{Key: []byte("k"), RangeEnd: []byte{0}, Result: pb.Compare_LESS, Target: pb.Compare_VERSION}
		comparison.TargetUnion = &pb.Compare_Version{Version: 2}
		write, read := newEtcdTxn(newEtcdPut("a", "", 0)), newEtcdRange(0)
		write.Txn.Compare = slices.Repeat([]*pb.Compare{comparison}, 100)
		h.execute(write)
		write.Txn.Compare = append(write.Txn.Compare, comparison)
		read.Txn.Compare = write.Txn.Compare
		h.requireStatus(h.selectStatus(namespace.StatusOK, namespace.StatusTooLarge), write)
		h.requireStatus(namespace.StatusTooLarge, read)
		// Deleted keys do not count.
		h.execute(newEtcdTxn(newEtcdDelete("k")))
		h.execute(write)
	})
}

func TestNamespaceResultOfManyRangesRepeatsNoStoredKey(t *testing.T) {
	runWithBothRules(t, 1<<20, func(t *testing.T, h *namespaceHarness) {
		h.execute(newEtcdTxn(newEtcdPut(strings.Repeat("k", namespace.MaxKeyBytes), "", 0)))
		h.execute(newEtcdTxn(append(slices.Repeat(newEtcdRange(0).Txn.Success, 100), newEtcdPut("a", "", 0))...))
		if resultBytes := len(h.result.Row.Value); (resultBytes < 16<<10) != h.hasCorrectedRules {
			t.Errorf("the result has %d bytes", resultBytes)
		}
	})
}

func TestRepeatedNamespaceLoadUpdatesLeases(t *testing.T) {
	runWithBothRules(t, 1<<20, func(t *testing.T, h *namespaceHarness) {
		early, late := h.now+time.Minute.Microseconds(), h.now+time.Hour.Microseconds()
		for _, deadlines := range [][3]int64{{early, late, late}, {late, early, 0}} {
			load := &namespace.Request{Kind: namespace.KindLoad}
			for index, deadline := range deadlines {
				load.Leases = append(load.Leases, namespace.Lease{ID: int64(index + 1), TTL: 3600, Deadline: deadline})
			}
			load.Leases = slices.Repeat(load.Leases, 2)
			h.execute(load)
		}
		h.execute(&namespace.Request{Kind: namespace.KindFinishLoad})
		expected := []int64{early, late, late}
		if h.hasCorrectedRules {
			expected = []int64{late, late}
		}
		var deadlines []int64
		for _, lease := range h.execute(&namespace.Request{Kind: namespace.KindListLeases}).Leases {
			deadlines = append(deadlines, lease.Deadline)
		}
		if !slices.Equal(deadlines, expected) {
			t.Errorf("the deadlines are %v; expected %v", deadlines, expected)
		}
	})
}

func TestNamespaceKeepsEventsOfSlowWriteAfterItsLastStep(t *testing.T) {
	for _, keyCount := range []int{12, 100} {
		runWithBothRules(t, 1<<30, func(t *testing.T, h *namespaceHarness) {
			h.putNumberedKeys(keyCount)
			h.target.StepKeyCount = keyCount / 2
			deletedAt := h.execute(newEtcdTxn(newEtcdDelete("k"))).Revision + 1
			h.now += time.Minute.Microseconds()
			for h.describe().IsPending {
				h.execute(&namespace.Request{Kind: namespace.KindPurge})
			}
			h.execute(&namespace.Request{Kind: namespace.KindCompact, Revision: h.execute(newEtcdTxn(newEtcdPut("a", "", 0))).Revision})
			h.requireStatus(h.selectStatus(namespace.StatusCompacted, namespace.StatusOK), newEventRead(deletedAt))
			if h.cell.IsNamespaceStepDue(&h.target) {
				t.Error("a step is due, although it would free nothing")
			}
			h.now += time.Minute.Microseconds()
			h.execute(&namespace.Request{Kind: namespace.KindPurge})
			h.requireStatus(namespace.StatusCompacted, newEventRead(deletedAt))
		})
	}
}

func TestNamespaceFreesCurrentRevisionOnlyAboveQuota(t *testing.T) {
	runWithBothRules(t, 1<<30, func(t *testing.T, h *namespaceHarness) {
		for index := range 50 {
			h.execute(newEtcdTxn(newEtcdPut(fmt.Sprint("k", index), strings.Repeat("v", 200<<10), 0)))
		}
		h.now += time.Minute.Microseconds()
		h.target.StepKeyCount = 45
		deletedAt := h.execute(newEtcdTxn(newEtcdDelete("k"))).Revision + 1
		purgeAfter := func(delay time.Duration) {
			h.now += delay.Microseconds()
			for hasMore := true; hasMore; {
				hasMore = h.execute(&namespace.Request{Kind: namespace.KindPurge}).HasMore
			}
		}
		purgeAfter(time.Minute)
		h.target.QuotaBytes = 1 << 20
		purgeAfter(0)
		h.execute(newEventRead(deletedAt))
		h.target.QuotaBytes = 1 << 30
		purgeAfter(time.Minute)
		h.execute(newEventRead(deletedAt))
		h.target.QuotaBytes = 1 << 20
		purgeAfter(0)
		if historyBytes := h.describe().HistoryBytes; (historyBytes <= 4<<20) != h.hasCorrectedRules {
			t.Errorf("the history has %d bytes", historyBytes)
		}
		h.requireStatus(h.selectStatus(namespace.StatusOK, namespace.StatusCompacted), newEventRead(deletedAt))
		h.requireKeys(deletedAt, "")
		h.execute(newEtcdTxn(newEtcdPut("k0", "new", 0)))
		h.requireKeys(0, fmt.Sprint("k0=new@", deletedAt+1))
		h.execute(newEventRead(deletedAt + 1))
	})
}

func TestHistoryOfNamespaceCountsAgainstNoPrefixQuota(t *testing.T) {
	h := newNamespaceHarness(t, 1<<30)
	value := strings.Repeat("v", 1000)
	h.execute(newEtcdTxn(newEtcdPut("a", value, 0)))
	initialBytes := h.cell.GetRecordBytes()
	for index := range 100 {
		h.execute(newEtcdTxn(newEtcdPut("a", value, 0), newEtcdPut(fmt.Sprint("k", index), value, 0)))
	}
	h.execute(newEtcdTxn(newEtcdDelete("k")))
	requireSize := func() {
		t.Helper()
		// The counters of the remaining rows have grown.
		if actual := h.cell.GetRecordBytes(); actual < initialBytes || actual > initialBytes+128 {
			t.Errorf("the cell counts %d bytes; expected about %d", actual, initialBytes)
		}
	}
	requireSize()
	h.now += time.Minute.Microseconds()
	h.execute(&namespace.Request{Kind: namespace.KindCompact, Revision: h.execute(newEtcdTxn(newEtcdPut("a", value, 0))).Revision})
	requireSize()
	for put, expected := range map[*pb.RequestOp]bool{
		newEtcdPut("a", value, 0): true, newEtcdPut("a", value+"v", 0): false, newEtcdPut("a", value, 1): false, newEtcdPut("k0", "", 0): false,
	} {
		if h.cell.OnlyReplacesNamespaceValues(newEtcdTxn(put).BuildOperation(&h.target)) != expected {
			t.Errorf("OnlyReplacesNamespaceValues of %.40v is not %v", put, expected)
		}
	}
}

func TestNamespaceReturnsNoDiscardedValue(t *testing.T) {
	const keyCount, valueBytes = 10, 5000
	runWithBothRules(t, 1<<30, func(t *testing.T, h *namespaceHarness) {
		for index := range keyCount {
			h.execute(newEtcdTxn(newEtcdPut(fmt.Sprint("k", index), strings.Repeat("v", valueBytes), 0)))
		}
		h.target.StepKeyCount, h.target.DiscardsValues = 5, true
		deletion := h.execute(newEtcdTxn(newEtcdDelete("k")))
		comparison := newEtcdTxn()
		comparison.Txn.Compare = []*pb.Compare{{Key: []byte("k0"), Target: pb.Compare_VALUE}}
		for _, read := range []*namespace.Request{newEtcdRange(0), comparison} {
			h.requireStatus(h.selectStatus(namespace.StatusOK, namespace.StatusPending), read)
		}
		for h.describe().IsPending {
			h.execute(&namespace.Request{Kind: namespace.KindPurge})
		}
		if historyBytes := h.describe().HistoryBytes; (historyBytes < valueBytes*keyCount/2) != h.hasCorrectedRules {
			t.Errorf("the history has %d bytes", historyBytes)
		}
		count := &namespace.Request{Kind: namespace.KindScan, Scan: *deletion.Results[0].Page.Remainder}
		if actual := h.execute(count).Results[0].Page.KeyCount; actual != keyCount {
			t.Errorf("the deletion counts %d keys", actual)
		}
		count.Scan.RowLimit, count.Scan.WithValues = keyCount, true
		for _, read := range []*namespace.Request{count, newEtcdRange(deletion.Revision), newEventRead(deletion.Revision)} {
			h.requireStatus(h.selectStatus(namespace.StatusOK, namespace.StatusCompacted), read)
		}
		eventRead := newEventRead(deletion.Revision + 1)
		eventRead.Scan.WithValues = true
		events := h.execute(eventRead).DecodeEvents()
		if len(events) != keyCount || (events[0].PrevKv == nil) != h.hasCorrectedRules {
			t.Errorf("the deletion has the events %.200v", events)
		}
	})
}
