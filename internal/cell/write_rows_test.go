package cell

import (
	"fmt"
	"runtime/debug"
	"slices"
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/record"
)

// rowObserver describes the effects of one write of rows.
type rowObserver struct {
	versions []string
	outcome  Outcome
}

func (o *rowObserver) HandleVersion(version *record.Record) {
	o.versions = append(o.versions, fmt.Sprintf("%s at %d, created %d, version %d, source %d",
		version.Key, version.Revision, version.CreateRevision, version.Version, version.SourceRevision))
}

func (o *rowObserver) HandleOutcome(_ *RequestKey, outcome Outcome) { o.outcome = outcome }

func newRowWrite(requestNumber int, sourceRevision int64, keys ...string) *cutlinev1.Operation {
	operation := newWrite(cutlinev1.OperationType_OPERATION_TYPE_WRITE_ROWS, requestNumber, keys[0], "")
	for _, key := range keys {
		operation.Value = cutlinev1.AppendBatchRow(operation.Value, []byte(key), []byte("restored"), sourceRevision)
	}
	operation.AfterRevision = sourceRevision
	return operation
}

func (h *harness) checkRowWrite(operation *cutlinev1.Operation, expectedResult string, expectedVersions ...string) {
	h.t.Helper()
	var observer rowObserver
	if err := h.cell.Apply(encodeEntry(0, operation), &observer); err != nil {
		h.t.Fatal(err)
	}
	result := observer.outcome.BuildResult(operation, new(ResultBuffer))
	actual := fmt.Sprintf("revision %d, stored %d, next %q%s", result.Revision, result.Counter, result.NextKey, result.Error.GetMessage())
	if actual != expectedResult || !slices.Equal(observer.versions, expectedVersions) {
		h.t.Fatalf("result is %s with versions %q; expected %s with %q", actual, observer.versions, expectedResult, expectedVersions)
	}
}

func TestRowWriteStoresOwnedRowsOnce(t *testing.T) {
	subject := newHarness(t, keyspace.Range{Start: []byte("b"), End: []byte("d")})
	subject.applyEntry(10, newWrite(put, 1, "c", "old"))
	write := newRowWrite(2, 50, "b", "c", "d", "e")
	const firstResult = `revision 51, stored 2, next "d"`
	subject.checkRowWrite(write, firstResult, "b at 51, created 51, version 1, source 50", "c at 51, created 10, version 2, source 50")
	subject.checkRowWrite(newRowWrite(3, 0, "a", "b"), `revision 0, stored 0, next ""the cell does not own key "a"`)

	// After a split and a restart, a retry still ends where the first attempt did.
	subject.cell.keys.End = []byte("c")
	subject.restartCell(2)
	subject.checkRowWrite(write, firstResult)
}

func TestRowWriteKeepsExistingKeys(t *testing.T) {
	subject := newHarness(t, keyspace.Range{})
	subject.applyEntry(10, newWrite(put, 1, "b", "old"))
	write := newRowWrite(2, 0, "a", "b", "c")
	write.IfRevision = new(int64)
	subject.checkRowWrite(write, `revision 11, stored 2, next ""`, "a at 11, created 11, version 1, source 0", "c at 11, created 11, version 1, source 0")
}

func TestSourceRevisionLastsUntilNextWrite(t *testing.T) {
	subject := newHarness(t, keyspace.Range{})
	readRow := func() *cutlinev1.Row {
		return subject.cell.Read(&cutlinev1.Operation{Type: get, Key: []byte("a")}, 1, new(ResultBuffer)).Row
	}
	subject.checkRowWrite(newRowWrite(1, 7, "a"), `revision 8, stored 1, next ""`, "a at 8, created 8, version 1, source 7")
	if row := readRow(); row.SourceRevision != 7 || string(row.Value) != "restored" {
		t.Fatalf("row is %v; expected the restored value with source revision 7", row)
	}
	subject.applyEntry(10, newWrite(put, 2, "a", "replaced"))
	if row := readRow(); row.SourceRevision != 0 || string(row.Value) != "replaced" {
		t.Fatalf("row is %v; expected the new value without a source revision", row)
	}
}

// The heap of a node grows by what it allocates in small objects in 10 s, and each new page costs a fault.
func TestShuffledRowsCauseNoGarbage(t *testing.T) {
	const batchCount, batchRowCount = 20, 1000
	var entries [][]byte
	for batchIndex := range batchCount {
		var keys []string
		for index := range batchRowCount {
			keys = append(keys, fmt.Sprintf("%04d/%d", index, batchIndex))
		}
		entries = append(entries, encodeEntry(0, newRowWrite(batchIndex, 0, keys...)))
	}
	subject := newHarness(t, keyspace.Range{}).cell
	allocationCount := testing.AllocsPerRun(batchCount-1, func() {
		if err := subject.Apply(entries[0], discardingObserver{}); err != nil {
			t.Fatal(err)
		}
		entries = entries[1:]
	})
	info, hasInfo := debug.ReadBuildInfo()
	if hasInfo && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		t.Skip("with -race, sync.Pool.Put drops a quarter of its items, so the allocation count is random")
	}
	if allocationCount > 10 {
		t.Fatalf("a batch of %d rows causes %v allocations; expected at most 10", batchRowCount, allocationCount)
	}
}

// BenchmarkRowWrites measures the apply of one row, in batches of 700. It needs about 2M iterations.
func BenchmarkRowWrites(b *testing.B) {
	const batchRows = 700
	for name, getKey := range map[string]func(index uint64) uint64{
		"ascending":   func(index uint64) uint64 { return index },
		"interleaved": func(index uint64) uint64 { return index/batchRows%4<<40 | index },
		"shuffled":    func(index uint64) uint64 { return index * 0x9e3779b97f4a7c15 >> 16 },
	} {
		b.Run(name, func(b *testing.B) {
			subject, value := newHarness(b, keyspace.Range{}).cell, make([]byte, 160)
			for start := 0; start < b.N; start += batchRows {
				b.StopTimer()
				keys := make([]string, batchRows)
				for index := range keys {
					keys[index] = fmt.Sprintf("vm/%012x", getKey(uint64(start+index)))
				}
				slices.Sort(keys)
				write := newWrite(cutlinev1.OperationType_OPERATION_TYPE_WRITE_ROWS, start, keys[0], "")
				for _, key := range keys {
					write.Value = cutlinev1.AppendBatchRow(write.Value, []byte(key), value, 0)
				}
				entry := encodeEntry(0, write)
				b.StartTimer()
				if err := subject.Apply(entry, discardingObserver{}); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

// BenchmarkRangeDeletion measures the apply of one deleted row, by the order in which the rows were written. It needs
// about 1M iterations.
func BenchmarkRangeDeletion(b *testing.B) {
	for name, multiplier := range map[string]uint64{"ascending": 1 << 16, "shuffled": 0x9e3779b97f4a7c15} {
		b.Run(name, func(b *testing.B) {
			subject := newHarness(b, keyspace.Range{}).cell
			row := record.Record{Value: make([]byte, 67), Revision: 1, Version: 1}
			for index := range uint64(b.N) {
				row.Key = fmt.Appendf(row.Key[:0], "vm/%012x", index*multiplier>>16)
				subject.LoadRecord(&row)
			}
			b.ResetTimer()
			for start := 0; start < b.N; start += deletionBatchSize {
				write := newWrite(cutlinev1.OperationType_OPERATION_TYPE_DELETE_RANGE, start, "vm/", "")
				if err := subject.Apply(encodeEntry(0, write), discardingObserver{}); err != nil {
					b.Fatal(err)
				}
			}
			if rowCount := subject.countRows(keyspace.Range{}); rowCount != 0 {
				b.Fatalf("%d rows remain", rowCount)
			}
		})
	}
}
