package cell

import (
	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/record"
)

// FindLiveRecord reports whether key has a live record, which may be that of a lease. found is valid until the cell changes.
func (c *Cell) FindLiveRecord(key []byte, found *record.Record) bool {
	return c.table.Find(key, found).Exists()
}

// SetSnapshotRow sets row, except for its key, to source as a snapshot holds it. row borrows the value.
func SetSnapshotRow(row *cutlinev1.Row, source *record.Record) {
	setRowFields(row, source, nil, source.Value)
	row.Principal = source.Principal
}
