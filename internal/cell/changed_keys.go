package cell

import (
	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/platform/codec"
)

// IsSingleKeyWrite reports whether a command of operationType changes or locks nothing but its own key, and has a result
// that follows from its Outcome alone.
func IsSingleKeyWrite(operationType cutlinev1.OperationType) bool {
	switch operationType {
	case cutlinev1.OperationType_OPERATION_TYPE_PUT, cutlinev1.OperationType_OPERATION_TYPE_DELETE,
		cutlinev1.OperationType_OPERATION_TYPE_INCREMENT:
		return true
	default:
		return false
	}
}

// ListChangedKeys appends the keys that the entry in data may change to keys. They alias data. isComplete is false if
// the entry may also change, lock or give away other keys.
func ListChangedKeys(data []byte, keys [][]byte) (_ [][]byte, isComplete bool) {
	if len(data) == 0 || data[0] != entryFormatVersion {
		return keys, false
	}
	reader := codec.NewReader(data[1:])
	reader.ReadInt()
	var decoded command
	for reader.HasMore() {
		operationType := cutlinev1.OperationType(data[len(data)-reader.GetRemainingBytes()])
		isAdvance := operationType == cutlinev1.OperationType_OPERATION_TYPE_ADVANCE
		isListed := isAdvance || IsSingleKeyWrite(operationType)
		if !isListed || readCommand(reader, &decoded) != nil {
			return keys, false
		}
		if !isAdvance {
			keys = append(keys, decoded.key)
		}
	}
	return keys, reader.Err() == nil
}
