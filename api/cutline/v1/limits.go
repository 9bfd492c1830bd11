// Package cutlinev1 holds the gRPC contract of Cutline: the generated messages
// and services, the request limits and the typed errors.
package cutlinev1

import (
	"time"

	"github.com/muralto/cutline/internal/model/keyspace"
)

// Request limits.
const (
	MaxKeyBytes        = keyspace.MaxKeyBytes
	MaxValueBytes      = 1 << 20
	MaxBatchOperations = 4096
	MaxBatchBytes      = 4 << 20
	MaxListRows        = 10000
	DefaultListRows    = 1000
	// PageBytes is the size at which a page of a list or a scan ends.
	PageBytes       = 1 << 20
	MaxPinNameBytes = 256
	// MaxWatchCount bounds the open watches of one Watch stream.
	MaxWatchCount = 100_000
	// A node runs MaxCallCount plus ReservedCallCount calls of one gRPC connection at a time. The Go client keeps the
	// latter for the calls that must not wait for others, such as renewals.
	MaxCallCount, ReservedCallCount = 4096, 256

	RequestIDBytes = 16
	DefaultTimeout = 10 * time.Second
	// MaxTimeout bounds timeouts, and the distance of a write deadline from
	// cluster time.
	MaxTimeout = 60 * time.Second
)

// GetTimeout returns the duration that a timeout_ms field stands for.
func GetTimeout(milliseconds uint32) time.Duration {
	if milliseconds == 0 {
		return DefaultTimeout
	}
	return min(time.Duration(milliseconds)*time.Millisecond, MaxTimeout)
}

// IsWrite reports whether operations of this type go through the log of a cell.
func (t OperationType) IsWrite() bool {
	const reads uint64 = 1<<OperationType_OPERATION_TYPE_READ_TXN | 1<<OperationType_OPERATION_TYPE_DESCRIBE_CELL |
		1<<OperationType_OPERATION_TYPE_SNAPSHOT_GET |
		1<<OperationReadLeases | 1<<OperationReadLeaseKeys | 1<<OperationReadNamespace | 1<<OperationListRange
	return t >= OperationType_OPERATION_TYPE_PUT && reads>>t&1 == 0
}

// ValidateKey returns an error if key is empty or exceeds MaxKeyBytes.
func ValidateKey(key []byte) *Error {
	if len(key) == 0 || len(key) > MaxKeyBytes {
		return newInvalid("key has %d bytes; it must have 1 to %d", len(key), MaxKeyBytes)
	}
	return nil
}

// ValidateBounds returns an error if a bound of a key range is oversized. A bound
// may exceed MaxKeyBytes by one, because it may be the successor of a key.
func ValidateBounds(bounds ...[]byte) *Error {
	for _, bound := range bounds {
		if len(bound) > MaxKeyBytes+1 {
			return newInvalid("range bound has %d bytes; the limit is %d", len(bound), MaxKeyBytes+1)
		}
	}
	return nil
}

// Validate checks everything about the operation that does not depend on the
// state or the time of the cluster.
func (o *Operation) Validate() *Error {
	if o.HasReadBounds() {
		if err := o.validateReadBounds(); err != nil {
			return err
		}
	}
	switch o.GetType() {
	case OperationType_OPERATION_TYPE_GET, OperationType_OPERATION_TYPE_SNAPSHOT_GET:
		return ValidateKey(o.Key)
	case OperationType_OPERATION_TYPE_LIST:
		if o.Limit > MaxListRows {
			return newInvalid("limit is %d rows; the maximum is %d", o.Limit, MaxListRows)
		}
		return ValidateBounds(o.Key, o.End)
	case OperationListRange:
		return o.validateListRange()
	case OperationType_OPERATION_TYPE_ADVANCE:
		if err := ValidateBounds(o.Key); err != nil {
			return err
		}
		return o.validateWrite()
	case OperationType_OPERATION_TYPE_PUT, OperationType_OPERATION_TYPE_INCREMENT, OperationType_OPERATION_TYPE_DELETE:
		if err := ValidateKey(o.Key); err != nil {
			return err
		}
		return o.validateWrite()
	case OperationType_OPERATION_TYPE_WRITE_ROWS, OperationType_OPERATION_TYPE_RESTORE_ROWS:
		return o.validateRowWrite()
	case OperationType_OPERATION_TYPE_TXN, OperationType_OPERATION_TYPE_READ_TXN:
		_, _, err := o.ValidateTxn(nil)
		return err
	case OperationType_OPERATION_TYPE_DESCRIBE_CELL:
		return ValidateBounds(o.Key)
	case OperationType_OPERATION_TYPE_DELETE_RANGE, OperationGrantLease, OperationRenewLease, OperationAttachToLease,
		OperationEndLease, OperationRemoveLease, OperationReleaseKeys, OperationReadLeases, OperationReadLeaseKeys:
		return o.validateRangeOperation()
	case OperationReadNamespace, OperationGrowNamespace, OperationShrinkNamespace, OperationRenewNamespaceLeases:
		return o.validateNamespaceOperation()
	case OperationPrepare, OperationDecide, OperationResolve, OperationSettle, OperationForget:
		return o.validateCommitStep()
	default:
		return newInvalid("operation type %d is not supported", o.GetType())
	}
}

func (o *Operation) validateRangeOperation() *Error {
	// The arguments of a lease operation hold up to three keys.
	const maxArgumentBytes = 4 * MaxKeyBytes
	if o.IfRevision != nil || o.Min != nil || o.Max != nil || len(o.Value) > maxArgumentBytes {
		return newInvalid("if_revision, min, max and large values do not apply to operation type %v", o.Type)
	}
	if err := ValidateBounds(o.Key, o.End); err != nil {
		return err
	}
	return o.validateWrite()
}

func (o *Operation) validateWrite() *Error {
	switch {
	case len(o.unknownFields) > 0:
		return newUnknownFieldError(o.unknownFields, "Operation")
	case o.HasReadBounds():
		// ValidateTxn is also called without Validate.
		return o.validateReadBounds()
	case len(o.Value) > MaxValueBytes && !o.Type.IsTxn() && !o.Type.IsRowWrite() && !o.Type.IsNamespaceOperation():
		return newInvalid("value has %d bytes; the limit is %d", len(o.Value), MaxValueBytes)
	case o.GetIfRevision() < 0:
		return newInvalid("if_revision is %d; it must not be negative", o.GetIfRevision())
	case o.AfterRevision < 0:
		return newInvalid("after_revision is %d; it must not be negative", o.AfterRevision)
	case o.Min != nil && o.Max != nil && *o.Min > *o.Max:
		return newInvalid("min %d exceeds max %d", *o.Min, *o.Max)
	case (len(o.RequestId) == 0) != (o.Deadline == 0):
		return newInvalid("request_id and deadline must be set together")
	case len(o.RequestId) != 0 && len(o.RequestId) != RequestIDBytes:
		return newInvalid("request_id has %d bytes; it must have %d", len(o.RequestId), RequestIDBytes)
	case o.Deadline < 0:
		return newInvalid("deadline is %d; it must not be negative", o.Deadline)
	}
	return nil
}

func newInvalid(format string, arguments ...any) *Error {
	return Errorf(ErrorCode_ERROR_CODE_INVALID, format, arguments...)
}
