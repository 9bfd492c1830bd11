package access

import "sync"

// MaxInputBytes is the size of an InputBudget.
const MaxInputBytes = 256 << 20

// InputBudget bounds the memory of one kind of received requests, or of waiting responses, on a node. A reservation never waits, because
// incomplete messages that wait for each other would deadlock. The zero value is ready.
type InputBudget struct {
	// mutex also guards InputShare.heldBytes.
	mutex     sync.Mutex
	heldBytes int
	shares    map[*account]*InputShare
	// refusalCount is the number of refused reservations in all shares.
	refusalCount uint64
	// admitsSoleReservation exempts the only reservation of a share from the limit.
	admitsSoleReservation bool
}

// InputShare is the part of an InputBudget that one principal holds or, without TLS, one connection.
type InputShare struct {
	budget    *InputBudget
	heldBytes int
}

// OpenShare returns the share for a connection of caller.
func (b *InputBudget) OpenShare(caller *Caller) *InputShare {
	if caller == nil {
		return &InputShare{budget: b}
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.shares == nil {
		b.shares = map[*account]*InputShare{}
	}
	if b.shares[caller.account] == nil {
		b.shares[caller.account] = &InputShare{budget: b}
	}
	return b.shares[caller.account]
}

// GetHeldBytes returns the sum of all shares.
func (b *InputBudget) GetHeldBytes() int {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.heldBytes
}

// GetRefusalCount returns the number of reservations that b has refused.
func (b *InputBudget) GetRefusalCount() uint64 {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.refusalCount
}

// ResizeReservation changes the reservation *heldBytes to byteCount. It refuses to grow the share beyond half of
// what the other shares leave, and then returns false.
func (s *InputShare) ResizeReservation(heldBytes *int, byteCount int) bool {
	addedBytes := byteCount - *heldBytes
	if addedBytes == 0 {
		return true
	}
	s.budget.mutex.Lock()
	defer s.budget.mutex.Unlock()
	isExempt := s.budget.admitsSoleReservation && s.heldBytes == *heldBytes
	if addedBytes > 0 && !isExempt && s.heldBytes+addedBytes > MaxInputBytes-s.budget.heldBytes-addedBytes {
		s.budget.refusalCount++
		return false
	}
	s.heldBytes += addedBytes
	s.budget.heldBytes += addedBytes
	*heldBytes = byteCount
	return true
}
