package leasing

import (
	"cmp"
	"slices"

	"github.com/tidwall/btree"

	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/lease"
	"github.com/muralto/cutline/internal/model/record"
	"github.com/muralto/cutline/internal/platform/codec"
)

// Up to v0.3, a cell remembered the holder of the first lock of each lease apart from its key, until that lease was
// released. It rejected a put of the key with another lease until the holder was fenced.

type lockHolder struct {
	key string
	// liveRevision is that of the lease check of the acquisition.
	liveRevision int64
	// rejectionRevision is that of the first write that the cell has rejected because of this holder, or 0. From then
	// on, a node may be invalidating its fence.
	rejectionRevision int64

	// The remaining fields are zero below directory.FeatureLevelCheckedState.

	// acquisitionRevision is that of the put of key, or 0 if that is the create revision of key.
	acquisitionRevision int64
	// isFenced is set once the fence is invalid, so that another lease may take key.
	isFenced bool

	// otherKeys are the further locks of the lease in the cell. It is empty below directory.FeatureLevelExtendedState.
	otherKeys []string
}

func (h *lockHolder) hasKey(key string) bool {
	return h.key == key || slices.Contains(h.otherKeys, key)
}

// addKey never writes to the array of otherKeys, which clones share.
func (h *lockHolder) addKey(key string) {
	if h.key == "" {
		h.key = key
	} else if !h.hasKey(key) {
		h.otherKeys = append(slices.Clip(h.otherKeys), key)
	}
}

func (h *lockHolder) listKeys() []string { return append([]string{h.key}, h.otherKeys...) }

// lockHolders maps each lock to one lease. Its zero value is empty.
type lockHolders struct {
	byLease    btree.Map[int64, lockHolder]
	leaseByKey btree.Map[string, int64]
}

func (h *lockHolders) addHolder(id int64, holder lockHolder) {
	h.removeHolder(id)
	h.byLease.Set(id, holder)
	for _, key := range holder.listKeys() {
		h.leaseByKey.Set(key, id)
	}
}

func (h *lockHolders) removeHolder(id int64) {
	if holder, isFound := h.byLease.Delete(id); isFound {
		for _, key := range holder.listKeys() {
			h.leaseByKey.Delete(key)
		}
	}
}

// releaseLock keeps the lock of a later lease with the same ID.
func (h *lockHolders) releaseLock(id, endRevision int64) {
	if holder, isFound := h.byLease.Get(id); isFound && holder.liveRevision < endRevision {
		h.removeHolder(id)
	}
}

// finishFencing frees the lock in keys of the lease of arguments, unless that was acquired or confirmed after the rejection.
func (h *lockHolders) finishFencing(arguments *lease.Arguments, keys keyspace.Range) {
	holder, _ := h.byLease.Get(arguments.ID)
	switch {
	case holder.rejectionRevision == 0 || holder.rejectionRevision > arguments.LockRevision || !keys.Contains([]byte(holder.key)):
	case arguments.Action == lease.LegacyActionForgetLock:
		h.removeHolder(arguments.ID)
	default:
		holder.isFenced = true
		h.byLease.Set(arguments.ID, holder)
	}
}

// confirmHolder executes lease.LegacyActionConfirmHolder. No other lease has had key while its holder is recorded.
func (c legacyCell) confirmHolder(id int64, key []byte) (acquisitionRevision int64) {
	holder, _ := c.holders.byLease.Get(id)
	var current record.Record
	c.FindRecord(key, &current)
	switch {
	case !holder.hasKey(string(key)) || current.Expiry.Lease != id:
		return lease.TokenInvalid
	case holder.rejectionRevision != 0 && c.GetRevision() < holder.rejectionRevision+takeoverTimeout:
		return lease.TokenContested
	}
	holder.rejectionRevision, holder.isFenced = 0, false
	c.holders.byLease.Set(id, holder)
	return cmp.Or(holder.acquisitionRevision, current.CreateRevision)
}

// adoptLock executes lease.LegacyActionAdoptLock.
// The lease was granted at grantRevision.
func (c legacyCell) adoptLock(id, grantRevision int64) {
	if _, hasLock := c.holders.byLease.Get(id); hasLock {
		return
	}
	var oldest lockHolder
	var oldestAttachedAt int64
	var current record.Record
	for key := range c.ScanLeaseKeys(id, c.GetRange()) {
		c.FindRecord(key, &current)
		// A key that is older than the lease was attached by a later write.
		attachedAt := current.CreateRevision
		if attachedAt < grantRevision {
			attachedAt = current.Revision
		}
		if oldest.key == "" || attachedAt < oldestAttachedAt {
			oldest = lockHolder{key: string(key), liveRevision: current.Expiry.Basis, acquisitionRevision: current.CreateRevision}
			oldestAttachedAt = attachedAt
		}
	}
	if _, isTaken := c.holders.leaseByKey.Get(oldest.key); oldest.key != "" && !isTaken {
		c.holders.addHolder(id, oldest)
	}
}

// selectRange returns the holders of the locks in keys.
func (h *lockHolders) selectRange(keys keyspace.Range) (selected lockHolders) {
	for id, holder := range h.byLease.Scan {
		if owned := slices.DeleteFunc(holder.listKeys(), func(key string) bool { return !keys.Contains([]byte(key)) }); len(owned) > 0 {
			// The other cell can confirm the holder, so a takeover in this one must fence it again.
			holder.isFenced = holder.isFenced && len(owned) > len(holder.otherKeys)
			holder.key, holder.otherKeys = owned[0], owned[1:]
			selected.addHolder(id, holder)
		}
	}
	return selected
}

// cloneHolders takes constant time.
func (h *lockHolders) cloneHolders() lockHolders {
	if h.byLease.Len() == 0 {
		return lockHolders{}
	}
	return lockHolders{byLease: *h.byLease.Copy(), leaseByKey: *h.leaseByKey.Copy()}
}

func (h *lockHolders) appendEncoding(buffer []byte) []byte {
	buffer = codec.AppendUint(buffer, uint64(h.byLease.Len()))
	for id, holder := range h.byLease.Scan {
		buffer = codec.AppendBytes(codec.AppendInt(buffer, id), []byte(holder.key))
		buffer = codec.AppendInt(codec.AppendInt(buffer, holder.liveRevision), holder.rejectionRevision)
	}
	return buffer
}

func readLockHolders(reader *codec.Reader) (holders lockHolders) {
	for range reader.ReadCount() {
		holders.addHolder(reader.ReadInt(), lockHolder{
			key: string(reader.ReadBytes()), liveRevision: reader.ReadInt(), rejectionRevision: reader.ReadInt(),
		})
	}
	return holders
}

// hasCheckedFields reports whether the holders need state format 4.
func (h *lockHolders) hasCheckedFields() bool {
	for _, holder := range h.byLease.Scan {
		if holder.acquisitionRevision != 0 || holder.isFenced {
			return true
		}
	}
	return false
}

func (h *lockHolders) appendCheckedFields(buffer []byte) []byte {
	for _, holder := range h.byLease.Scan {
		buffer = codec.AppendBool(codec.AppendInt(buffer, holder.acquisitionRevision), holder.isFenced)
	}
	return buffer
}

func (h *lockHolders) readCheckedFields(reader *codec.Reader) {
	for _, id := range h.byLease.Keys() {
		holder, _ := h.byLease.Get(id)
		holder.acquisitionRevision, holder.isFenced = reader.ReadInt(), reader.ReadBool()
		h.byLease.Set(id, holder)
	}
}

// hasOtherKeys reports whether the holders need state format 5.
func (h *lockHolders) hasOtherKeys() bool {
	for _, holder := range h.byLease.Scan {
		if len(holder.otherKeys) > 0 {
			return true
		}
	}
	return false
}

func (h *lockHolders) appendOtherKeys(buffer []byte) []byte {
	for _, holder := range h.byLease.Scan {
		buffer = codec.AppendUint(buffer, uint64(len(holder.otherKeys)))
		for _, key := range holder.otherKeys {
			buffer = codec.AppendBytes(buffer, []byte(key))
		}
	}
	return buffer
}

func (h *lockHolders) readOtherKeys(reader *codec.Reader) {
	for _, id := range h.byLease.Keys() {
		holder, _ := h.byLease.Get(id)
		for range reader.ReadCount() {
			holder.otherKeys = append(holder.otherKeys, string(reader.ReadBytes()))
		}
		h.addHolder(id, holder)
	}
}
