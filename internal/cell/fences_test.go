package cell

import (
	"fmt"
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/model/lease"
)

const (
	holderID, successorID = 7, 8
	// pastTakeoverTimeout lets a holder cancel a takeover.
	pastTakeoverTimeout = 3 * second
)

// attachKey puts key with the lease with id, after a keyed check at the current revision.
func (h *expiryHarness) attachKey(key string, id int64) *cutlinev1.Result {
	txn := (&cutlinev1.PutRequest{Key: []byte(key), Lease: id}).BuildTxn()
	txn.LeaseChecks = []*cutlinev1.LeaseCheck{{Lease: id, LiveRevision: h.cell.revision + 1, IsKeyed: true}}
	encoded, _ := txn.MarshalVT()
	return h.applyOperation(&cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_TXN, Key: []byte(key), Value: encoded})
}

func (h *expiryHarness) applyFenceStep(action lease.Action, key string, revision int64) *cutlinev1.Result {
	arguments := lease.Arguments{ID: holderID, Action: action, LockRevision: revision}
	return h.applyOperation(&cutlinev1.Operation{Type: cutlinev1.OperationReleaseKeys, Key: []byte(key), Value: arguments.Encode()})
}

func (h *expiryHarness) checkVerdict(key string, tokenRevision int64, expected lease.Verdict) {
	h.t.Helper()
	if result := h.applyFenceStep(lease.ActionOpenFence, key, tokenRevision); result.Error != nil || result.Counter != expected {
		h.t.Fatalf("the token of %q at %d has the result %v, expected the verdict %d", key, tokenRevision, result, expected)
	}
}

// rejectTakeover returns the revision at which the cell rejects a put of key by the successor.
func (h *expiryHarness) rejectTakeover(key string) int64 {
	h.t.Helper()
	failure := h.attachKey(key, successorID).Error
	if failure.GetReason() != cutlinev1.ErrorReason_ERROR_REASON_OPEN_FENCE || failure.Lease != holderID {
		h.t.Fatalf("the takeover of %q has the error %v, expected an open fence of lease %d", key, failure, holderID)
	}
	return failure.Revision
}

// Each step meets a lock that the cell has not yet converted.
func TestLocksOfMigratingCellKeepTheirFences(t *testing.T) {
	const lockCount = 2000
	h := newExpiryHarness(t)
	acquireLegacyLock := func(key string, id int64) int64 {
		txn := (&cutlinev1.PutRequest{Key: []byte(key), Lease: id, IfRevision: new(int64(0))}).BuildTxn()
		txn.LeaseChecks = []*cutlinev1.LeaseCheck{
			{Lease: id, LiveRevision: h.cell.revision + 1, IsLock: true, TracksAllKeys: true, AcceptsAnyCondition: true},
		}
		encoded, _ := txn.MarshalVT()
		return h.applyOperation(&cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_TXN, Key: []byte(key), Value: encoded}).Revision
	}
	for index := range int64(lockCount) {
		acquireLegacyLock(fmt.Sprint("a/", index), 100+index)
	}
	tokens := map[string]int64{}
	tokens["verified"] = acquireLegacyLock("verified", holderID)
	for index, key := range []string{"updated", "deleted", "taken", "ended"} {
		tokens[key] = acquireLegacyLock(key, 11+int64(index))
	}
	initialBytes := h.cell.expiry.leases.GetMemoryBytes()
	h.attachKey("first", successorID)
	if actual := h.cell.expiry.leases.GetMemoryBytes(); !h.cell.expiry.leases.IsKeyed() || actual < initialBytes*9/10 {
		t.Fatalf("the first keyed command has left %d of the %d bytes of the locks; expected a small batch", actual, initialBytes)
	}
	h.restartCell()
	h.checkVerdict("verified", tokens["verified"], lease.TokenValid)

	h.applyOperation(&cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_DELETE, Key: []byte("deleted")})
	h.attachKey("updated", 11)
	h.restartCell()
	arguments := lease.Arguments{ID: 11, Action: lease.ActionOpenFence, LockRevision: tokens["updated"]}
	operation := &cutlinev1.Operation{Type: cutlinev1.OperationReleaseKeys, Key: []byte("updated"), Value: arguments.Encode()}
	if result := h.applyOperation(operation); result.Counter != lease.TokenValid {
		t.Errorf("the token of the updated lock has the result %v", result)
	}
	for index, key := range []string{"updated", "deleted", "taken"} {
		if failure := h.attachKey(key, successorID).Error; failure.GetLease() != 11+int64(index) {
			t.Errorf("the takeover of %q has the error %v; expected an open fence of lease %d", key, failure, 11+index)
		}
	}
	h.applyLeaseCommand(cutlinev1.OperationReleaseKeys, lease.Arguments{ID: 14, EndRevision: h.cell.revision + 1})
	if failure := h.attachKey("ended", successorID).Error; failure != nil {
		t.Errorf("the acquisition of the lock of an ended lease has the error %v", failure)
	}
	for range lockCount {
		h.attachKey("first", successorID)
	}
	if keys := h.cell.expiry.leases.ListLegacyLocks(h.cell, 100+999); len(keys) > 0 {
		t.Errorf("the locks %q remain unconverted", keys)
	}
}

func TestDelayedClosingSparesReopenedFence(t *testing.T) {
	h := newExpiryHarness(t)
	token := h.attachKey("lock", holderID).Revision
	h.checkVerdict("lock", token, lease.TokenValid)
	firstRejection := h.rejectTakeover("lock")
	h.checkVerdict("lock", token, lease.TokenContested)
	h.now += pastTakeoverTimeout
	h.checkVerdict("lock", token, lease.TokenValid)
	secondRejection := h.rejectTakeover("lock")
	h.applyFenceStep(lease.ActionCloseFences, "lock", firstRejection)
	h.restartCell()
	h.rejectTakeover("lock")

	h.applyFenceStep(lease.ActionCloseFences, "lock", secondRejection)
	h.checkVerdict("lock", token, lease.TokenContested)
	if result := h.attachKey("lock", successorID); result.Error != nil {
		t.Fatalf("the takeover of a closed fence has the error %v", result.Error)
	}
	h.checkVerdict("lock", token, lease.TokenInvalid)
}

func TestRejectedTakeoverStaysRejected(t *testing.T) {
	h := newExpiryHarness(t)
	h.checkVerdict("lock", h.attachKey("lock", holderID).Revision, lease.TokenValid)
	rejection, delayedCopy := h.rejectTakeover("lock"), h.operation
	h.applyFenceStep(lease.ActionCloseFences, "lock", rejection)
	if result := h.applyOperation(delayedCopy); result.Error.GetReason() != cutlinev1.ErrorReason_ERROR_REASON_STALE_LEASE_CHECK {
		t.Fatalf("a delayed copy of a rejected put has the result %v", result)
	}
}

func TestOnlyUsedTokensTakeMemoryUntilEndOfTheirLease(t *testing.T) {
	const lockCount = 100
	h := newExpiryHarness(t)
	state := &h.cell.expiry.leases
	for index := range lockCount {
		h.attachKey(fmt.Sprint("lock", index), holderID)
	}
	if byteCount := state.GetMemoryBytes(); byteCount != 0 {
		t.Fatalf("locks with unused tokens take %d bytes", byteCount)
	}
	for index := range lockCount {
		key := fmt.Sprint("lock", index)
		h.checkVerdict(key, h.cell.revision, lease.TokenValid)
		if index%2 == 0 {
			h.applyOperation(&cutlinev1.Operation{Type: remove, Key: []byte(key)})
		}
	}
	if byteCount := state.GetMemoryBytes(); byteCount < lockCount*int64(len("lock")) {
		t.Fatalf("%d open fences take only %d bytes", lockCount, byteCount)
	}
	h.applyLeaseCommand(cutlinev1.OperationReleaseKeys, lease.Arguments{ID: holderID, EndRevision: h.cell.revision})
	if byteCount := state.GetMemoryBytes(); byteCount != 0 {
		t.Fatalf("the fences take %d bytes after the end of their lease", byteCount)
	}
}

// The earlier releases have not recorded these keys, so only their rows can verify their tokens.
func TestMigrationAcceptsOnlyLastWriteOfUnrecordedKey(t *testing.T) {
	h := newExpiryHarness(t)
	putLegacyKey := func(key string, id int64) *cutlinev1.Result {
		return h.putKey(key, &cutlinev1.PutRequest{Lease: id}, h.cell.revision+1)
	}
	keptToken, lostToken := putLegacyKey("kept", holderID).Revision, putLegacyKey("lost", holderID).Revision
	putLegacyKey("lost", successorID)
	putLegacyKey("lost", holderID)
	h.attachKey("kept", holderID)
	h.attachKey("lost", holderID)
	h.restartCell()
	h.checkVerdict("kept", keptToken, lease.TokenValid)
	h.checkVerdict("lost", lostToken, lease.TokenInvalid)
	if result := putLegacyKey("kept", successorID); result.Error.GetReason() != cutlinev1.ErrorReason_ERROR_REASON_KEYED_FENCES_REQUIRED {
		t.Fatalf("a takeover of v0.3 has the result %v in a migrated cell", result)
	}
}

func TestFirstUseOfTokenWaitsForTransactionThatDeletesLock(t *testing.T) {
	h := newStepHarness(t)
	token := h.part.attachKey("x", holderID).Revision
	h.part.attachKey("y", holderID)
	attempt := h.startRequest(client.Txn{Then: []client.Op{client.OpIncrement("a", 1), client.OpDelete("x"), client.OpDelete("y")}})
	answer := attempt.prepareParts().sendDecide()
	// The command of release 0.4 ignores the intent.
	h.part.checkVerdict("y", token+1, lease.TokenValid)
	h.part.hasCorrectedRules = true
	h.requireLocked(h.part.applyFenceStep(lease.ActionOpenFence, "x", token))
	attempt.resolveParts(answer)
	h.part.checkVerdict("x", token, lease.TokenInvalid)
}

func TestOnlyCorrectedReleaseRecordsItsLease(t *testing.T) {
	for hasCorrectedRules, expectedVersion := range map[bool]byte{false: graceStateFormatVersion, true: latestStateFormatVersion} {
		h := newExpiryHarness(t)
		h.hasCorrectedRules = hasCorrectedRules
		endRevision := h.attachKey("key", holderID).Revision + 1
		h.applyLeaseCommand(cutlinev1.OperationReleaseKeys, lease.Arguments{ID: holderID, EndRevision: endRevision})
		h.checkDeletions("key")
		h.restartCell()
		releases, version := h.cell.expiry.leases.ListReleases(lease.Keys, 0), h.cell.CaptureState().Encode()[0]
		if version != expectedVersion || (len(releases) == 1) != hasCorrectedRules {
			t.Errorf("corrected rules %v: the state has format %d and the releases %v", hasCorrectedRules, version, releases)
		}
	}
}
