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

	// The next four actions need directory.FeatureLevelCheckedState.

	// ActionCheckFence is the default attachment for a fence, but leaves Lease.HasLostLock and Lease.HasChosenID to its sender.
	ActionCheckFence
	// ActionMarkFenced is ActionForgetLock, but the cell remembers the holder until another lease has the key.
	ActionMarkFenced
	// ActionConfirmHolder is a release that deletes no key. Its counter is the revision at which Arguments.ID acquired the lock
	// at the key of the operation, LockLost or LockContested. A revision cancels a takeover that has not completed.
	ActionConfirmHolder
	// ActionAdoptLock concerns a lease from before directory.FeatureLevelStrictApply, whose lock no cell has recorded. As a release,
	// it deletes no key, and records the oldest key of the lease in the cell as a lock. As an attachment, it records no key, and sets
	// Lease.FirstKeyRevision. Arguments.LockRevision is the revision of the grant.
	ActionAdoptLock

	// The next two actions need directory.FeatureLevelExtendedState.

	// ActionVerifyToken is a release that deletes no key, and makes the next holder of a key that Arguments.ID has acquired at
	// Arguments.TokenRevision fence it. Its counter is positive if it has, LockContested during a takeover, and otherwise 0.
	// Arguments.LockRevision is a revision at which the lease was live.
	ActionVerifyToken
	// ActionRevokeTokens, as an attachment, records no key, and discards all verifications of tokens. As a release, it deletes no key,
	// and frees the verified keys whose revocation has started by Arguments.LockRevision.
	ActionRevokeTokens
)

// The counters of a successful ActionVerifyToken.
const (
	// TokenVerified needs no further step.
	TokenVerified = 1
	// TokenVerifiedWithReleasedKeys asks for ActionRevokeTokens, so that the cell can discard keys that the lease no longer has.
	TokenVerifiedWithReleasedKeys = 2
)

// The results of ActionConfirmHolder that are no revision.
const (
	// LockLost means that the lease does not hold the lock.
	LockLost = 0
	// LockContested means that the lease has the key, and that a takeover is in progress.
	LockContested = -1
)

// ApplyAction executes an attachment whose action records no key, and reports whether that has changed l.
// Nodes send losses and reacquisitions concurrently and repeatedly, so only their LockRevision orders them.
func (l *Lease) ApplyAction(arguments *Arguments) (hasChanged bool) {
	isSameLock := bytes.Equal(arguments.Key, l.LockKey)
	isOutdated := isSameLock && arguments.LockRevision <= l.LockRevision
	switch {
	case arguments.Action == ActionConfirmKey && !l.HasAttachedKey:
		l.HasAttachedKey = true
	case arguments.Action == ActionAdoptLock && l.FirstKeyRevision == 0:
		l.FirstKeyRevision = arguments.LockRevision
	case arguments.Action == ActionRestoreFence && l.HasLostLock && isSameLock && !isOutdated:
		l.HasLostLock, l.LockRevision = false, arguments.LockRevision
		l.AcquisitionRevision = max(l.AcquisitionRevision, arguments.AcquisitionRevision)
		// A cancelled takeover confirms an acquisition that precedes it.
		if l.AcquisitionRevision > l.FirstLossRevision {
			l.requireTokenRevision()
		}
	case arguments.Action == ActionRevokeTokens:
		l.discardVerifications()
	case arguments.Action == ActionInvalidateFence && !isOutdated:
		l.discardVerifications()
		l.LockKey = arguments.Key
		if l.HasLostLock && !isSameLock {
			l.LockKey = nil
		}
		l.HasLostLock, l.LockRevision = true, arguments.LockRevision
		if l.MayAcceptTokenWithoutRevision() && (l.FirstLossRevision == 0 || arguments.LockRevision < l.FirstLossRevision) {
			l.FirstLossRevision = arguments.LockRevision
		}
	default:
		return false
	}
	return true
}
