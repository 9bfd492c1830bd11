package cutlinev1

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
	"time"
)

// Limits of TTLs and leases.
const (
	MinLeaseTTL = time.Second
	MaxTTL      = 10 * 365 * 24 * time.Hour
	// MaxLeaseKeyBytes bounds the keys that GetLease returns.
	MaxLeaseKeyBytes = 3 << 20
)

// LockCheckHeader is a request header of Store.Get, with any value, by which the holder of a lock checks its key. The
// rate limit counts such calls separately from all others, and their rows have no value.
const LockCheckHeader = "cutline-lock-check"

// FenceRevisionHeader is a required request header of a call with a fence_lease. Its value is the decimal revision at
// which that lease acquired its lock. It is no field, because earlier releases refuse unknown fields.
const FenceRevisionHeader = "cutline-fence-revision"

// FenceKeyHeader is required with FenceRevisionHeader. Its binary value is the key of the lock.
const FenceKeyHeader = "cutline-fence-key-bin"

// Nodes build the Leases service from operations of these types, which are no part of the API. The
// value of each holds lease.Arguments. Logs store these numbers.
const (
	// The key of these is that of a lease.
	OperationGrantLease OperationType = 32 + iota
	OperationRenewLease
	OperationAttachToLease
	OperationEndLease
	OperationRemoveLease
	// OperationReleaseKeys tells the cell that owns the key that a lease has ended.
	OperationReleaseKeys
	// OperationReadLeases and OperationReadLeaseKeys are reads.
	OperationReadLeases
	OperationReadLeaseKeys
	// OperationExpire is invalid in a request, so only a leader can propose it.
	OperationExpire
)

// HasLeaseArguments reports whether t is one of the types above.
func (t OperationType) HasLeaseArguments() bool {
	return t >= OperationGrantLease && t <= OperationExpire
}

// FormatLeaseID returns the 16 hexadecimal digits of id.
func FormatLeaseID(id int64) string { return fmt.Sprintf("%016x", uint64(id)) }

// NewLeaseError returns an error whose reason concerns the lease with id. Its message ends with id.
func NewLeaseError(code ErrorCode, reason ErrorReason, message string, id int64) *Error {
	return &Error{Code: code, Reason: reason, Lease: id, Message: message + FormatLeaseID(id)}
}

// NewLeaseNotFoundError returns an error for which IsLeaseNotFound holds.
func NewLeaseNotFoundError(id int64) *Error {
	return NewLeaseError(ErrorCode_ERROR_CODE_NOT_FOUND, ErrorReason_ERROR_REASON_LEASE_NOT_FOUND, leaseNotFoundMessage, id)
}

// IsLeaseNotFound distinguishes an absent lease from an absent key.
func (e *Error) IsLeaseNotFound() bool {
	return e.findReason() == ErrorReason_ERROR_REASON_LEASE_NOT_FOUND
}

// NewForeignLeaseError returns an error for which IsForeignLease holds.
func NewForeignLeaseError(id int64) *Error {
	return NewLeaseError(ErrorCode_ERROR_CODE_PERMISSION_DENIED, ErrorReason_ERROR_REASON_FOREIGN_LEASE, foreignLeaseMessage, id)
}

// IsForeignLease distinguishes the lease of another principal from a missing grant.
func (e *Error) IsForeignLease() bool {
	return e.findReason() == ErrorReason_ERROR_REASON_FOREIGN_LEASE
}

// NewRecoveredLeaseError returns an error for which IsRecoveredLease holds.
func NewRecoveredLeaseError(id int64) *Error {
	const message = "a lease from before a recovery of its cell cannot be renewed, and expires; use a new lease in place of "
	return NewLeaseError(ErrorCode_ERROR_CODE_CONDITION_FAILED, ErrorReason_ERROR_REASON_RECOVERED_LEASE, message, id)
}

// IsRecoveredLease reports whether a renewal was refused because of a recovery.
func (e *Error) IsRecoveredLease() bool {
	return e.GetReason() == ErrorReason_ERROR_REASON_RECOVERED_LEASE
}

// ValidateTTL returns an error unless milliseconds is between minimum and MaxTTL.
func ValidateTTL(milliseconds uint64, minimum time.Duration) *Error {
	if milliseconds < uint64(minimum.Milliseconds()) || milliseconds > uint64(MaxTTL.Milliseconds()) {
		return newInvalid(
			"the TTL is %d ms; it must be %d to %d",
			milliseconds,
			minimum.Milliseconds(),
			MaxTTL.Milliseconds(),
		)
	}
	return nil
}

// listOperations yields the operations of all branches, those of nested transactions included.
func (t *TxnRequest) listOperations(yield func(*TxnOperation) bool) { t.visitOperations(yield) }

func (t *TxnRequest) visitOperations(visit func(*TxnOperation) bool) (shouldContinue bool) {
	for _, branch := range [...][]*TxnOperation{t.GetSuccess(), t.GetFailure()} {
		for _, operation := range branch {
			if !visit(operation) || !operation.GetTxn().visitOperations(visit) {
				return false
			}
		}
	}
	return true
}

// ListPuts yields the puts of all branches, those of nested transactions included.
func (t *TxnRequest) ListPuts() iter.Seq[*TxnPut] {
	return func(yield func(*TxnPut) bool) {
		t.visitOperations(func(operation *TxnOperation) bool {
			return operation.GetPut() == nil || yield(operation.GetPut())
		})
	}
}

// ComparesKey reports whether a condition of t, or of a nested transaction, reads key.
func (t *TxnRequest) ComparesKey(key []byte) bool {
	hasCondition := func(request *TxnRequest) bool {
		return slices.ContainsFunc(request.GetConditions(), func(condition *TxnCondition) bool {
			return TxnAccess{Key: condition.Key, End: condition.End}.Contains(key)
		})
	}
	return hasCondition(t) || !t.visitOperations(func(operation *TxnOperation) bool { return !hasCondition(operation.GetTxn()) })
}

// validateNewTxn holds the checks that precede the log.
func (t *TxnRequest) validateNewTxn() *Error {
	for operation := range t.listOperations {
		if nested := operation.GetTxn(); nested.GetFenceLease() != 0 || len(nested.GetLeaseChecks()) > 0 {
			return newInvalid("a nested transaction must have neither fence_lease nor lease_checks")
		}
		if operation.GetPut() == nil {
			continue
		}
		if err := operation.GetPut().validateExpiry(); err != nil {
			return err
		}
	}
	return nil
}

func (p *TxnPut) validateExpiry() *Error {
	optionCount := 0
	for _, isSet := range [...]bool{p.GetTtlMs() != 0, p.GetExpiresAt() != 0, p.GetLease() != 0, p.GetKeepExpiry()} {
		if isSet {
			optionCount++
		}
	}
	switch {
	case optionCount > 1:
		return newInvalid("the put of key %q has more than one of ttl_ms, expires_at, lease and keep_expiry", p.Key)
	case p.GetExpiresAt() < 0 || p.GetSourceRevision() < 0:
		return newInvalid("expires_at %d and source_revision %d must not be negative", p.ExpiresAt, p.SourceRevision)
	case p.HasRestoreFields() && p.Lease == 0:
		return newInvalid("the put of key %.100q has source_version, source_principal or lease_owner, but no lease", p.Key)
	}
	return cmp.Or(validateRestoredVersion(p.GetSourceVersion()), ValidateTTL(p.GetTtlMs(), 0))
}

// HasRestoreFields reports whether p sets source_version, source_principal or lease_owner.
func (p *TxnPut) HasRestoreFields() bool {
	return p.GetSourceVersion() != 0 || p.GetSourcePrincipal() != 0 || p.GetLeaseOwner() != 0
}

// RemoveLeaseFields makes t what a release without leases decodes, and reports whether that differs.
func (t *TxnRequest) RemoveLeaseFields() (hasChanged bool) {
	previousBytes := t.SizeVT()
	t.removeOwnLeaseFields()
	for operation := range t.listOperations {
		if nested := operation.GetTxn(); nested != nil {
			nested.removeOwnLeaseFields()
		}
		if put := operation.GetPut(); put != nil {
			put.TtlMs = 0
			put.ExpiresAt = 0
			put.Lease = 0
			put.KeepExpiry = false
			put.SourceRevision = 0
			put.SourceVersion, put.SourcePrincipal, put.LeaseOwner = 0, 0, 0
		}
	}
	return t.SizeVT() != previousBytes
}

func (t *TxnRequest) removeOwnLeaseFields() {
	t.FenceLease = 0
	t.LeaseChecks = nil
	for _, condition := range t.Conditions {
		if _, isLease := condition.Target.(*TxnCondition_Lease); isLease {
			condition.Target = nil
		}
	}
}

// NeedsLeaseSupport reports whether a release without leases cannot apply o, a valid write.
func (o *Operation) NeedsLeaseSupport() bool {
	if o.Type == OperationType_OPERATION_TYPE_TXN {
		request, _ := o.DecodeTxn()
		return request != nil && request.RemoveLeaseFields()
	}
	if o.Type == OperationType_OPERATION_TYPE_RESTORE_ROWS {
		for rows := NewRowReader(o.Value); rows.ReadRow(); {
			if rows.Row.ExpiresAt != 0 {
				return true
			}
		}
	}
	return o.Type == OperationType_OPERATION_TYPE_DELETE_RANGE || o.Type.HasLeaseArguments()
}

// BuildTxn returns the transaction that executes a put with a TTL, a lease or a fence.
func (r *PutRequest) BuildTxn() *TxnRequest {
	put := &TxnPut{Key: r.Key, Value: r.Value, TtlMs: r.TtlMs, Lease: r.Lease}
	request := &TxnRequest{
		Success:    []*TxnOperation{{Kind: &TxnOperation_Put{Put: put}}},
		FenceLease: r.FenceLease,
		Options:    r.Options,
	}
	if r.IfRevision != nil {
		request.Conditions = []*TxnCondition{{Key: r.Key, Target: &TxnCondition_Revision{Revision: *r.IfRevision}}}
	}
	return request
}

// UsesLeases reports whether t has a fence or attaches a key to a lease.
func (t *TxnRequest) UsesLeases() bool {
	for put := range t.ListPuts() {
		if put.Lease != 0 {
			return true
		}
	}
	return t.GetFenceLease() != 0
}

// NewRevisionMismatchError is the error of a write whose transaction from BuildTxn did not succeed at revision.
func NewRevisionMismatchError(key []byte, ifRevision, revision int64) *Error {
	failure := Errorf(
		ErrorCode_ERROR_CODE_CONDITION_FAILED,
		"key %q does not have the expected revision %d",
		key,
		ifRevision,
	)
	if ifRevision == 0 {
		failure.Message = fmt.Sprintf("key %q exists; expected it to be absent", key)
	}
	failure.Revision = revision
	return failure
}
