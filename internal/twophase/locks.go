package twophase

import (
	"bytes"
	"slices"

	"github.com/tidwall/btree"
	"github.com/zeebo/xxh3"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/keyspace"
)

// Lock is a key that an intent has locked.
type Lock struct {
	Key         []byte
	Holder      *Intent
	IsExclusive bool
}

// isBefore orders the locks of one key by the revisions of their holders. A Lock without a holder is the first.
func (l Lock) isBefore(other Lock) bool {
	if order := bytes.Compare(l.Key, other.Key); order != 0 {
		return order < 0
	}
	return other.Holder != nil && (l.Holder == nil || l.Holder.Revision < other.Holder.Revision)
}

// rangeLock locks [Key, end).
type rangeLock struct {
	Lock
	end []byte
}

const keyCountSlots = 2048

// lockIndex finds the locks of a set of intents by key. The order of its results depends only on that set.
type lockIndex struct {
	keys *btree.BTreeG[Lock]
	// keyCounts counts the elements of keys by hash, so that most lookups of an unlocked key search no tree.
	keyCounts *[keyCountSlots]uint32
	// ranges is ordered by the revisions of the holders.
	ranges []rangeLock
}

func (x *lockIndex) getKeyCount(key []byte) *uint32 {
	return &x.keyCounts[xxh3.Hash(key)%keyCountSlots]
}

// addLocks requires that no holder has a higher revision than intent.
func (x *lockIndex) addLocks(intent *Intent) {
	if x.keys == nil {
		x.keys = btree.NewBTreeGOptions(Lock.isBefore, btree.Options{NoLocks: true})
		x.keyCounts = new([keyCountSlots]uint32)
	}
	for _, access := range intent.Locks {
		lock := Lock{Key: access.Key, Holder: intent, IsExclusive: access.IsWrite}
		if len(access.End) > 0 {
			x.ranges = append(x.ranges, rangeLock{Lock: lock, end: access.End})
		} else if replaced, isRepeated := x.keys.Set(lock); !isRepeated {
			*x.getKeyCount(lock.Key)++
		} else if replaced.IsExclusive {
			x.keys.Set(replaced)
		}
	}
}

func (x *lockIndex) removeLocks(intent *Intent) {
	hasRanges := false
	for _, access := range intent.Locks {
		if len(access.End) > 0 {
			hasRanges = true
		} else if _, isFound := x.keys.Delete(Lock{Key: access.Key, Holder: intent}); isFound {
			*x.getKeyCount(access.Key)--
		}
	}
	if hasRanges {
		x.ranges = slices.DeleteFunc(x.ranges, func(lock rangeLock) bool { return lock.Holder == intent })
	}
}

// findKeyLock returns a lock on key that matches. Its Holder is nil if there is none.
func (x *lockIndex) findKeyLock(key []byte, matches func(Lock) bool) (found Lock) {
	if *x.getKeyCount(key) == 0 && len(x.ranges) == 0 {
		return Lock{}
	}
	x.keys.Ascend(Lock{Key: key}, func(lock Lock) bool {
		if !bytes.Equal(lock.Key, key) {
			return false
		}
		if matches(lock) {
			found = lock
		}
		return found.Holder == nil
	})
	for _, lock := range x.ranges {
		if found.Holder == nil && (keyspace.Range{Start: lock.Key, End: lock.end}).Contains(key) && matches(lock.Lock) {
			found = lock.Lock
			found.Key = key
		}
	}
	return found
}

// findRangeLock returns the lock on the first of keys, in order, that matches. Its Holder is nil if there is none.
// Otherwise it covers the part locked of keys, and its Key is the start of that part.
func (x *lockIndex) findRangeLock(
	keys keyspace.Range, order keyspace.Order, matches func(Lock) bool,
) (found Lock, locked keyspace.Range) {
	x.keys.Ascend(Lock{Key: keys.Start}, func(lock Lock) bool {
		if !keys.EndsAfter(lock.Key) {
			return false
		}
		if matches(lock) {
			found = lock
		}
		return found.Holder == nil || order == keyspace.Descending
	})
	if found.Holder != nil {
		locked = keyspace.NewKeyRange(found.Key)
	}
	for _, lock := range x.ranges {
		shared := keys.Intersect(keyspace.Range{Start: lock.Key, End: lock.end})
		isEarlier := found.Holder == nil || order.BeginsBefore(shared, locked)
		if isEarlier && !shared.IsEmpty() && matches(lock.Lock) {
			found = lock.Lock
			found.Key = shared.Start
			locked = shared
		}
	}
	return found, locked
}

// FindLock returns the lock on the lowest of keys that matches. Its Key may alias keys.
func (s *State) FindLock(keys keyspace.Range, matches func(Lock) bool) (lock Lock, isFound bool) {
	lock, _, isFound = s.FindFirstLock(keys, keyspace.Ascending, matches)
	return lock, isFound
}

// FindFirstLock is FindLock for the first of keys in order. locked is the part of keys that the lock covers.
func (s *State) FindFirstLock(
	keys keyspace.Range, order keyspace.Order, matches func(Lock) bool,
) (lock Lock, locked keyspace.Range, isFound bool) {
	if s.HasIntents() {
		lock, locked = s.locks.findRangeLock(keys, order, matches)
	}
	return lock, locked, lock.Holder != nil
}

// FindConflict returns a lock for which one of accesses must wait. Its Key may alias accesses.
func (s *State) FindConflict(accesses ...cutlinev1.TxnAccess) (lock Lock, isFound bool) {
	return s.findConflict(accesses, func(*Intent) bool { return true })
}

// FindOlderConflict is FindConflict for the locks for which a transaction with priority must not wait.
func (s *State) FindOlderConflict(priority Priority, accesses []cutlinev1.TxnAccess) (lock Lock, isFound bool) {
	return s.findConflict(accesses, func(holder *Intent) bool { return !priority.IsOlderThan(holder.Priority) })
}

func (s *State) findConflict(accesses []cutlinev1.TxnAccess, matches func(*Intent) bool) (found Lock, isFound bool) {
	if !s.HasIntents() {
		return Lock{}, false
	}
	for _, access := range accesses {
		conflicts := func(lock Lock) bool { return (access.IsWrite || lock.IsExclusive) && matches(lock.Holder) }
		if len(access.End) == 0 {
			found = s.locks.findKeyLock(access.Key, conflicts)
		} else {
			found, _ = s.locks.findRangeLock(GetKeys(access), keyspace.Ascending, conflicts)
		}
		if found.Holder != nil {
			return found, true
		}
	}
	return Lock{}, false
}

// FindOldestWriter returns the intent with the lowest revision among those that may write one of keys, or nil.
func (s *State) FindOldestWriter(keys keyspace.Range) (oldest *Intent) {
	s.FindLock(keys, func(lock Lock) bool {
		if lock.IsExclusive && (oldest == nil || lock.Holder.Revision < oldest.Revision) {
			oldest = lock.Holder
		}
		return false
	})
	return oldest
}
