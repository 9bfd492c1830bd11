package replica

import (
	"slices"
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

func TestWaitingWriteDoesNotGetOutcomeOfAnotherWithItsRequestID(t *testing.T) {
	for _, isOverdue := range []bool{false, true} {
		f := newFixture(t)
		put := f.newPut("key", "value")
		deletion := put.CloneVT()
		deletion.Type = cutlinev1.OperationType_OPERATION_TYPE_DELETE
		f.submitOperations(put)
		if isOverdue {
			f.advanceTime(proposalTimeout)
		}
		calls := f.submitOperations(deletion)
		f.applyEntries()
		f.checkCodes(cutlinev1.ErrorCode_ERROR_CODE_INVALID, calls...)
	}
}

func TestFullCellRefusesAdvancesOfPrincipals(t *testing.T) {
	f := newFixture(t)
	f.growthError = cutlinev1.Errorf(noSpace, "full")
	for principal, expected := range map[uint32]cutlinev1.ErrorCode{0: succeeded, 2: noSpace} {
		advance := f.newWrite(cutlinev1.OperationType_OPERATION_TYPE_ADVANCE, "key", "")
		advance.Principal = principal
		if err := f.replica.checkWrite(advance); err.GetCode() != expected {
			t.Errorf("the advance of principal %d got %v; expected %v", principal, err, expected)
		}
	}
}

func TestFullCellBoundsResultsOfDeletes(t *testing.T) {
	f := newFixture(t)
	f.growthError = cutlinev1.Errorf(noSpace, "full")
	deleteAbsentKeys := func() (isRefused bool) {
		operations := make([]*cutlinev1.Operation, 500)
		for index := range operations {
			operations[index] = f.newWrite(cutlinev1.OperationType_OPERATION_TYPE_DELETE, "key", "")
		}
		calls := f.submitOperations(operations...)
		f.applyEntries()
		return slices.ContainsFunc(calls, func(finished *call) bool { return finished.result.Error.GetCode() == overloaded })
	}
	for !deleteAbsentKeys() {
		if memoryBytes := f.replica.cell.GetMemoryBytes(); memoryBytes > 2*maxFullCellResultBytes {
			t.Fatalf("the cell takes %d bytes, and still accepts deletes", memoryBytes)
		}
	}
	f.advanceTime(cutlinev1.MaxTimeout)
	f.applyEntries()
	if deleteAbsentKeys() {
		t.Fatal("deletes are refused after the results have expired")
	}
}

func (f *fixture) requireWriteCode(expected cutlinev1.ErrorCode, operation *cutlinev1.Operation) {
	f.t.Helper()
	calls := f.submitOperations(operation)
	f.applyEntries()
	f.checkCodes(expected, calls...)
}

// newFullFixture returns a cell with keys that lacks space, and holds more than maxFullCellResultBytes of results.
func newFullFixture(t *testing.T, keys ...string) *fixture {
	f := newFixture(t)
	for _, key := range keys {
		f.requireWriteCode(succeeded, f.newPut(key, "value"))
	}
	f.growthError = cutlinev1.Errorf(noSpace, "full")
	for f.replica.cell.GetMemoryBytes()-f.replica.cell.GetTableBytes() <= maxFullCellResultBytes {
		operations := make([]*cutlinev1.Operation, 500)
		for index := range operations {
			operations[index] = f.newDelete("key")
		}
		f.submitOperations(operations...)
		f.applyEntries()
	}
	return f
}

func TestFullCellAdmitsOneDeleteForEachRow(t *testing.T) {
	f := newFullFixture(t, "key1", "key2", "key3/1", "key3/2")
	deletion := f.newDelete("key1")
	calls := f.submitOperations(deletion, f.newDelete("key1"))
	f.applyEntries()
	f.checkCodes(succeeded, calls[0])
	f.checkCodes(overloaded, calls[1])
	f.requireWriteCode(succeeded, deletion)
	f.requireWriteCode(overloaded, f.newDelete("key"))

	mismatch := f.newDelete("key2")
	mismatch.IfRevision = new(int64(1))
	f.requireWriteCode(overloaded, mismatch)
	f.requireWriteCode(succeeded, f.newDelete("key2"))

	for _, expected := range []cutlinev1.ErrorCode{succeeded, overloaded} {
		rangeDeletion := f.newWrite(cutlinev1.OperationType_OPERATION_TYPE_DELETE_RANGE, "key3/", "")
		rangeDeletion.End = []byte("key30")
		f.requireWriteCode(expected, rangeDeletion)
	}
}

func TestFullCellAdmitsDeleteAgainIfRowHasRemained(t *testing.T) {
	f := newFullFixture(t, "key1")
	if err := f.replica.checkWrite(f.newDelete("key1")); err != nil {
		t.Fatal(err)
	}
	f.advanceTime(proposalTimeout)
	f.requireWriteCode(succeeded, f.newDelete("key1"))
}

// Only a plain delete is checked for a row that it frees.
func TestKnownBugFullCellRefusesTxnThatDeletesExistingKey(t *testing.T) {
	f := newFullFixture(t, "key1")
	deletion := &cutlinev1.TxnOperation{Kind: &cutlinev1.TxnOperation_Delete{Delete: &cutlinev1.TxnDelete{Key: []byte("key1")}}}
	txn, err := (&cutlinev1.TxnRequest{Success: []*cutlinev1.TxnOperation{deletion}}).BuildOperation()
	if err != nil {
		t.Fatal(err)
	}
	f.requireWriteCode(overloaded, f.newWrite(txn.Type, string(txn.Key), string(txn.Value)))
}
