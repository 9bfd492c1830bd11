package cutlinev1

import (
	"fmt"

	"google.golang.org/protobuf/proto"
)

// A field that this release does not know may be a condition or an option of a later one. A write
// that ignored it would do something else than its sender asked for, so it is refused.

const unknownFieldFormat = "field %d of %s is not supported by this release"

// fieldKind identifies the type of a field in a TxnRequest or a RowBatch.
type fieldKind uint8

const (
	// unknownField, scalarField and comparisonField describe the fields that hold no message.
	unknownField fieldKind = iota
	scalarField
	comparisonField
	requestMessage
	conditionMessage
	operationMessage
	readMessage
	putMessage
	deleteMessage
	incrementMessage
	leaseCheckMessage
	rowBatchMessage
	rowMessage
	restoredBatchMessage
	restoredRowMessage
)

const (
	keyTag = 1<<3 | bytesField
	// endTag also starts the value of a put or a row.
	endTag = 2<<3 | bytesField
	// tagLimit exceeds every tag of logSchema.
	tagLimit = 16 << 3
)

// logSchema holds, by tag, the fields of the messages in the log of a cell. It is not derived
// from the descriptors, because a field that is added to those needs a feature level first.
var logSchema = [...]struct {
	name   string
	fields [tagLimit]fieldKind
}{
	requestMessage: {"TxnRequest", [tagLimit]fieldKind{
		conditionsTag: conditionMessage, successTag: operationMessage, failureTag: operationMessage,
		// Options make a transaction invalid, whatever they hold.
		4<<3 | bytesField:  scalarField,
		5<<3 | varintField: scalarField, 6<<3 | bytesField: leaseCheckMessage,
	}},
	conditionMessage: {"TxnCondition", [tagLimit]fieldKind{
		keyTag: scalarField, endTag: scalarField, 3<<3 | varintField: comparisonField, 4<<3 | bytesField: scalarField,
		5<<3 | varintField: scalarField, 6<<3 | varintField: scalarField, 7<<3 | varintField: scalarField,
		8<<3 | varintField: scalarField,
	}},
	operationMessage: {"TxnOperation", [tagLimit]fieldKind{
		1<<3 | bytesField: readMessage, 2<<3 | bytesField: putMessage, 3<<3 | bytesField: deleteMessage,
		4<<3 | bytesField: incrementMessage, nestedTxnTag: requestMessage,
	}},
	readMessage: {"TxnRead", [tagLimit]fieldKind{
		keyTag: scalarField, endTag: scalarField,
		3<<3 | varintField: scalarField, 4<<3 | varintField: scalarField, 5<<3 | varintField: scalarField,
	}},
	putMessage: {"TxnPut", [tagLimit]fieldKind{
		keyTag: scalarField, endTag: scalarField,
		3<<3 | varintField: scalarField, 4<<3 | varintField: scalarField, 5<<3 | varintField: scalarField,
		6<<3 | varintField: scalarField, 7<<3 | varintField: scalarField, 8<<3 | varintField: scalarField,
		9<<3 | varintField: scalarField, 10<<3 | varintField: scalarField, 11<<3 | varintField: scalarField,
		12<<3 | varintField: scalarField, 13<<3 | varintField: scalarField,
	}},
	leaseCheckMessage: {"LeaseCheck", [tagLimit]fieldKind{
		1<<3 | varintField: scalarField, 2<<3 | varintField: scalarField,
		3<<3 | varintField: scalarField, 4<<3 | varintField: scalarField, 5<<3 | varintField: scalarField,
		6<<3 | varintField: scalarField, 7<<3 | varintField: scalarField, 8<<3 | varintField: scalarField,
		9<<3 | varintField: scalarField,
	}},
	deleteMessage: {"TxnDelete", [tagLimit]fieldKind{
		keyTag: scalarField, endTag: scalarField, 3<<3 | varintField: scalarField,
	}},
	incrementMessage: {"TxnIncrement", [tagLimit]fieldKind{
		keyTag: scalarField, 2<<3 | varintField: scalarField, 3<<3 | varintField: scalarField,
		4<<3 | varintField: scalarField,
	}},
	rowBatchMessage: {"RowBatch", [tagLimit]fieldKind{elementTag: rowMessage}},
	rowMessage: {"Row", [tagLimit]fieldKind{
		keyTag: scalarField, endTag: scalarField, sourceRevisionTag: scalarField,
		3<<3 | varintField: scalarField, 4<<3 | varintField: scalarField, 5<<3 | varintField: scalarField,
	}},
	restoredBatchMessage: {"RowBatch", [tagLimit]fieldKind{elementTag: restoredRowMessage}},
	restoredRowMessage: {"Row", [tagLimit]fieldKind{
		keyTag: scalarField, endTag: scalarField,
		versionTag: scalarField, sourceRevisionTag: scalarField, principalTag: scalarField, expiresAtTag: scalarField,
	}},
}

// CheckTxnFields returns an error unless this release evaluates every field and enum value of
// message, the encoded TxnRequest of an operation.
func CheckTxnFields(message []byte) error { return requestMessage.checkFields(message, 0) }

func (m fieldKind) checkFields(message []byte, depth int) error {
	// Each nested transaction adds a request and an operation, and counts as an operation.
	if depth > 2*(MaxTxnOperations+1) {
		return fmt.Errorf("more than %d transactions are nested", MaxTxnOperations)
	}
	schema := &logSchema[m]
	reader := fieldReader{data: message}
	for reader.readField() {
		field := unknownField
		if reader.tag < tagLimit {
			field = schema.fields[reader.tag]
		}
		switch field {
		case unknownField:
			return fmt.Errorf(unknownFieldFormat, reader.tag>>3, schema.name)
		case scalarField:
		case comparisonField:
			if reader.integer > uint64(Comparison_COMPARISON_NOT_EQUAL) {
				return fmt.Errorf("comparison %d is not supported by this release", reader.integer)
			}
		default:
			if err := field.checkFields(reader.content, depth+1); err != nil {
				return err
			}
		}
	}
	return reader.err
}

// CheckKnownFields returns an error if one of messages, which are parts of a write request, has a
// field that this release does not know. It does not descend into nested messages.
func CheckKnownFields(messages ...proto.Message) *Error {
	for _, message := range messages {
		reflected := message.ProtoReflect()
		if unknown := reflected.GetUnknown(); len(unknown) > 0 {
			return newUnknownFieldError(unknown, string(reflected.Descriptor().Name()))
		}
	}
	return nil
}

func newUnknownFieldError(unknownFields []byte, messageName string) *Error {
	reader := fieldReader{data: unknownFields}
	return newInvalid(unknownFieldFormat, reader.readVarint()>>3, messageName)
}
