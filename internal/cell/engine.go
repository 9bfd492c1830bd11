package cell

import (
	"iter"

	"github.com/muralto/cutline/internal/keyspace"
	"github.com/muralto/cutline/internal/record"
	"github.com/muralto/cutline/internal/table"
)

// These methods select between the live table and Pebble.

func (c *Cell) findRecord(key []byte, found *record.Record) (entry table.Entry, exists bool) {
	if c.pebbleTable != nil {
		return entry, c.pebbleTable.FindRecord(key, found)
	}
	entry = c.table.Find(key, found)
	return entry, entry.Exists()
}

func (c *Cell) writeRecord(entry table.Entry, row *record.Record) {
	switch {
	case c.pebbleTable != nil:
		c.pebbleTable.WriteRecord(row)
	case row.Deleted:
		c.table.Delete(entry)
	default:
		c.table.Put(entry, row)
	}
}

func (c *Cell) scanRecords(keys keyspace.Range) iter.Seq[*record.Record] {
	if c.pebbleTable != nil {
		return c.pebbleTable.ScanRecords(keys)
	}
	return c.table.Scan(keys)
}
