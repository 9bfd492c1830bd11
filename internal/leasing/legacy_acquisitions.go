package leasing

import (
	"encoding/binary"
	"iter"
	"math/bits"
	"slices"
	"strings"

	"github.com/tidwall/btree"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/lease"
	"github.com/muralto/cutline/internal/model/record"
	"github.com/muralto/cutline/internal/platform/codec"
)

// v0.3 also recorded each acquisition, until another lease had one of its keys. Once that record had verified a
// token, the next holder of a key had to revoke the verification.

// retainedKeyCount is how many unverified keys of one lease a cell keeps at least, and how many released ones start a revocation.
// Apply depends on it.
const retainedKeyCount = 256

// acquisitionEntryBytes is the size of one acquiredKey in an acquisitionTable, in nodes that are half full, without its key.
const acquisitionEntryBytes = 224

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

// keyCounts counts the keys of one lease in an acquisitionTable.
type keyCounts struct {
	total, unverified int
	// verified excludes the keys whose revocation has started.
	verified int
}

// acquisitionTable maps each key to one lease. Its zero value is empty.
type acquisitionTable struct {
	// entries is ordered by lease, revision and key, which form its entry keys. All strings of one key share their bytes.
	entries       btree.Map[string, acquiredKey]
	entryKeyByKey btree.Map[string, string]
	byLease       btree.Map[int64, keyCounts]
	memoryBytes   int64
}

// buildEntryPrefix takes a lease ID, and optionally a revision.
func buildEntryPrefix(numbers ...int64) string {
	var prefix []byte
	for _, number := range numbers {
		prefix = binary.BigEndian.AppendUint64(prefix, uint64(number))
	}
	return string(prefix)
}

// scanKeys yields the keys whose entry key starts with buildEntryPrefix(numbers...). The table must not change meanwhile.
func (a *acquisitionTable) scanKeys(numbers ...int64) iter.Seq[acquiredKey] {
	prefix := buildEntryPrefix(numbers...)
	return func(yield func(acquiredKey) bool) {
		a.entries.Ascend(prefix, func(entryKey string, acquired acquiredKey) bool {
			return strings.HasPrefix(entryKey, prefix) && yield(acquired)
		})
	}
}

// countKey adds delta to each count of the lease with id that includes acquired, and updates memoryBytes.
func (a *acquisitionTable) countKey(id int64, acquired acquiredKey, delta int) {
	a.memoryBytes += int64(delta * (acquisitionEntryBytes + len(acquired.key)))
	counts, _ := a.byLease.Get(id)
	counts.total += delta
	if !acquired.isVerified {
		counts.unverified += delta
	} else if acquired.rejectionRevision == 0 {
		counts.verified += delta
	}
	if counts.total == 0 {
		a.byLease.Delete(id)
	} else {
		a.byLease.Set(id, counts)
	}
}

// setKey adds acquired to the lease with id, and replaces any entry of its key.
func (a *acquisitionTable) setKey(id int64, acquired acquiredKey) {
	a.removeKey(acquired.key)
	prefix := buildEntryPrefix(id, acquired.revision)
	entryKey := prefix + acquired.key
	acquired.key = entryKey[len(prefix):]
	a.entries.Set(entryKey, acquired)
	a.entryKeyByKey.Set(acquired.key, entryKey)
	a.countKey(id, acquired, 1)
}

// findKey returns an id of 0 if key is not in the table.
func (a *acquisitionTable) findKey(key string) (id int64, found acquiredKey) {
	entryKey, isFound := a.entryKeyByKey.Get(key)
	if !isFound {
		return 0, found
	}
	found, _ = a.entries.Get(entryKey)
	return int64(binary.BigEndian.Uint64([]byte(entryKey[:8]))), found
}

func (a *acquisitionTable) removeKey(key string) {
	id, acquired := a.findKey(key)
	if entryKey, isFound := a.entryKeyByKey.Delete(key); isFound {
		a.entries.Delete(entryKey)
		a.countKey(id, acquired, -1)
	}
}

// updateKeys replaces each key of the lease with id by its value after update, or removes it if that returns false.
func (a *acquisitionTable) updateKeys(id int64, update func(*acquiredKey) (isKept bool)) {
	var updated acquiredKey
	var changed []acquiredKey
	var removedKeys []string
	for acquired := range a.scanKeys(id) {
		if updated = acquired; !update(&updated) {
			removedKeys = append(removedKeys, acquired.key)
		} else if updated != acquired {
			changed = append(changed, updated)
		}
	}
	for _, key := range removedKeys {
		a.removeKey(key)
	}
	for _, acquired := range changed {
		a.setKey(id, acquired)
	}
}

// releaseLease keeps the keys of a later lease with the same ID.
func (a *acquisitionTable) releaseLease(id, endRevision int64) {
	a.updateKeys(id, func(acquired *acquiredKey) bool { return acquired.liveRevision >= endRevision })
}

func (c legacyCell) hasLeaseKey(id int64, key string) bool {
	var current record.Record
	c.FindRecord([]byte(key), &current)
	return current.Expiry.Lease == id
}

// recordAcquisition follows the commit of the distinct keys, which the lease of check has acquired.
func (c legacyCell) recordAcquisition(check *cutlinev1.LeaseCheck, keys []string) {
	table, added := &c.acquisitions, make([]acquiredKey, len(keys))
	for index, key := range keys {
		added[index] = acquiredKey{key: key, revision: c.GetRevision(), liveRevision: check.LiveRevision, keyCount: len(keys)}
		if id, previous := table.findKey(key); id != 0 {
			table.removeKey(key)
			// The next holder must still revoke the token of the previous acquisition.
			if previous.isVerified {
				added[index].isVerified, added[index].rejectionRevision = true, previous.rejectionRevision
			}
		}
	}
	c.pruneUnverifiedKeys(check.Lease)
	for _, acquired := range added {
		table.setKey(check.Lease, acquired)
	}
}

// recordEarlierAcquisition records keys, which the lease with id got in one write before it was tracked, so that they verify their
// token again after an update.
func (c legacyCell) recordEarlierAcquisition(id int64, keys []acquiredKey) {
	for _, acquired := range keys {
		acquired.keyCount = len(keys)
		if formerID, _ := c.acquisitions.findKey(acquired.key); formerID == 0 {
			c.acquisitions.setKey(id, acquired)
		}
	}
}

// pruneUnverifiedKeys keeps the last retainedKeyCount unverified keys that the lease with id still has, once twice as many are recorded.
func (c legacyCell) pruneUnverifiedKeys(id int64) {
	table := &c.acquisitions
	countUnverifiedKeys := func() int {
		counts, _ := table.byLease.Get(id)
		return counts.unverified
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

// verifyAcquisition returns the counter of lease.LegacyActionVerifyToken. It cancels a takeover that is older than takeoverTimeout.
// It refuses an acquisition whose lease check is below minLiveRevision.
func (c legacyCell) verifyAcquisition(id, tokenRevision, minLiveRevision int64) (counter int64) {
	table := &c.acquisitions
	keys := slices.Collect(table.scanKeys(id, tokenRevision))
	isLost := func(acquired acquiredKey) bool {
		return acquired.liveRevision < minLiveRevision || acquired.rejectionRevision != 0 && !c.hasLeaseKey(id, acquired.key)
	}
	if len(keys) == 0 || len(keys) < keys[0].keyCount || slices.ContainsFunc(keys, isLost) {
		return lease.TokenInvalid
	}
	for _, acquired := range keys {
		if acquired.rejectionRevision != 0 && c.GetRevision() < acquired.rejectionRevision+takeoverTimeout {
			return lease.TokenContested
		}
	}
	previous, _ := table.byLease.Get(id)
	for _, acquired := range keys {
		acquired.isVerified, acquired.rejectionRevision = true, 0
		table.setKey(id, acquired)
	}
	if counts, _ := table.byLease.Get(id); crossesScanThreshold(previous.verified, counts.verified) && c.rejectReleasedKeys(id, tokenRevision) {
		return lease.TokenValidWithClosingFences
	}
	return lease.TokenValid
}

// crossesScanThreshold reports whether the verified keys of a lease have grown past a count at which the cell looks for released ones.
// The distance between those counts is proportional to them, so that the scans take amortized constant time.
func crossesScanThreshold(previousCount, keyCount int) bool {
	step := max(retainedKeyCount, 1<<bits.Len(uint(keyCount))/8)
	return (keyCount-1)/step > (previousCount-1)/step
}

// rejectReleasedKeys starts the revocation of the keys that the lease with id no longer has, except those of tokenRevision. It does
// nothing and returns false if they are fewer than retainedKeyCount.
func (c legacyCell) rejectReleasedKeys(id, tokenRevision int64) bool {
	releasedKeys := map[string]bool{}
	for acquired := range c.acquisitions.scanKeys(id) {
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
func (c legacyCell) startRevocation(id int64, isSelected func(key string) bool) {
	c.acquisitions.updateKeys(id, func(acquired *acquiredKey) bool {
		if acquired.isVerified && acquired.rejectionRevision == 0 && isSelected(acquired.key) {
			acquired.rejectionRevision = c.GetRevision()
		}
		return true
	})
}

// finishRevocation executes lease.LegacyActionRevokeTokens. A key that the lease still has stays recorded, because its takeover may fail.
func (c legacyCell) finishRevocation(id, lockRevision int64) {
	c.acquisitions.updateKeys(id, func(acquired *acquiredKey) bool {
		if acquired.rejectionRevision == 0 || acquired.rejectionRevision > lockRevision {
			return true
		}
		acquired.isVerified = false
		return c.hasLeaseKey(id, acquired.key)
	})
}

// selectRange returns the part of the table in keys.
func (a *acquisitionTable) selectRange(keys keyspace.Range) (selected acquisitionTable) {
	for id := range a.byLease.Scan {
		for acquired := range a.scanKeys(id) {
			if keys.Contains([]byte(acquired.key)) {
				selected.setKey(id, acquired)
			}
		}
	}
	return selected
}

// cloneTable takes constant time.
func (a *acquisitionTable) cloneTable() acquisitionTable {
	if a.byLease.Len() == 0 {
		return acquisitionTable{}
	}
	return acquisitionTable{
		entries: *a.entries.Copy(), entryKeyByKey: *a.entryKeyByKey.Copy(), byLease: *a.byLease.Copy(), memoryBytes: a.memoryBytes,
	}
}

func (a *acquisitionTable) appendEncoding(buffer []byte) []byte {
	buffer = codec.AppendUint(buffer, uint64(a.byLease.Len()))
	for id, counts := range a.byLease.Scan {
		buffer = codec.AppendUint(codec.AppendInt(buffer, id), uint64(counts.total))
		for acquired := range a.scanKeys(id) {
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
		for range reader.ReadCount() {
			table.setKey(id, acquiredKey{
				key: string(reader.ReadBytes()), revision: reader.ReadInt(), liveRevision: reader.ReadInt(),
				keyCount: int(reader.ReadUint()), isVerified: reader.ReadBool(), rejectionRevision: reader.ReadInt(),
			})
		}
	}
	return table
}
