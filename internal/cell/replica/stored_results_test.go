package replica

import (
	"slices"
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
)

func TestWaitingWriteDoesNotGetOutcomeOfAnotherWithItsRequestID(t *testing.T) {
	for _, isOverdue := range []bool{false, true} {
		f := newFixture(t)
		f.manager.featureLevel.Store(uint32(directory.FeatureLevelStrictApply))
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

// The retry results of earlier deletes stay until their deadlines, and also block a delete that would free memory.
func TestKnownBugFullCellRefusesDeleteOfExistingKey(t *testing.T) {
	const batchSize, maxBatchCount = 500, 4000
	f := newFixture(t)
	calls := f.submitOperations(f.newWrite(cutlinev1.OperationType_OPERATION_TYPE_PUT, "large", string(make([]byte, 64<<10))))
	f.applyEntries()
	f.checkCodes(succeeded, calls...)
	f.growthError = cutlinev1.Errorf(noSpace, "full")
	for range maxBatchCount {
		if f.replica.checkWrite(f.newWrite(cutlinev1.OperationType_OPERATION_TYPE_DELETE, "large", "")).GetCode() == overloaded {
			return
		}
		operations := make([]*cutlinev1.Operation, batchSize)
		for index := range operations {
			operations[index] = f.newWrite(cutlinev1.OperationType_OPERATION_TYPE_DELETE, "key", "")
		}
		f.submitOperations(operations...)
		f.applyEntries()
	}
	t.Fatal("the delete is never refused, so the bug is fixed")
}
