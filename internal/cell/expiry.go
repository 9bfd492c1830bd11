package cell

import (
	"bytes"
	"cmp"
	"iter"
	"slices"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell/namespace"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/record"
	"github.com/muralto/cutline/internal/storage/table"
)

// deletionBatchSize bounds the time for which the other cells of an event loop wait for a deletion.
const deletionBatchSize = 256

// deletionBatch collects the keys that one command deletes.
type deletionBatch struct {
	// The batch grows beyond deletionBatchSize, up to the size of a transaction, to complete one of groups.
	groups keyspace.KeyGroups
	keys   [][]byte
	// buffer holds the latest keys. Earlier ones remain in its previous arrays.
	buffer []byte
}

// addKey copies key, or returns false if the batch is full.
func (b *deletionBatch) addKey(key []byte) bool {
	if len(b.keys) > 0 && isBatchFull(b.groups, len(b.keys), b.keys[len(b.keys)-1], key) {
		return false
	}
	if cap(b.buffer)-len(b.buffer) < len(key) {
		b.buffer = make([]byte, 0, len(key)*min(4*len(b.keys)+1, deletionBatchSize))
	}
	b.buffer = append(b.buffer, key...)
	b.keys = append(b.keys, slices.Clip(b.buffer[len(b.buffer)-len(key):]))
	return true
}

// isBatchFull reports whether a deletionBatch of keyCount keys, which end with lastKey, has no room for key.
func isBatchFull(groups keyspace.KeyGroups, keyCount int, lastKey, key []byte) bool {
	if keyCount < deletionBatchSize {
		return false
	}
	prefix := groups.FindGroupPrefix(key)
	isInLastGroup := prefix != nil && bytes.HasPrefix(lastKey, prefix)
	return !isInLastGroup || keyCount == deletionBatchSize+cutlinev1.MaxTxnRows
}

// deleteKey deletes key, which must exist, at the current revision.
func (c *Cell) deleteKey(key []byte, principal uint32, isExpired bool, observer Observer) {
	var current record.Record
	entry := c.table.Find(key, &current)
	c.startTombstone(key, &current, principal, isExpired)
	c.commitVersion(entry, &current, observer)
}

// startTombstone is startVersion for a deletion.
func (c *Cell) startTombstone(key []byte, current *record.Record, principal uint32, isExpired bool) {
	c.startVersion(key, current, principal)
	c.version.Deleted = true
	c.version.Expired = isExpired
}

// deleteKeys is deleteKey for ascending keys, whose records leave the table together.
func (c *Cell) deleteKeys(keys [][]byte, principal uint32, observer Observer) {
	entries := make([]table.Entry, 0, deletionBatchSize)
	for batch := range slices.Chunk(keys, table.PrefetchBatchSize) {
		c.table.PrefetchHashSlots(batch)
		for _, key := range batch {
			var current record.Record
			entries = append(entries, c.table.Find(key, &current))
			c.startVersion(key, &current, principal)
			c.version.Deleted = true
			// The zero Entry leaves the table unchanged, so entries remain valid.
			c.commitVersion(table.Entry{}, &current, observer)
		}
	}
	c.table.Delete(entries...)
}

// deleteRange deletes the first keys from write.key to write.value.
func (c *Cell) deleteRange(write *command, observer Observer) Outcome {
	requested := keyspace.Range{Start: write.key, End: write.value}
	result := &cutlinev1.Result{NextKey: c.findNextCellKey(requested)}
	batch := deletionBatch{groups: c.keyGroups, keys: make([][]byte, 0, deletionBatchSize)}
	for row := range c.scanRows(requested.Intersect(c.keys), write.seesReservedRows()) {
		if prefix := keyspace.FindNamespacePrefix(row.Key); prefix != nil {
			// Only the etcd API writes a namespace, so the deletion continues after it.
			if result.NextKey = keyspace.NewPrefixRange(prefix).End; !requested.EndsAfter(result.NextKey) {
				result.NextKey = nil
			}
			break
		}
		if !batch.addKey(row.Key) {
			result.NextKey = bytes.Clone(row.Key)
			break
		}
	}
	if lock, isLocked := c.endDeletionBeforeLock(requested, &batch, result); isLocked {
		return c.reportLock(lock)
	}
	c.deleteKeys(batch.keys, write.principal, observer)
	result.Counter = int64(len(batch.keys))
	return c.storeResult(write, result)
}

// newDeadline returns the expiry of a record that is written now, and is due at the cluster time expiresAt.
func (c *Cell) newDeadline(expiresAt int64) record.Expiry {
	expiresAt = min(expiresAt, maxTime)
	basis := expiresAt - c.expiry.skippedTime
	if c.hasCorrectedRules {
		// The measured time is constant until skippedUntil, so no outage or step before then would move this deadline.
		basis = min(basis+max(c.expiry.skippedUntil-c.revision, 0), maxTime)
	}
	return record.Expiry{ExpiresAt: expiresAt, Basis: max(basis, endedLeaseBasis+1)}
}

// getCurrentDeadline returns the deadline of expiry after all outages and steps so far, or 0 if it has none.
func (c *Cell) getCurrentDeadline(expiry *record.Expiry) int64 {
	if expiry.ExpiresAt == 0 {
		return 0
	}
	return expiry.Basis + c.expiry.skippedTime
}

// HasExpiries reports whether the cell has ever used a TTL or a lease.
func (c *Cell) HasExpiries() bool { return c.expiry.isUsed() }

// GetSkippedTime returns the total length of the outages and steps, by which a deadline exceeds its record.Expiry.Basis.
func (c *Cell) GetSkippedTime() int64 { return c.expiry.skippedTime }

// GetSkippedUntil returns the cluster time through which the cell has excluded steps from its TTLs.
func (c *Cell) GetSkippedUntil() int64 { return c.expiry.skippedUntil }

// GetLastEntryTime returns the time of the last entry, or 0 if none was applied since Restore.
func (c *Cell) GetLastEntryTime() int64 { return c.expiry.lastEntryTime }

// GetNextDeadline returns the cluster time at which the first record is due, if there is one.
func (c *Cell) GetNextDeadline() (deadline int64, exists bool) {
	for entry := range c.leases.scanLiveLeases() {
		deadline = entry.deadline
		break
	}
	for keyDeadline := range c.scanIndex(deadlineSection, 0, nil) {
		deadline = min(cmp.Or(deadline, keyDeadline), keyDeadline)
		break
	}
	return deadline + c.expiry.skippedTime, deadline != 0
}

// DeletionBatchSize is the number of records that one CommandExpire ends, unless fewer are due.
const DeletionBatchSize = deletionBatchSize

// ListDueBatchSizes returns how many of the records that are due at clusterTime each successive CommandExpire would end.
// It stops after the batch that reaches minRecordCount. hasKeys is set if not all of those records are leases.
func (c *Cell) ListDueBatchSizes(clusterTime int64, minRecordCount int) (sizes []int, hasKeys bool) {
	var lastKey []byte
	recordCount := 0
	selection := c.SelectExpiry(clusterTime)
	dueKeys := c.scanSelectedKeys(selection)
	if c.NeedsLegacyExpire() {
		dueKeys = c.scanDueRecords(c.FindLegacyExpiryTime(selection))
	}
	for key := range c.omitLockedKeys(dueKeys) {
		if len(sizes) == 0 || isBatchFull(c.keyGroups, sizes[len(sizes)-1], lastKey, key) {
			if recordCount >= minRecordCount {
				break
			}
			sizes = append(sizes, 0)
		}
		sizes[len(sizes)-1]++
		recordCount++
		lastKey = append(lastKey[:0], key...)
	}
	if len(sizes) == 0 {
		return nil, false
	}
	_, isLease := c.findLease(lastKey)
	return sizes, !isLease
}

// ExpiryDelay is how long a record stays after its deadline, in microseconds. The leader that set the
// deadline and the one that reaches it are each within 100 ms of the median clock of their region.
// Without the delay, their offset could shorten a TTL.
const ExpiryDelay = 250_000

// getLastDueDeadline takes the time of the leader and not the revision, which a client can raise.
func (c *Cell) getLastDueDeadline(clusterTime int64) int64 {
	return clusterTime - c.expiry.skippedTime - ExpiryDelay
}

// expireRecords deletes the first of dueKeys, and ends the leases among them. A locked key stays due.
func (c *Cell) expireRecords(dueKeys iter.Seq[[]byte], discardsValues bool, observer Observer) {
	batch := deletionBatch{groups: c.keyGroups}
	var foreignKeys [][]byte
	for key := range c.omitLockedKeys(dueKeys) {
		if !c.keys.Contains(key) {
			foreignKeys = append(foreignKeys, bytes.Clone(key))
		} else if !batch.addKey(key) {
			break
		}
	}
	var current record.Record
	for _, key := range foreignKeys {
		c.table.Find(key, &current)
		c.updateIndex(key, &current.Expiry, &record.Expiry{})
	}
	namespaceKeyCount := 0
	for _, key := range batch.keys {
		if stored, isLease := c.findLease(key); isLease {
			stored.IsExpired = true
			c.endLease(&stored, observer)
		} else if namespace.IsLeaseKey(key) {
			// The leases beyond this budget stay due for the next command.
			if namespaceKeyCount < namespace.MaxAtomicKeyCount {
				namespaceKeyCount += c.expireNamespaceLease(key, discardsValues, observer)
			}
		} else {
			c.deleteKey(key, 0, true, observer)
		}
	}
}
