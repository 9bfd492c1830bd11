package replica

import (
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
)

const (
	// revisionClassPeriod is the time between two revisions of one class.
	revisionClassPeriod = directory.RevisionClassCount * time.Microsecond
	// maxRevisionClassLead bounds how far a burst of leased puts raises the revision of a cell above its time.
	maxRevisionClassLead = 256 * revisionClassPeriod
)

// SetRevisionClasses adopts the classes of the cells of current.
func (m *Manager) SetRevisionClasses(current *directory.Directory) {
	classes := make(map[directory.GroupID]directory.RevisionClass, len(current.Cells))
	for index, class := range current.ListRevisionClasses() {
		classes[current.Cells[index].ID] = class
	}
	m.revisionClasses.Store(&classes)
}

func (r *replica) getRevisionClass() directory.RevisionClass {
	if classes := r.manager.revisionClasses.Load(); classes != nil {
		return (*classes)[r.id]
	}
	return 0
}

// classMarkerLimit in Operation.Limit, which a transaction does not otherwise use, requests a revision class. Earlier
// releases ignore it, whereas they would reject a new field.
const classMarkerLimit = 1

// RequestRevisionClass makes operation, a transaction that writes, take a revision that no nearby cell gives to such a transaction.
func RequestRevisionClass(operation *cutlinev1.Operation) { operation.Limit = classMarkerLimit }

// needsRevisionClass reports whether operation, a transaction, has requested a class or may attach a key to a lease.
func (r *replica) needsRevisionClass(operation *cutlinev1.Operation) bool {
	if !r.manager.hasFeatureLevel(directory.FeatureLevelStrictApply) {
		return false
	}
	if operation.Limit == classMarkerLimit {
		return true
	}
	request, _ := operation.DecodeTxn() // An invalid one has no puts.
	for put := range request.ListPuts() {
		if put.Lease != 0 {
			return true
		}
	}
	return false
}

// reserveClassRevision limits those transactions to the rate at which the class of the cell has revisions. Above that rate,
// revisions would outrun cluster time without bound. The gateway retries the refusal.
func (r *replica) reserveClassRevision() *cutlinev1.Error {
	now := r.config.Clock.GetElapsed()
	reservedUntil := max(r.txns.classReservedUntil, now) + revisionClassPeriod
	if reservedUntil > now+maxRevisionClassLead {
		return newUnavailableError("cell %d writes leased keys and etcd transactions at most once per %v", r.id, revisionClassPeriod)
	}
	r.txns.classReservedUntil = reservedUntil
	return nil
}
