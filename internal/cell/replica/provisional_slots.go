package replica

import (
	"slices"
	"sync"

	"github.com/muralto/cutline/internal/model/directory"
)

// provisionalSlotPool lends the revision slots of a node to cells that the root has not recorded. A command whose
// revision exceeds its deadline has no effect, so a slot is free once cluster time has passed the deadlines of its
// last holder. It is safe for concurrent use.
type provisionalSlotPool struct {
	mutex        sync.Mutex
	reservations []slotReservation
}

type slotReservation struct {
	slot   directory.RevisionSlot
	holder directory.GroupID
	// deadline is the highest one of the transactions that were admitted with slot.
	deadline int64
}

// setSlots takes the result of ListProvisionalSlots, and keeps the reservations of unchanged slots.
func (p *provisionalSlotPool) setSlots(slots []directory.RevisionSlot) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if slices.EqualFunc(p.reservations, slots, func(known slotReservation, slot directory.RevisionSlot) bool { return known.slot == slot }) {
		return
	}
	p.reservations = make([]slotReservation, len(slots))
	for index, slot := range slots {
		p.reservations[index].slot = slot
	}
}

// reserveSlot returns a slot that belongs to cell until deadline, or 0 if other cells hold all at clusterTime.
func (p *provisionalSlotPool) reserveSlot(cell directory.GroupID, deadline, clusterTime int64) directory.RevisionSlot {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	index := slices.IndexFunc(p.reservations, func(known slotReservation) bool { return known.holder == cell })
	if index < 0 {
		index = slices.IndexFunc(p.reservations, func(known slotReservation) bool { return known.deadline < clusterTime })
	}
	if index < 0 {
		return 0
	}
	reservation := &p.reservations[index]
	reservation.holder, reservation.deadline = cell, max(reservation.deadline, deadline)
	return reservation.slot
}
