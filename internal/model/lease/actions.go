package lease

import "bytes"

// Action selects a variant of an operation on a lease. Logs store these numbers, and all but ActionDefault
// need directory.FeatureLevelStrictApply.
type Action uint64

const (
	// ActionDefault is the operation itself.
	ActionDefault Action = iota

	// ActionInvalidateFence is an attachment that records no key, and sets Lease.HasLostLock.
	ActionInvalidateFence
	// ActionForgetLock is a release that deletes no key, and lets another lease take the lock of Arguments.ID.
	ActionForgetLock

	// The next three actions are releases of no lease, and the steps of the barrier that follows a recovery.

	// ActionAnnounceRecovery makes a cell of leases refuse the fence checks of nodes that do not know
	// Arguments.RecoveryVersion.
	ActionAnnounceRecovery
	// ActionRejectEarlierChecks makes every lease check below Arguments.EndRevision stale.
	ActionRejectEarlierChecks
	// ActionSettleRecovery records in a recovered cell that the barrier is complete for its lost intervals
	// through Arguments.EndRevision.
	ActionSettleRecovery

	// ActionRestoreFence is an attachment that records no key, and clears Lease.HasLostLock.
	ActionRestoreFence
	// ActionConfirmKey is an attachment that records no key, and sets Lease.HasAttachedKey.
	ActionConfirmKey
)

// ApplyAction executes an attachment whose action is not ActionDefault, and reports whether that has changed l.
// Nodes send losses and reacquisitions concurrently and repeatedly, so only their LockRevision orders them.
func (l *Lease) ApplyAction(arguments *Arguments) (hasChanged bool) {
	isSameLock := bytes.Equal(arguments.Key, l.LockKey)
	isOutdated := isSameLock && arguments.LockRevision <= l.LockRevision
	switch {
	case arguments.Action == ActionConfirmKey && !l.HasAttachedKey:
		l.HasAttachedKey = true
	case arguments.Action == ActionRestoreFence && l.HasLostLock && isSameLock && !isOutdated:
		l.HasLostLock, l.LockRevision = false, arguments.LockRevision
	case arguments.Action == ActionInvalidateFence && !isOutdated:
		l.LockKey = arguments.Key
		if l.HasLostLock && !isSameLock {
			l.LockKey = nil
		}
		l.HasLostLock, l.LockRevision = true, arguments.LockRevision
	default:
		return false
	}
	return true
}
