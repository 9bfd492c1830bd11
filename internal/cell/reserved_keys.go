package cell

import (
	"bytes"
	"iter"
	"slices"

	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/lease"
	"github.com/muralto/cutline/internal/model/record"
)

// Rows whose keys have lease.KeyPrefix lie between the records of leases. Only a release without leases has stored
// one for which lease.IsKey is true.

// seesReservedRows reports whether the ranges of c include those rows. A command that was proposed before
// directory.FeatureLevelStrictApply skipped those that follow a lease, and must replay with the same result.
func (c *command) seesReservedRows() bool { return c.flags&hasFingerprint != 0 }

// scanReservedRows yields the rows of keys that have lease.KeyPrefix. Only the first call visits all leases.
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

// updateReservedKeys must receive each version that the table stores.
func (x *leaseIndex) updateReservedKeys(version *record.Record) {
	if x.reservedKeys == nil || version.Expiry.IsLeaseRecord() || !lease.Keys.Contains(version.Key) {
		return
	}
	switch index, isFound := slices.BinarySearchFunc(x.reservedKeys, version.Key, bytes.Compare); {
	case isFound && version.Deleted:
		x.reservedKeys = slices.Delete(x.reservedKeys, index, index+1)
	case !isFound && !version.Deleted:
		x.reservedKeys = slices.Insert(x.reservedKeys, index, bytes.Clone(version.Key))
	}
}

// markRowTombstone lets IsLeaseVersion distinguish c.version, the tombstone of previous, from that of a lease.
func (c *Cell) markRowTombstone(previous *record.Record) {
	if c.hasCheckedRules && lease.IsKey(c.version.Key) && !previous.Expiry.IsLeaseRecord() {
		c.version.SourceRevision = previous.Revision
	}
}

// IsLeaseVersion reports whether version is the record or the tombstone of a lease. Below
// directory.FeatureLevelCheckedState, the tombstone of a row with such a key is identical.
func IsLeaseVersion(version *record.Record) bool {
	return version.Expiry.IsLeaseRecord() || version.Deleted && version.SourceRevision == 0 && lease.IsKey(version.Key)
}
