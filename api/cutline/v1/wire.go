package cutlinev1

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
)

// This file encodes and decodes the messages of a stream without allocating. The
// format is standard protobuf; unknown fields are skipped, except in an Operation.

const (
	varintField = uint64(protowire.VarintType)
	bytesField  = uint64(protowire.BytesType)
	// elementTag starts an element of BatchRequest.operations, BatchResponse.results
	// or ScanResponse.rows.
	elementTag         = 1<<3 | bytesField
	clusterTimeTag     = 2<<3 | varintField
	drainingTag        = 3<<3 | varintField
	redirectTag        = 4<<3 | bytesField
	slowTag            = 5<<3 | varintField
	requestLimitTag    = 6<<3 | varintField
	clusterIDTag       = 7<<3 | bytesField
	regionTag          = 8<<3 | bytesField
	requestIntervalTag = 9<<3 | varintField
	lineageTag         = 10<<3 | bytesField
	// responseLimitTag belongs to a BatchRequest, and the other tags to a BatchResponse.
	responseLimitTag = 2<<3 | varintField
)

var errMalformed = errors.New("the message is not valid protobuf")

// fieldReader iterates over the fields of a message.
type fieldReader struct {
	data []byte
	err  error
	// tag is the number and the wire type of the current field, whose value is integer
	// or content.
	tag, integer uint64
	content      []byte
}

func (r *fieldReader) readVarint() uint64 {
	if data := r.data; len(data) > 0 && data[0] < 0x80 {
		r.data = data[1:]
		return uint64(data[0])
	}
	value, length := protowire.ConsumeVarint(r.data)
	r.skipBytes(length)
	return value
}

// skipBytes fails the reader if length is negative, which is how protowire reports errors.
func (r *fieldReader) skipBytes(length int) {
	if length < 0 {
		r.data, r.err = nil, errMalformed
	} else {
		r.data = r.data[length:]
	}
}

// readField advances to the next field. It returns false at the end and after an error.
func (r *fieldReader) readField() bool {
	// Nearly every field has a tag of one byte, whose wire type is varintField or bytesField, and then a varint.
	data := r.data
	if len(data) < 2 || data[0] < 1<<3 || data[0]&0x85 != 0 {
		return len(data) > 0 && r.readAnyField()
	}
	value, end := uint64(data[1]), 2
	if value >= 0x80 {
		value &= 0x7f
		for shift := 7; data[end-1] >= 0x80; shift += 7 {
			if end == len(data) || shift > 56 {
				return r.readAnyField()
			}
			value |= uint64(data[end]&0x7f) << (shift & 63)
			end++
		}
	}
	r.tag = uint64(data[0])
	data = data[end:]
	switch {
	case r.tag&7 == varintField:
		r.integer = value
		r.data = data
	case value <= uint64(len(data)):
		r.content = data[:value:value]
		r.data = data[value:]
	default:
		return r.readAnyField()
	}
	return true
}

// readAnyField is readField for any field, which may be malformed.
func (r *fieldReader) readAnyField() bool {
	r.tag = r.readVarint()
	switch number := r.tag >> 3; {
	case number == 0 || number > uint64(protowire.MaxValidNumber):
		r.skipBytes(-1)
	case r.tag&7 == varintField:
		r.integer = r.readVarint()
	case r.tag&7 != bytesField:
		r.skipBytes(protowire.ConsumeFieldValue(protowire.Number(number), protowire.Type(r.tag&7), r.data))
	default:
		if length := r.readVarint(); length <= uint64(len(r.data)) {
			r.content, r.data = r.data[:length:length], r.data[length:]
		} else {
			r.skipBytes(-1)
		}
	}
	return r.err == nil
}

// SplitBatchRequest appends the encoded operations of message, a BatchRequest, to
// operations. They reference message. It accepts more than MaxBatchOperations, so that
// each can get an error, but not an unbounded number.
func SplitBatchRequest(operations [][]byte, message []byte) (_ [][]byte, responseLimit uint64, err error) {
	reader, count := fieldReader{data: message}, 0
	for {
		// Most operations have a length of one byte. This loop keeps its position in a register.
		data := reader.data
		for ; count < maxDecodedOperations && startsWithShortField(data, elementTag); count++ {
			end := 2 + int(data[1])
			operations = append(operations, data[2:end:end])
			data = data[end:]
		}
		reader.data = data
		if !reader.readField() {
			break
		}
		if reader.tag == responseLimitTag {
			responseLimit = reader.integer
		}
		if reader.tag != elementTag {
			continue
		}
		if count++; count <= maxDecodedOperations {
			operations = append(operations, reader.content)
		}
	}
	if count > maxDecodedOperations {
		return operations, 0, newInvalid("batch has %d operations; the limit is %d", count, MaxBatchOperations)
	}
	return operations, responseLimit, reader.err
}

// startsWithShortField reports whether data starts with tag, a length of one byte, and that many bytes.
func startsWithShortField(data []byte, tag uint64) bool {
	return len(data) >= 2 && uint64(data[0]) == tag && data[1] < 0x80 && int(data[1]) <= len(data)-2
}

// cutVarintField returns 0 and data unless data starts with tag and a varint of at most nine bytes.
func cutVarintField(data []byte, tag uint64) (value uint64, remainder []byte) {
	if len(data) > 0 && uint64(data[0]) == tag {
		for index := 1; index < min(len(data), binary.MaxVarintLen64); index++ {
			value |= uint64(data[index]&0x7f) << (7 * (index - 1) & 63)
			if data[index] < 0x80 {
				return value, data[index+1:]
			}
		}
	}
	return 0, data
}

// decodeUsualFields sets the fields of a get, as far as message starts with them in the order of their numbers, and
// returns the remainder. o must be zero.
func (o *Operation) decodeUsualFields(message []byte) []byte {
	o.Id, message = cutVarintField(message, 1<<3|varintField)
	operationType, message := cutVarintField(message, 2<<3|varintField)
	o.Type = OperationType(operationType)
	if startsWithShortField(message, 3<<3|bytesField) {
		end := 2 + int(message[1])
		o.Key = message[2:end:end]
		message = message[end:]
	}
	timeoutMs, message := cutVarintField(message, 14<<3|varintField)
	o.TimeoutMs = uint32(timeoutMs)
	return message
}

// OperationBuffer is a reusable Operation, with the memory of its optional fields.
type OperationBuffer struct {
	Operation                    Operation
	ifRevision, minimum, maximum int64
}

// Decode replaces Operation by the one in message, which it then references.
func (b *OperationBuffer) Decode(message []byte) error {
	b.Operation = Operation{}
	message = b.Operation.decodeUsualFields(message)
	if len(message) == 0 {
		return nil
	}
	o, reader := &b.Operation, fieldReader{data: message}
	for field := message; reader.readField(); field = reader.data {
		switch reader.tag {
		case 1<<3 | varintField:
			o.Id = reader.integer
		case 2<<3 | varintField:
			o.Type = OperationType(reader.integer)
		case 3<<3 | bytesField:
			o.Key = reader.content
		case 4<<3 | bytesField:
			o.Value = reader.content
		case 5<<3 | varintField:
			b.ifRevision, o.IfRevision = int64(reader.integer), &b.ifRevision
		case 6<<3 | varintField:
			o.AfterRevision = int64(reader.integer)
		case 7<<3 | bytesField:
			o.RequestId = reader.content
		case 8<<3 | varintField:
			o.Deadline = int64(reader.integer)
		case 9<<3 | varintField:
			o.Delta = protowire.DecodeZigZag(reader.integer)
		case 10<<3 | varintField:
			b.minimum, o.Min = protowire.DecodeZigZag(reader.integer), &b.minimum
		case 11<<3 | varintField:
			b.maximum, o.Max = protowire.DecodeZigZag(reader.integer), &b.maximum
		case 12<<3 | bytesField:
			o.End = reader.content
		case 13<<3 | varintField:
			o.Limit = uint32(reader.integer)
		case 14<<3 | varintField:
			o.TimeoutMs = uint32(reader.integer)
		case maxStalenessTag:
			o.MaxStalenessMs = uint32(reader.integer)
		case minRevisionTag:
			o.MinRevision = int64(reader.integer)
		case 30<<3 | varintField:
			o.Principal = uint32(reader.integer)
		default:
			// One unknown field is enough for Validate to refuse a write.
			o.unknownFields = slices.Clip(field[:len(field)-len(reader.data)])
		}
	}
	return reader.err
}

// decodeRow merges message into row, which then references it.
func decodeRow(row *Row, message []byte) error {
	reader := fieldReader{data: message}
	for reader.readField() {
		switch reader.tag {
		case 1<<3 | bytesField:
			row.Key = reader.content
		case 2<<3 | bytesField:
			row.Value = reader.content
		case 3<<3 | varintField:
			row.Revision = int64(reader.integer)
		case 4<<3 | varintField:
			row.CreateRevision = int64(reader.integer)
		case 5<<3 | varintField:
			row.Version = reader.integer
		case sourceRevisionTag:
			row.SourceRevision = int64(reader.integer)
		case principalTag:
			row.Principal = uint32(reader.integer)
		case expiresAtTag:
			row.ExpiresAt = int64(reader.integer)
		case leaseTag:
			row.Lease = int64(reader.integer)
		}
	}
	return reader.err
}

// messagePool hands out reused messages, whose addresses stay valid as it grows.
type messagePool[Message any] struct {
	messages  []*Message
	usedCount int
}

// takeMessage returns a message that the caller must reset.
func (p *messagePool[Message]) takeMessage() *Message {
	if p.usedCount == len(p.messages) {
		block := make([]Message, min(max(len(p.messages), 4), 256))
		for index := range block {
			p.messages = append(p.messages, &block[index])
		}
	}
	p.usedCount++
	return p.messages[p.usedCount-1]
}

func (p *messagePool[Message]) listUsed() []*Message { return p.messages[:p.usedCount:p.usedCount] }

// ResponseBuffer is a reusable BatchResponse, with the memory of its results and rows.
type ResponseBuffer struct {
	Response BatchResponse
	results  messagePool[Result]
	rows     messagePool[Row]
}

// Decode replaces Response by the one in message, which it then references. The
// Error of a result is not reused.
func (b *ResponseBuffer) Decode(message []byte) error {
	b.Response, b.results.usedCount, b.rows.usedCount = BatchResponse{}, 0, 0
	reader := fieldReader{data: message}
	for reader.readField() {
		switch reader.tag {
		case elementTag:
			if err := b.decodeResult(b.results.takeMessage(), reader.content); err != nil {
				return err
			}
		case clusterTimeTag:
			b.Response.ClusterTime = int64(reader.integer)
		case drainingTag:
			b.Response.Draining = reader.integer != 0
		case requestLimitTag:
			b.Response.RequestLimit = reader.integer
		case requestIntervalTag:
			b.Response.RequestIntervalUs = uint32(reader.integer)
		case redirectTag:
			b.Response.Redirect = string(reader.content)
		case clusterIDTag:
			b.Response.ClusterId = string(reader.content)
		case regionTag:
			b.Response.Region = string(reader.content)
		case slowTag:
			b.Response.Slow = reader.integer != 0
		case lineageTag:
			if b.Response.Lineage == nil {
				b.Response.Lineage = new(Lineage)
			}
			if err := b.Response.Lineage.UnmarshalVT(reader.content); err != nil {
				return err
			}
		}
	}
	b.Response.Results = b.results.listUsed()
	return reader.err
}

func takeRow(pool *messagePool[Row]) *Row {
	row := pool.takeMessage()
	*row = Row{}
	return row
}

func (b *ResponseBuffer) decodeResult(result *Result, message []byte) (err error) {
	*result = Result{Rows: result.Rows[:0]}
	reader := fieldReader{data: message}
	for err == nil && reader.readField() {
		switch reader.tag {
		case 1<<3 | varintField:
			result.Id = reader.integer
		case 2<<3 | bytesField:
			if result.Error == nil {
				result.Error = new(Error)
			}
			err = result.Error.UnmarshalVT(reader.content)
		case 3<<3 | varintField:
			result.Revision = int64(reader.integer)
		case 4<<3 | bytesField:
			if result.Row == nil {
				result.Row = takeRow(&b.rows)
			}
			err = decodeRow(result.Row, reader.content)
		case 5<<3 | varintField:
			result.Counter = protowire.DecodeZigZag(reader.integer)
		case 6<<3 | bytesField:
			row := takeRow(&b.rows)
			result.Rows, err = append(result.Rows, row), decodeRow(row, reader.content)
		case 7<<3 | bytesField:
			result.NextKey = reader.content
		}
	}
	return cmp.Or(err, reader.err)
}

// ScanBuffer is a reusable ScanResponse, with the memory of its rows.
type ScanBuffer struct {
	Response ScanResponse
	message  []byte
	rows     messagePool[Row]
}

// Decode replaces Response by the one in message, which it does not retain. Only the
// memory of the rows is reused.
func (b *ScanBuffer) Decode(message []byte) (err error) {
	b.Response, b.message, b.rows.usedCount = ScanResponse{}, append(b.message[:0], message...), 0
	reader := fieldReader{data: b.message}
	for err == nil && reader.readField() {
		switch reader.tag {
		case elementTag:
			err = decodeRow(takeRow(&b.rows), reader.content)
		case 2<<3 | bytesField:
			b.Response.NextKey = bytes.Clone(reader.content)
		case 3<<3 | bytesField:
			b.Response.Snapshot = cmp.Or(b.Response.Snapshot, new(Snapshot))
			err = b.Response.Snapshot.UnmarshalVT(reader.content)
		}
	}
	b.Response.Rows = b.rows.listUsed()
	return cmp.Or(err, reader.err)
}

// AppendOperation appends operation to buffer, an encoded BatchRequest.
func AppendOperation(buffer []byte, operation *Operation) []byte {
	buffer = reserveElement(buffer, operation.SizeVT())
	_, _ = operation.MarshalToSizedBufferVT(buffer) // It has no failing path.
	return buffer
}

// reserveElement appends an element of size bytes with unspecified contents.
func reserveElement(buffer []byte, size int) []byte {
	buffer = binary.AppendUvarint(append(buffer, byte(elementTag)), uint64(size))
	return slices.Grow(buffer, size)[:len(buffer)+size]
}

// AppendResponseStatus appends the fields other than the results to buffer, an
// encoded BatchResponse.
func AppendResponseStatus(buffer []byte, clusterTime int64, isDraining bool) []byte {
	buffer = binary.AppendUvarint(append(buffer, byte(clusterTimeTag)), uint64(clusterTime))
	if isDraining {
		buffer = append(buffer, byte(drainingTag), 1)
	}
	return buffer
}

// AppendSlowFlag sets the field slow in an encoded BatchResponse.
func AppendSlowFlag(buffer []byte) []byte { return append(buffer, byte(slowTag), 1) }

// AppendRequestInterval appends the field request_interval_us to an encoded BatchResponse.
func AppendRequestInterval(buffer []byte, interval time.Duration) []byte {
	return binary.AppendUvarint(append(buffer, byte(requestIntervalTag)), uint64(interval.Microseconds()))
}

// AppendRequestLimit appends the field request_limit to an encoded BatchResponse.
func AppendRequestLimit(buffer []byte, limit uint64) []byte {
	return binary.AppendUvarint(append(buffer, byte(requestLimitTag)), limit)
}

// AppendResponseLimit appends the field response_limit to an encoded BatchRequest.
func AppendResponseLimit(buffer []byte, limit uint64) []byte {
	return binary.AppendUvarint(append(buffer, byte(responseLimitTag)), limit)
}

// AppendRedirect appends the field redirect to an encoded BatchResponse.
func AppendRedirect(buffer []byte, endpoint string) []byte {
	return protowire.AppendString(append(buffer, byte(redirectTag)), endpoint)
}

// AppendRegion appends the field region to an encoded BatchResponse.
func AppendRegion(buffer []byte, region string) []byte {
	return protowire.AppendString(append(buffer, byte(regionTag)), region)
}

// AppendLineage appends the field lineage to an encoded BatchResponse.
func AppendLineage(buffer []byte, lineage *Lineage) []byte {
	encoded, _ := lineage.MarshalVT() // It has no failing path.
	return protowire.AppendBytes(append(buffer, byte(lineageTag)), encoded)
}

// AppendClusterID appends the field cluster_id to an encoded BatchResponse.
func AppendClusterID(buffer []byte, clusterID string) []byte {
	return protowire.AppendString(append(buffer, byte(clusterIDTag)), clusterID)
}

// Clone returns a copy of the known fields that shares no memory with r.
func (r *Result) Clone() *Result {
	cloned := new(Result)
	var row *Row
	if r.Row != nil {
		row = new(Row)
	}
	r.CloneInto(cloned, row)
	return cloned
}

// CloneInto is Clone with the memory of the copy and of its Row. Both must be zero.
func (r *Result) CloneInto(cloned *Result, row *Row) {
	cloned.Id = r.Id
	cloned.Revision = r.Revision
	cloned.Counter = r.Counter
	cloned.NextKey = bytes.Clone(r.NextKey)
	if r.Row != nil {
		cloned.Row = r.Row.cloneInto(row)
	}
	if failure := r.Error; failure != nil {
		cloned.Error = &Error{Code: failure.Code, Message: failure.Message, RetryAfterMs: failure.RetryAfterMs, Revision: failure.Revision}
		cloned.Error.NodeWide, cloned.Error.LeaseEndRevision = failure.NodeWide, failure.LeaseEndRevision
		cloned.Error.Reason = failure.Reason
		cloned.Error.Lease = failure.Lease
		cloned.Error.Key = bytes.Clone(failure.Key)
	}
	cloned.Rows = slices.Grow(cloned.Rows, len(r.Rows))
	for _, row := range r.Rows {
		cloned.Rows = append(cloned.Rows, row.Clone())
	}
}

// Clone returns a copy of the known fields that shares no memory with r, or nil if r is nil.
func (r *Row) Clone() *Row {
	if r == nil {
		return nil
	}
	return r.cloneInto(new(Row))
}

func (r *Row) cloneInto(cloned *Row) *Row {
	*cloned = Row{
		Key: bytes.Clone(r.Key), Value: bytes.Clone(r.Value), Revision: r.Revision, CreateRevision: r.CreateRevision,
		Version: r.Version, SourceRevision: r.SourceRevision, Principal: r.Principal,
		ExpiresAt: r.ExpiresAt, Lease: r.Lease,
	}
	return cloned
}
