package feed

import (
	"bytes"
	"iter"
	"math"
)

// A merge, a resumption or a split within a large revision gives one cell several cursors, whose boundary may lie
// inside a key group. They read independently, so a watch must deliver them in step, or it would divide later
// transactions.

// startsInCell reports whether the first key of c is not the first of its cell.
func (c *cursor) startsInCell() bool {
	routes := c.subscription.consumer.hub.config.Gateway
	if mergeCount := len(routes.GetRoutedDirectory().MergedCells); c.mayStartInCell || mergeCount != c.mergeCount {
		owned := routes.FindCellRange(c.keys.Start)
		c.mergeCount = mergeCount
		c.mayStartInCell = !bytes.Equal(owned.Start, c.keys.Start)
	}
	return c.mayStartInCell
}

// iterateDividedCells yields the cursors of each cell that has more than one.
func (s *subscription) iterateDividedCells() iter.Seq[[]*cursor] {
	return func(yield func([]*cursor) bool) {
		for start := 0; start < len(s.cursors); {
			end := start + 1
			for end < len(s.cursors) && s.cursors[end].startsInCell() {
				end++
			}
			if end > start+1 && !yield(s.cursors[start:end]) {
				return
			}
			start = end
		}
	}
}

// limitDividedCells limits the cursors of each cell to the revision that all of them have read.
func (s *subscription) limitDividedCells() {
	for cursors := range s.iterateDividedCells() {
		limit := int64(math.MaxInt64)
		for _, c := range cursors {
			limit = min(limit, c.getReadRevision())
		}
		for _, c := range cursors {
			c.limit = limit
			if c.position > limit {
				s.listenForProgress()
			}
		}
	}
}

func (s *subscription) clearLimits() {
	for _, c := range s.cursors {
		c.limit = math.MaxInt64
	}
}

// findDividedRevision returns the highest revision that only some cursors of a cell have delivered, or 0.
func (s *subscription) findDividedRevision() (revision int64) {
	for cursors := range s.iterateDividedCells() {
		for _, c := range cursors[1:] {
			if c.delivered != cursors[0].delivered {
				revision = max(revision, c.delivered, cursors[0].delivered)
			}
		}
	}
	return revision
}
