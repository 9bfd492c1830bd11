package cell

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/lease"
	"github.com/muralto/cutline/internal/model/record"
)

// From directory.FeatureLevelExtendedState on, a cell tracks all keys of the first acquisition of a lease, and those from before
// that level that a fencing token names. Before it commits any other acquisition, the lease must stop accepting tokens that name none.

// maxTrackedKeys bounds the locks of one lease in a cell. Apply depends on it.
const maxTrackedKeys = 2 * cutlinev1.MaxTxnOperations

const untrackedKeyMessage = "the transaction acquires a further key for a lease that has not yet recorded that: "

// newUntrackedKeyError is OVERLOADED, because the gateway would repeat an UNAVAILABLE attempt unchanged.
func newUntrackedKeyError(id int64) *cutlinev1.Error {
	return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_OVERLOADED, "%s%s", untrackedKeyMessage, cutlinev1.FormatLeaseID(id))
}

// FindLeaseOfUntrackedKey returns the lease whose next check must have lease.Arguments.HasUntrackedKey because of failure, or 0.
func FindLeaseOfUntrackedKey(failure *cutlinev1.Error) (id int64) {
	return parseLeaseID(failure, untrackedKeyMessage)
}

// parseLeaseID returns the ID after prefix in the message of failure, or 0.
func parseLeaseID(failure *cutlinev1.Error, prefix string) (id int64) {
	var unsignedID uint64
	if text, isFound := strings.CutPrefix(failure.GetMessage(), prefix); isFound {
		_, _ = fmt.Sscanf(text, "%x", &unsignedID) // It leaves 0 after a syntax error.
	}
	return int64(unsignedID)
}

// plannedHolder is the holder of the lease with id after a transaction.
type plannedHolder struct {
	id     int64
	holder lockHolder
}

// plannedAcquisition has the arguments of recordAcquisition.
type plannedAcquisition struct {
	check *cutlinev1.LeaseCheck
	keys  []string
}

// planLockTracking follows a successful evaluation, and sets plannedHolders and plannedAcquisitions. It returns a lease for which the transaction must be
// rejected because of LeaseCheck.RejectsUntrackedKey, or 0.
func (t *transaction) planLockTracking() (rejectedID int64) {
	for _, check := range t.leaseChecks {
		if !check.TracksAllKeys {
			continue
		}
		holder, hasLock := t.cell.expiry.locks.byLease.Get(check.Lease)
		// recordLockHolder removes such a holder.
		if hasLock && holder.isFenced && slices.ContainsFunc(holder.listKeys(), t.attachesKey) {
			hasLock = false
		}
		if !hasLock {
			holder = lockHolder{liveRevision: check.LiveRevision, acquisitionRevision: t.cell.revision}
		}
		var keys []string
		for _, acquired := range t.acquiredKeys[check.Lease] {
			if key := string(acquired); t.writes[key].Expiry.Lease == check.Lease && t.attachesKey(key) && !slices.Contains(keys, key) {
				keys = append(keys, key)
			}
		}
		if len(keys) == 0 {
			continue
		}
		t.plannedAcquisitions = append(t.plannedAcquisitions, plannedAcquisition{check: check, keys: keys})
		isTracked := !hasLock && check.IsLock || slices.ContainsFunc(keys, holder.hasKey)
		for _, key := range keys {
			holder.addKey(key)
		}
		if isTracked && len(holder.otherKeys) < maxTrackedKeys {
			t.plannedHolders = append(t.plannedHolders, plannedHolder{id: check.Lease, holder: holder})
		} else if check.RejectsUntrackedKey {
			return check.Lease
		}
	}
	return 0
}

// attachesKey reports whether the transaction gives key a lease that it does not have yet.
func (t *transaction) attachesKey(key string) bool {
	var current record.Record
	t.cell.table.Find([]byte(key), &current)
	id := t.writes[key].Expiry.Lease
	return id != 0 && id != current.Expiry.Lease
}

// listHeldLocks returns the tracked locks that the lease with id still has, in ascending order.
func (c *Cell) listHeldLocks(id int64) (keys [][]byte) {
	holder, _ := c.expiry.locks.byLease.Get(id)
	for _, key := range slices.Sorted(slices.Values(holder.listKeys())) {
		var current record.Record
		if c.table.Find([]byte(key), &current); current.Expiry.Lease == id {
			keys = append(keys, []byte(key))
		}
	}
	return keys
}

// verifyToken executes lease.ActionVerifyToken.
func (c *Cell) verifyToken(write *command, arguments *lease.Arguments) Outcome {
	// A lease that has ended, or has been fenced since its check, must get no holder.
	if c.expiry.mayHaveEnded(arguments.ID, arguments.LockRevision) {
		return Outcome{revision: c.revision, code: codeStaleLeaseCheck}
	}
	c.expiry.markUsed(c.revision)
	if !arguments.HasLostLock && c.isLockOfToken(arguments.ID, arguments.TokenRevision, arguments.TrackingRevision) {
		return Outcome{revision: c.revision, detail: lease.TokenVerified}
	}
	// A record from recordEarlierAcquisition may lack keys of its acquisition, so it counts only while the lease has lost no tracked lock.
	var minLiveRevision int64
	if arguments.HasLostLock {
		minLiveRevision = arguments.TrackingRevision
	}
	if counter := c.verifyAcquisition(arguments.ID, arguments.TokenRevision, minLiveRevision); counter != lease.LockLost {
		return Outcome{revision: c.revision, detail: counter}
	}
	if !arguments.HasLostLock && arguments.TokenRevision != 0 && arguments.TrackingRevision != 0 && c.trackKeysOfToken(arguments) {
		return Outcome{revision: c.revision, detail: lease.TokenVerified}
	}
	return c.storeResult(write, &cutlinev1.Result{NextKey: c.findNextCellKey(keyspace.Range{Start: write.key, End: arguments.End})})
}

// isLockOfToken reports whether the lease with id acquired its tracked lock at tokenRevision. For 0, it must have that key now.
// It records a recreated lock from before trackingRevision.
func (c *Cell) isLockOfToken(id, tokenRevision, trackingRevision int64) bool {
	holder, hasLock := c.expiry.locks.byLease.Get(id)
	if !hasLock {
		return false
	}
	var current record.Record
	c.table.Find([]byte(holder.key), &current)
	if tokenRevision == 0 {
		return current.Expiry.Lease == id
	}
	// The holder may have deleted the key and created it again, with no other holder in between. From trackingRevision on,
	// only acquisitionTable verifies that, because the row does not show whether its put had a condition.
	isCreation := current.Expiry.Lease == id && current.CreateRevision == tokenRevision && tokenRevision > holder.acquisitionRevision &&
		current.Expiry.Basis < trackingRevision
	if isCreation {
		c.recordEarlierAcquisition(id, []acquiredKey{{key: holder.key, revision: tokenRevision, liveRevision: current.Expiry.Basis}})
	}
	return isCreation || holder.acquisitionRevision == tokenRevision
}

// trackKeysOfToken reports whether the cell has keys of the lease whose last write has the revision of the token, and now tracks
// them. A key with a later write does not count, because another lease may have had it in between. Nor does one whose lease check
// has reached lease.Lease.TrackingRevision, because acquisitionTable shows whether that was acquired.
func (c *Cell) trackKeysOfToken(arguments *lease.Arguments) (isTracked bool) {
	locks := &c.expiry.locks
	holder, _ := locks.byLease.Get(arguments.ID)
	if holder.key == "" {
		holder = lockHolder{liveRevision: arguments.LockRevision, acquisitionRevision: arguments.TokenRevision}
	}
	var current record.Record
	var tracked []acquiredKey
	for key := range c.scanLeaseKeys(arguments.ID, c.keys) {
		if c.table.Find(key, &current); current.Revision != arguments.TokenRevision || current.Expiry.Basis >= arguments.TrackingRevision {
			continue
		}
		holder.addKey(string(key))
		if id, _ := locks.leaseByKey.Get(string(key)); cmp.Or(id, arguments.ID) != arguments.ID || len(holder.otherKeys) >= maxTrackedKeys {
			return false
		}
		tracked = append(tracked, acquiredKey{key: string(key), revision: current.Revision, liveRevision: current.Expiry.Basis})
	}
	if len(tracked) == 0 {
		return false
	}
	locks.addHolder(arguments.ID, holder)
	c.recordEarlierAcquisition(arguments.ID, tracked)
	return true
}

// tracksLocks reports whether c has a field of this tracking, and so needs directory.FeatureLevelExtendedState.
func (c *command) tracksLocks() bool {
	if c.operationType.HasLeaseArguments() {
		arguments, _ := lease.DecodeArguments(c.value) // Apply refuses malformed arguments.
		return arguments.NeedsExtendedState()
	}
	return c.operationType == cutlinev1.OperationType_OPERATION_TYPE_TXN &&
		slices.ContainsFunc(DecodeLeaseChecks(c.value), (*cutlinev1.LeaseCheck).GetTracksAllKeys)
}
