package leasing

import (
	"cmp"
	"slices"

	"github.com/muralto/cutline/internal/model/lease"
	"github.com/muralto/cutline/internal/model/record"
)

// listHeldLocks returns the tracked locks that the lease with id still has, in ascending order.
func (c legacyCell) listHeldLocks(id int64) (keys [][]byte) {
	holder, _ := c.holders.byLease.Get(id)
	for _, key := range slices.Sorted(slices.Values(holder.listKeys())) {
		var current record.Record
		if c.FindRecord([]byte(key), &current); current.Expiry.Lease == id {
			keys = append(keys, []byte(key))
		}
	}
	return keys
}

// verifyToken executes lease.LegacyActionVerifyToken.
func (c legacyCell) verifyToken(arguments *lease.Arguments) lease.Verdict {
	token := &arguments.Legacy
	if !token.HasLostLock && c.isLockOfToken(arguments.ID, token.TokenRevision, token.TrackingRevision) {
		return lease.TokenValid
	}
	// A record from recordEarlierAcquisition may lack keys of its acquisition, so it counts only while the lease has lost no tracked lock.
	var minLiveRevision int64
	if token.HasLostLock {
		minLiveRevision = token.TrackingRevision
	}
	if verdict := c.verifyAcquisition(arguments.ID, token.TokenRevision, minLiveRevision); verdict != lease.TokenInvalid {
		return verdict
	}
	if !token.HasLostLock && token.TokenRevision != 0 && token.TrackingRevision != 0 && c.trackKeysOfToken(arguments) {
		return lease.TokenValid
	}
	return lease.TokenInvalid
}

// isLockOfToken reports whether the lease with id acquired its tracked lock at tokenRevision. For 0, it must have that key now.
// It records a recreated lock from before trackingRevision.
func (c legacyCell) isLockOfToken(id, tokenRevision, trackingRevision int64) bool {
	holder, hasLock := c.holders.byLease.Get(id)
	if !hasLock {
		return false
	}
	var current record.Record
	c.FindRecord([]byte(holder.key), &current)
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
// has reached lease.LegacyTracking.TrackingRevision, because acquisitionTable shows whether that was acquired.
func (c legacyCell) trackKeysOfToken(arguments *lease.Arguments) (isTracked bool) {
	locks := &c.holders
	holder, _ := locks.byLease.Get(arguments.ID)
	if holder.key == "" {
		holder = lockHolder{liveRevision: arguments.LockRevision, acquisitionRevision: arguments.Legacy.TokenRevision}
	}
	var current record.Record
	var tracked []acquiredKey
	for key := range c.ScanLeaseKeys(arguments.ID, c.GetRange()) {
		if c.FindRecord(key, &current); current.Revision != arguments.Legacy.TokenRevision || current.Expiry.Basis >= arguments.Legacy.TrackingRevision {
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
