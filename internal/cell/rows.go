package cell

import (
	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/record"
)

const (
	// The blocks of rows of a RowBuffer double in size up to maxBlockRows.
	maxBlockRows = 256
	// rowOverheadBytes approximates the encoding of the other fields of a row.
	rowOverheadBytes = 32
)

// GetRowBytes returns what row counts towards the size of a page.
func GetRowBytes(row *record.Record) int { return len(row.Key) + len(row.Value) + rowOverheadBytes }

// RowBuffer copies records into rows. The zero RowBuffer is empty.
type RowBuffer struct {
	// The rows from rowCount on are unused.
	rows     []*cutlinev1.Row
	rowCount int
	// data holds the keys and values of the latest rows. When it is full, one of twice
	// the size replaces it.
	data []byte
}

// ListRows returns the rows, which are valid until Reset.
func (b *RowBuffer) ListRows() []*cutlinev1.Row { return b.rows[:b.rowCount:b.rowCount] }

// Reset removes the rows, and keeps their memory for later ones.
func (b *RowBuffer) Reset() { b.rowCount, b.data = 0, b.data[:0] }

// AddRow appends a copy of source without its principal, and returns the copy.
func (b *RowBuffer) AddRow(source *record.Record) *cutlinev1.Row {
	if b.rowCount == len(b.rows) {
		block := make([]cutlinev1.Row, min(max(len(b.rows), 1), maxBlockRows))
		for index := range block {
			b.rows = append(b.rows, &block[index])
		}
	}
	if size := len(source.Key) + len(source.Value); cap(b.data)-len(b.data) < size {
		b.data = make([]byte, 0, max(size, 2*cap(b.data)))
	}
	keyStart, keyEnd := len(b.data), len(b.data)+len(source.Key)
	b.data = append(append(b.data, source.Key...), source.Value...)
	setRowFields(b.rows[b.rowCount], source, b.data[keyStart:keyEnd:keyEnd], b.data[keyEnd:len(b.data):len(b.data)])
	b.rowCount++
	return b.rows[b.rowCount-1]
}

func setRowFields(row *cutlinev1.Row, source *record.Record, key, value []byte) {
	row.Key, row.Value = key, value
	row.Revision, row.CreateRevision, row.Version = source.Revision, source.CreateRevision, source.Version
	row.SourceRevision = source.SourceRevision
	row.Principal = 0
	row.ExpiresAt = source.Expiry.ExpiresAt
	row.Lease = source.Expiry.Lease
}
