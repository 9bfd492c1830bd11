package lease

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

	// The remaining actions are releases of no lease, and the steps of the barrier that follows a recovery.

	// ActionAnnounceRecovery makes a cell of leases refuse the fence checks of nodes that do not know
	// Arguments.RecoveryVersion.
	ActionAnnounceRecovery
	// ActionRejectEarlierChecks makes every lease check below Arguments.EndRevision stale.
	ActionRejectEarlierChecks
	// ActionSettleRecovery records in a recovered cell that the barrier is complete for its lost intervals
	// through Arguments.EndRevision.
	ActionSettleRecovery
)
