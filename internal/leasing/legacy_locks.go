package leasing

import (
	"fmt"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/lease"
)

// The legacy files hold the apply rules for locks up to v0.3. Released logs replay with them, so they must not change.

// These texts are those of v0.3.
const (
	staleCheckMessage   = "a lease of the transaction may have ended since it was checked"
	lockHolderMessage   = "the key is a lock, whose former holder is not yet fenced: "
	verifiedKeyMessage  = "the key is a lock, whose token is not yet revoked for lease "
	untrackedKeyMessage = "the transaction acquires a further key for a lease that has not yet recorded that: "
)

type legacyLocks struct {
	holders      lockHolders
	acquisitions acquisitionTable
}

// legacyCell is a cell that has not been migrated, or that releases locks which it has yet to convert.
type legacyCell struct {
	Cell
	*legacyLocks
}

func (s *State) bindLegacy(cell Cell) legacyCell {
	return legacyCell{Cell: cell, legacyLocks: &s.legacy}
}

func (l *legacyLocks) cloneLocks() legacyLocks {
	return legacyLocks{holders: l.holders.cloneHolders(), acquisitions: l.acquisitions.cloneTable()}
}

func (l *legacyLocks) selectRange(keys keyspace.Range) legacyLocks {
	return legacyLocks{holders: l.holders.selectRange(keys), acquisitions: l.acquisitions.selectRange(keys)}
}

func (l *legacyLocks) describeRejection(rejection Rejection, failure *cutlinev1.Error) {
	id := cutlinev1.FormatLeaseID(rejection.Lease)
	switch rejection.Kind {
	case legacyLockHolder:
		holder, _ := l.holders.byLease.Get(rejection.Lease)
		failure.Reason = cutlinev1.ErrorReason_ERROR_REASON_LEGACY_LOCK_HOLDER
		failure.Key = []byte(holder.key)
		failure.Message = fmt.Sprintf("%s%s %q", lockHolderMessage, id, holder.key)
	case legacyVerifiedKey:
		failure.Reason = cutlinev1.ErrorReason_ERROR_REASON_LEGACY_VERIFIED_KEY
		failure.Message = verifiedKeyMessage + id
	default:
		failure.Message = untrackedKeyMessage + id
	}
}

// isLegacyLockCommand reports whether a command without a keyed action relies on the legacy rules.
func isLegacyLockCommand(operationType cutlinev1.OperationType, arguments *lease.Arguments) bool {
	isCheck := operationType == cutlinev1.OperationAttachToLease && (arguments.IsFence || arguments.Legacy.TracksLocks)
	return isCheck || arguments.Action.IsLegacyLockAction()
}

// isRefusedLegacyFence takes the check of a fence. With the later actions, the sender refuses such a lease.
func isRefusedLegacyFence(change *Change, stored *lease.Lease) bool {
	isLeftToSender := change.Action == lease.ActionRecordKey || change.Action == lease.LegacyActionCheckFence
	return !isLeftToSender && (stored.Legacy.HasLostLock || stored.HasChosenID)
}

// PrepareStoredError removes the fields from failure that a replica of v0.3 would not store.
func (s *State) PrepareStoredError(failure *cutlinev1.Error) {
	if !s.IsKeyed() && failure.Lease != 0 {
		failure.Reason = cutlinev1.ErrorReason_ERROR_REASON_UNSPECIFIED
		failure.Lease = 0
	}
}

// IsLegacyCheckStale takes the arguments of a lease.LegacyActionVerifyToken.
func (s *State) IsLegacyCheckStale(arguments *lease.Arguments) bool {
	return s.isCheckStale(arguments.ID, arguments.LockRevision)
}

// VerifyLegacyToken executes lease.LegacyActionVerifyToken, unless IsLegacyCheckStale holds.
func (s *State) VerifyLegacyToken(cell Cell, arguments *lease.Arguments) lease.Verdict {
	return s.bindLegacy(cell).verifyToken(arguments)
}

// ConfirmLegacyHolder executes lease.LegacyActionConfirmHolder, and returns its counter.
func (s *State) ConfirmLegacyHolder(cell Cell, id int64, key []byte) int64 {
	return s.bindLegacy(cell).confirmHolder(id, key)
}

// ListLegacyLocks returns the tracked locks that the lease with id still has, in ascending order.
func (s *State) ListLegacyLocks(cell Cell, id int64) [][]byte {
	return s.bindLegacy(cell).listHeldLocks(id)
}

// applyRelease completes State.ApplyRelease.
func (c legacyCell) applyRelease(keys keyspace.Range, arguments *lease.Arguments) (deletesKeys bool) {
	switch arguments.Action {
	case lease.LegacyActionForgetLock, lease.LegacyActionMarkFenced:
		c.holders.finishFencing(arguments, keys)
		return false
	case lease.LegacyActionRevokeTokens:
		c.finishRevocation(arguments.ID, arguments.LockRevision)
		return false
	default:
		c.holders.releaseLock(arguments.ID, arguments.EndRevision)
		c.acquisitions.releaseLease(arguments.ID, arguments.EndRevision)
		return true
	}
}
