package cell

import (
	"bytes"
	"iter"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/leasing"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/lease"
	"github.com/muralto/cutline/internal/model/record"
)

// applyRelease executes an OperationReleaseKeys.
func (c *Cell) applyRelease(write *command, arguments *lease.Arguments, observer Observer) Outcome {
	switch arguments.Action {
	case lease.ActionOpenFence:
		// An acknowledged transaction may have deleted or overwritten the key.
		if lock, isLocked := c.commits.FindConflict(cutlinev1.TxnAccess{Key: write.key}); isLocked && c.hasCorrectedRules {
			return c.reportLock(lock)
		}
		return Outcome{revision: c.revision, detail: c.expiry.leases.OpenFence(c, write.key, arguments)}
	case lease.LegacyActionConfirmHolder, lease.LegacyActionVerifyToken:
		return c.applyLegacyVerification(write, arguments)
	}
	c.expiry.markUsed(c.revision)
	requested := keyspace.Range{Start: write.key, End: arguments.End}
	nextKey := c.findNextCellKey(requested)
	if c.expiry.leases.ApplyRelease(c, requested, arguments) {
		keys, remainingKey := c.selectLeaseKeys(arguments, requested)
		for _, key := range keys {
			// The cell has recorded the end of the lease, which the repeated command does again.
			if lock, isLocked := c.findWriteConflict(key); isLocked {
				return c.reportLock(lock)
			}
		}
		for _, key := range keys {
			c.deleteKey(key, write.principal, arguments.IsExpired, observer)
		}
		if len(keys) > 0 && c.hasCorrectedRules {
			evicted := c.expiry.leases.RecordRelease(leasing.ReleasedLease{
				ID: arguments.ID, EndRevision: arguments.EndRevision, IsExpired: arguments.IsExpired, Lifetime: arguments.Lifetime,
			})
			c.expiry.leases.SummarizeEvictions(c, evicted)
		}
		c.expiry.leases.RemoveFences(arguments.ID, arguments.EndRevision)
		if remainingKey != nil {
			nextKey = remainingKey
		}
	}
	if nextKey != nil {
		return c.storeResult(write, &cutlinev1.Result{NextKey: nextKey})
	}
	return Outcome{revision: c.revision}
}

// ListReleasedKeys returns the keys that release, an OperationReleaseKeys, would delete now.
func (c *Cell) ListReleasedKeys(release *cutlinev1.Operation) [][]byte {
	arguments, err := lease.DecodeArguments(release.Value)
	if err != nil || arguments.Action != lease.ActionDefault {
		return nil
	}
	keys, _ := c.selectLeaseKeys(&arguments, keyspace.Range{Start: release.Key, End: arguments.End})
	return keys
}

// selectLeaseKeys returns the first keys of an ended lease in requested, and the key at which to continue, or nil.
func (c *Cell) selectLeaseKeys(arguments *lease.Arguments, requested keyspace.Range) (keys [][]byte, nextKey []byte) {
	batch := deletionBatch{groups: c.keyGroups}
	var current record.Record
	for key := range c.ScanLeaseKeys(arguments.ID, requested) {
		c.table.Find(key, &current)
		// A late duplicate must not delete the keys of a later lease with the same ID.
		if current.Expiry.Basis < arguments.EndRevision && !batch.addKey(key) {
			nextKey = bytes.Clone(key)
			break
		}
	}
	return batch.keys, nextKey
}

// FindRecord implements leasing.Cell.
func (c *Cell) FindRecord(key []byte, found *record.Record) { c.table.Find(key, found) }

// recordLeasedVersion must precede each change of the table to c.version.
func (c *Cell) recordLeasedVersion(previous *record.Record) {
	if previous.Expiry.Lease != 0 || c.version.Expiry.Lease != 0 {
		c.expiry.leases.RecordVersion(previous, &c.version)
	}
}

// ScanLeaseKeys yields the keys of requested that the cell owns and that are attached to a lease.
func (c *Cell) ScanLeaseKeys(id int64, requested keyspace.Range) iter.Seq[[]byte] {
	keys := requested.Intersect(c.keys)
	return func(yield func([]byte) bool) {
		for foundID, key := range c.scanIndex(attachmentSection, id, keys.Start) {
			if foundID != id || !keys.EndsAfter(key) || !yield(key) {
				return
			}
		}
	}
}
