package flow

import (
	"math"
	"sync"
	"sync/atomic"
)

// Unlimited is the limit of an Account that only counts.
const Unlimited = math.MaxInt64

// Account counts bytes, or other units, in a tree: a node, its uses of memory, and the shares of principals or
// connections in each use. The bytes of an account also count for all its ancestors.
//
// An account may hold half of what its siblings leave of the limit of their parent. Take a parent with 256 MiB. Its
// first child stops at 128 MiB, the second at 64 MiB, and the third at 32 MiB. No child can therefore lock out another.
//
// Nothing waits for an Account, because holders that wait for each other would deadlock. It is safe for concurrent use.
// Every change writes memory that all cores share, so a hot path must count in large steps.
type Account struct {
	parent    *Account
	heldBytes atomic.Int64
	// The limit is at least minBytes whatever the siblings hold, and at most maxBytes.
	minBytes, maxBytes atomic.Int64
	refusalCount       atomic.Uint64

	// mutex guards shares, and orders the reservations of the children.
	mutex  sync.Mutex
	shares map[any]*Account
}

// NewAccount returns the root of a tree.
func NewAccount(limitBytes int64) *Account {
	root := new(Account)
	root.setLimit(limitBytes)
	return root
}

// NewChild returns an account below a whose limit is between minBytes and maxBytes.
func (a *Account) NewChild(minBytes, maxBytes int64) *Account {
	child := &Account{parent: a}
	child.minBytes.Store(minBytes)
	child.maxBytes.Store(maxBytes)
	return child
}

// OpenShare returns the child of a for owner, which must be comparable. Each call with a nil owner returns a new child.
func (a *Account) OpenShare(owner any) *Account {
	if owner == nil {
		return a.NewChild(0, Unlimited)
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.shares == nil {
		a.shares = map[any]*Account{}
	}
	if a.shares[owner] == nil {
		a.shares[owner] = a.NewChild(0, Unlimited)
	}
	return a.shares[owner]
}

// setLimit makes the limit of a independent of its parent.
func (a *Account) setLimit(limitBytes int64) {
	a.minBytes.Store(limitBytes)
	a.maxBytes.Store(limitBytes)
}

// GetLimitBytes returns what a may hold now.
func (a *Account) GetLimitBytes() int64 { return a.GetShareBytes(HalfShare) }

// GetShareBytes is GetLimitBytes with another rule than HalfShare.
func (a *Account) GetShareBytes(rule ShareRule) int64 {
	minBytes, maxBytes := a.minBytes.Load(), a.maxBytes.Load()
	if minBytes >= maxBytes {
		return maxBytes
	}
	siblingBytes := max(a.parent.GetHeldBytes()-a.GetHeldBytes(), 0)
	return min(max(rule(a.parent.GetLimitBytes()-siblingBytes), minBytes), maxBytes)
}

// GetHeldBytes includes the bytes of the descendants of a.
func (a *Account) GetHeldBytes() int64 { return a.heldBytes.Load() }

// GetFreeBytes is negative while a exceeds its limit.
func (a *Account) GetFreeBytes() int64 { return a.GetLimitBytes() - a.GetHeldBytes() }

// IsExceeded reports whether a holds more than its limit.
func (a *Account) IsExceeded() bool { return a.GetFreeBytes() < 0 }

// GetRefusalCount returns the number of reservations of the children of a that have failed.
func (a *Account) GetRefusalCount() uint64 { return a.refusalCount.Load() }

// AddBytes counts memory that is already in use, whatever the limit. A negative byteCount releases memory.
func (a *Account) AddBytes(byteCount int64) {
	for account := a; account != nil && byteCount != 0; account = account.parent {
		account.heldBytes.Add(byteCount)
	}
}

// SetHeldBytes is for an account without children that only one goroutine changes at a time.
func (a *Account) SetHeldBytes(byteCount int64) { a.AddBytes(byteCount - a.GetHeldBytes()) }

// ReserveBytes is AddBytes, unless byteCount is positive and a would exceed the limit that rule gives it. a must have
// a parent.
func (a *Account) ReserveBytes(byteCount int64, rule ShareRule) (isReserved bool) {
	if byteCount > 0 {
		a.parent.mutex.Lock()
		defer a.parent.mutex.Unlock()
		if a.GetHeldBytes()+byteCount > a.GetShareBytes(rule) {
			a.parent.refusalCount.Add(1)
			return false
		}
	}
	a.AddBytes(byteCount)
	return true
}

// ResizeReservation changes the reservation *heldBytes in a to byteCount, unless that exceeds the limit of a.
func (a *Account) ResizeReservation(heldBytes *int, byteCount int) (isReserved bool) {
	if isReserved = a.ReserveBytes(int64(byteCount-*heldBytes), HalfShare); isReserved {
		*heldBytes = byteCount
	}
	return isReserved
}
