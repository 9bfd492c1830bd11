package cutlinev1

import (
	"strings"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// checkElementCount bounds the memory that decoding message into target takes, if target is a request. An
// empty element takes 1 or 2 bytes in a message, and up to 200 in memory.
func checkElementCount(target any, message []byte) error {
	if len(message) <= maxDecodedOperations {
		return nil
	}
	if _, isBatch := target.(*BatchRequest); isBatch {
		_, _, err := SplitBatchRequest(nil, message)
		return err
	}
	typed, isMessage := target.(proto.Message)
	if !isMessage {
		return nil
	}
	descriptor := typed.ProtoReflect().Descriptor()
	if !strings.HasSuffix(string(descriptor.Name()), "Request") {
		return nil
	}
	elementCount, err := countElements(descriptor, message, 0)
	if elementCount > maxDecodedElements {
		return newInvalid("request has %d elements; the limit is %d", elementCount, maxDecodedElements)
	}
	return err
}

// countElements returns the number of elements in the repeated fields of message and of its nested messages.
// It fails for a malformed message, of which the generated decoder could accept more than was counted.
func countElements(descriptor protoreflect.MessageDescriptor, message []byte, depth int) (elementCount int, _ error) {
	if depth > protowire.DefaultRecursionLimit {
		return 0, newInvalid("request has more than %d levels of nested messages", protowire.DefaultRecursionLimit)
	}
	fields := descriptor.Fields()
	reader := fieldReader{data: message}
	for reader.readField() {
		field := fields.ByNumber(protowire.Number(reader.tag >> 3))
		if field == nil {
			continue
		}
		isDelimited := reader.tag&7 == bytesField
		if isDelimited && field.Message() != nil {
			nestedCount, err := countElements(field.Message(), reader.content, depth+1)
			if err != nil {
				return 0, err
			}
			elementCount += nestedCount
		}
		switch {
		case field.Cardinality() != protoreflect.Repeated:
		case isDelimited && field.Message() == nil && !holdsBytes(field):
			elementCount += countVarints(reader.content)
		default:
			elementCount++
		}
	}
	return elementCount, reader.err
}

func holdsBytes(field protoreflect.FieldDescriptor) bool {
	return field.Kind() == protoreflect.BytesKind || field.Kind() == protoreflect.StringKind
}

func countVarints(packed []byte) (varintCount int) {
	const continuationBit = 0x80
	for _, encoded := range packed {
		if encoded < continuationBit {
			varintCount++
		}
	}
	return varintCount
}
