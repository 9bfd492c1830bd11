package latency

import (
	"sync"
	"time"
)

const (
	// WindowLength is the time that the percentile of a Window covers.
	WindowLength = 10 * time.Second
	// AdvanceInterval is the step by which a Window moves.
	AdvanceInterval = time.Second
)

// Window is a Histogram that also knows its recent p99. It needs no timer: it subtracts a snapshot of its counts from
// the current ones. It is safe for concurrent use, and its zero value is empty.
type Window struct {
	Histogram

	mutex sync.Mutex
	// The snapshot of step N is at index N % len(snapshots).
	snapshots [WindowLength / AdvanceInterval]snapshot
}

// snapshot holds the counts from before the first duration of a step.
type snapshot struct {
	// step is 0 if the snapshot is unused.
	step   int
	counts [bucketCount]uint64
}

func getStep(now time.Duration) int { return int(now/AdvanceInterval) + 1 }

// Advance must precede the first duration that is added in each multiple of AdvanceInterval. now is an elapsed time.
func (w *Window) Advance(now time.Duration) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	step := getStep(now)
	if current := &w.snapshots[step%len(w.snapshots)]; current.step < step {
		current.step = step
		for index := range w.counts {
			current.counts[index] = w.counts[index].Load()
		}
	}
}

// GetP99 returns the p99 of the WindowLength before the elapsed time now, or 0 if that has no durations.
// It interpolates within a bucket, so its error is below 25% or firstWidth.
func (w *Window) GetP99(now time.Duration) time.Duration {
	counts, totalCount := w.getRecentCounts(now)
	remainingCount := 0.99 * float64(totalCount)
	for index, count := range counts {
		if count > 0 && float64(count) >= remainingCount {
			width := getLowerBound(index+1) - getLowerBound(index)
			return getLowerBound(index) + time.Duration(float64(width)*remainingCount/float64(count))
		}
		remainingCount -= float64(count)
	}
	return 0
}

func (w *Window) getRecentCounts(now time.Duration) (counts [bucketCount]uint64, totalCount uint64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for step := max(getStep(now)-len(w.snapshots), 0) + 1; step <= getStep(now); step++ {
		if oldest := &w.snapshots[step%len(w.snapshots)]; oldest.step == step {
			for index := range counts {
				counts[index] = w.counts[index].Load() - oldest.counts[index]
				totalCount += counts[index]
			}
			break
		}
	}
	return counts, totalCount
}
