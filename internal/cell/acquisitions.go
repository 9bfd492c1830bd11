package cell

import (
	"slices"

	"github.com/tidwall/btree"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/lease"
	"github.com/muralto/cutline/internal/model/record"
	"github.com/muralto/cutline/internal/platform/codec"
)

// From directory.FeatureLevelExtendedState on, a cell records each acquisition, until another lease has one of its keys. That record
// verifies the token of the acquisition. Once it has done so, the next holder of a key must first revoke the verification.

// retainedKeyCount is how many unverified keys of one lease a cell keeps at least, and how many released ones start a revocation.
// Apply depends on it.
const retainedKeyCount = 256

const verifiedKeyMessage = "the key is a lock, whose token is not yet revoked for lease "

// newVerifiedKeyError is OVERLOADED, because the gateway would repeat an UNAVAILABLE attempt unchanged.
func newVerifiedKeyError(id int64) *cutlinev1.Error {
	return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_OVERLOADED, "%s%s", verifiedKeyMessage, cutlinev1.FormatLeaseID(id))
}

// FindLeaseOfVerifiedKey returns the lease for which failure asks for lease.ActionRevokeTokens, or 0.
func FindLeaseOfVerifiedKey(failure *cutlinev1.Error) (id int64) {
	return parseLeaseID(failure, verifiedKeyMessage)
}

// acquiredKey is one key of an acquisition.
type acquiredKey struct {
	key string
	// revision is that of the acquisition, and liveRevision that of its lease check.
	revision, liveRevision int64
	// keyCount is the number of keys of the acquisition. Its token is invalid once the cell has fewer.
	keyCount int
	// isVerified is set while a write with the token may be accepted.
	isVerified bool
	// rejectionRevision is that of the start of a revocation, or 0.
	rejectionRevision int64
}

// acquisitionTable maps each key to one lease. Its zero value is empty.
type acquisitionTable struct {
	// byLease has the keys in the order of their acquisitions. Clones share the arrays, so those are immutable.
	byLease    btree.Map[int64, []acquiredKey]
	leaseByKey btree.Map[string, int64]
}

// updateKeys replaces each key of the lease with id by its value after update, or removes it if that returns false.
func (a *acquisitionTable) updateKeys(id int64, update func(*acquiredKey) (isKept bool)) {
	previous, _ := a.byLease.Delete(id)
	kept := make([]acquiredKey, 0, len(previous))
	for _, acquired := range previous {
		if kept = append(kept, acquired); !update(&kept[len(kept)-1]) {
			kept = kept[:len(kept)-1]
			a.leaseByKey.Delete(acquired.key)
		}
	}
	if len(kept) > 0 {
		a.byLease.Set(id, kept)
	}
}

// addKeys takes keys that are not in the table.
func (a *acquisitionTable) addKeys(id int64, added []acquiredKey) {
	if len(added) == 0 {
		return
	}
	previous, _ := a.byLease.Get(id)
	a.byLease.Set(id, slices.Concat(previous, added))
	for _, acquired := range added {
		a.leaseByKey.Set(acquired.key, id)
	}
}

// findKey returns an id of 0 if key is not in the table.
func (a *acquisitionTable) findKey(key string) (id int64, found acquiredKey) {
	id, isFound := a.leaseByKey.Get(key)
	if !isFound {
		return 0, found
	}
	keys, _ := a.byLease.Get(id)
	return id, keys[slices.IndexFunc(keys, func(acquired acquiredKey) bool { return acquired.key == key })]
}

func (a *acquisitionTable) removeKey(id int64, key string) {
	a.updateKeys(id, func(acquired *acquiredKey) bool { return acquired.key != key })
}

// releaseLease keeps the keys of a later lease with the same ID.
func (a *acquisitionTable) releaseLease(id, endRevision int64) {
	a.updateKeys(id, func(acquired *acquiredKey) bool { return acquired.liveRevision >= endRevision })
}

func (c *Cell) hasLeaseKey(id int64, key string) bool {
	var current record.Record
	c.table.Find([]byte(key), &current)
	return current.Expiry.Lease == id
}

// recordAcquisition follows the commit of the distinct keys, which the lease of check has acquired.
func (c *Cell) recordAcquisition(check *cutlinev1.LeaseCheck, keys []string) {
	table, added := &c.expiry.acquisitions, make([]acquiredKey, len(keys))
	for index, key := range keys {
		added[index] = acquiredKey{key: key, revision: c.revision, liveRevision: check.LiveRevision, keyCount: len(keys)}
		if id, previous := table.findKey(key); id != 0 {
			table.removeKey(id, key)
			// The next holder must still revoke the token of the previous acquisition.
			if previous.isVerified {
				added[index].isVerified, added[index].rejectionRevision = true, previous.rejectionRevision
			}
		}
	}
	c.pruneUnverifiedKeys(check.Lease)
	table.addKeys(check.Lease, added)
}

// pruneUnverifiedKeys keeps the last retainedKeyCount unverified keys that the lease with id still has, once twice as many are recorded.
func (c *Cell) pruneUnverifiedKeys(id int64) {
	table := &c.expiry.acquisitions
	countUnverifiedKeys := func() (keyCount int) {
		keys, _ := table.byLease.Get(id)
		for _, acquired := range keys {
			if !acquired.isVerified {
				keyCount++
			}
		}
		return keyCount
	}
	if countUnverifiedKeys() < 2*retainedKeyCount {
		return
	}
	table.updateKeys(id, func(acquired *acquiredKey) bool { return acquired.isVerified || c.hasLeaseKey(id, acquired.key) })
	excessCount := countUnverifiedKeys() - retainedKeyCount
	table.updateKeys(id, func(acquired *acquiredKey) bool {
		if !acquired.isVerified {
			excessCount--
		}
		return acquired.isVerified || excessCount < 0
	})
}

// verifyAcquisition returns the counter of lease.ActionVerifyToken. It cancels a takeover that is older than takeoverTimeout.
// It refuses an acquisition whose lease check is below minLiveRevision.
func (c *Cell) verifyAcquisition(id, tokenRevision, minLiveRevision int64) (counter int64) {
	keys, _ := c.expiry.acquisitions.byLease.Get(id)
	keys = slices.DeleteFunc(slices.Clone(keys), func(acquired acquiredKey) bool { return acquired.revision != tokenRevision })
	isLost := func(acquired acquiredKey) bool {
		return acquired.liveRevision < minLiveRevision || acquired.rejectionRevision != 0 && !c.hasLeaseKey(id, acquired.key)
	}
	if len(keys) == 0 || len(keys) < keys[0].keyCount || slices.ContainsFunc(keys, isLost) {
		return lease.LockLost
	}
	for _, acquired := range keys {
		if acquired.rejectionRevision != 0 && c.revision < acquired.rejectionRevision+takeoverTimeout {
			return lease.LockContested
		}
	}
	var verifiedCount int
	c.expiry.acquisitions.updateKeys(id, func(acquired *acquiredKey) bool {
		if acquired.revision == tokenRevision {
			acquired.isVerified, acquired.rejectionRevision = true, 0
		}
		if acquired.isVerified && acquired.rejectionRevision == 0 {
			verifiedCount++
		}
		return true
	})
	if verifiedCount > retainedKeyCount && c.rejectReleasedKeys(id, tokenRevision) {
		return lease.TokenVerifiedWithReleasedKeys
	}
	return lease.TokenVerified
}

// rejectReleasedKeys starts the revocation of the keys that the lease with id no longer has, except those of tokenRevision. It does
// nothing and returns false if they are fewer than retainedKeyCount.
func (c *Cell) rejectReleasedKeys(id, tokenRevision int64) bool {
	releasedKeys := map[string]bool{}
	keys, _ := c.expiry.acquisitions.byLease.Get(id)
	for _, acquired := range keys {
		if acquired.isVerified && acquired.rejectionRevision == 0 && acquired.revision != tokenRevision && !c.hasLeaseKey(id, acquired.key) {
			releasedKeys[acquired.key] = true
		}
	}
	if len(releasedKeys) < retainedKeyCount {
		return false
	}
	c.startRevocation(id, func(key string) bool { return releasedKeys[key] })
	return true
}

// startRevocation stops the verification of the tokens of the selected keys of the lease with id.
func (c *Cell) startRevocation(id int64, isSelected func(key string) bool) {
	c.expiry.acquisitions.updateKeys(id, func(acquired *acquiredKey) bool {
		if acquired.isVerified && acquired.rejectionRevision == 0 && isSelected(acquired.key) {
			acquired.rejectionRevision = c.revision
		}
		return true
	})
}

// finishRevocation executes lease.ActionRevokeTokens. A key that the lease still has stays recorded, because its takeover may fail.
func (c *Cell) finishRevocation(id, lockRevision int64) {
	c.expiry.acquisitions.updateKeys(id, func(acquired *acquiredKey) bool {
		if acquired.rejectionRevision == 0 || acquired.rejectionRevision > lockRevision {
			return true
		}
		acquired.isVerified = false
		return c.hasLeaseKey(id, acquired.key)
	})
}

// selectRange returns the part of the table in keys.
func (a *acquisitionTable) selectRange(keys keyspace.Range) (selected acquisitionTable) {
	for id, acquiredKeys := range a.byLease.Scan {
		selected.addKeys(id, slices.DeleteFunc(slices.Clone(acquiredKeys), func(acquired acquiredKey) bool {
			return !keys.Contains([]byte(acquired.key))
		}))
	}
	return selected
}

// cloneTable takes constant time.
func (a *acquisitionTable) cloneTable() acquisitionTable {
	if a.byLease.Len() == 0 {
		return acquisitionTable{}
	}
	return acquisitionTable{byLease: *a.byLease.Copy(), leaseByKey: *a.leaseByKey.Copy()}
}

func (a *acquisitionTable) appendEncoding(buffer []byte) []byte {
	buffer = codec.AppendUint(buffer, uint64(a.byLease.Len()))
	for id, keys := range a.byLease.Scan {
		buffer = codec.AppendUint(codec.AppendInt(buffer, id), uint64(len(keys)))
		for _, acquired := range keys {
			buffer = codec.AppendInt(codec.AppendBytes(buffer, []byte(acquired.key)), acquired.revision)
			buffer = codec.AppendUint(codec.AppendInt(buffer, acquired.liveRevision), uint64(acquired.keyCount))
			buffer = codec.AppendInt(codec.AppendBool(buffer, acquired.isVerified), acquired.rejectionRevision)
		}
	}
	return buffer
}

func readAcquisitionTable(reader *codec.Reader) (table acquisitionTable) {
	for range reader.ReadCount() {
		id := reader.ReadInt()
		var keys []acquiredKey
		for range reader.ReadCount() {
			keys = append(keys, acquiredKey{
				key: string(reader.ReadBytes()), revision: reader.ReadInt(), liveRevision: reader.ReadInt(),
				keyCount: int(reader.ReadUint()), isVerified: reader.ReadBool(), rejectionRevision: reader.ReadInt(),
			})
		}
		table.addKeys(id, keys)
	}
	return table
}
