package cutlinev1

import "bytes"

// LeaseKeyPrefix is followed by an ID in the keys under which cells store leases. Reads omit those, and puts are refused.
const LeaseKeyPrefix = "~cutline/leases/"

func hasLeasePrefix(key []byte) bool { return bytes.HasPrefix(key, []byte(LeaseKeyPrefix)) }

// IsReservedKey reports whether key is LeaseKeyPrefix and 16 lowercase hexadecimal digits.
func IsReservedKey(key []byte) bool {
	const idDigitCount = 16
	return len(key) == len(LeaseKeyPrefix)+idDigitCount && hasLeasePrefix(key) &&
		len(bytes.TrimLeft(key[len(LeaseKeyPrefix):], "0123456789abcdef")) == 0
}

// checkUnreservedKey is no part of ValidateKey, because released logs may hold any key.
func checkUnreservedKey(key []byte) *Error {
	if IsReservedKey(key) {
		return newInvalid("key %q has the prefix %q and the form of a lease ID, so it is reserved", key, LeaseKeyPrefix)
	}
	return nil
}

// StoresKeyWithLeasePrefix reports whether o, which is valid, may store a key that starts with LeaseKeyPrefix.
func (o *Operation) StoresKeyWithLeasePrefix() bool {
	switch {
	case o.Type == OperationType_OPERATION_TYPE_PUT || o.Type == OperationType_OPERATION_TYPE_INCREMENT:
		return hasLeasePrefix(o.Key)
	case !bytes.Contains(o.Value, []byte(LeaseKeyPrefix)):
	case o.Type.IsRowWrite():
		for rows := NewRowReader(o.Value); rows.ReadRow(); {
			if hasLeasePrefix(rows.Row.Key) {
				return true
			}
		}
	case o.Type == OperationType_OPERATION_TYPE_TXN:
		request, _ := o.DecodeTxn()
		for operation := range request.listOperations {
			if hasLeasePrefix(operation.GetPut().GetKey()) || hasLeasePrefix(operation.GetIncrement().GetKey()) {
				return true
			}
		}
	}
	return false
}
