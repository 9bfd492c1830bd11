package leases

import (
	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/lease"
)

// Below directory.FeatureLevelKeyedFences, a node takes the same steps with the commands of v0.3. It verifies the
// token of every fenced write, and makes the nodes of that release verify the tokens of each lease that it has used
// for an acquisition.

func (t *leasedTxn) convertToLegacyAttachment(use *lease.Arguments) {
	isAcquisition := t.isAcquisition(use)
	use.Legacy = lease.LegacyArguments{TracksLocks: true, IsAcquisition: isAcquisition, HasUntrackedKey: isAcquisition}
	use.Action = lease.ActionDefault
	if use.IsFence {
		use.Action = lease.LegacyActionCheckFence
	}
}

// convertToLegacyCheck takes the check of a lease that acquires key, and the row of that lease.
func (t *leasedTxn) convertToLegacyCheck(check *cutlinev1.LeaseCheck, key []byte, row *cutlinev1.Row) {
	check.AcceptsAnyCondition = true
	check.TracksAllKeys = true
	// With is_lock, the cell records a holder, whose successor must fence it even if it has never written. Only a first
	// lock needs that. But the field also delays the acquisition until the barrier of a recovery is complete.
	stored := lease.Decode(row.GetValue())
	ranges := stored.ListRanges()
	check.IsLock = len(ranges) == 1 && ranges[0].Equal(keyspace.NewKeyRange(key)) || t.cluster.RecoveryVersion != 0
}

// buildLegacyVerification takes the lease of the fence, which was live at liveRevision.
func (t *leasedTxn) buildLegacyVerification(stored *lease.Lease, liveRevision int64) lease.Arguments {
	token := lease.LegacyArguments{TokenRevision: t.token.Revision, HasLostLock: !stored.Legacy.HasKeptFirstLock(t.token.Revision)}
	if stored.FirstKeyRevision != stored.Legacy.TrackingRevision {
		token.TrackingRevision = stored.Legacy.TrackingRevision
	}
	return lease.Arguments{
		ID: t.request.FenceLease, Action: lease.LegacyActionVerifyToken, End: keyspace.GetSuccessor(t.token.Key),
		LockRevision: liveRevision, Legacy: token,
	}
}

// selectLegacyActions reports whether rejection asks to close a fence in a cell that has not been migrated.
func (s *closingSteps) selectLegacyActions(rejection *cutlinev1.Error) bool {
	switch rejection.Reason {
	case cutlinev1.ErrorReason_ERROR_REASON_LEGACY_LOCK_HOLDER:
		s.key = rejection.Key
		s.invalidation = lease.LegacyActionInvalidateFence
		s.closing = lease.LegacyActionMarkFenced
	case cutlinev1.ErrorReason_ERROR_REASON_LEGACY_VERIFIED_KEY:
		s.selectLegacyRevocation()
	default:
		return false
	}
	return true
}

func (s *closingSteps) selectLegacyRevocation() {
	s.invalidation = lease.LegacyActionRevokeTokens
	s.closing = lease.LegacyActionRevokeTokens
}
