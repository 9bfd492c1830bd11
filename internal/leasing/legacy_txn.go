package leasing

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/record"
)

// maxTrackedKeys bounds the locks of one lease in a cell.
const maxTrackedKeys = 2 * cutlinev1.MaxTxnOperations

// legacyTxn is the part of a Txn whose checks lack is_keyed.
type legacyTxn struct {
	legacyCell
	checks []*cutlinev1.LeaseCheck
	// acquiredKeys has the result of listAcquiredKeys for each lease whose check concerns a lock.
	acquiredKeys map[int64][][]byte
	// formerHolder is a lease that must be fenced before the transaction can commit, or 0.
	formerHolder int64
	// writes is the argument of Txn.AdmitWrites.
	writes map[string]record.Record
	// plannedAcquisitions and plannedHolders are the results of planLockTracking.
	plannedAcquisitions []plannedAcquisition
	plannedHolders      []plannedHolder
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
func (t *legacyTxn) planLockTracking() (rejectedID int64) {
	for _, check := range t.checks {
		if !check.TracksAllKeys {
			continue
		}
		holder, hasLock := t.holders.byLease.Get(check.Lease)
		// recordLockHolder removes such a holder.
		if hasLock && holder.isFenced && slices.ContainsFunc(holder.listKeys(), t.attachesKey) {
			hasLock = false
		}
		if !hasLock {
			holder = lockHolder{liveRevision: check.LiveRevision, acquisitionRevision: t.GetRevision()}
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
func (t *legacyTxn) attachesKey(key string) bool {
	var current record.Record
	t.FindRecord([]byte(key), &current)
	id := t.writes[key].Expiry.Lease
	return id != 0 && id != current.Expiry.Lease
}

// admitWrites implements Txn.AdmitWrites.
func (t *legacyTxn) admitWrites(writes map[string]record.Record) Rejection {
	t.writes = writes
	if id := t.planLockTracking(); id != 0 {
		return Rejection{Kind: legacyUntrackedKey, Lease: id}
	}
	if t.formerHolder != 0 {
		holder, _ := t.holders.byLease.Get(t.formerHolder)
		holder.rejectionRevision = cmp.Or(holder.rejectionRevision, t.GetRevision())
		t.holders.byLease.Set(t.formerHolder, holder)
		return Rejection{Kind: legacyLockHolder, Lease: t.formerHolder}
	}
	if id := t.findFormerAcquirer(); id != 0 {
		t.startRevocation(id, func(key string) bool { return cmp.Or(writes[key].Expiry.Lease, id) != id })
		return Rejection{Kind: legacyVerifiedKey, Lease: id}
	}
	for _, key := range slices.Sorted(maps.Keys(t.writes)) {
		var previous record.Record
		version := t.writes[key]
		t.FindRecord(version.Key, &previous)
		t.recordLockHolder(&version, &previous)
	}
	return Rejection{}
}

// recordPlannedLocks follows the commit of t.writes.
func (t *legacyTxn) recordPlannedLocks() {
	for _, planned := range t.plannedHolders {
		t.holders.addHolder(planned.id, planned.holder)
	}
	for _, planned := range t.plannedAcquisitions {
		t.recordAcquisition(planned.check, planned.keys)
	}
}

// recordFormerHolder sets formerHolder if put attaches the lock of another lease. It also does so if the holder acquires its
// lock again after a rejection, because the pending invalidation would fence that acquisition. The evaluation continues,
// because a transaction that fails must fence no holder.
func (t *legacyTxn) recordFormerHolder(put *cutlinev1.TxnPut, current *record.Record) {
	id, isLock := t.holders.leaseByKey.Get(string(put.Key))
	if !isLock {
		return
	}
	holder, _ := t.holders.byLease.Get(id)
	if holder.isFenced || id == put.Lease && (holder.rejectionRevision == 0 || current.Expiry.Lease == id) {
		return
	}
	t.formerHolder = cmp.Or(t.formerHolder, id)
}

// checkLostLock fails if put acquires a lock for which its lease would be no valid fence.
func (t *legacyTxn) checkLostLock(put *cutlinev1.TxnPut, current *record.Record) *cutlinev1.Error {
	for _, check := range t.checks {
		if check.Lease == put.Lease && check.HasLostOtherLock && current.CreateRevision == 0 && !t.isSecondaryKey(put.Lease, put.Key) {
			return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_INVALID,
				"lease %s has lost another lock, so it would be no valid fence for key %q; grant a new lease",
				cutlinev1.FormatLeaseID(put.Lease), put.Key)
		}
	}
	return nil
}

func findAcquiredKeys(request *cutlinev1.TxnRequest) (keys map[int64][][]byte) {
	for _, check := range request.LeaseChecks {
		if check.IsLock || check.HasLostOtherLock || check.TracksAllKeys {
			if keys == nil {
				keys = map[int64][][]byte{}
			}
			keys[check.Lease] = listAcquiredKeys(request, check)
		}
	}
	return keys
}

// isSecondaryKey reports whether the transaction acquires other keys than key for the lease with id.
func (t *legacyTxn) isSecondaryKey(id int64, key []byte) bool {
	acquiredKeys := t.acquiredKeys[id]
	return len(acquiredKeys) > 0 && !slices.ContainsFunc(acquiredKeys, func(acquired []byte) bool { return bytes.Equal(acquired, key) })
}

// isFirstAcquiredKey reports whether key is the first of the acquiredKeys of the lease with id whose put has run.
func (t *legacyTxn) isFirstAcquiredKey(id int64, key []byte) bool {
	for _, acquired := range t.acquiredKeys[id] {
		if t.writes[string(acquired)].Expiry.Lease == id {
			return bytes.Equal(acquired, key)
		}
	}
	return false
}

// findFormerAcquirer returns the lowest lease with a verified key that the transaction attaches to another lease, or 0.
func (t *legacyTxn) findFormerAcquirer() (formerID int64) {
	if t.acquisitions.byLease.Len() == 0 {
		return 0
	}
	for key, version := range t.writes {
		if version.Expiry.Lease == 0 {
			continue
		}
		if id, acquired := t.acquisitions.findKey(key); acquired.isVerified && id != version.Expiry.Lease {
			formerID = min(cmp.Or(formerID, id), id)
		}
	}
	return formerID
}

// recordLockHolder receives each version that the transaction commits, and its predecessor. A lease keeps
// its first lock, because the next holder of a replaced one would not fence it.
func (t *legacyTxn) recordLockHolder(version, previous *record.Record) {
	id, locks := version.Expiry.Lease, &t.holders
	// Only a put that attaches its key has passed recordFormerHolder, which keeps the map one to one.
	if id == 0 || id == previous.Expiry.Lease {
		return
	}
	if formerID, _ := t.acquisitions.findKey(string(version.Key)); formerID != 0 && formerID != id {
		t.acquisitions.removeKey(string(version.Key))
	}
	if formerID, isLock := locks.leaseByKey.Get(string(version.Key)); isLock {
		if former, _ := locks.byLease.Get(formerID); former.isFenced {
			locks.removeHolder(formerID)
		}
	}
	for _, check := range t.checks {
		if _, hasLock := locks.byLease.Get(id); !check.IsLock || check.TracksAllKeys || check.Lease != id || hasLock {
			continue
		}
		holder := lockHolder{key: string(version.Key), liveRevision: check.LiveRevision}
		isAcquired := version.CreateRevision == version.Revision && !t.isSecondaryKey(id, version.Key)
		if check.AcceptsAnyCondition {
			isAcquired, holder.acquisitionRevision = t.isFirstAcquiredKey(id, version.Key), version.Revision
		}
		if isAcquired {
			locks.addHolder(id, holder)
		}
	}
}

// listAcquiredKeys returns the keys of request that can become the lock of the lease of check, in the order of their puts.
func listAcquiredKeys(request *cutlinev1.TxnRequest, check *cutlinev1.LeaseCheck) (keys [][]byte) {
	if !check.AcceptsAnyCondition {
		if key := findAcquiredKey(request, check.Lease); key != nil {
			keys = append(keys, key)
		}
		return keys
	}
	for put := range request.ListPuts() {
		if put.Lease == check.Lease && request.ComparesKey(put.Key) {
			keys = append(keys, put.Key)
		}
	}
	return keys
}

// findAcquiredKey returns the first key that request requires to be absent and attaches to the lease with id, or nil.
// No other key of request can become the lock of that lease, unless its check has AcceptsAnyCondition.
func findAcquiredKey(request *cutlinev1.TxnRequest, id int64) []byte {
	for put := range request.ListPuts() {
		if put.Lease == id && slices.ContainsFunc(request.Conditions, func(condition *cutlinev1.TxnCondition) bool {
			return bytes.Equal(condition.Key, put.Key) && isAbsenceCondition(condition)
		}) {
			return put.Key
		}
	}
	return nil
}

func isAbsenceCondition(condition *cutlinev1.TxnCondition) bool {
	switch condition.Target.(type) {
	case *cutlinev1.TxnCondition_Revision, *cutlinev1.TxnCondition_CreateRevision, *cutlinev1.TxnCondition_Version:
		isZero := condition.GetRevision() == 0 && condition.GetCreateRevision() == 0 && condition.GetVersion() == 0
		return isZero && !condition.Comparison.Accepts(1)
	default:
		return false
	}
}
