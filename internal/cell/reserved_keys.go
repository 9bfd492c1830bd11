package cell

import (
	"bytes"
	"iter"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/lease"
	"github.com/muralto/cutline/internal/model/record"
)

// Rows whose keys have lease.KeyPrefix lie between the records of leases. Only a release without leases, or a
// restore, has created one for which lease.IsKey is true.

// findRefusedKey returns a reserved key that write must not store, or nil. A write may replace a row there, and a
// restored row may create one, but nothing replaces a lease. Commands with hasCheckedRules name such keys only from
// directory.FeatureLevelExtendedState on, so released logs replay unchanged.
func (c *Cell) findRefusedKey(write *command) []byte {
	isSingleKey := write.operationType != cutlinev1.OperationType_OPERATION_TYPE_TXN && !write.operationType.IsRowWrite()
	if !c.hasCheckedRules || isSingleKey && !lease.IsKey(write.key) {
		return nil
	}
	operation := cutlinev1.Operation{Type: write.operationType, Key: write.key, Value: write.value}
	return operation.FindReservedKey(func(key []byte, sourceRevision int64) bool {
		var current record.Record
		exists := c.table.Find(key, &current).Exists()
		return c.keys.Contains(key) && (current.Expiry.IsLeaseRecord() || !exists && sourceRevision == 0)
	})
}

// seesReservedRows reports whether the ranges of c include those rows. A command that was proposed before
// directory.FeatureLevelStrictApply skipped those that follow a lease, and must replay with the same result.
func (c *command) seesReservedRows() bool { return c.flags&hasFingerprint != 0 }

// scanReservedRows yields the rows of keys that have lease.KeyPrefix.
func (c *Cell) scanReservedRows(keys keyspace.Range) iter.Seq[*record.Record] {
	return func(yield func(*record.Record) bool) { c.visitReservedRows(keys, new(record.Record), yield) }
}

// visitReservedRows is scanReservedRows, and decodes each row into scanned. It returns false if visit has.
func (c *Cell) visitReservedRows(keys keyspace.Range, scanned *record.Record, visit func(*record.Record) bool) bool {
	shouldContinue := true
	c.leases.reservedKeys.Ascend(string(keys.Start), func(key string) bool {
		if !keys.EndsAfter([]byte(key)) {
			return false
		}
		shouldContinue = !c.findRow([]byte(key), scanned) || visit(scanned)
		return shouldContinue
	})
	return shouldContinue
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
