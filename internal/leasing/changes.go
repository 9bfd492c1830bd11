package leasing

import (
	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/lease"
)

// Change is a renewal, an attachment or a revocation of a lease whose record exists.
type Change struct {
	*lease.Arguments
	Type      cutlinev1.OperationType
	Principal uint32
	// Revision is that of the command, and GrantRevision that of the grant.
	Revision, GrantRevision int64
	// MayHaveLostEnd is set if the grant precedes a recovery of the cell.
	MayHaveLostEnd bool
	// IsExact is unset in the commands below directory.FeatureLevelStrictApply.
	IsExact bool
}

// Decision is what a cell must do with a Change.
type Decision uint8

const (
	// ApplyChange executes it.
	ApplyChange Decision = iota
	// RefuseAsAbsent fails it as if the lease did not exist.
	RefuseAsAbsent
	// RefuseAsForeign fails it because another principal owns the lease.
	RefuseAsForeign
	// RejectAsStale answers it with StaleCheck.
	RejectAsStale
	// ReportEnd succeeds with a TTL of 0, so that a repair or a takeover can tell an ended lease from an absent one.
	ReportEnd
)

// DecideChange takes the lease that change concerns.
func (s *State) DecideChange(change *Change, stored *lease.Lease) Decision {
	isAttachment := change.Type == cutlinev1.OperationAttachToLease
	isFenceCheck, hasEnded := isAttachment && change.IsFence, stored.EndRevision != 0
	switch {
	case isFenceCheck && (stored.IsRestored || change.MayHaveLostEnd || isRefusedLegacyFence(change, stored)):
		return RefuseAsAbsent
	case isFenceCheck && change.RecoveryVersion < s.Barrier.RecoveryVersion:
		// The sender cannot tell whether a recovery that it does not know has lost the lock.
		return RejectAsStale
	case hasEnded && isAttachment && change.IsAdministrator:
		return ReportEnd
	case hasEnded && change.Type != cutlinev1.OperationEndLease:
		return RefuseAsAbsent
	case stored.Owner != change.Principal && !change.IsAdministrator:
		return RefuseAsForeign
	default:
		return ApplyChange
	}
}

// ApplyAttachment executes an OperationAttachToLease, which may be step 1 or step 5, and reports whether that has changed stored.
func (c *Change) ApplyAttachment(stored *lease.Lease) (hasChanged bool) {
	if c.Action.IsKeyed() {
		stored.Legacy = lease.LegacyTracking{}
	}
	switch c.Action {
	case lease.ActionInvalidateTokens:
		stored.InvalidationRevision = c.Revision
		return true
	case lease.ActionRecordKey, lease.ActionDefault, lease.LegacyActionCheckFence:
		return c.recordKey(stored)
	default:
		return stored.Legacy.ApplyAction(c.Arguments, stored)
	}
}

func (c *Change) recordKey(stored *lease.Lease) (hasChanged bool) {
	if c.IsExact && stored.FirstKeyRevision == 0 && len(stored.ListRanges()) == 0 {
		stored.FirstKeyRevision = c.Revision
	}
	hasChanged = stored.Legacy.ApplyAttachment(c.Arguments, stored, c.GrantRevision, c.Revision)
	if c.IsFence && !stored.IsFence {
		stored.IsFence = true
		hasChanged = true
	}
	if c.IsExact {
		return stored.AddExactKey(c.Key, c.CellKeys) || hasChanged
	}
	return stored.AddKey(c.Key, c.CellKeys) || hasChanged
}
