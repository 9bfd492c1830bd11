package cutlinev1

import (
	"bytes"
	"cmp"
	"encoding/binary"

	"google.golang.org/protobuf/encoding/protowire"
)

// The limits of an encoded RowBatch, which has space for one row of the largest size. A batch that starts with the
// row of a namespace may be larger by the excess of MaxNamespaceValueBytes.
const (
	MaxRowBatchRows  = 4096
	MaxRowBatchBytes = MaxValueBytes + 2*MaxKeyBytes
)

// MaxRestoredVersion bounds the version of a restored row. Conditions compare versions as int64, and no
// sequence of writes can raise one from this bound to 2^63.
const MaxRestoredVersion = 1 << 62

const (
	versionTag        = 5<<3 | varintField
	sourceRevisionTag = 8<<3 | varintField
	expiresAtTag      = 9<<3 | varintField
	leaseTag          = 10<<3 | varintField
	principalTag      = 12<<3 | varintField
)

// IsRowWrite reports whether the value of an operation of this type is an encoded RowBatch.
func (t OperationType) IsRowWrite() bool {
	return t == OperationType_OPERATION_TYPE_WRITE_ROWS || t == OperationType_OPERATION_TYPE_RESTORE_ROWS
}

// AppendBatchRow appends a row to buffer, an encoded RowBatch.
func AppendBatchRow(buffer, key, value []byte, sourceRevision int64) []byte {
	var storage [1 + binary.MaxVarintLen64]byte
	return appendRow(buffer, key, value, appendIntegerField(storage[:0], sourceRevisionTag, uint64(sourceRevision)))
}

// AppendRestoredRow appends the fields of row that a backup holds to buffer, an encoded RowBatch. Rows that
// are equal in those fields have equal encodings. OPERATION_TYPE_RESTORE_ROWS accepts all but the lease.
func AppendRestoredRow(buffer []byte, row *Row) []byte {
	var storage [64]byte
	integers := appendIntegerField(storage[:0], versionTag, row.Version)
	integers = appendIntegerField(integers, sourceRevisionTag, uint64(row.SourceRevision))
	integers = appendIntegerField(integers, expiresAtTag, uint64(row.ExpiresAt))
	integers = appendIntegerField(integers, leaseTag, uint64(row.Lease))
	integers = appendIntegerField(integers, principalTag, uint64(row.Principal))
	return appendRow(buffer, row.Key, row.Value, integers)
}

// appendIntegerField appends nothing if value is 0.
func appendIntegerField(buffer []byte, tag, value uint64) []byte {
	if value == 0 {
		return buffer
	}
	return binary.AppendUvarint(append(buffer, byte(tag)), value)
}

func appendRow(buffer, key, value, integers []byte) []byte {
	size := 1 + protowire.SizeBytes(len(key)) + 1 + protowire.SizeBytes(len(value)) + len(integers)
	buffer = binary.AppendUvarint(append(buffer, byte(elementTag)), uint64(size))
	buffer = protowire.AppendBytes(append(buffer, byte(1<<3|bytesField)), key)
	buffer = protowire.AppendBytes(append(buffer, byte(2<<3|bytesField)), value)
	return append(buffer, integers...)
}

// RowReader iterates over the rows of an encoded RowBatch without allocating.
type RowReader struct {
	// Row is the current row. It references the batch.
	Row    Row
	fields fieldReader
}

// NewRowReader returns a reader that is positioned before the first row of batch.
func NewRowReader(batch []byte) *RowReader { return &RowReader{fields: fieldReader{data: batch}} }

// ReadRow advances to the next row. It returns false at the end and after an error.
func (r *RowReader) ReadRow() bool {
	if r.readCanonicalRow() {
		return true
	}
	for r.fields.err == nil && r.fields.readField() {
		if r.fields.tag == elementTag {
			r.Row = Row{}
			r.fields.err = decodeRow(&r.Row, r.fields.content)
			return r.fields.err == nil
		}
	}
	return false
}

// readCanonicalRow reads the next row if it has a key, a value and then only integers of AppendRestoredRow.
// A replica decodes each row at least twice, and this is faster than the general path.
func (r *RowReader) readCanonicalRow() bool {
	content, remainder := cutBytesField(r.fields.data, elementTag)
	key, content := cutBytesField(content, 1<<3|bytesField)
	value, content := cutBytesField(content, 2<<3|bytesField)
	if value == nil || r.fields.err != nil {
		return false
	}
	r.Row = Row{Key: key, Value: value}
	for len(content) > 0 {
		integer, size := protowire.ConsumeVarint(content[1:])
		if size < 0 {
			return false
		}
		switch uint64(content[0]) {
		case versionTag:
			r.Row.Version = integer
		case sourceRevisionTag:
			r.Row.SourceRevision = int64(integer)
		case principalTag:
			r.Row.Principal = uint32(integer)
		default:
			return false
		}
		content = content[1+size:]
	}
	r.fields.data = remainder
	return true
}

// cutBytesField returns nil twice unless data starts with a field that has tag, of one byte.
func cutBytesField(data []byte, tag uint64) (content, remainder []byte) {
	if len(data) < 2 || uint64(data[0]) != tag {
		return nil, nil
	}
	length, size := binary.Uvarint(data[1:])
	if size <= 0 || length > uint64(len(data)-1-size) {
		return nil, nil
	}
	data = data[1+size:]
	return data[:length:length], data[length:]
}

// GetRemainder returns the encoded rows that follow the current one.
func (r *RowReader) GetRemainder() []byte { return r.fields.data }

// Err returns an error if the batch is malformed.
func (r *RowReader) Err() error { return r.fields.err }

// ValidateRow returns an error if a row with key and value cannot be stored.
func ValidateRow(key, value []byte) *Error {
	if len(value) > MaxValueBytes && len(value) > GetMaxValueBytes(key) {
		return newInvalid("value has %d bytes; the limit is %d", len(value), GetMaxValueBytes(key))
	}
	return ValidateKey(key)
}

// ValidateNewRow is ValidateRow for a row that is about to be written, whose key must not be reserved.
func ValidateNewRow(key, value []byte) *Error {
	if IsNamespaceKey(key) {
		return newNamespaceKeyError(key)
	}
	return cmp.Or(ValidateRow(key, value), checkUnreservedKey(key))
}

func validateRestoredVersion(version uint64) *Error {
	if version > MaxRestoredVersion {
		return newInvalid("a restored row has version %d; the limit is %d", version, uint64(MaxRestoredVersion))
	}
	return nil
}

// ValidateRowBatch checks the fields of a write of rows: batch is an encoded RowBatch
// that starts with firstKey, and no source revision exceeds afterRevision.
func ValidateRowBatch(firstKey, batch []byte, afterRevision int64) *Error {
	if limit := MaxRowBatchBytes - MaxValueBytes + GetMaxValueBytes(firstKey); len(batch) > limit {
		return newInvalid("row batch has %d bytes; the limit is %d", len(batch), limit)
	}
	reader, rowCount := NewRowReader(batch), 0
	var previousKey []byte
	for ; reader.ReadRow(); rowCount++ {
		row := &reader.Row
		switch err := ValidateRow(row.Key, row.Value); {
		case err != nil:
			return newInvalid("row %d: %s", rowCount, err.Message)
		case rowCount == 0 && !bytes.Equal(row.Key, firstKey):
			return newInvalid("row 0 has key %q; expected the key of the operation, %q", row.Key, firstKey)
		case bytes.Compare(row.Key, previousKey) <= 0:
			return newInvalid("row %d has key %q, which is not above the previous key %q", rowCount, row.Key, previousKey)
		case row.SourceRevision < 0 || row.SourceRevision > max(afterRevision, 0):
			return newInvalid("row %d has source_revision %d; it must be 0 to after_revision %d", rowCount, row.SourceRevision, afterRevision)
		}
		previousKey = row.Key
	}
	if err := reader.Err(); err != nil {
		return newInvalid("row %d: %v", rowCount, err)
	}
	if rowCount == 0 || rowCount > MaxRowBatchRows {
		return newInvalid("row batch has %d rows; it must have 1 to %d", rowCount, MaxRowBatchRows)
	}
	return nil
}

func (o *Operation) validateRowWrite() *Error {
	if o.GetIfRevision() != 0 {
		return newInvalid("if_revision is %d; a write of rows accepts only 0, which skips existing keys", o.GetIfRevision())
	}
	if err := o.validateWrite(); err != nil {
		return err
	}
	if err := ValidateRowBatch(o.Key, o.Value, o.AfterRevision); err != nil {
		return err
	}
	// Released logs may hold unknown fields, so this is no part of ValidateRowBatch, which Apply calls.
	if err := CheckRowBatchFields(o.Type, o.Value); err != nil {
		return newInvalid("row batch of %d bytes: %v", len(o.Value), err)
	}
	if o.Type == OperationType_OPERATION_TYPE_WRITE_ROWS {
		return nil
	}
	for rows := NewRowReader(o.Value); rows.ReadRow(); {
		if err := validateRestoredVersion(rows.Row.Version); err != nil {
			return err
		}
	}
	return nil
}

// CheckRowBatchFields returns an error unless this release knows every field of batch, the value of an
// operation of operationType.
func CheckRowBatchFields(operationType OperationType, batch []byte) error {
	if operationType == OperationType_OPERATION_TYPE_RESTORE_ROWS {
		return restoredBatchMessage.checkFields(batch, 0)
	}
	return rowBatchMessage.checkFields(batch, 0)
}
