package leasing

import (
	"cmp"
	"slices"

	"github.com/muralto/cutline/internal/model/record"
)

// A cell can have a million recorded locks, and converting them in one apply would stop all its replicas for many
// seconds. A keyed cell therefore converts a lock before anything reads its fence or changes its lease, and a few
// others with each keyed command. The fence does not depend on when that happens.

// migrationBatchSize is the number of those other locks. Applying a command depends on it.
const migrationBatchSize = 16

// migrateLocks precedes each keyed command. The first makes the cell keyed.
func (s *State) migrateLocks(cell Cell) {
	s.fences.startRevision = cmp.Or(s.fences.startRevision, cell.GetRevision())
	for range migrationBatchSize {
		key, _, exists := s.legacy.acquisitions.entryKeyByKey.Min()
		if !exists {
			key, _, exists = s.legacy.holders.leaseByKey.Min()
		}
		if !exists {
			return
		}
		s.migrateKey(cell, key)
	}
}

// NeedsMigration reports whether the next keyed command would convert locks.
func (s *State) NeedsMigration() bool { return !s.legacy.isEmpty() }

func (l *legacyLocks) isEmpty() bool {
	return l.acquisitions.entryKeyByKey.Len() == 0 && l.holders.leaseByKey.Len() == 0
}

// migrateKey is migrateRow for the current record of key.
func (s *State) migrateKey(cell Cell, key string) {
	if !s.legacy.isEmpty() {
		var row record.Record
		cell.FindRecord([]byte(key), &row)
		s.migrateRow(key, &row)
	}
}

// migrateRow converts the recorded lock of key, if any, whose record is row. It gets a fence that is not closed if a
// write can have passed under it. A token stays valid if a record shows the start of its tenure.
func (s *State) migrateRow(key string, row *record.Record) {
	id, acquired := s.legacy.acquisitions.findKey(key)
	holderID, hasHolder := s.legacy.holders.leaseByKey.Get(key)
	if id == 0 && !hasHolder {
		return
	}
	holder, _ := s.legacy.holders.byLease.Get(holderID)
	s.legacy.acquisitions.removeKey(key)
	if hasHolder {
		s.legacy.holders.removeKey(holderID, holder, key)
	}
	migrated := fence{lease: id, startRevision: acquired.revision, liveRevision: acquired.liveRevision}
	if hasHolder && holderID != id {
		migrated = fence{lease: holderID, startRevision: s.fences.startRevision, liveRevision: holder.liveRevision}
		if getRowLease(row) == holderID {
			migrated.startRevision = row.Revision
			if cmp.Or(holder.acquisitionRevision, row.CreateRevision) == row.CreateRevision {
				migrated.startRevision = row.CreateRevision
			}
		}
	}
	isHeld := getRowLease(row) == migrated.lease
	switch isOpen := hasHolder || acquired.isVerified; {
	case isOpen && isHeld:
		migrated.state = fenceOpen
	case isOpen && holder.rejectionRevision == 0 && acquired.rejectionRevision == 0:
		migrated.state = fenceReleased
	case isOpen:
		migrated.state = fenceClosing
		migrated.closingRevision = s.fences.startRevision
	case !isHeld:
		return
	}
	s.fences.setFence(key, migrated)
}

// removeKey removes key from holder, which is that of the lease with id.
func (h *lockHolders) removeKey(id int64, holder lockHolder, key string) {
	h.leaseByKey.Delete(key)
	remainingKeys := slices.DeleteFunc(holder.listKeys(), func(listed string) bool { return listed == key })
	if len(remainingKeys) == 0 {
		h.byLease.Delete(id)
		return
	}
	holder.key = remainingKeys[0]
	holder.otherKeys = remainingKeys[1:]
	h.byLease.Set(id, holder)
}
