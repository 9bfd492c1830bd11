package cell

import (
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/keyspace"
)

func TestListCausesNoGarbage(t *testing.T) {
	subject := newHarness(t, keyspace.Range{})
	subject.applyEntry(10, newWrite(put, 1, "a", "1"), newWrite(put, 2, "b", "2"), newWrite(put, 3, "c", "3"))
	list := &cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_LIST, Key: []byte("a"), Limit: 2}
	var buffer ResultBuffer
	allocationCount := testing.AllocsPerRun(100, func() {
		if result := subject.cell.Read(list, 1<<20, &buffer); len(result.Rows) != 2 || string(result.NextKey) != "c" {
			t.Fatalf("the result is %v, expected 2 rows and the next key c", result)
		}
	})
	if allocationCount != 0 {
		t.Errorf("a list causes %v allocations, expected 0", allocationCount)
	}
}
