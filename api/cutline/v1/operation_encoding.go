package cutlinev1

import (
	"encoding/binary"

	"google.golang.org/protobuf/encoding/protowire"
)

// PreparedOperation is an Operation that a client may send several times. The fields that all attempts share are
// encoded once, while the CPU cache holds them. Of the caller's memory it references only Value.
type PreparedOperation struct {
	// Id is that of the current attempt.
	Id   uint64 //nolint:revive // It has the name of the field of Operation.
	Type OperationType
	// HasRequestID is set if the operation has a request ID and a deadline.
	HasRequestID bool
	// MaxStalenessMs is a copy of that field.
	MaxStalenessMs uint32
	// Key is a part of fields.
	Key   []byte
	Value []byte
	// fields encodes all fields other than id, value and timeout_ms.
	fields []byte
}

// Reset empties p, and keeps its buffer for the next Prepare.
func (p *PreparedOperation) Reset() { *p = PreparedOperation{fields: p.fields[:0]} }

// SetBuffer empties p, and makes Prepare use buffer while its capacity suffices.
func (p *PreparedOperation) SetBuffer(buffer []byte) { *p = PreparedOperation{fields: buffer[:0]} }

// Prepare replaces p by source, without its id, timeout_ms, principal and unknown fields. A write gets an
// after_revision of at least minRevision, and a read with bounds such a min_revision.
func (p *PreparedOperation) Prepare(source *Operation, minRevision int64) {
	fields := appendVarintField(p.fields[:0], 2, uint64(source.Type))
	fields = appendBytesField(fields, 3, source.Key)
	keyEnd := len(fields)
	if source.IfRevision != nil {
		fields = appendOptionalField(fields, 5, uint64(*source.IfRevision))
	}
	if source.Type.IsWrite() {
		fields = appendVarintField(fields, 6, uint64(max(source.AfterRevision, minRevision)))
	} else {
		// See GetRequiredRevision.
		fields = appendVarintField(fields, 6, uint64(source.MinRevision))
	}
	fields = appendRequestID(fields, source.RequestId, source.Deadline)
	fields = appendVarintField(fields, 9, protowire.EncodeZigZag(source.Delta))
	if source.Min != nil {
		fields = appendOptionalField(fields, 10, protowire.EncodeZigZag(*source.Min))
	}
	if source.Max != nil {
		fields = appendOptionalField(fields, 11, protowire.EncodeZigZag(*source.Max))
	}
	fields = appendBytesField(fields, 12, source.End)
	if source.HasReadBounds() {
		fields = appendReadBounds(fields, source.MaxStalenessMs, max(source.MinRevision, minRevision))
	}
	p.fields = appendVarintField(fields, 13, uint64(source.Limit))
	p.Type = source.Type
	p.MaxStalenessMs = source.MaxStalenessMs
	p.HasRequestID = source.Deadline != 0
	p.Key = p.fields[keyEnd-len(source.Key) : keyEnd : keyEnd]
	p.Value = source.Value
}

// Decode returns the operation, which references the memory of p.
func (p *PreparedOperation) Decode() *Operation {
	buffer := new(OperationBuffer)
	_ = buffer.Decode(p.fields) // Prepare has encoded them.
	buffer.Operation.Value = p.Value
	return &buffer.Operation
}

// SetRequestID requires that HasRequestID is not set.
func (p *PreparedOperation) SetRequestID(requestID []byte, deadline int64) {
	p.fields = appendRequestID(p.fields, requestID, deadline)
	p.HasRequestID = true
}

// AppendAttempt appends the operation with timeoutMs to buffer, an encoded BatchRequest.
func (p *PreparedOperation) AppendAttempt(buffer []byte, timeoutMs uint32) []byte {
	size := 1 + protowire.SizeVarint(p.Id) + len(p.fields) + 1 + protowire.SizeVarint(uint64(timeoutMs))
	if len(p.Value) > 0 {
		size += 1 + protowire.SizeBytes(len(p.Value))
	}
	buffer = binary.AppendUvarint(append(buffer, byte(elementTag)), uint64(size))
	buffer = appendOptionalField(buffer, 1, p.Id)
	buffer = append(buffer, p.fields...)
	buffer = appendOptionalField(buffer, 14, uint64(timeoutMs))
	return appendBytesField(buffer, 4, p.Value)
}

func appendRequestID(buffer, requestID []byte, deadline int64) []byte {
	return appendVarintField(appendBytesField(buffer, 7, requestID), 8, uint64(deadline))
}

// appendOptionalField appends value even if it is 0. Here and below, number must be less than 16.
func appendOptionalField(buffer []byte, number byte, value uint64) []byte {
	return binary.AppendUvarint(append(buffer, number<<3|byte(varintField)), value)
}

func appendVarintField(buffer []byte, number byte, value uint64) []byte {
	if value == 0 {
		return buffer
	}
	return appendOptionalField(buffer, number, value)
}

func appendBytesField(buffer []byte, number byte, content []byte) []byte {
	if len(content) == 0 {
		return buffer
	}
	buffer = binary.AppendUvarint(append(buffer, number<<3|byte(bytesField)), uint64(len(content)))
	return append(buffer, content...)
}
