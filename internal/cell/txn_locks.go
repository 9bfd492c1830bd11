package cell

import (
	"bytes"
	"fmt"
	"iter"
	"slices"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/record"
	"github.com/muralto/cutline/internal/platform/codec"
	"github.com/muralto/cutline/internal/twophase"
)

// Apply never waits. A command that needs a locked key has no effect and stores no result, and its leader proposes
// it again. A read of a key with an exclusive lock fails with ERROR_REASON_KEY_LOCKED, and its replica repeats it.

// commitStateMarker is not a format version of a State.
const commitStateMarker = 0x81

// HasIntents reports whether any key may be locked.
func (c *Cell) HasIntents() bool { return c.commits.HasIntents() }

// GetCommitState returns the intents and the decisions of the cell. The caller must not change them.
func (c *Cell) GetCommitState() *twophase.State { return &c.commits }

// CountResolvedIntents returns how often this replica has released locks.
func (c *Cell) CountResolvedIntents() uint64 { return c.resolvedCount }

// IsLocked reports whether the command had no effect because of Cell.GetBlockingLock.
func (o Outcome) IsLocked() bool { return o.code == codeLocked }

// GetBlockingLock requires that HandleOutcome is running for an outcome for which IsLocked holds. The result is
// immutable.
func (c *Cell) GetBlockingLock() twophase.Lock { return c.blockingLock }

func (c *Cell) reportLock(lock twophase.Lock) Outcome {
	c.blockingLock = lock
	c.blockingLock.Key = bytes.Clone(lock.Key)
	return Outcome{revision: c.revision, code: codeLocked}
}

// NewLockedError returns the refusal of an operation that has waited for lock. It has no revision, because another
// attempt of a write may still take effect. Its Key is the home key, which a gateway must not pass to a client.
func NewLockedError(lock twophase.Lock) *cutlinev1.Error {
	refusal := cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE,
		"key %.200q is locked by an unresolved transaction", lock.Key)
	refusal.Reason = cutlinev1.ErrorReason_ERROR_REASON_KEY_LOCKED
	if lock.Holder != nil && lock.Holder.IsNamespaceWrite() {
		refusal.Message = fmt.Sprintf("key %.200q awaits the last step of a large etcd deletion", lock.Key)
	} else if lock.Holder != nil {
		refusal.Key = lock.Holder.HomeKey
	}
	return refusal
}

func (c *Cell) findWriteConflict(key []byte) (twophase.Lock, bool) {
	return c.commits.FindConflict(cutlinev1.TxnAccess{Key: key, IsWrite: true})
}

// findTxnConflict is findWriteConflict for a write that may belong to a namespace, whose intent excludes only others.
func (c *Cell) findTxnConflict(key []byte) (twophase.Lock, bool) {
	lock, isLocked := c.findWriteConflict(key)
	return lock, isLocked && !lock.Holder.IsNamespaceWrite()
}

// findCommandConflict returns a lock on a key of write, which executeWrite would apply.
func (c *Cell) findCommandConflict(write *command) (twophase.Lock, bool) {
	if write.operationType == cutlinev1.OperationType_OPERATION_TYPE_ADVANCE {
		return twophase.Lock{}, false
	}
	if !write.operationType.IsRowWrite() {
		return c.findWriteConflict(write.key)
	}
	for rows := cutlinev1.NewRowReader(write.value); rows.ReadRow(); {
		if lock, isLocked := c.findWriteConflict(rows.Row.Key); isLocked {
			return lock, true
		}
	}
	return twophase.Lock{}, false
}

// assertUnlocked precedes a write of key. That would invalidate the vote of a holder.
func (c *Cell) assertUnlocked(key []byte) {
	if lock, isLocked := c.findTxnConflict(key); isLocked {
		panic(fmt.Sprintf("revision %d writes key %q, which the intent of revision %d has locked",
			c.revision, key, lock.Holder.Revision))
	}
}

// omitLockedKeys yields those of keys that may be written.
func (c *Cell) omitLockedKeys(keys iter.Seq[[]byte]) iter.Seq[[]byte] {
	if !c.HasIntents() {
		return keys
	}
	return func(yield func([]byte) bool) {
		for key := range keys {
			if _, isLocked := c.findTxnConflict(key); !isLocked && !yield(key) {
				return
			}
		}
	}
}

// ListLockedDueKeys returns up to maxCount keys whose expiry at clusterTime waits for a lock.
func (c *Cell) ListLockedDueKeys(clusterTime int64, maxCount int) (keys [][]byte) {
	if !c.HasIntents() {
		return nil
	}
	examinedCount := 0
	for entry := range c.scanKeyDeadlines(endedLeaseBasis + 1) {
		if examinedCount++; entry.deadline > c.getLastDueDeadline(clusterTime) || examinedCount > maxExaminedCount || len(keys) == maxCount {
			break
		}
		if _, isLocked := c.findTxnConflict(entry.key); isLocked {
			keys = append(keys, bytes.Clone(entry.key))
		}
	}
	return keys
}

// IsKeyDue reports whether key has a deadline that has passed at clusterTime.
func (c *Cell) IsKeyDue(key []byte, clusterTime int64) bool {
	var current record.Record
	c.table.Find(key, &current)
	return current.Expiry.ExpiresAt != 0 && current.Expiry.Basis <= c.getLastDueDeadline(clusterTime)
}

// getCoveredKeys returns the part of requested that precedes nextKey, which is empty if requested is exhausted.
func getCoveredKeys(requested keyspace.Range, nextKey []byte) keyspace.Range {
	return requested.Intersect(keyspace.Range{End: nextKey})
}

// endDeletionBeforeLock shortens batch and result, which delete the start of requested, so that they end before the
// key group of the first lock. It returns that lock if they would cover no key.
func (c *Cell) endDeletionBeforeLock(
	requested keyspace.Range, batch *deletionBatch, result *cutlinev1.Result,
) (twophase.Lock, bool) {
	covered := getCoveredKeys(requested, result.NextKey)
	lock, isLocked := c.commits.FindLock(covered, func(twophase.Lock) bool { return true })
	if !isLocked {
		return lock, false
	}
	end := c.keyGroups.FindGroup(lock.Key).Start
	if bytes.Compare(end, requested.Start) <= 0 {
		return lock, true
	}
	keyCount, _ := slices.BinarySearchFunc(batch.keys, end, bytes.Compare)
	batch.keys = batch.keys[:keyCount]
	result.NextKey = end
	return lock, false
}

// checkReadLocks returns result, which was evaluated for operation, unless it may lack a committed transaction.
//
// A key may always be locked by some transaction. If the lock is newer than firstRevision, the read was in progress at
// its Prepare, and returns the key as of that revision.
func (c *Cell) checkReadLocks(
	operation *cutlinev1.Operation, firstRevision int64, result *cutlinev1.Result,
) *cutlinev1.Result {
	var lock twophase.Lock
	var mustWait bool
	switch operation.Type {
	case cutlinev1.OperationType_OPERATION_TYPE_GET:
		lock, mustWait = c.commits.FindConflict(cutlinev1.TxnAccess{Key: operation.Key})
		if mustWait && lock.Holder.CanReadBefore(firstRevision) {
			result.Revision = lock.Holder.Revision
			return result
		}
	case cutlinev1.OperationReadLeaseKeys:
		for index := 0; index < len(result.Rows) && !mustWait; index++ {
			lock, mustWait = c.commits.FindConflict(cutlinev1.TxnAccess{Key: result.Rows[index].Key})
		}
	case cutlinev1.OperationType_OPERATION_TYPE_LIST:
		covered := getCoveredKeys(keyspace.Range{Start: operation.Key, End: operation.End}, result.NextKey)
		var locked keyspace.Range
		lock, locked, mustWait = c.commits.FindFirstLock(covered, keyspace.Ascending, func(lock twophase.Lock) bool { return lock.IsExclusive })
		mustWait = mustWait && !endPageAtLock(result, covered, locked, lock, firstRevision)
	default:
	}
	if mustWait {
		return &cutlinev1.Result{Error: NewLockedError(lock)}
	}
	return result
}

// endPageAtLock shortens page, whose first lock in covered is lock, on the keys locked. It returns false if the list must
// wait instead.
func endPageAtLock(page *cutlinev1.Result, covered, locked keyspace.Range, lock twophase.Lock, firstRevision int64) bool {
	countRowsBefore := func(end []byte) int {
		count, _ := slices.BinarySearchFunc(page.Rows, end, func(row *cutlinev1.Row, key []byte) int { return bytes.Compare(row.Key, key) })
		return count
	}
	rowCount, isNewLock := countRowsBefore(lock.Key), lock.Holder.CanReadBefore(firstRevision)
	switch {
	case rowCount > 0 || isNewLock && !bytes.Equal(lock.Key, covered.Start):
		page.NextKey = lock.Key
	case isNewLock:
		rowCount = countRowsBefore(locked.End)
		page.Revision = lock.Holder.Revision
		if covered.EndsAfter(locked.End) {
			page.NextKey = locked.End
		}
	default:
		return false
	}
	page.Rows = page.Rows[:rowCount:rowCount]
	return true
}

// findDividedIntent returns an intent with keys on both sides of splitKey, or nil. Only a change of the key groups
// after its Prepare permits such a split.
func (c *Cell) findDividedIntent(splitKey []byte) *twophase.Intent {
	for _, intent := range c.commits.ScanIntents(0) {
		if !intent.IsWithin(keyspace.Range{End: splitKey}) && !intent.IsWithin(keyspace.Range{Start: splitKey}) {
			return intent
		}
	}
	return nil
}

// prependCommitState puts commits, unless it is empty, before the start of an encoded State. An earlier release takes
// commitStateMarker for a newer format version.
func prependCommitState(state []byte, commits twophase.Snapshot) []byte {
	if commits.IsEmpty() {
		return state
	}
	return append(commits.AppendEncoding([]byte{commitStateMarker}), state...)
}

// cutCommitState is the inverse of prependCommitState. state is empty if commits is malformed.
func cutCommitState(encoded []byte) (commits twophase.Snapshot, state []byte) {
	if len(encoded) == 0 || encoded[0] != commitStateMarker {
		return commits, encoded
	}
	reader := codec.NewReader(encoded[1:])
	commits = twophase.ReadSnapshot(reader)
	return commits, reader.ReadRest()
}
