package feed

import (
	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/flow"
)

// cursorUnitBytes is the size of range bounds that counts as one more cursor.
const cursorUnitBytes = 512

// cursorBudget bounds the memory of the cursors of a node. Its zero value is empty.
type cursorBudget struct {
	totalUnits int
	// heldUnits is indexed by principal ID, which is 0 without TLS.
	heldUnits map[uint32]int
}

func (c *cursor) getBudgetUnits() int { return 1 + (len(c.keys.Start)+len(c.keys.End))/cursorUnitBytes }

func (b *cursorBudget) addUnits(principal uint32, unitCount int) {
	if b.heldUnits == nil {
		b.heldUnits = map[uint32]int{}
	}
	b.totalUnits += unitCount
	b.heldUnits[principal] += unitCount
}

// checkUsage returns an error if the cursors that principal has just added must be closed.
func (b *cursorBudget) checkUsage(principal uint32) *cutlinev1.Error {
	heldUnits, freeUnits := b.heldUnits[principal], maxCursorCount-b.totalUnits
	switch {
	case freeUnits < 0:
		return newOverloadedError("the feeds of this node read %d ranges; that is the limit", maxCursorCount)
	case principal != 0 && flow.ExceedsShare(heldUnits, freeUnits):
		const format = "the feeds of the principal would read %d ranges on this node, and the remaining %d are reserved for others"
		return newOverloadedError(format, heldUnits, freeUnits)
	}
	return nil
}
