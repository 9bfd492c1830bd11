// Package latency counts durations in buckets, for metrics and recent percentiles.
package latency

import (
	"math/bits"
	"sync/atomic"
	"time"
)

// The exported bounds double from firstBound, up to about 16 s. For percentiles, the range below each of them is
// divided into subBucketCount equal buckets. The last bucket has no bound.
const (
	firstBound     = 125 * time.Microsecond
	boundCount     = 18
	subBucketBits  = 2
	subBucketCount = 1 << subBucketBits
	bucketCount    = boundCount*subBucketCount + 1
	// firstWidth is the width of the buckets up to twice firstBound.
	firstWidth = firstBound / subBucketCount
)

// Histogram is safe for concurrent use. Its zero value is empty.
type Histogram struct {
	counts [bucketCount]atomic.Uint64
	sum    atomic.Int64
}

// AddDuration counts duration in the first bucket whose bound is not below it.
func (h *Histogram) AddDuration(duration time.Duration) {
	h.counts[findBucket(duration)].Add(1)
	h.sum.Add(int64(duration))
}

func findBucket(duration time.Duration) int {
	widthCount := uint64(max(duration-1, 0)) / uint64(firstWidth)
	shift := max(bits.Len64(widthCount)-subBucketBits-1, 0)
	return min(shift*subBucketCount+int(widthCount>>shift), bucketCount-1)
}

// getLowerBound returns the longest duration that belongs to a bucket before index.
func getLowerBound(index int) time.Duration {
	shift := max(index/subBucketCount-1, 0)
	return firstWidth * time.Duration(index-shift*subBucketCount) << shift
}

// GetTotals returns the number and the sum of all durations, and the number at or below each
// exported bound. Times are in seconds.
func (h *Histogram) GetTotals() (count uint64, sum float64, countsByBound map[float64]uint64) {
	countsByBound = make(map[float64]uint64, boundCount)
	for index := range h.counts {
		count += h.counts[index].Load()
		if (index+1)%subBucketCount == 0 {
			countsByBound[getLowerBound(index+1).Seconds()] = count
		}
	}
	return count, time.Duration(h.sum.Load()).Seconds(), countsByBound
}

// Batch collects the durations of one goroutine for a Histogram. Its zero value is empty.
type Batch struct {
	// usedBuckets has a bit for each element of counts that AddDuration has changed.
	usedBuckets [(bucketCount + 63) / 64]uint64
	counts      [bucketCount]uint64
	sum         time.Duration
}

// AddDuration counts duration weight times.
func (b *Batch) AddDuration(duration time.Duration, weight uint64) {
	index := uint(findBucket(duration))
	b.usedBuckets[index/64] |= 1 << (index % 64)
	b.counts[index] += weight
	b.sum += duration * time.Duration(weight)
}

// RaiseTo moves the durations of all buckets below that of minDuration into that bucket.
func (b *Batch) RaiseTo(minDuration time.Duration) {
	for index := range findBucket(minDuration) {
		b.AddDuration(minDuration, b.counts[index])
		b.counts[index] = 0
	}
}

// MoveTo adds the durations of b to histogram, and empties b.
func (b *Batch) MoveTo(histogram *Histogram) {
	for wordIndex, word := range b.usedBuckets {
		for ; word != 0; word &= word - 1 {
			index := wordIndex*64 + bits.TrailingZeros64(word)
			histogram.counts[index].Add(b.counts[index])
			b.counts[index] = 0
		}
		b.usedBuckets[wordIndex] = 0
	}
	if b.sum != 0 {
		histogram.sum.Add(int64(b.sum))
		b.sum = 0
	}
}
