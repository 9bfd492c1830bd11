package lease

// Action selects a variant of an attachment or a release. Logs store these numbers. legacy_tracking.go has the others.
type Action uint64

// ActionDefault is the operation itself.
const ActionDefault Action = 0

// These are releases of no lease, and the steps of the barrier that follows a recovery.
const (
	// ActionAnnounceRecovery makes a cell of leases refuse the fence checks of nodes that do not know
	// Arguments.RecoveryVersion.
	ActionAnnounceRecovery Action = 3 + iota
	// ActionRejectEarlierChecks makes every lease check below Arguments.EndRevision stale.
	ActionRejectEarlierChecks
	// ActionSettleRecovery records in a recovered cell that the barrier is complete for its lost intervals
	// through Arguments.EndRevision.
	ActionSettleRecovery
)

// These are the steps of the protocol in package leasing. They need directory.FeatureLevelKeyedFences.
const (
	// ActionRecordKey is the attachment that checks a lease for a transaction.
	ActionRecordKey Action = 14 + iota
	// ActionOpenFence is a release that deletes no key. It verifies the Token with the key of the operation and
	// Arguments.LockRevision. Its counter is a Verdict.
	ActionOpenFence
	// ActionInvalidateTokens is an attachment that records no key, and sets Lease.InvalidationRevision.
	ActionInvalidateTokens
	// ActionCloseFences is a release that deletes no key. It closes the fences of the lease that were closing at
	// Arguments.LockRevision.
	ActionCloseFences
)

// These need directory.FeatureLevelCorrectedApply.
const (
	// ActionListReleases is a read of lease keys. Its row has the ends above Arguments.EndRevision of those leases in
	// Arguments.CellKeys of which the cell has deleted keys, and the bounds of those that it has dropped.
	ActionListReleases Action = 18 + iota
	// ActionRepeatEnd is a removal that ends a live lease instead, if a recovery has lost its end at
	// Arguments.EndRevision.
	ActionRepeatEnd
	// ActionExcludeStall is an expiry that ends no record. It raises the total time that the cell excludes from its
	// TTLs to Arguments.Time.
	ActionExcludeStall
	// ActionConfirmRenewal is a renewal that also sets Lease.ConfirmedRevision.
	ActionConfirmRenewal
	// ActionMarkMissingKeys is a removal that sets Lease.MayHaveLostKeys instead, unless a renewal has been confirmed
	// since the last recovery.
	ActionMarkMissingKeys
)

// IsKeyed reports whether a needs directory.FeatureLevelKeyedFences.
func (a Action) IsKeyed() bool { return a >= ActionRecordKey && a <= ActionCloseFences }

// Token is a fencing token without its lease. It states that the lease has acquired Key at Revision.
type Token struct {
	Key      []byte
	Revision int64
}

// Verdict is the answer of the cell of a lock to a Token.
type Verdict = int64

const (
	// TokenContested means that the lease still has the key, and that a takeover is in progress.
	TokenContested Verdict = iota - 1
	// TokenInvalid is final.
	TokenInvalid
	// TokenValid means that the next holder of the key will close the fence first.
	TokenValid
	// TokenValidWithClosingFences is TokenValid, and asks the node to close the fences of keys that the lease has released.
	TokenValidWithClosingFences
)
