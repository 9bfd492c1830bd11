package feed

import (
	"bytes"
	"math"
	"slices"
	"sort"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/keyspace"
)

// A watch without a start begins at the time of this node. A cell that has not answered may be any time behind that,
// so its later writes could get lower revisions. Its position in any cut is committed, and all its later writes are above it.

const (
	// maxStartCutAge is how long new watches share the result of one lookup. An older cut only adds earlier writes.
	maxStartCutAge = time.Second
	// startCutTimeout keeps the first update or the failure within the time for which a client waits.
	startCutTimeout = time.Second
)

// startCutLookup holds the latest cut of the nearest root replica.
type startCutLookup struct {
	// ranges is empty if the last lookup has failed. That ended at finishedAt, which is 0 before the first.
	ranges     []*cutlinev1.RangePosition
	finishedAt time.Duration
	// waiting is not empty while a lookup is in progress.
	waiting []*watch
}

// hasAnswered reports whether the cell of c, which has delivered nothing yet, has passed the start of c.
func (c *cursor) hasAnswered() bool { return c.getReadRevision() > c.delivered }

// rewindSilentCursors restarts each cursor without an answer at its position in the latest cut. It returns false
// while that cut is awaited, or after it has failed the watch.
func (w *watch) rewindSilentCursors() bool {
	hub := w.consumer.hub
	if !slices.ContainsFunc(w.cursors, func(c *cursor) bool { return !c.hasAnswered() }) {
		return true
	}
	lookup := &hub.startCut
	if lookup.finishedAt == 0 || hub.now-lookup.finishedAt > maxStartCutAge {
		hub.lookUpStartCut(w)
		return false
	}
	if len(lookup.ranges) == 0 {
		w.handleFailure(newUnavailableError("a cell of %v is silent, and this node reaches no cut with its position", w.keys))
		return false
	}
	for index := 0; index < len(w.cursors); index++ {
		replaced := w.cursors[index]
		if replaced.hasAnswered() {
			continue
		}
		position := lookup.getLowestPosition(replaced.keys)
		if position >= replaced.delivered {
			continue
		}
		w.highestStart = replaced.delivered
		// A read in progress is valid only for the higher position, so the cursor is replaced.
		replaced.closeCursor()
		rewound := w.newCursors([]rangePosition{{start: replaced.keys.Start, position: position}}, replaced.keys.End)
		for _, c := range rewound {
			c.progressedAt = replaced.progressedAt
			c.recordReadResult(replaced.progressedAt, errSilentCell)
			hub.scheduleCatchUp(c)
		}
		w.cursors = slices.Replace(w.cursors, index, index+1, rewound...)
		index += len(rewound) - 1
	}
	w.startsNow = false
	return true
}

var errSilentCell = newUnavailableError("the cell has not answered")

// lookUpStartCut marks waiter as dirty once h.startCut has a new result.
func (h *Hub) lookUpStartCut(waiter *watch) {
	lookup := &h.startCut
	if waiter.awaitsStartCut {
		return
	}
	waiter.awaitsStartCut = true
	if lookup.waiting = append(lookup.waiting, waiter); len(lookup.waiting) > 1 {
		return
	}
	h.config.Root.GetCut(&cutlinev1.GetCutRequest{Ranges: new(cutlinev1.KeyRange)}, startCutTimeout, func(found *cutlinev1.Cut, _ error) {
		h.postTask(0, func() {
			waiting := lookup.waiting
			*lookup = startCutLookup{ranges: found.GetRanges(), finishedAt: h.now}
			for _, w := range waiting {
				if w.awaitsStartCut = false; !w.hasEnded && !w.consumer.hasEnded() {
					w.markDirty()
				}
			}
		})
	})
}

// getLowestPosition returns the lowest position of any of keys in the cut.
func (l *startCutLookup) getLowestPosition(keys keyspace.Range) int64 {
	first := sort.Search(len(l.ranges), func(index int) bool {
		end := l.ranges[index].End
		return len(end) == 0 || bytes.Compare(end, keys.Start) > 0
	})
	lowest := int64(math.MaxInt64)
	for _, part := range l.ranges[first:] {
		if !keys.EndsAfter(part.Start) {
			break
		}
		lowest = min(lowest, part.Position)
	}
	return lowest
}
