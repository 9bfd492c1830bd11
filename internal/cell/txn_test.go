package cell

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/record"
	"github.com/muralto/cutline/internal/storage/arena"
)

// txnHarness observes a cell in which each "t/X/" is a key group.
type txnHarness struct {
	t            testing.TB
	cell         *Cell
	requestCount int
	// operation is being applied; versions and result are its effects.
	operation *cutlinev1.Operation
	versions  []string
	result    *cutlinev1.Result
}

func newTxnHarness(t testing.TB) *txnHarness {
	h := &txnHarness{t: t, cell: restoreState(t, &State{})}
	h.declareGroups(1, 2)
	return h
}

func restoreState(t testing.TB, state *State) *Cell {
	restored, err := Restore(state.Encode(), 1, new(arena.Arena))
	if err != nil {
		t.Fatal(err)
	}
	return restored
}

func (h *txnHarness) HandleVersion(version *record.Record) {
	if version.Revision != h.cell.GetRevision() || version.Principal != h.operation.Principal {
		h.t.Fatalf("version %+v at revision %d of principal %d", version, h.cell.GetRevision(), h.operation.Principal)
	}
	h.versions = append(h.versions, fmt.Sprintf("%s=%.8s/%v", version.Key, version.Value, version.Deleted))
}

func (h *txnHarness) HandleOutcome(_ *RequestKey, outcome Outcome) {
	h.result = h.cell.BuildResult(outcome, h.operation, new(ResultBuffer)).Clone()
}

func (h *txnHarness) executeTxn(operation *cutlinev1.Operation) *cutlinev1.Result {
	if h.operation, h.versions = operation, nil; !operation.Type.IsWrite() {
		return h.cell.Read(operation, cutlinev1.PageBytes, new(ResultBuffer)).Clone()
	}
	if err := h.cell.Apply(encodeEntry(1, operation), h); err != nil {
		h.t.Fatal(err)
	}
	return h.result
}

func (h *txnHarness) declareGroups(version uint64, depth int) {
	h.executeTxn(NewKeyGroupsOperation(keyspace.KeyGroups{Version: version, Rules: []keyspace.GroupRule{{Prefix: []byte("t/"), Depth: depth}}}))
}

func (h *txnHarness) buildOperation(operations ...client.Op) *cutlinev1.Operation {
	operation, err := client.Txn{Then: operations}.BuildOperation()
	if err != nil {
		h.t.Fatal(err)
	}
	h.requestCount++
	operation.RequestId, operation.Deadline, operation.Principal = fmt.Appendf(nil, "%016d", h.requestCount), distantDeadline, 7
	return operation
}

func (h *txnHarness) requireCode(expected cutlinev1.ErrorCode, operations ...client.Op) *cutlinev1.Result {
	h.t.Helper()
	result := h.executeTxn(h.buildOperation(operations...))
	if result.Error.GetCode() != expected || (expected != succeeded && len(h.versions) > 0) {
		h.t.Fatalf("the error is %v after the versions %.200q; expected %v", result.Error, h.versions, expected)
	}
	return result
}

func (h *txnHarness) splitCell(key string) (childState *State) {
	split := directory.Split{Key: []byte(key), Child: directory.FirstChildID, Membership: directory.Membership{Voters: []directory.ReplicaID{1}}}
	_, childState, err := h.cell.ApplySplit(EncodeSplitEntry(1, split))
	if err != nil {
		h.t.Fatal(err)
	}
	return childState
}

func newPutOp(key string) client.Op { return client.OpPut(key, []byte("v")) }

func TestTxnCommitsAllOrNothing(t *testing.T) {
	h := newTxnHarness(t)
	h.requireCode(succeeded, newPutOp("t/1/old/a"), newPutOp("t/1/old/b"), newPutOp("t/1/text"))
	writes := []client.Op{newPutOp("t/1/z"), client.OpDeleteRange(client.Prefix("t/1/old/")), client.OpDelete("t/1/absent")}
	h.requireCode(conditionFailed, append(writes, client.OpIncrement("t/1/n", 5, client.WithMax(4)))...)
	h.requireCode(invalid, append(writes, client.OpIncrement("t/1/text", 1))...)
	result := h.requireCode(succeeded, append(writes, client.OpIncrement("t/1/n", 5), client.OpList(client.Prefix("t/1/"), 2))...)
	if expected := []string{"t/1/n=5/false", "t/1/old/a=/true", "t/1/old/b=/true", "t/1/z=v/false"}; !slices.Equal(h.versions, expected) {
		t.Errorf("the versions are %q; expected %q", h.versions, expected)
	}
	response, err := result.DecodeTxn()
	if err != nil {
		t.Fatal(err)
	}
	if results := response.Results; results[1].Count != 2 || results[2].Count != 0 || results[3].Counter != 5 || results[4].Count != 3 ||
		len(results[4].Rows) != 2 || results[4].Rows[0].Revision != result.Revision || string(results[4].Rows[1].Key) != "t/1/text" {
		t.Errorf("the response is %v", response)
	}
}

func TestTxnIsValidatedAgainstDeclaredGroups(t *testing.T) {
	h := newTxnHarness(t)
	h.requireCode(succeeded, newPutOp("alone"), client.OpGet("alone"))
	h.requireCode(invalid, newPutOp("a"), newPutOp("b"))
	h.requireCode(invalid, newPutOp("t/1/a"), newPutOp("t/2/a"))
	h.requireCode(invalid, newPutOp("t/1/a"), newPutOp("t/1"))
	h.requireCode(invalid, client.OpList(client.Prefix("t/"), 0))
	if h.splitCell("t/1/m") != nil {
		t.Fatal("the cell split inside a group")
	}
	h.declareGroups(3, 3)
	h.declareGroups(2, 2)
	h.requireCode(invalid, newPutOp("t/1/a/x"), newPutOp("t/1/z/x"))
	if h.splitCell("t/1/m") == nil {
		t.Fatal("the cell did not split between the groups of version 3")
	}
	// This declaration will be withdrawn. Meanwhile the previous groups keep working.
	h.declareGroups(4, 2)
	h.requireCode(succeeded, newPutOp("t/1/a/x"), newPutOp("t/1/a/y"))
	h.requireCode(invalid, newPutOp("t/1/a/x"), newPutOp("t/1/z/x"))
}

func TestTxnRetryReturnsFirstResult(t *testing.T) {
	h := newTxnHarness(t)
	operations := []*cutlinev1.Operation{
		h.buildOperation(client.OpIncrement("t/2/n", -1, client.WithMin(0))),
		h.buildOperation(newPutOp("t/2/a"), newPutOp("t/3/a")),
	}
	for index := range 100 {
		operations = append(operations, h.buildOperation(client.OpPut("t/2/a", bytes.Repeat([]byte{byte(index)}, index*index*10)), client.OpGet("t/2/a"), client.OpIncrement("t/2/n", 1)))
	}
	var expected []*cutlinev1.Result
	for _, operation := range operations {
		expected = append(expected, h.executeTxn(operation))
	}
	h.declareGroups(2, 0)
	childState, parentState := h.splitCell("t/2/"), h.cell.CaptureState()
	for _, h.cell = range []*Cell{h.cell, restoreState(t, parentState), restoreState(t, childState)} {
		for index, operation := range operations {
			if result := h.executeTxn(operation); !proto.Equal(result, expected[index]) || len(h.versions) > 0 {
				t.Fatalf("retry %d in %v wrote %q and returned %.200v", index, h.cell.keys, h.versions, result)
			}
		}
		if h.cell.GetKeyGroups().Version != 2 {
			t.Errorf("cell %v has the key groups %v", h.cell.keys, h.cell.GetKeyGroups())
		}
	}
	if err := h.cell.Apply(encodeEntry(2*distantDeadline), h); err != nil || h.cell.results.getMemoryBytes() != 0 {
		t.Errorf("the error is %v, and expired results use %d bytes", err, h.cell.results.getMemoryBytes())
	}
}

func TestTxnLimitsRowsAndResponse(t *testing.T) {
	h := newTxnHarness(t)
	for index := range cutlinev1.MaxTxnRows + 1 {
		h.requireCode(succeeded, newPutOp(fmt.Sprintf("t/1/%05d", index)))
	}
	if result := h.requireCode(invalid, client.OpDeleteRange(client.Prefix("t/1/"))); !strings.Contains(result.Error.Message, "10000 rows") {
		t.Errorf("the error is %v", result.Error)
	}
	if h.requireCode(succeeded, client.OpDeleteRange(client.Prefix("t/1/0"))); len(h.versions) != cutlinev1.MaxTxnRows {
		t.Errorf("%d keys were deleted", len(h.versions))
	}
	large := client.OpPut("t/1/large", make([]byte, cutlinev1.MaxValueBytes))
	h.requireCode(invalid, large, client.OpGet("t/1/large"), client.OpGet("t/1/large"))
	h.requireCode(succeeded, large, client.OpGet("t/1/large"))
}

// No value can stall a replica, or be applied in part.
func FuzzApplyTxn(f *testing.F) {
	f.Add(newTxnHarness(f).buildOperation(newPutOp("t/1/b"), client.OpDeleteRange(client.Prefix("t/1/a")), client.OpIncrement("t/1/n", 1), client.OpGet("t/1/b")).Value)
	f.Fuzz(func(t *testing.T, value []byte) {
		h := newTxnHarness(t)
		h.requireCode(succeeded, newPutOp("t/1/a"), newPutOp("t/1/b"))
		operation := h.buildOperation(newPutOp("t/1/a"))
		operation.Value = value
		if result := h.executeTxn(operation); result.Error != nil && len(h.versions) > 0 {
			t.Fatalf("the error is %v after the versions %q", result.Error, h.versions)
		}
	})
}

func BenchmarkApplyTxn(b *testing.B) {
	for _, putCount := range []int{1, 127} {
		b.Run(fmt.Sprint("puts=", putCount), func(b *testing.B) {
			h, operations := newTxnHarness(b), []client.Op{client.OpIncrement("t/1/quota", 1)}
			for index := range putCount {
				operations = append(operations, client.OpPut(fmt.Sprint("t/1/vm/", index), make([]byte, 100)))
			}
			operation := h.buildOperation(operations...)
			var entry []byte
			b.ReportAllocs()
			for now := int64(0); b.Loop(); now += 100 {
				operation.Deadline = now + 1_000_000
				entry = AppendCommand(AppendEntryHeader(entry[:0], now), operation)
				if err := h.cell.Apply(entry, ignoringObserver{}); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

type ignoringObserver struct{}

func (ignoringObserver) HandleVersion(*record.Record)       {}
func (ignoringObserver) HandleOutcome(*RequestKey, Outcome) {}
