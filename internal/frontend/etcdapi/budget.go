package etcdapi

import (
	"sync"

	"github.com/muralto/cutline/internal/flow"
)

// budget divides a resource of the node among the principals. Its zero value is empty.
type budget struct {
	mutex      sync.Mutex
	totalUnits int
	// heldUnits is indexed by principal ID.
	heldUnits map[uint32]int
}

// reserveUnits adds unitCount for the caller of c, unless that would exceed limit or the share of that caller. A negative
// unitCount releases units, and never fails.
func (c *call) reserveUnits(shared *budget, limit, unitCount int) (isReserved bool) {
	if unitCount == 0 {
		return true
	}
	principalID, hasRateLimit := c.service.backend.DescribeCaller(c.ctx)
	if c.budgetPrincipal == nil {
		c.budgetPrincipal = &principalID
	}
	principalID = *c.budgetPrincipal
	shared.mutex.Lock()
	defer shared.mutex.Unlock()
	heldCount, freeCount := shared.heldUnits[principalID]+unitCount, limit-shared.totalUnits-unitCount
	// The calls of a principal with a rate limit can wait for minutes, so those get only half of what the others leave.
	exceedsShare := principalID != 0 && (flow.ExceedsShare(heldCount, freeCount) || hasRateLimit && heldCount > freeCount)
	if unitCount > 0 && (freeCount < 0 || exceedsShare) {
		return false
	}
	if shared.heldUnits == nil {
		shared.heldUnits = map[uint32]int{}
	}
	shared.heldUnits[principalID] = heldCount
	shared.totalUnits += unitCount
	return true
}
