package cell

import (
	"bytes"
	"cmp"
	"slices"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/apimodel"
	"github.com/muralto/cutline/internal/model/record"
)

// recordFormerHolder sets formerHolder if put attaches the lock of another lease. It also does so if the holder acquires its
// lock again after a rejection, because the pending invalidation would fence that acquisition. The evaluation continues,
// because a transaction that fails must fence no holder.
func (t *transaction) recordFormerHolder(put *cutlinev1.TxnPut, current *record.Record) {
	id, isLock := t.cell.expiry.locks.leaseByKey.Get(string(put.Key))
	if !isLock {
		return
	}
	holder, _ := t.cell.expiry.locks.byLease.Get(id)
	if holder.isFenced || id == put.Lease && (holder.rejectionRevision == 0 || current.Expiry.Lease == id) {
		return
	}
	t.formerHolder = cmp.Or(t.formerHolder, id)
}

// checkLostLock fails if put acquires a lock for which its lease would be no valid fence.
func (t *transaction) checkLostLock(put *cutlinev1.TxnPut, current *record.Record) *cutlinev1.Error {
	for _, check := range t.leaseChecks {
		if check.Lease == put.Lease && check.HasLostOtherLock && current.CreateRevision == 0 && !t.isSecondaryKey(put.Lease, put.Key) {
			return newInvalidError("lease %s has lost another lock, so it would be no valid fence for key %q; grant a new lease",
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
			keys[check.Lease] = apimodel.ListAcquiredKeys(request, check)
		}
	}
	return keys
}

// isSecondaryKey reports whether the transaction acquires other keys than key for the lease with id.
func (t *transaction) isSecondaryKey(id int64, key []byte) bool {
	acquiredKeys := t.acquiredKeys[id]
	return len(acquiredKeys) > 0 && !slices.ContainsFunc(acquiredKeys, func(acquired []byte) bool { return bytes.Equal(acquired, key) })
}

// isFirstAcquiredKey reports whether key is the first of the acquiredKeys of the lease with id whose put has run.
func (t *transaction) isFirstAcquiredKey(id int64, key []byte) bool {
	for _, acquired := range t.acquiredKeys[id] {
		if t.writes[string(acquired)].Expiry.Lease == id {
			return bytes.Equal(acquired, key)
		}
	}
	return false
}

// rejectAttempt leaves no result, so the rejection must hold for every later copy of the command, also
// once its cause is gone (I9). It therefore makes the checks of the command stale.
func (t *transaction) rejectAttempt(code outcomeCode, id int64) Outcome {
	for _, check := range t.leaseChecks {
		t.cell.expiry.recordLeaseEnd(check.Lease, check.LiveRevision+1)
	}
	return Outcome{revision: t.cell.revision, code: code, detail: id}
}

func (t *transaction) rejectForFormerHolder() Outcome {
	holder, _ := t.cell.expiry.locks.byLease.Get(t.formerHolder)
	holder.rejectionRevision = cmp.Or(holder.rejectionRevision, t.cell.revision)
	t.cell.expiry.locks.byLease.Set(t.formerHolder, holder)
	return t.rejectAttempt(codeFormerHolder, t.formerHolder)
}

// findFormerAcquirer returns the lowest lease with a verified key that the transaction attaches to another lease, or 0.
func (t *transaction) findFormerAcquirer() (formerID int64) {
	if t.cell.expiry.acquisitions.byLease.Len() == 0 {
		return 0
	}
	for key, version := range t.writes {
		if version.Expiry.Lease == 0 {
			continue
		}
		if id, acquired := t.cell.expiry.acquisitions.findKey(key); acquired.isVerified && id != version.Expiry.Lease {
			formerID = min(cmp.Or(formerID, id), id)
		}
	}
	return formerID
}

// rejectForFormerAcquirer starts the revocation for the keys that the transaction takes from the lease with formerID.
func (t *transaction) rejectForFormerAcquirer(formerID int64) Outcome {
	t.cell.startRevocation(formerID, func(key string) bool { return cmp.Or(t.writes[key].Expiry.Lease, formerID) != formerID })
	return t.rejectAttempt(codeVerifiedKey, formerID)
}

// recordLockHolder must receive each version with an expiry that the transaction commits, and its predecessor. A lease keeps
// its first lock, because the next holder of a replaced one would not fence it.
func (t *transaction) recordLockHolder(version, previous *record.Record) {
	id, locks := version.Expiry.Lease, &t.cell.expiry.locks
	// Only a put that attaches its key has passed recordFormerHolder, which keeps the map one to one.
	if id == 0 || id == previous.Expiry.Lease {
		return
	}
	if formerID, _ := t.cell.expiry.acquisitions.findKey(string(version.Key)); formerID != 0 && formerID != id {
		t.cell.expiry.acquisitions.removeKey(string(version.Key))
	}
	if formerID, isLock := locks.leaseByKey.Get(string(version.Key)); isLock {
		if former, _ := locks.byLease.Get(formerID); former.isFenced {
			locks.removeHolder(formerID)
		}
	}
	for _, check := range t.leaseChecks {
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
