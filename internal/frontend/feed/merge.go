package feed

import (
	"container/heap"
	"math"
	"slices"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// maxRevisionBytes is the size beyond which the changes of one revision are divided between
// responses. A change can have 2 MiB, so none is added that would take them above maxDividedRevisionBytes. With the
// earlier revisions, that keeps a response within the default limit of gRPC clients.
const (
	maxRevisionBytes        = 2<<20 + 128<<10
	maxDividedRevisionBytes = 3<<20 + 256<<10
)

// mergeItem is the next revision of the cursor at index.
type mergeItem struct {
	revision int64
	index    int
}

// mergeHeap implements heap.Interface. Cursors are in key order, so index breaks ties by key.
type mergeHeap []mergeItem

func (h mergeHeap) Len() int      { return len(h) }
func (h mergeHeap) Swap(a, b int) { h[a], h[b] = h[b], h[a] }
func (h mergeHeap) Less(a, b int) bool {
	return h[a].revision < h[b].revision || h[a].revision == h[b].revision && h[a].index < h[b].index
}
func (h *mergeHeap) Push(item any) { *h = append(*h, item.(mergeItem)) }

// Pop returns nil, because no caller needs the item.
func (h *mergeHeap) Pop() any {
	*h = (*h)[:len(*h)-1]
	return nil
}

// getFrontier returns the highest revision through which all cursors have all changes within
// their limits. Some cursors may have only the first part of that revision.
func (s *subscription) getFrontier() int64 {
	frontier := int64(math.MaxInt64)
	for _, c := range s.cursors {
		if c.position < c.limit {
			frontier = min(frontier, c.getReadRevision())
		}
	}
	return frontier
}

// takeChanges delivers the queued changes through frontier and the limit of each cursor. It appends
// them to changes, ordered by revision and key, and subtracts their sizes from remainingBytes. It
// stops once that is used up, and then reports that changes remain.
func (s *subscription) takeChanges(changes []*cutlinev1.Change, frontier int64, remainingBytes *int) (_ []*cutlinev1.Change, hasMore bool) {
	partialIndex := slices.IndexFunc(s.cursors, func(c *cursor) bool { return c.position < min(frontier, c.limit) })
	getBound := func(index int) int64 {
		c := s.cursors[index]
		bound := min(frontier, c.limit, c.getReadRevision())
		if 0 <= partialIndex && partialIndex < index {
			// An earlier cursor has not read all of revision frontier, and its remaining keys come first.
			return min(bound, frontier-1)
		}
		return bound
	}
	pending := &s.consumer.hub.mergeHeap
	*pending = (*pending)[:0]
	for index, c := range s.cursors {
		if len(c.queue) > 0 && c.queue[0].Revision <= getBound(index) {
			*pending = append(*pending, mergeItem{revision: c.queue[0].Revision, index: index})
		}
	}
	heap.Init(pending)
	last, revisionBytes := mergeItem{index: -1}, 0
	for len(*pending) > 0 {
		next := (*pending)[0]
		if next.revision != last.revision {
			revisionBytes = 0
		}
		c := s.cursors[next.index]
		isRevisionFull := revisionBytes >= maxRevisionBytes || revisionBytes+getChangeBytes(c.queue[0]) > maxDividedRevisionBytes
		if hasMore = *remainingBytes <= 0 && (next.revision != last.revision || isRevisionFull); hasMore {
			break
		}
		change := c.popChange()
		changes, last = append(changes, change), next
		revisionBytes += getChangeBytes(change)
		*remainingBytes -= getChangeBytes(change)
		if len(c.queue) > 0 && c.queue[0].Revision <= getBound(next.index) {
			(*pending)[0].revision = c.queue[0].Revision
			heap.Fix(pending, 0)
		} else {
			heap.Pop(pending)
		}
	}
	for index, c := range s.cursors {
		delivered := getBound(index)
		if hasMore {
			// Everything before the next change was delivered. Equal positions keep the token short.
			next := (*pending)[0]
			if delivered = min(delivered, next.revision); delivered == next.revision && (index >= next.index || next.revision != last.revision) {
				delivered--
			}
		}
		c.delivered = max(c.delivered, min(delivered, c.position))
	}
	return changes, hasMore
}

func (c *cursor) popChange() *cutlinev1.Change {
	change := c.queue[0]
	if c.queue[0] = nil; len(c.queue) == 1 && cap(c.queue) <= maxIdleQueueLength {
		c.queue = c.queue[:0]
	} else if c.queue = c.queue[1:]; len(c.queue) == 0 {
		c.queue = nil
	}
	c.isMidRevision = change.Revision > c.position || len(c.queue) > 0 && c.queue[0].Revision == change.Revision
	c.addQueueBytes(-getChangeBytes(change))
	return change
}

// maxIdleQueueLength is the capacity that an empty queue keeps.
const maxIdleQueueLength = 8
