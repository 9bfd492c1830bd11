package cell

import (
	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/record"
)

const (
	// The blocks of a RowBuffer double in size between these bounds.
	maxFirstBlockRows = 32
	maxBlockRows      = 256
	maxBlockBytes     = 64 << 10
	// rowOverheadBytes approximates the encoding of the other fields of a row.
	rowOverheadBytes = 32
)

// GetRowBytes returns what row counts towards the size of a page.
func GetRowBytes(row *record.Record) int { return len(row.Key) + len(row.Value) + rowOverheadBytes }

// RowBuffer copies records into rows, and allocates their memory in blocks.
type RowBuffer struct {
	Rows []*cutlinev1.Row

	// byteCount is the total size of the keys and values in Rows.
	byteCount      int
	firstBlockRows int
	freeRows       []cutlinev1.Row
	freeBytes      []byte
}

// NewRowBuffer returns an empty buffer for at most limit rows.
func NewRowBuffer(limit int) RowBuffer {
	return RowBuffer{firstBlockRows: min(limit, maxFirstBlockRows)}
}

// AddRow appends a copy of source to Rows.
func (b *RowBuffer) AddRow(source *record.Record) {
	if b.Rows == nil {
		b.Rows = make([]*cutlinev1.Row, 0, b.firstBlockRows)
	}
	if len(b.freeRows) == 0 {
		b.freeRows = make([]cutlinev1.Row, max(b.firstBlockRows, min(len(b.Rows), maxBlockRows)))
	}
	size := len(source.Key) + len(source.Value)
	b.byteCount += size
	if len(b.freeBytes) < size {
		// The remaining rows of the block are expected to have the mean size so far.
		expectedBytes := b.byteCount / (len(b.Rows) + 1) * (len(b.freeRows) - 1)
		b.freeBytes = make([]byte, size+min(expectedBytes, maxBlockBytes))
	}
	keyEnd := copy(b.freeBytes, source.Key)
	copy(b.freeBytes[keyEnd:], source.Value)
	row := &b.freeRows[0]
	setRowFields(row, source, b.freeBytes[:keyEnd:keyEnd], b.freeBytes[keyEnd:size:size])
	b.Rows, b.freeRows, b.freeBytes = append(b.Rows, row), b.freeRows[1:], b.freeBytes[size:]
}

func setRowFields(row *cutlinev1.Row, source *record.Record, key, value []byte) {
	row.Key, row.Value = key, value
	row.Revision, row.CreateRevision, row.Version = source.Revision, source.CreateRevision, source.Version
}
