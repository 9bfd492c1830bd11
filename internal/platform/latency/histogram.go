// Package latency counts durations in buckets, for metrics.
package latency

import (
	"math/bits"
	"sync/atomic"
	"time"
)

// The upper bounds of the buckets double from firstBound, up to about 16 s.
const (
	firstBound  = 125 * time.Microsecond
	bucketCount = 18
)

// Histogram is safe for concurrent use. Its zero value is empty.
type Histogram struct {
	// The last element of counts has no bound.
	counts [bucketCount + 1]atomic.Uint64
	sum    atomic.Int64
}

// AddDuration counts duration in the first bucket whose bound is not below it.
func (h *Histogram) AddDuration(duration time.Duration) {
	h.counts[findBucket(duration)].Add(1)
	h.sum.Add(int64(duration))
}

func findBucket(duration time.Duration) int {
	return min(bits.Len64(uint64(max(duration-1, 0)/firstBound)), bucketCount)
}

// Batch collects the durations of one goroutine for a Histogram. Its zero value is empty.
type Batch struct {
	hasDurations bool
	counts       [bucketCount + 1]uint64
	sum          time.Duration
}

// AddDuration counts duration weight times.
func (b *Batch) AddDuration(duration time.Duration, weight uint64) {
	b.hasDurations = true
	b.counts[findBucket(duration)] += weight
	b.sum += duration * time.Duration(weight)
}

// MoveTo adds the durations of b to histogram, and empties b.
func (b *Batch) MoveTo(histogram *Histogram) {
	if !b.hasDurations {
		return
	}
	for index, count := range b.counts {
		if count > 0 {
			histogram.counts[index].Add(count)
		}
	}
	histogram.sum.Add(int64(b.sum))
	*b = Batch{}
}

// GetTotals returns the number and the sum of all durations, and the number at or below each
// bound. Times are in seconds.
func (h *Histogram) GetTotals() (count uint64, sum float64, countsByBound map[float64]uint64) {
	countsByBound = make(map[float64]uint64, bucketCount)
	for index := range h.counts {
		if count += h.counts[index].Load(); index < bucketCount {
			countsByBound[(firstBound << index).Seconds()] = count
		}
	}
	return count, time.Duration(h.sum.Load()).Seconds(), countsByBound
}
