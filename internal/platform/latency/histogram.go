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
	h.counts[min(bits.Len64(uint64(max(duration-1, 0)/firstBound)), bucketCount)].Add(1)
	h.sum.Add(int64(duration))
}

// GetTotals returns the number and the sum of all durations, and the number at or below each
// bound. Each duration counts weight times. Times are in seconds.
func (h *Histogram) GetTotals(weight uint64) (count uint64, sum float64, countsByBound map[float64]uint64) {
	countsByBound = make(map[float64]uint64, bucketCount)
	for index := range h.counts {
		if count += weight * h.counts[index].Load(); index < bucketCount {
			countsByBound[(firstBound << index).Seconds()] = count
		}
	}
	return count, float64(weight) * time.Duration(h.sum.Load()).Seconds(), countsByBound
}
