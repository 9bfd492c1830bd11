package bench

import (
	"math/rand/v2"
	"sync"

	"github.com/muralto/cutline/internal/tools/workload"
)

// interval is the positions [start, end).
type interval struct{ start, end uint64 }

// recentKey is an acknowledged insert or delete.
type recentKey struct {
	position  uint64
	isDeleted bool
}

// transientQueue is the FIFO queue of one process's stripe of the transient keys of
// one class and region. Positions number the indexes of the stripe from 0. A run
// inserts and deletes each position at most once. It is safe for concurrent use.
type transientQueue struct {
	firstIndex, stride uint64

	mutex sync.Mutex
	// intervals holds the queued positions in ascending order. The last one, which
	// may be empty, ends at the next unused position.
	intervals []interval
	// unverified holds the positions that may be absent although they are queued,
	// because an earlier run may have deleted them.
	unverified interval
	// unacknowledged holds the queued positions whose insert is not acknowledged:
	// true while it is in flight, and false once it has failed.
	unacknowledged map[uint64]bool
	// recentKeys is a ring, and recentCount the number of keys ever added to it.
	recentKeys  [workload.RecentKeyCount]recentKey
	recentCount int
}

// newTransientQueue returns the queue as it is after a load into an empty store.
func newTransientQueue(keys *workload.KeySet, part assignment) *transientQueue {
	stripe, stride := uint64(part.stripe), uint64(part.stripeCount)
	return &transientQueue{
		firstIndex:     keys.StableCount + stripe,
		stride:         stride,
		intervals:      []interval{{end: getShare(keys.LoadedCount-keys.StableCount, stride, stripe)}},
		unacknowledged: map[uint64]bool{},
	}
}

func (q *transientQueue) getIndex(position uint64) uint64 { return q.firstIndex + position*q.stride }

// restoreIntervals replaces the initial queue, before the first request, with the
// intervals found in the store. hasLoaded means that the initial keys are present.
func (q *transientQueue) restoreIntervals(intervals []interval, hasLoaded bool) {
	if hasLoaded {
		// What the load wrote is expected to be present, whatever was found.
		merged := q.intervals
		q.unverified.start = merged[0].end
		for _, found := range intervals {
			if found.start <= merged[0].end {
				merged[0].end = max(merged[0].end, found.end)
			} else {
				merged = append(merged, found)
			}
		}
		intervals = merged
	} else if len(intervals) == 0 {
		intervals = []interval{{}}
	}
	q.intervals, q.unverified.end = intervals, intervals[len(intervals)-1].end
}

func (q *transientQueue) startInsert() (position uint64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	last := &q.intervals[len(q.intervals)-1]
	position = last.end
	last.end++
	q.unacknowledged[position] = true
	return position
}

func (q *transientQueue) finishInsert(position uint64, isAcknowledged bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !isAcknowledged {
		q.unacknowledged[position] = false
		return
	}
	delete(q.unacknowledged, position)
	q.addRecentKey(recentKey{position: position})
}

// startDelete dequeues the oldest position. The queue counts as empty while the
// insert of that position is in flight, because the delete could overtake it.
func (q *transientQueue) startDelete() (position uint64, mustBePresent, isEmpty bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.intervals) > 1 && q.intervals[0].start == q.intervals[0].end {
		q.intervals = q.intervals[1:]
	}
	position = q.intervals[0].start
	isInFlight, isUnacknowledged := q.unacknowledged[position]
	if position == q.intervals[0].end || isInFlight {
		return 0, false, true
	}
	q.intervals[0].start++
	delete(q.unacknowledged, position)
	return position, !isUnacknowledged && (position < q.unverified.start || position >= q.unverified.end), false
}

func (q *transientQueue) acknowledgeDelete(position uint64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.addRecentKey(recentKey{position: position, isDeleted: true})
}

// hasStartedDelete reports whether position, which was queued, has been dequeued.
func (q *transientQueue) hasStartedDelete(position uint64) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return position < q.intervals[0].start
}

func (q *transientQueue) addRecentKey(key recentKey) {
	q.recentKeys[q.recentCount%len(q.recentKeys)] = key
	q.recentCount++
}

// drawRecentKey takes one number from random whether or not there is a key.
func (q *transientQueue) drawRecentKey(random *rand.Rand) (key recentKey, isFound bool) {
	number := random.Uint64()
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.recentCount == 0 {
		return recentKey{}, false
	}
	return q.recentKeys[number%uint64(min(q.recentCount, len(q.recentKeys)))], true
}
