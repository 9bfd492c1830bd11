package cell

import (
	"slices"
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/lease"
	"github.com/muralto/cutline/internal/model/record"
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
	h.applyOperation(&cutlinev1.Operation{Type: put, Key: []byte(keys[3])})
	h.applyOperation(&cutlinev1.Operation{
		Type: cutlinev1.OperationType_OPERATION_TYPE_WRITE_ROWS, Key: []byte(keys[2]), Value: cutlinev1.AppendBatchRow(nil, []byte(keys[2]), nil, 0),
	})
	requireListedKeys("", keys[2:4])
	if count := h.cell.CountLeases(); count != 2 {
		t.Fatalf("%d leases remain; expected 2", count)
	}
}

// versionClassifier records the result of IsLeaseVersion for each version.
type versionClassifier struct{ isLease []bool }

func (c *versionClassifier) HandleVersion(version *record.Record) {
	c.isLease = append(c.isLease, IsLeaseVersion(version))
}

func (*versionClassifier) HandleOutcome(*RequestKey, Outcome) {}

func TestTombstoneOfRowDiffersFromThatOfLease(t *testing.T) {
	h, key := newExpiryHarness(t), string(lease.BuildKey(1))
	arguments := string((&lease.Arguments{ID: 1, TTL: second}).Encode())
	var classifier versionClassifier
	for index, operation := range []*cutlinev1.Operation{
		newWrite(put, 1, key, ""), newWrite(cutlinev1.OperationType_OPERATION_TYPE_DELETE, 2, key, ""),
		newWrite(cutlinev1.OperationGrantLease, 3, key, arguments), newWrite(cutlinev1.OperationEndLease, 4, key, arguments),
	} {
		encodedCommand := AppendCommand(nil, operation)
		if index > 0 { // The put is one of v0.1.
			EnableCheckedRules(encodedCommand)
		}
		if err := h.cell.Apply(append(encodeEntry(h.now), encodedCommand...), &classifier); err != nil {
			t.Fatal(err)
		}
	}
	if expected := []bool{false, false, true, true}; !slices.Equal(classifier.isLease, expected) {
		t.Fatalf("IsLeaseVersion returned %v; expected %v", classifier.isLease, expected)
	}
}

func TestReservedKeyOfEarlierReleaseIsWritable(t *testing.T) {
	h := newExpiryHarness(t)
	rowKey, leaseKey := string(lease.BuildKey(1)), string(lease.BuildKey(2))
	h.applyOperation(&cutlinev1.Operation{Type: put, Key: []byte(rowKey)})
	h.applyLeaseCommand(cutlinev1.OperationGrantLease, lease.Arguments{ID: 2, TTL: 100 * second})
	requestNumber := 100
	requireResult := func(operationType cutlinev1.OperationType, key string, value []byte, isStored bool) {
		t.Helper()
		requestNumber++
		h.operation = newWrite(operationType, requestNumber, key, string(value))
		h.operation.AfterRevision = 1
		encodedCommand := AppendCommand(nil, h.operation)
		EnableCheckedRules(encodedCommand)
		if err := h.cell.Apply(append(encodeEntry(h.now), encodedCommand...), h); err != nil {
			t.Fatal(err)
		}
		isRefused := h.result.Error.GetCode() == cutlinev1.ErrorCode_ERROR_CODE_INVALID
		if isStored && h.result.Error != nil || !isStored && !isRefused {
			t.Fatalf("%v of %q has the error %v; expected isStored %t", operationType, key, h.result.Error, isStored)
		}
	}
	for _, key := range []string{rowKey, leaseKey, string(lease.BuildKey(3))} {
		txn, _ := (&cutlinev1.PutRequest{Key: []byte(key), Value: []byte("1")}).BuildTxn().BuildOperation()
		requireResult(put, key, nil, key == rowKey)
		requireResult(txn.Type, key, txn.Value, key == rowKey)
		requireResult(cutlinev1.OperationType_OPERATION_TYPE_INCREMENT, key, nil, key == rowKey)
		for _, sourceRevision := range []int64{0, 1} {
			batch := cutlinev1.AppendBatchRow(cutlinev1.AppendBatchRow(nil, []byte("a"), nil, 0), []byte(key), nil, sourceRevision)
			requireResult(cutlinev1.OperationType_OPERATION_TYPE_WRITE_ROWS, "a", batch, key == rowKey || key != leaseKey && sourceRevision != 0)
		}
	}
	if ttl := h.cell.GetLeaseTTL([]byte(leaseKey)); ttl != 100*second {
		t.Fatalf("the lease has the TTL %d; expected %d", ttl, 100*second)
	}
}
