package replica

import (
	"cmp"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/platform/clock"
)

// A leader that refuses renewals excludes that time from all TTLs of the cell, by proposing it as steps of the clock.
// The steps are in the log, so the next leader ends no lease for it either.

// suspensionLead, in microseconds, is how far each of those steps extends into the future.
const suspensionLead = 500_000

// checkRenewal refuses a renewal of leaseKey for which the node has no disk space.
func (r *replica) checkRenewal(leaseKey []byte) *cutlinev1.Error {
	if r.config.AdmitRenewals == nil {
		return nil
	}
	timing, refusal := &r.expiry.timing, r.config.AdmitRenewals(1)
	if refusal == nil && timing.suspendedAt == 0 {
		return nil
	}
	now, _ := r.config.Clock.GetClusterTime()
	if refusal != nil {
		timing.suspendedAt = cmp.Or(timing.suspendedAt, now)
		// A new leader may not have applied the grant yet.
		timing.suspendedUntil = max(timing.suspendedUntil, now+max(r.cell.GetLeaseTTL(leaseKey), maxEntryInterval))
		return cloneError(refusal)
	}
	if now < r.cell.GetSkippedUntil() {
		// The cell would not exclude a real step before that time from the new TTL.
		return newOverloadedError("cell %d resumes renewals at time %d", r.id, r.cell.GetSkippedUntil())
	}
	timing.suspendedAt = 0
	return nil
}

// findSuspensionStep returns the next step while renewals are refused. Without any, expiries resume and free space.
func (r *replica) findSuspensionStep() (_ clock.Step, isFound bool) {
	suspendedAt := r.expiry.timing.suspendedAt
	if suspendedAt == 0 || r.config.AdmitRenewals(0) == nil {
		return clock.Step{}, false
	}
	now, isValid := r.config.Clock.GetClusterTime()
	if !isValid || now > r.expiry.timing.suspendedUntil || r.cell.GetSkippedUntil() > now+suspensionLead/2 {
		return clock.Step{}, false
	}
	// suspendedAt may be that of an earlier suspension, if no renewal has arrived since.
	return clock.Step{Start: max(suspendedAt, now-maxEntryInterval), End: now + suspensionLead}, true
}
