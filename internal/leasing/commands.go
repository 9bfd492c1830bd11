package leasing

import (
	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/lease"
)

// AdmitCommand precedes each command with arguments. The first with a keyed action migrates the cell.
func (s *State) AdmitCommand(cell Cell, operationType cutlinev1.OperationType, arguments *lease.Arguments) Rejection {
	if arguments.Action.IsKeyed() {
		s.migrateLocks(cell)
	} else if s.IsKeyed() && isLegacyLockCommand(operationType, arguments) {
		return Rejection{Kind: keyedFencesRequired}
	}
	return Rejection{}
}

// OpenFence executes a lease.ActionOpenFence with key.
func (s *State) OpenFence(cell Cell, key []byte, arguments *lease.Arguments) lease.Verdict {
	s.migrateKey(cell, string(key))
	return s.fences.openFence(cell, arguments.ID, lease.Token{Key: key, Revision: arguments.LockRevision})
}

// ApplyRelease executes an OperationReleaseKeys for keys, which may be step 6, step 7 or a step of the Barrier. If it
// returns true, the cell must delete keys of the lease, and call RemoveFences.
func (s *State) ApplyRelease(cell Cell, keys keyspace.Range, arguments *lease.Arguments) (deletesKeys bool) {
	if s.Barrier.applyStep(arguments, cell.GetRevision()) {
		return false
	}
	if arguments.Action == lease.LegacyActionAdoptLock {
		s.bindLegacy(cell).adoptLock(arguments.ID, arguments.LockRevision)
		return false
	}
	s.rejectChecksBelow(arguments.ID, min(arguments.EndRevision, cell.GetRevision()))
	switch {
	case arguments.IsFence:
		return false
	case arguments.Action == lease.ActionCloseFences:
		s.fences.closeFences(cell, arguments.ID, arguments.LockRevision)
		return false
	default:
		return s.bindLegacy(cell).applyRelease(keys, arguments)
	}
}
