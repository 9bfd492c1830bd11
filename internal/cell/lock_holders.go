package cell

import (
	"bytes"
	"cmp"
	"strconv"
	"strings"

	"github.com/tidwall/btree"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/apimodel"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/record"
	"github.com/muralto/cutline/internal/platform/codec"
)

// Any write can delete or overwrite the key of a lock, and the lease of its holder then remains a valid fence. The
// cell therefore remembers the holder apart from the key, until that lease is released. It refuses to attach the key
// to another lease before then, and the node of that write first invalidates the fence of the holder.

const formerHolderMessage = "the key is a lock, whose former holder is not yet fenced: "

// newFormerHolderError is OVERLOADED, because the gateway would repeat an UNAVAILABLE attempt unchanged.
func newFormerHolderError(id int64, lockKey string) *cutlinev1.Error {
	const overloaded = cutlinev1.ErrorCode_ERROR_CODE_OVERLOADED
	return cutlinev1.Errorf(overloaded, "%s%s %q", formerHolderMessage, cutlinev1.FormatLeaseID(id), lockKey)
}

// FindFormerHolder returns the lease that failure asks to fence, or 0, and its lock. The lease checks of the attempt are then stale.
func FindFormerHolder(failure *cutlinev1.Error) (id int64, lockKey []byte) {
	text, isFound := strings.CutPrefix(failure.GetMessage(), formerHolderMessage)
	if !isFound {
		return 0, nil
	}
	idText, text, _ := strings.Cut(text, " ")
	quotedKey, err := strconv.QuotedPrefix(text)
	if err != nil {
		return 0, nil
	}
	key, _ := strconv.Unquote(quotedKey)               // QuotedPrefix has validated it.
	unsignedID, _ := strconv.ParseUint(idText, 16, 64) // It returns 0 for a syntax error.
	return int64(unsignedID), []byte(key)
}

type lockHolder struct {
	key string
	// liveRevision is that of the lease check of the acquisition.
	liveRevision int64
	// rejectionRevision is that of the first write that the cell has rejected because of this holder, or 0. From then
	// on, a node may be invalidating its fence.
	rejectionRevision int64
}

// lockHolders maps locks and leases one to one. Its zero value is empty.
type lockHolders struct {
	byLease    btree.Map[int64, lockHolder]
	leaseByKey btree.Map[string, int64]
}

func (h *lockHolders) addHolder(id int64, holder lockHolder) {
	h.removeHolder(id)
	h.byLease.Set(id, holder)
	h.leaseByKey.Set(holder.key, id)
}

func (h *lockHolders) removeHolder(id int64) {
	if holder, isFound := h.byLease.Delete(id); isFound {
		h.leaseByKey.Delete(holder.key)
	}
}

// releaseLock keeps the lock of a later lease with the same ID.
func (h *lockHolders) releaseLock(id, endRevision int64) {
	if holder, isFound := h.byLease.Get(id); isFound && holder.liveRevision < endRevision {
		h.removeHolder(id)
	}
}

// removeFencedHolder removes the holder of a lock in keys, unless it has acquired that after rejectionRevision.
func (h *lockHolders) removeFencedHolder(id int64, keys keyspace.Range, rejectionRevision int64) {
	holder, _ := h.byLease.Get(id)
	if holder.rejectionRevision != 0 && holder.rejectionRevision <= rejectionRevision && keys.Contains([]byte(holder.key)) {
		h.removeHolder(id)
	}
}

// selectRange returns the holders of the locks in keys.
func (h *lockHolders) selectRange(keys keyspace.Range) (selected lockHolders) {
	for id, holder := range h.byLease.Scan {
		if keys.Contains([]byte(holder.key)) {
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

// recordFormerHolder sets formerHolder if put attaches the lock of another lease. It also does so if the holder acquires its
// lock again after a rejection, because the pending invalidation would fence that acquisition. The evaluation continues,
// because a transaction that fails must fence no holder.
func (t *transaction) recordFormerHolder(put *cutlinev1.TxnPut, current *record.Record) {
	id, isLock := t.cell.expiry.locks.leaseByKey.Get(string(put.Key))
	if !isLock {
		return
	}
	holder, _ := t.cell.expiry.locks.byLease.Get(id)
	if id == put.Lease && (holder.rejectionRevision == 0 || current.Expiry.Lease == id) {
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

func findAcquiredKeys(request *cutlinev1.TxnRequest) (keys map[int64][]byte) {
	for _, check := range request.LeaseChecks {
		if check.IsLock || check.HasLostOtherLock {
			if keys == nil {
				keys = map[int64][]byte{}
			}
			keys[check.Lease] = apimodel.FindAcquiredKey(request, check.Lease)
		}
	}
	return keys
}

// isSecondaryKey reports whether the transaction acquires another key than key for the lease with id.
func (t *transaction) isSecondaryKey(id int64, key []byte) bool {
	acquiredKey := t.acquiredKeys[id]
	return acquiredKey != nil && !bytes.Equal(acquiredKey, key)
}

// rejectForFormerHolder leaves no result, so the rejection must hold for every later copy of the command, also
// once the holder is fenced (I9). It therefore makes the checks of the command stale.
func (t *transaction) rejectForFormerHolder() Outcome {
	for _, check := range t.leaseChecks {
		t.cell.expiry.recordLeaseEnd(check.Lease, check.LiveRevision+1)
	}
	holder, _ := t.cell.expiry.locks.byLease.Get(t.formerHolder)
	holder.rejectionRevision = cmp.Or(holder.rejectionRevision, t.cell.revision)
	t.cell.expiry.locks.byLease.Set(t.formerHolder, holder)
	return Outcome{revision: t.cell.revision, code: codeFormerHolder, detail: t.formerHolder}
}

// recordLockHolder must receive each version that the transaction commits. A lease keeps its first lock, because the
// next holder of a replaced one would not fence it.
func (t *transaction) recordLockHolder(version *record.Record) {
	for _, check := range t.leaseChecks {
		// Only a created key has passed recordFormerHolder, which keeps the map one to one.
		if !check.IsLock || check.Lease != version.Expiry.Lease || version.CreateRevision != version.Revision {
			continue
		}
		if _, hasLock := t.cell.expiry.locks.byLease.Get(check.Lease); !hasLock && !t.isSecondaryKey(check.Lease, version.Key) {
			holder := lockHolder{key: string(version.Key), liveRevision: check.LiveRevision}
			t.cell.expiry.locks.addHolder(check.Lease, holder)
		}
	}
}
