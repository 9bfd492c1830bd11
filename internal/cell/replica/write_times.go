package replica

import (
	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell"
	"github.com/muralto/cutline/internal/platform/clock"
)

// checkWriteTimes repeats the gateway's checks with the time of this leader. Through a gateway
// whose time is ahead, after_revision would otherwise move the cell beyond the deadline of every
// correct write, and a deadline would keep its retry result in memory for as long as the offset.
// The caller is not at fault, so the refusal is one that the gateway retries.
func (r *replica) checkWriteTimes(operation *cutlinev1.Operation) *cutlinev1.Error {
	// Nearly all writes pass with the time of the last entry, which saves a reading of the clock.
	if operation.Type == cell.CommandSetKeyGroups || r.hasPlausibleTimes(operation, r.writes.lastEntryTime) {
		return nil
	}
	now, isValid := r.config.Clock.GetClusterTime()
	if !isValid {
		return r.newInvalidClockError()
	}
	if r.hasPlausibleTimes(operation, now) {
		return nil
	}
	refusal := newUnavailableError("after_revision %d or deadline %d is too far ahead of time %d of the leader of cell %d",
		operation.AfterRevision, operation.Deadline, now, r.id)
	if operation.Type == cutlinev1.OperationDecide && r.hasPlausibleTimes(operation, now+clock.MaxSkew-clock.MaxRevisionLead) {
		// The coordinator keeps its votes, because those of another attempt would be just as far ahead.
		refusal.Reason = cutlinev1.ErrorReason_ERROR_REASON_VOTE_AHEAD
		r.deferAttempt(operation, cleanupDelay)
	}
	return refusal
}

func (r *replica) hasPlausibleTimes(operation *cutlinev1.Operation, now int64) bool {
	// The gateway permits its caller one MaxSkew, and may itself be ahead by another.
	if operation.Deadline > now+cutlinev1.MaxTimeout.Microseconds()+2*clock.MaxSkew {
		return false
	}
	return operation.AfterRevision <= now+clock.MaxRevisionLead || operation.AfterRevision <= r.cell.GetRevision()
}

func (r *replica) newInvalidClockError() *cutlinev1.Error {
	return newUnavailableError("the leader of cell %d has not yet validated its clock", r.id)
}
