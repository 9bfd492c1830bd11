package replica

import (
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// maxAfterRevisionLead is the supported offset between the cluster times of two regions.
const maxAfterRevisionLead = 5 * time.Second

// checkAfterRevision repeats the check of the gateway with the clock of the leader. Without it, one
// write through a gateway with a wrong clock would move the cell's revisions ahead permanently.
func (r *replica) checkAfterRevision(afterRevision int64) *cutlinev1.Error {
	if afterRevision <= r.cell.GetRevision() {
		return nil
	}
	now, isValid := r.config.Clock.GetClusterTime()
	if !isValid {
		return r.newInvalidClockError()
	}
	if afterRevision > now+maxAfterRevisionLead.Microseconds() {
		return newUnavailableError("after_revision %d is more than %v ahead of cluster time %d in cell %d",
			afterRevision, maxAfterRevisionLead, now, r.id)
	}
	return nil
}

func (r *replica) newInvalidClockError() *cutlinev1.Error {
	return newUnavailableError("the leader of cell %d has not yet validated its clock", r.id)
}
