package cell

import (
	"bytes"
	"iter"

	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/lease"
	"github.com/muralto/cutline/internal/model/record"
)

// Rows whose keys have lease.KeyPrefix lie between the records of leases. Only a release without leases has stored
// one for which lease.IsKey is true.

// seesReservedRows reports whether the ranges of c include those rows. A command that was proposed before
// directory.FeatureLevelStrictApply skipped those that follow a lease, and must replay with the same result.
func (c *command) seesReservedRows() bool { return c.flags&hasFingerprint != 0 }

// scanReservedRows yields the rows of keys that have lease.KeyPrefix.
func (c *Cell) scanReservedRows(keys keyspace.Range) iter.Seq[*record.Record] {
	return func(yield func(*record.Record) bool) {
		var row record.Record
		c.leases.reservedKeys.Ascend(string(keys.Start), func(key string) bool {
			return keys.EndsAfter([]byte(key)) && (!c.findRow([]byte(key), &row) || yield(&row))
		})
	}
}

// updateReservedKeys must receive each version that the table stores.
func (x *leaseIndex) updateReservedKeys(version *record.Record) {
	switch {
	case !bytes.HasPrefix(version.Key, lease.Keys.Start) || version.Expiry.IsLeaseRecord():
	case version.Deleted:
		x.reservedKeys.Delete(string(version.Key))
	default:
		x.reservedKeys.Insert(string(version.Key))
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
