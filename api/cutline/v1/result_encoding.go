package cutlinev1

import (
	"encoding/binary"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
)

// A result has three revisions of eight bytes each, which the generated code sizes twice and writes byte by byte. This
// file produces the same bytes in one forward pass, with one store for each revision.

const (
	// wordBytes is the size of that store.
	wordBytes      = 8
	wordFieldBytes = 1 + wordBytes
	// The result of a get with a value of up to maxShortValueBytes has fewer than 1<<14 bytes.
	maxShortValueBytes = 1<<14 - 128
)

// AppendResult appends result to buffer, an encoded BatchResponse.
func AppendResult(buffer []byte, result *Result) []byte {
	if result == nil || result.Error != nil || len(result.unknownFields) > 0 {
		buffer = reserveElement(buffer, result.SizeVT())
		_, _ = result.MarshalToSizedBufferVT(buffer) // It has no failing path.
		return buffer
	}
	if isUsualGetResult(result) {
		return appendUsualGetResult(buffer, result)
	}
	counter := protowire.EncodeZigZag(result.Counter)
	size := getVarintFieldSize(result.Id) + getVarintFieldSize(uint64(result.Revision)) + getVarintFieldSize(counter) +
		getBytesFieldSize(result.NextKey)
	rowSize := 0
	if result.Row != nil {
		rowSize = getRowSize(result.Row)
		size += 1 + protowire.SizeBytes(rowSize)
	}
	for _, row := range result.Rows {
		size += 1 + protowire.SizeBytes(getRowSize(row))
	}
	offset := len(buffer)
	buffer = slices.Grow(buffer, 1+binary.MaxVarintLen64+size)
	buffer = buffer[:cap(buffer)]
	offset = putField(buffer, offset, elementTag, uint64(size))
	offset = putVarintField(buffer, offset, 1<<3|varintField, result.Id)
	offset = putVarintField(buffer, offset, 3<<3|varintField, uint64(result.Revision))
	if result.Row != nil {
		offset = putField(buffer, offset, 4<<3|bytesField, uint64(rowSize))
		offset = putRow(buffer, offset, result.Row)
	}
	offset = putVarintField(buffer, offset, 5<<3|varintField, counter)
	for _, row := range result.Rows {
		offset = putField(buffer, offset, 6<<3|bytesField, uint64(getRowSize(row)))
		offset = putRow(buffer, offset, row)
	}
	if len(result.NextKey) > 0 {
		offset = putBytesField(buffer, offset, 7<<3|bytesField, result.NextKey)
	}
	return buffer[:offset]
}

// isUsualGetResult reports whether result, which has no error, has only an ID, a revision and a usual row without a key.
func isUsualGetResult(result *Result) bool {
	if result.Row == nil || len(result.Row.Key)|len(result.Rows)|len(result.NextKey) != 0 || result.Counter != 0 {
		return false
	}
	return result.Id != 0 && isWordVarint(uint64(result.Revision)) && isUsualRow(result.Row)
}

func appendUsualGetResult(buffer []byte, result *Result) []byte {
	rowSize := getUsualRowSize(result.Row)
	size := 1 + protowire.SizeVarint(result.Id) + wordFieldBytes + getShortHeaderSize(rowSize) + rowSize
	offset := len(buffer)
	buffer = slices.Grow(buffer, getShortHeaderSize(size)+size)
	buffer = buffer[:cap(buffer)]
	offset = putShortHeader(buffer, offset, elementTag, size)
	offset = putField(buffer, offset, 1<<3|varintField, result.Id)
	offset = putWordField(buffer, offset, 3<<3|varintField, encodeWordVarint(uint64(result.Revision)))
	offset = putShortHeader(buffer, offset, 4<<3|bytesField, rowSize)
	return buffer[:putUsualRow(buffer, offset, result.Row)]
}

// isUsualRow reports whether the fields of row, other than its key, are a short value, two revisions and a version.
func isUsualRow(row *Row) bool {
	otherFields := row.SourceRevision | row.ExpiresAt | row.Lease | int64(row.Principal) | int64(len(row.unknownFields))
	if otherFields != 0 || uint(len(row.Value)-1) >= maxShortValueBytes {
		return false
	}
	return row.Version != 0 && isWordVarint(uint64(row.Revision)) && isWordVarint(uint64(row.CreateRevision))
}

// getUsualRowSize and putUsualRow omit the key.
func getUsualRowSize(row *Row) int {
	return getShortHeaderSize(len(row.Value)) + len(row.Value) + 2*wordFieldBytes + 1 + protowire.SizeVarint(row.Version)
}

func putUsualRow(buffer []byte, offset int, row *Row) int {
	offset = putShortHeader(buffer, offset, 2<<3|bytesField, len(row.Value))
	offset += copy(buffer[offset:], row.Value)
	offset = putWordField(buffer, offset, 3<<3|varintField, encodeWordVarint(uint64(row.Revision)))
	offset = putWordField(buffer, offset, 4<<3|varintField, encodeWordVarint(uint64(row.CreateRevision)))
	return putField(buffer, offset, 5<<3|varintField, row.Version)
}

// getShortHeaderSize returns the size of a tag and of length, which is below 1<<14. It has no branch, because the
// lengths of many workloads lie on both sides of 128, and the processor would mispredict it.
func getShortHeaderSize(length int) int { return 2 + (length+1<<14-0x80)>>14 }

// putShortHeader writes tag and length, which is above 0 and below 1<<14. It may overwrite the next byte.
func putShortHeader(buffer []byte, offset int, tag uint64, length int) int {
	size := getShortHeaderSize(length)
	buffer[offset+2] = byte(length >> 7)
	buffer[offset+1] = byte(length | (size-2)<<7)
	buffer[offset] = byte(tag)
	return offset + size
}

func getRowSize(row *Row) int {
	if row == nil {
		return 0
	}
	if isUsualRow(row) {
		return getBytesFieldSize(row.Key) + getUsualRowSize(row)
	}
	return getBytesFieldSize(row.Key) + getBytesFieldSize(row.Value) + getVarintFieldSize(uint64(row.Revision)) +
		getVarintFieldSize(uint64(row.CreateRevision)) + getVarintFieldSize(row.Version) +
		getVarintFieldSize(uint64(row.SourceRevision)) + getVarintFieldSize(uint64(row.ExpiresAt)) +
		getVarintFieldSize(uint64(row.Lease)) + getVarintFieldSize(uint64(row.Principal)) + len(row.unknownFields)
}

// putRow writes the fields of row at offset. It returns the offset of their end, as all put functions here do.
func putRow(buffer []byte, offset int, row *Row) int {
	if row == nil {
		return offset
	}
	if len(row.Key) > 0 {
		offset = putBytesField(buffer, offset, 1<<3|bytesField, row.Key)
	}
	if isUsualRow(row) {
		return putUsualRow(buffer, offset, row)
	}
	if len(row.Value) > 0 {
		offset = putBytesField(buffer, offset, 2<<3|bytesField, row.Value)
	}
	offset = putVarintField(buffer, offset, 3<<3|varintField, uint64(row.Revision))
	offset = putVarintField(buffer, offset, 4<<3|varintField, uint64(row.CreateRevision))
	offset = putVarintField(buffer, offset, 5<<3|varintField, row.Version)
	offset = putVarintField(buffer, offset, sourceRevisionTag, uint64(row.SourceRevision))
	offset = putVarintField(buffer, offset, expiresAtTag, uint64(row.ExpiresAt))
	offset = putVarintField(buffer, offset, leaseTag, uint64(row.Lease))
	offset = putVarintField(buffer, offset, principalTag, uint64(row.Principal))
	if len(row.unknownFields) > 0 {
		offset += copy(buffer[offset:], row.unknownFields)
	}
	return offset
}

// getVarintFieldSize returns 0 if value is 0.
func getVarintFieldSize(value uint64) int {
	switch {
	case value == 0:
		return 0
	case isWordVarint(value):
		return 1 + wordBytes
	default:
		return 1 + protowire.SizeVarint(value)
	}
}

// isWordVarint reports whether value has a varint of wordBytes, as each revision from 1988 to 4253 does.
func isWordVarint(value uint64) bool { return value-1<<49 < 1<<56-1<<49 }

func getBytesFieldSize(content []byte) int {
	if len(content) == 0 {
		return 0
	}
	return 1 + protowire.SizeBytes(len(content))
}

// putVarintField writes nothing if value is 0.
func putVarintField(buffer []byte, offset int, tag, value uint64) int {
	if value == 0 {
		return offset
	}
	if isWordVarint(value) {
		return putWordField(buffer, offset, tag, encodeWordVarint(value))
	}
	return putField(buffer, offset, tag, value)
}

func putBytesField(buffer []byte, offset int, tag uint64, content []byte) int {
	offset = putField(buffer, offset, tag, uint64(len(content)))
	return offset + copy(buffer[offset:], content)
}

// putField writes tag, which is below 0x80, and value as a varint.
func putField(buffer []byte, offset int, tag, value uint64) int {
	buffer[offset] = byte(tag)
	offset++
	for ; value >= 0x80; value >>= 7 {
		buffer[offset] = byte(value) | 0x80
		offset++
	}
	buffer[offset] = byte(value)
	return offset + 1
}

// putWordField writes tag and a result of encodeWordVarint.
func putWordField(buffer []byte, offset int, tag, word uint64) int {
	field := buffer[offset : offset+wordFieldBytes : offset+wordFieldBytes]
	field[0] = byte(tag)
	binary.LittleEndian.PutUint64(field[1:], word)
	return offset + wordFieldBytes
}

// encodeWordVarint requires isWordVarint(value). Three steps spread its groups of 7 bits over the bytes of the result.
func encodeWordVarint(value uint64) uint64 {
	word := value&0x000000000fffffff | value&0x00fffffff0000000<<4
	word = word&0x00003fff00003fff | word&0x0fffc0000fffc000<<2
	word = word&0x007f007f007f007f | word&0x3f803f803f803f80<<1
	const continuationBits = 0x0080808080808080
	return word | continuationBits
}
