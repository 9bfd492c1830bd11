package replica

import (
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
)

// A burst of transactions with a slot raises the revision of a cell above its time by revisionBurstCount periods of
// the slot of the cell, within these bounds, plus one period.
const (
	revisionBurstCount   = 8
	minRevisionBurstLead = 4096 * time.Microsecond
	maxRevisionBurstLead = 16 * minRevisionBurstLead
)

// revisionAssignment is the zero value for a cell that is not in the directory.
type revisionAssignment struct {
	class directory.RevisionClass
	slot  directory.RevisionSlot
}

// SetRevisionClasses adopts the classes and the slots of the cells of current.
func (m *Manager) SetRevisionClasses(current *directory.Directory) {
	assignments := make(map[directory.GroupID]revisionAssignment, len(current.Cells))
	slots := make([]directory.RevisionSlot, len(current.Cells))
	if current.FeatureLevel >= directory.FeatureLevelExtendedState {
		slots = current.ListRevisionSlots()
	}
	for index, class := range current.ListRevisionClasses() {
		assignments[current.Cells[index].ID] = revisionAssignment{class: class, slot: slots[index]}
	}
	m.revisionClasses.Store(&assignments)
}

func (r *replica) getRevisionAssignment() revisionAssignment {
	if assignments := r.manager.revisionClasses.Load(); assignments != nil {
		return (*assignments)[r.id]
	}
	return revisionAssignment{}
}

// classMarkerLimit in Operation.Limit, which a transaction does not otherwise use, requests a revision class. Earlier
// releases ignore it, whereas they would reject a new field.
const classMarkerLimit = 1

// RequestRevisionClass makes operation, a transaction that writes, take a revision that no other cell gives to such a transaction.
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

// reserveClassRevision returns the slot of operation, which needs a class. It limits those transactions to the rate at
// which their slots have revisions. Above that rate, revisions would outrun cluster time without bound. The gateway
// retries the refusal.
func (r *replica) reserveClassRevision(operation *cutlinev1.Operation) (directory.RevisionSlot, *cutlinev1.Error) {
	needsOwnSlot := operation.Limit == classMarkerLimit && r.manager.hasFeatureLevel(directory.FeatureLevelExtendedState)
	assigned := r.getRevisionAssignment()
	slot := directory.RevisionSlot(assigned.class)
	if needsOwnSlot {
		if slot = assigned.slot; slot == 0 {
			return 0, newUnavailableError("cell %d has no revision slot for etcd transactions in the directory of its leader", r.id)
		}
	}
	maxLead := min(max(revisionBurstCount*getSlotPeriod(assigned.slot), minRevisionBurstLead), maxRevisionBurstLead)
	if r.txns.classReservedUntil >= r.config.Clock.GetElapsed()+maxLead {
		return 0, newUnavailableError("cell %d writes leased keys and etcd transactions at most once per %v", r.id, getSlotPeriod(slot))
	}
	r.chargeSlotRevision(slot)
	return slot, nil
}

// chargeSlotRevision accounts for one proposal with slot.
func (r *replica) chargeSlotRevision(slot directory.RevisionSlot) {
	r.txns.classReservedUntil = max(r.txns.classReservedUntil, r.config.Clock.GetElapsed()) + getSlotPeriod(slot)
}

func getSlotPeriod(slot directory.RevisionSlot) time.Duration {
	return time.Duration(slot.GetPeriod()) * time.Microsecond
}
