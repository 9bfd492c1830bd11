package cutlinev1

import (
	"encoding/binary"

	"google.golang.org/protobuf/encoding/protowire"
)

// EncodedResult is the encoding of a Result without an ID and without an error. A node passes it on as it is.
type EncodedResult []byte

// ParseEncodedResult returns message and its revision. It returns nil if message has an ID or an error, or if its
// fields are malformed. It does not look inside rows.
func ParseEncodedResult(message []byte) (_ EncodedResult, revision int64) {
	reader := fieldReader{data: message}
	for reader.readField() {
		switch reader.tag {
		case 1<<3 | varintField, 2<<3 | bytesField:
			return nil, 0
		case 3<<3 | varintField:
			revision = int64(reader.integer)
		}
	}
	if reader.err != nil {
		return nil, 0
	}
	return message, revision
}

// AppendTo is AppendResult for r with id.
func (r EncodedResult) AppendTo(buffer []byte, id uint64) []byte {
	sizeBytes := 1 + protowire.SizeVarint(id) + len(r)
	buffer = binary.AppendUvarint(append(buffer, byte(elementTag)), uint64(sizeBytes))
	buffer = binary.AppendUvarint(append(buffer, byte(1<<3|varintField)), id)
	return append(buffer, r...)
}
