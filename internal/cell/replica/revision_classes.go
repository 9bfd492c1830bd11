package replica

import (
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
)

// revisionAssignment is the zero value for a cell that is not in the directory.
type revisionAssignment struct {
	class directory.RevisionClass
	slot  directory.RevisionSlot
}

// SetRevisionClasses adopts the classes and the slots of the cells of current, and the provisional slots of the node self.
func (m *Manager) SetRevisionClasses(current *directory.Directory, self directory.NodeID) {
	m.provisionalSlots.setSlots(current.ListProvisionalSlots(self))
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

// selectRevisionSlot returns the slot of operation, which needs a class.
func (r *replica) selectRevisionSlot(operation *cutlinev1.Operation) (directory.RevisionSlot, *cutlinev1.Error) {
	assigned := r.getRevisionAssignment()
	if operation.Limit != classMarkerLimit || !r.manager.hasFeatureLevel(directory.FeatureLevelExtendedState) {
		return directory.RevisionSlot(assigned.class), nil
	}
	if assigned.slot != 0 {
		return assigned.slot, nil
	}
	clusterTime, _ := r.config.Clock.GetClusterTime()
	if slot := r.manager.provisionalSlots.reserveSlot(r.id, operation.Deadline, clusterTime); slot != 0 {
		return slot, nil
	}
	return 0, newUnavailableError("cell %d has no revision slot in the directory of its leader, and no provisional slot is free", r.id)
}

func getSlotPeriod(slot directory.RevisionSlot) time.Duration {
	return time.Duration(slot.GetPeriod()) * time.Microsecond
}
