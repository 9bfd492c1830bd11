package cutlinev1

import (
	"bytes"
	"slices"
)

// LeaseKeyPrefix is followed by an ID in the keys under which cells store leases. Reads omit those, and no put replaces one.
const LeaseKeyPrefix = "~cutline/leases/"

func hasLeasePrefix(key []byte) bool { return bytes.HasPrefix(key, []byte(LeaseKeyPrefix)) }

// IsReservedKey reports whether key is LeaseKeyPrefix and 16 lowercase hexadecimal digits.
func IsReservedKey(key []byte) bool {
	const idDigitCount = 16
	return len(key) == len(LeaseKeyPrefix)+idDigitCount && hasLeasePrefix(key) &&
		len(bytes.TrimLeft(key[len(LeaseKeyPrefix):], "0123456789abcdef")) == 0
}

// NewReservedKeyError refuses a write that would create key, for which IsReservedKey is true.
func NewReservedKeyError(key []byte) *Error {
	return newInvalid("key %q has the prefix %q and the form of a lease ID, so it is reserved", key, LeaseKeyPrefix)
}

// checkUnreservedKey is no part of ValidateKey, because released logs may hold any key.
func checkUnreservedKey(key []byte) *Error {
	if IsReservedKey(key) {
		return NewReservedKeyError(key)
	}
	return nil
}

// FindReservedKey returns the first reserved key that o may store and that matches, or nil. sourceRevision is 0
// unless the row is restored.
func (o *Operation) FindReservedKey(matches func(key []byte, sourceRevision int64) bool) []byte {
	return o.findStoredKey(func(key []byte, sourceRevision int64) bool {
		return IsReservedKey(key) && matches(key, sourceRevision)
	})
}

// findStoredKey returns the first key that o may store and that matches, or nil. It may skip keys without LeaseKeyPrefix.
func (o *Operation) findStoredKey(matches func(key []byte, sourceRevision int64) bool) []byte {
	switch {
	case o.Type == OperationType_OPERATION_TYPE_PUT || o.Type == OperationType_OPERATION_TYPE_INCREMENT:
		if hasLeasePrefix(o.Key) && matches(o.Key, 0) {
			return o.Key
		}
	case !bytes.Contains(o.Value, []byte(LeaseKeyPrefix)):
	case o.Type.IsRowWrite():
		for rows := NewRowReader(o.Value); rows.ReadRow(); {
			if matches(rows.Row.Key, rows.Row.SourceRevision) {
				return rows.Row.Key
			}
		}
	case o.Type == OperationType_OPERATION_TYPE_TXN:
		request, _ := o.DecodeTxn()
		for _, operation := range slices.Collect(request.listOperations) {
			isStored := operation.GetPut() != nil || operation.GetIncrement() != nil
			if isStored && matches(operation.GetAccess().Key, operation.GetPut().GetSourceRevision()) {
				return operation.GetAccess().Key
			}
		}
	}
	return nil
}
