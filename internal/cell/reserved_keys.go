package cell

import (
	"bytes"
	"iter"
	"slices"

	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/lease"
	"github.com/muralto/cutline/internal/model/record"
)

// A release without leases accepted keys with lease.KeyPrefix. Their rows lie between the records of leases.

// seesReservedRows reports whether the ranges of c include those rows. A command that was proposed before
// directory.FeatureLevelStrictApply skipped those that follow a lease, and must replay with the same result.
func (c *command) seesReservedRows() bool { return c.flags&hasFingerprint != 0 }

// scanReservedRows yields the rows of keys that have lease.KeyPrefix. No write can add such a key once the
// cell has a lease, so only the first call visits all leases.
func (c *Cell) scanReservedRows(keys keyspace.Range) iter.Seq[*record.Record] {
	if c.leases.reservedKeys == nil {
		c.leases.reservedKeys = [][]byte{}
		for row := range c.table.Scan(lease.Keys) {
			if !row.Expiry.IsLeaseRecord() {
				c.leases.reservedKeys = append(c.leases.reservedKeys, bytes.Clone(row.Key))
			}
		}
	}
	return func(yield func(*record.Record) bool) {
		var row record.Record
		firstIndex, _ := slices.BinarySearchFunc(c.leases.reservedKeys, keys.Start, bytes.Compare)
		for _, key := range c.leases.reservedKeys[firstIndex:] {
			if !keys.EndsAfter(key) || c.findRow(key, &row) && !yield(&row) {
				return
			}
		}
	}
}
