package cell

import (
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/lease"
)

// These tests apply a delayed copy of a command after its client has received a refusal (I9).

func TestLateCopyWithStaleLeaseCheckRunsNeitherBranch(t *testing.T) {
	h := newExpiryHarness(t)
	const id = 7
	txn := (&cutlinev1.PutRequest{Key: []byte("t/0/lock"), Lease: id, IfRevision: new(int64)}).BuildTxn()
	txn.Failure = (&cutlinev1.PutRequest{Key: []byte("t/0/conflict")}).BuildTxn().Success
	txn.LeaseChecks = []*cutlinev1.LeaseCheck{{Lease: id, LiveRevision: 1}}
	encoded, _ := txn.MarshalVT()
	operation := &cutlinev1.Operation{
		Type: cutlinev1.OperationType_OPERATION_TYPE_TXN, Key: []byte("t/0/lock"), Value: encoded,
	}
	h.applyLeaseCommand(cutlinev1.OperationReleaseKeys, lease.Arguments{ID: id, EndRevision: 2})
	if result := h.applyOperation(operation); result.Error.GetReason() != cutlinev1.ErrorReason_ERROR_REASON_STALE_LEASE_CHECK {
		t.Fatalf("the first copy has the result %v; expected a stale check", result)
	}
	h.applyOperation(&cutlinev1.Operation{Type: put, Key: []byte("t/0/lock")})
	if result := h.applyOperation(operation); result.Error.GetReason() != cutlinev1.ErrorReason_ERROR_REASON_STALE_LEASE_CHECK {
		t.Fatalf("the late copy has the result %v; expected a stale check", result)
	}
}

func TestLateCopyOfRefusedRevocationEndsNoLaterLease(t *testing.T) {
	h := newExpiryHarness(t)
	arguments := lease.Arguments{ID: 7, TTL: 60 * second}
	if result := h.applyLeaseCommand(cutlinev1.OperationEndLease, arguments); !result.Error.IsLeaseNotFound() {
		t.Fatalf("the first copy has the result %v; expected an absent lease", result)
	}
	revocation := h.operation
	h.restartCell()
	h.applyLeaseCommand(cutlinev1.OperationGrantLease, arguments)
	if result := h.applyOperation(revocation); !result.Error.IsLeaseNotFound() {
		t.Errorf("the late copy has the result %v; expected that of the first", result)
	}
	h.checkDeletions()
}
