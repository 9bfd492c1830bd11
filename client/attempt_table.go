package client

import (
	"iter"

	"github.com/muralto/cutline/internal/platform/cpucache"
)

const minAttemptSlots = 16

// attemptTable assigns the IDs of the attempts on one connection, and finds their calls. An ID selects its slot
// directly, because IDs whose slot is occupied are skipped. No ID is used twice, so the late result of an
// abandoned attempt can never finish another call. The zero value is empty.
type attemptTable struct {
	// slots has a length that is a power of two, and at least twice count.
	slots  []*call
	count  int
	lastID uint64
}

func (t *attemptTable) getSlot(id uint64) **call { return &t.slots[id&uint64(len(t.slots)-1)] }

// addCall gives the operation of pending a new ID.
func (t *attemptTable) addCall(pending *call) {
	t.count++
	if 2*t.count > len(t.slots) {
		t.growSlots()
	}
	t.lastID++
	for *t.getSlot(t.lastID) != nil {
		t.lastID++
	}
	pending.operation.Id = t.lastID
	*t.getSlot(t.lastID) = pending
}

// growSlots causes no collision, since IDs that differ modulo a length also differ modulo twice that length.
func (t *attemptTable) growSlots() {
	previous := *t
	t.slots = make([]*call, max(2*len(t.slots), minAttemptSlots))
	for _, pending := range previous.slots {
		if pending != nil {
			*t.getSlot(pending.operation.Id) = pending
		}
	}
}

// findCall returns nil unless the attempt with id is in flight.
func (t *attemptTable) findCall(id uint64) *call {
	if t.count == 0 {
		return nil
	}
	if pending := *t.getSlot(id); pending != nil && pending.operation.Id == id {
		return pending
	}
	return nil
}

// prefetchCall prepares findCall. A busy client has more calls in flight than fit in the cache.
func (t *attemptTable) prefetchCall(id uint64) {
	if t.count > 0 {
		cpucache.PrefetchValueForWrite(*t.getSlot(id))
	}
}

func (t *attemptTable) removeCall(pending *call) {
	*t.getSlot(pending.operation.Id) = nil
	t.count--
}

// replaceCall gives the ID of previous to pending.
func (t *attemptTable) replaceCall(previous, pending *call) {
	pending.operation.Id = previous.operation.Id
	*t.getSlot(pending.operation.Id) = pending
}

// iterateCalls omits hedges, which end with their originals. It permits removeCall during the iteration.
func (t *attemptTable) iterateCalls() iter.Seq[*call] {
	return func(yield func(*call) bool) {
		for _, pending := range t.slots {
			if pending != nil && pending.original == nil && !yield(pending) {
				return
			}
		}
	}
}
