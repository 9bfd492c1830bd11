package replica

import (
	"math"
	"sync"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

const (
	// Results take at most a quarter of the memory budget, or minResultBytes. Transactions with a
	// raised limit get half of a principal's part of that, so that they never lock out the others.
	resultBudgetDivisor = 4
	minResultBytes      = 8 * cutlinev1.MaxTxnBytes
	// A principal leaves 1/sharedResultDivisor of the memory that the others do not hold.
	sharedResultDivisor = 4
)

// txnReservation is the share of a txnAccount that one proposal holds. principal is 0 without TLS.
type txnReservation struct {
	principal               uint32
	resultBytes, raisedCost int64
}

// txnAccount counts the results that all replicas of a node store, and the reservations of its
// leaders. It is safe for concurrent use.
type txnAccount struct {
	mutex sync.Mutex
	// resultBytes is stored or reserved.
	resultBytes, raisedCost int64
	// bytesByPrincipal divides attributedBytes, which is the part of resultBytes with a known principal.
	bytesByPrincipal map[uint32]int64
	attributedBytes  int64
}

// getResultLimit returns the bound of txnAccount.resultBytes.
func getResultLimit(memoryBudget int64) int64 {
	if memoryBudget <= 0 {
		return math.MaxInt64
	}
	return max(memoryBudget/resultBudgetDivisor, minResultBytes)
}

// isHalfFull reports whether the half that large results may use is taken.
func (a *txnAccount) isHalfFull(memoryBudget int64) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.resultBytes >= getResultLimit(memoryBudget)/2
}

// getShare returns what the principal of requested holds, and the most that it may hold with requested.
func (a *txnAccount) getShare(requested txnReservation, limit int64) (heldBytes, shareBytes int64) {
	heldBytes, shareBytes = a.resultBytes, limit
	if requested.principal != 0 {
		// A split copies all results without their principals, and can exceed limit. They count as one more principal.
		freeBytes := limit - a.attributedBytes
		freeBytes = max(limit-a.resultBytes, freeBytes/sharedResultDivisor)
		heldBytes = a.bytesByPrincipal[requested.principal]
		shareBytes = heldBytes + freeBytes
	}
	switch {
	case requested.raisedCost > 0:
		shareBytes /= 2
	case requested.principal != 0:
		shareBytes -= shareBytes / sharedResultDivisor
	}
	return heldBytes, shareBytes
}

// reserveCost returns a refusal, or nil if the caller must call releaseCost later.
func (a *txnAccount) reserveCost(requested txnReservation, memoryBudget int64) *cutlinev1.Error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	heldBytes, shareBytes := a.getShare(requested, getResultLimit(memoryBudget))
	if requested.resultBytes > 0 && heldBytes+requested.resultBytes > shareBytes {
		return newOverloadedError("the node holds %d bytes for the results of recent transactions, and this one "+
			"needs %d; the memory budget permits %d for the caller", heldBytes, requested.resultBytes, shareBytes)
	}
	if requested.raisedCost > 0 && a.raisedCost > 0 && a.raisedCost+requested.raisedCost > maxRaisedCost {
		return newOverloadedError("large transactions of %d bytes are in progress; the limit is %d",
			a.raisedCost, maxRaisedCost)
	}
	a.addResultBytes(requested.principal, requested.resultBytes)
	a.raisedCost += requested.raisedCost
	return nil
}

func (a *txnAccount) releaseCost(released txnReservation) {
	if released.resultBytes == 0 && released.raisedCost == 0 {
		return
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.addResultBytes(released.principal, -released.resultBytes)
	a.raisedCost -= released.raisedCost
}

func (a *txnAccount) addResultBytes(principal uint32, changeBytes int64) {
	a.resultBytes += changeBytes
	if principal == 0 {
		return
	}
	if a.bytesByPrincipal == nil {
		a.bytesByPrincipal = make(map[uint32]int64)
	}
	a.attributedBytes += changeBytes
	a.bytesByPrincipal[principal] += changeBytes
	if a.bytesByPrincipal[principal] == 0 {
		delete(a.bytesByPrincipal, principal)
	}
}
