// Package cell is the state machine of one cell: a key range, its latest records,
// its revision and the results of recent writes. It performs no I/O and reads no
// clock, so its state is a function of the applied entries alone. Only the commit delays (commit_timing.go) are not.
//
// Every command, whether or not it changes a key, and every advance entry takes
// the revision max(previous revision + 1, entry time, after_revision + 1). A command with a
// directory.RevisionSlot rounds it up to that slot.
//
// A write executes at most once. A command whose revision exceeds its deadline is
// rejected without effect, and the outcome of an executed command is kept at least
// until the revision of the cell exceeds that deadline. It answers only commands with the
// same fingerprint; any other with its request ID and deadline is rejected without effect.
//
// A Cell is not safe for concurrent use.
package cell

import (
	"cmp"
	"math"
	"strconv"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/leasing"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/record"
	"github.com/muralto/cutline/internal/storage/table"
	"github.com/muralto/cutline/internal/twophase"
)

// maxCounterBytes is the length of the lowest int64 in decimal.
const maxCounterBytes = 20

// Observer receives the effects of Apply, in revision order. Its arguments are
// valid only during the call.
type Observer interface {
	// HandleVersion receives the new version, or the tombstone, of a key.
	HandleVersion(version *record.Record)
	// HandleOutcome receives the outcome of each command, after its version.
	HandleOutcome(request *RequestKey, outcome Outcome)
}

// Cell is the replicated state of one key range.
type Cell struct {
	keys     keyspace.Range
	revision int64
	// isFrozen is merge.IsFrozen, in the cache line that each read loads.
	isFrozen bool
	table    *table.Table
	commits  twophase.State
	results  resultSet
	// keyGroups holds all declarations of the cluster, as of the last one in the log.
	keyGroups keyspace.KeyGroups
	splits    []directory.Split
	merge     MergeState
	expiry    expiryState
	// index is the expiry index. It is nil until a key has an expiry.
	index  *table.Table
	leases leaseIndex
	timing commitTiming
	// lostIntervals includes those of the cell's ancestors.
	lostIntervals []directory.LostInterval
	lineage       directory.Lineage

	// entryCount increases with each Apply. It is not replicated.
	entryCount uint64

	// hasCheckedRules and hasCorrectedRules are those flags of the command that is being applied.
	hasCheckedRules, hasCorrectedRules bool

	// blockingLock and unstoredPayload complete the last outcome. They and resolvedCount are no replicated state.
	blockingLock    twophase.Lock
	unstoredPayload []byte
	resolvedCount   uint64
	// lastStepRevision is that of the last deletion under the intent of a namespace. It is not replicated.
	lastStepRevision int64

	// Scratch space, which keeps Apply free of allocations.
	version       record.Record
	counterBuffer [maxCounterBytes]byte
	indexKey      []byte
	leaseValue    []byte
}

// GetRange returns the keys that the cell owns.
func (c *Cell) GetRange() keyspace.Range { return c.keys }

// GetRevision returns the revision of the last applied command or advance entry.
func (c *Cell) GetRevision() int64 { return c.revision }

// GetMemoryBytes returns the size of the records, the retry results, the intents, the decisions and the ends of
// released leases.
func (c *Cell) GetMemoryBytes() int64 {
	return c.GetTableBytes() + c.results.getMemoryBytes() + c.commits.GetMemoryBytes() + c.expiry.leases.GetReleaseBytes()
}

// Release returns the memory of the cell to its arena. Afterwards the cell has no
// records and no results, and must not apply entries.
func (c *Cell) Release() {
	c.table.Release()
	c.leases = leaseIndex{}
	c.commits = twophase.State{}
	c.expiry.leases = leasing.State{}
	if c.index != nil {
		c.index.Release()
	}
	c.results.dropBuckets(len(c.results.buckets))
}

// LoadRecord copies a live record into a restored cell. Ascending key order is
// fastest.
func (c *Cell) LoadRecord(row *record.Record) { c.copyVersion(row, UnknownTime) }

// copyVersion stores a version that another cell has applied.
func (c *Cell) copyVersion(version *record.Record, commitDelay int64) {
	var previous record.Record
	c.storeVersion(c.table.Find(version.Key, &previous), &previous, version, commitDelay)
}

// storeVersion replaces previous, the record of entry or else zero, by version.
func (c *Cell) storeVersion(entry table.Entry, previous, version *record.Record, commitDelay int64) {
	if previous.Expiry.IsSet() || version.Expiry.IsSet() {
		c.replaceIndexEntry(version.Key, &previous.Expiry, &version.Expiry, commitDelay)
	}
	c.leases.updateReservedKeys(version)
	if !version.Deleted {
		c.table.Put(entry, version)
	} else if entry.Exists() {
		c.table.Delete(entry)
	}
}

// startVersion makes c.version the successor of current, which is zero if key is absent. It has no value yet.
func (c *Cell) startVersion(key []byte, current *record.Record, principal uint32) {
	c.version = record.Record{
		Key:            key,
		Revision:       c.revision,
		CreateRevision: cmp.Or(current.CreateRevision, c.revision),
		Version:        current.Version + 1,
		Principal:      principal,
	}
}

// commitVersion stores c.version, and reports it.
func (c *Cell) commitVersion(entry table.Entry, previous *record.Record, observer Observer) {
	if c.HasIntents() {
		c.assertUnlocked(c.version.Key)
	}
	if c.version.Deleted {
		c.markRowTombstone(previous)
	}
	c.expiry.keepCommitDelay(previous, &c.version)
	c.recordLeasedVersion(previous)
	c.storeVersion(entry, previous, &c.version, c.timeVersion(previous))
	observer.HandleVersion(&c.version)
}

// Apply executes a log entry, and retains no reference to data. If the entry is
// malformed, or holds anything that this release does not know, it returns an error and
// changes nothing.
func (c *Cell) Apply(data []byte, observer Observer) error {
	batch := entryBatchPool.Get().(*EntryBatch)
	err := batch.TakeEntry(c, data).Apply(observer)
	entryBatchPool.Put(batch)
	return err
}

func (c *Cell) applyEntry(entry *DecodedEntry, observer Observer) error {
	c.entryCount++
	switch {
	case entry.err != nil:
		return entry.err
	case IsForkEntry(entry.data):
		return c.applyForkEntry(entry.data)
	case IsLossEntry(entry.data):
		return c.applyLossEntry(entry.data)
	case IsCompressedEntry(entry.data):
		return c.applyCompressedEntry(entry.data, observer)
	case c.isFrozen:
		c.refuseEntry(entry, observer)
		return nil
	}
	c.expiry.observeEntryTime(c.revision, entry.time)
	if entry.start == entry.end {
		c.revision = max(c.revision+1, entry.time)
	}
	for index := entry.start; index < entry.end; index++ {
		write := entry.batch.getCommand(index)
		write.setFingerprints()
		c.hasCheckedRules = write.flags&hasCheckedRules != 0
		c.hasCorrectedRules = write.flags&hasCorrectedRules != 0
		observer.HandleOutcome(&write.attempt, c.applyCommand(write, entry.time, observer))
	}
	c.results.dropExpired(c.revision)
	c.version = record.Record{}
	return nil
}

func (c *Cell) applyCommand(write *command, entryTime int64, observer Observer) Outcome {
	c.revision = max(c.revision+1, entryTime)
	if write.afterRevision > maxTime {
		return Outcome{revision: c.revision, code: codeAfterRevisionTooHigh}
	}
	c.revision = max(c.revision, write.afterRevision+1)
	if write.flags&hasRevisionClass != 0 {
		c.revision = write.revisionSlot.AlignRevision(c.revision)
	}
	if c.revision > write.request.Deadline {
		return Outcome{revision: c.revision, code: codeExpired}
	}
	if write.operationType.IsCommitStep() {
		return c.applyCommitStep(write, entryTime, observer)
	}
	if outcome, isRetry, _ := c.findTxnOutcome(&write.attempt); isRetry {
		if outcome.code == codeRequestIDReused && !c.keys.Contains(write.key) {
			// The owner of the key may lack the other result, and may have executed write.
			return Outcome{revision: c.revision, code: codeNotOwned}
		}
		return c.limitStoredOutcome(write, outcome, entryTime)
	}
	if write.operationType == CommandSetKeyGroups {
		return c.applyKeyGroups(write)
	}
	if write.operationType == CommandReportCommits {
		return c.applyCommitReport(write)
	}
	if write.operationType == CommandExpire {
		return c.applyExpire(write, observer)
	}
	if !c.keys.Contains(write.key) {
		return Outcome{revision: c.revision, code: codeNotOwned}
	}
	if key := c.findRefusedKey(write); key != nil {
		return c.storeFailure(write, cutlinev1.NewReservedKeyError(key))
	}
	if write.operationType == cutlinev1.OperationType_OPERATION_TYPE_TXN {
		return c.applyTxn(write, entryTime, observer)
	}
	if write.operationType.IsNamespaceOperation() {
		return c.applyNamespaceWrite(write, observer)
	}
	if write.operationType == cutlinev1.OperationType_OPERATION_TYPE_DELETE_RANGE {
		return c.deleteRange(write, observer)
	}
	if write.operationType.HasLeaseArguments() {
		return c.applyLeaseCommand(write, observer)
	}
	if c.HasIntents() {
		if lock, isLocked := c.findCommandConflict(write); isLocked {
			return c.reportLock(lock)
		}
	}
	outcome := Outcome{revision: c.revision}
	if write.operationType != cutlinev1.OperationType_OPERATION_TYPE_ADVANCE {
		outcome.code, outcome.detail = c.executeWrite(write, observer)
	} else if write.flags&hasFingerprint != 0 {
		// A repeated advance is harmless, and a read grant permits it, so its result must take no memory.
		return outcome
	}
	c.results.addOutcome(&write.request, outcome)
	return outcome
}

func (c *Cell) executeWrite(write *command, observer Observer) (code outcomeCode, detail int64) {
	if write.operationType.IsRowWrite() {
		return c.writeRows(write, observer)
	}
	var current record.Record
	entry := c.table.Find(write.key, &current)
	if write.flags&hasIfRevision != 0 && current.Revision != write.ifRevision {
		return codeRevisionMismatch, current.Revision
	}
	c.startVersion(write.key, &current, write.principal)
	c.version.Value = write.value
	switch write.operationType {
	case cutlinev1.OperationType_OPERATION_TYPE_DELETE:
		if !entry.Exists() || current.Expiry.IsLeaseRecord() {
			return codeNotFound, 0
		}
		c.version.Deleted = true
	case cutlinev1.OperationType_OPERATION_TYPE_INCREMENT:
		if code, detail = computeIncrement(write, current.Value, entry.Exists()); code != codeSucceeded {
			return code, detail
		}
		c.version.Value = strconv.AppendInt(c.counterBuffer[:0], detail, 10)
		c.version.Expiry = current.Expiry
	}
	c.commitVersion(entry, &current, observer)
	return codeSucceeded, detail
}

// computeIncrement returns the code and the detail of an increment of value.
func computeIncrement(write *command, value []byte, exists bool) (outcomeCode, int64) {
	var counter int64
	if exists {
		if len(value) > maxCounterBytes {
			return codeNotCounter, 0
		}
		var err error
		if counter, err = strconv.ParseInt(string(value), 10, 64); err != nil {
			return codeNotCounter, 0
		}
	}
	if (write.delta > 0 && counter > math.MaxInt64-write.delta) || (write.delta < 0 && counter < math.MinInt64-write.delta) {
		return codeCounterOverflow, counter
	}
	counter += write.delta
	switch {
	case write.flags&hasMin != 0 && counter < write.min:
		return codeBelowMin, counter
	case write.flags&hasMax != 0 && counter > write.max:
		return codeAboveMax, counter
	}
	return codeSucceeded, counter
}
