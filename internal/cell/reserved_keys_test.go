package cell

import (
	"slices"
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/lease"
)

func TestRangesIncludeReservedKeysOfEarlierRelease(t *testing.T) {
	h := newExpiryHarness(t)
	keys := []string{"a", lease.KeyPrefix + "0", lease.KeyPrefix + "01", lease.KeyPrefix + "zone-a", "~other"}
	for _, key := range keys {
		h.applyOperation(&cutlinev1.Operation{Type: put, Key: []byte(key)})
	}
	for _, id := range []int64{1, 1 << 60} {
		h.applyLeaseCommand(cutlinev1.OperationGrantLease, lease.Arguments{ID: id, TTL: 100 * second})
	}
	requireListedKeys := func(end string, expected []string) {
		t.Helper()
		var actual []string
		for _, row := range h.cell.Read(&cutlinev1.Operation{Type: list, End: []byte(end)}, cutlinev1.PageBytes, new(ResultBuffer)).Rows {
			actual = append(actual, string(row.Key))
		}
		if !slices.Equal(actual, expected) {
			t.Fatalf("the keys below %q are %q; expected %q", end, actual, expected)
		}
	}
	requireListedKeys("", keys)
	requireListedKeys(keys[3], keys[:3])

	// A released entry keeps its result.
	h.applyOperation(&cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_DELETE_RANGE})
	requireListedKeys("", keys[2:4])
	h.operation = newWrite(cutlinev1.OperationType_OPERATION_TYPE_DELETE_RANGE, 100, "", "")
	encodedCommand := AppendCommand(nil, h.operation)
	EnableFingerprint(encodedCommand)
	if err := h.cell.Apply(append(encodeEntry(h.now), encodedCommand...), h); err != nil {
		t.Fatal(err)
	}
	requireListedKeys("", nil)
	if count := h.cell.CountLeases(); count != 2 {
		t.Fatalf("%d leases remain; expected 2", count)
	}
}
