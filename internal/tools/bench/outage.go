package bench

import (
	"bytes"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"
)

const outageResolution = time.Millisecond

// outageTracker measures, for one cell, the longest time from the arrival of a write
// until it or a later write had a valid answer. Most calls take no lock.
type outageTracker struct {
	// Arrivals before these times are already in pending, or already answered.
	recordedBefore, answeredBefore atomic.Int64

	mutex sync.Mutex
	// pending holds the unanswered arrivals in order, rounded down to
	// outageResolution and without duplicates.
	pending []time.Duration
	longest time.Duration
}

// findCell returns the index of the cell that owns key.
func findCell(splitKeys [][]byte, key []byte) int {
	return sort.Search(len(splitKeys), func(index int) bool { return bytes.Compare(splitKeys[index], key) > 0 })
}

func (t *outageTracker) recordArrival(arrival time.Duration) {
	if int64(arrival) < t.recordedBefore.Load() {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if int64(arrival) >= t.recordedBefore.Load() {
		arrival = arrival.Truncate(outageResolution)
		t.pending = append(t.pending, arrival)
		t.recordedBefore.Store(int64(arrival + outageResolution))
	}
}

// recordAnswer ends the outage of all writes that arrived through arrival.
func (t *outageTracker) recordAnswer(arrival, now time.Duration) {
	if int64(arrival) < t.answeredBefore.Load() {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	answeredCount := 0
	for ; answeredCount < len(t.pending) && t.pending[answeredCount] <= arrival; answeredCount++ {
		t.longest = max(t.longest, now-t.pending[answeredCount])
		t.answeredBefore.Store(int64(t.pending[answeredCount] + outageResolution))
	}
	t.pending = slices.Delete(t.pending, 0, answeredCount)
}

// getLongestOutage counts an outage that has not ended as lasting until now.
func (t *outageTracker) getLongestOutage(now time.Duration) time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.pending) > 0 {
		return max(t.longest, now-t.pending[0])
	}
	return t.longest
}
