package cutlinev1

import "slices"

// Nodes commit a transaction across key groups with operations of these types, which are no part of the API. Package
// twophase describes them. Logs store these numbers.
const (
	OperationPrepare OperationType = 41 + iota
	OperationDecide
	OperationResolve
	OperationSettle
	OperationForget
)

// MaxCommitStepBytes bounds the value of such an operation. It leaves room for a key of each part.
const MaxCommitStepBytes = MaxTxnBytes + 2*MaxTxnGroups*MaxKeyBytes

// IsCommitStep reports whether t is one of the types above.
func (t OperationType) IsCommitStep() bool { return t >= OperationPrepare && t <= OperationForget }

// IsCleanupStep reports whether operations of type t release locks or memory, and are therefore never refused for
// lack of either.
func (t OperationType) IsCleanupStep() bool { return t >= OperationResolve && t <= OperationForget }

// HasCostLimit reports whether a leader reserves memory for the result of a write of type t.
func (t OperationType) HasCostLimit() bool {
	return t.IsTxn() || t == OperationPrepare || t == OperationDecide
}

func (o *Operation) validateCommitStep() *Error {
	if o.IfRevision != nil || o.Min != nil || o.Max != nil || len(o.Value) > MaxCommitStepBytes {
		const format = "if_revision, min, max and values above %d bytes do not apply to operation type %d"
		return newInvalid(format, MaxCommitStepBytes, o.Type)
	}
	if len(o.RequestId) != RequestIDBytes {
		return newInvalid("request_id has %d bytes; it must have %d", len(o.RequestId), RequestIDBytes)
	}
	return ValidateBounds(o.Key)
}

// SelectHomeKey returns the key whose cell decides the valid transaction t if it spans key groups: requested unless
// that is empty, or else that of the first put with a lease, the first increment, the first write or the first access.
// It depends only on the request, so that every attempt finds the stored result.
func (t *TxnRequest) SelectHomeKey(requested []byte) []byte {
	if len(requested) > 0 {
		return requested
	}
	for _, matches := range [...]func(*TxnOperation) bool{
		func(operation *TxnOperation) bool { return operation.GetPut().GetLease() != 0 },
		func(operation *TxnOperation) bool { return operation.GetIncrement() != nil },
		func(operation *TxnOperation) bool { return operation.GetAccess().IsWrite },
	} {
		for operation := range t.listOperations {
			if matches(operation) {
				return operation.GetAccess().Key
			}
		}
	}
	return t.ListAccesses()[0].Key
}

func (t *TxnRequest) validateHomeKey(homeKey []byte) *Error {
	hasHomeKey := func(access TxnAccess) bool { return access.Contains(homeKey) }
	if len(homeKey) > 0 && !slices.ContainsFunc(t.ListAccesses(), hasHomeKey) {
		return newInvalid("home_key %.100q is not a key of the transaction", homeKey)
	}
	return ValidateBounds(homeKey)
}

// IsKeyLocked reports whether e refuses an operation that has waited for a transaction across key groups.
func (e *Error) IsKeyLocked() bool { return e.GetReason() == ErrorReason_ERROR_REASON_KEY_LOCKED }

// SetTxnStartTime stores in o, a Prepare, the cluster time at which its coordinator has started. It is not logged.
// Limit holds the low 32 bits of the milliseconds, and is 0 from a node of release 0.4.
func (o *Operation) SetTxnStartTime(clusterTime int64) { o.Limit = uint32(clusterTime / 1000) }

// HasTxnStartedBefore reports whether the argument of SetTxnStartTime is known and before clusterTime.
func (o *Operation) HasTxnStartedBefore(clusterTime int64) bool {
	return o.Limit != 0 && int32(uint32(clusterTime/1000)-o.Limit) > 0
}
