package bench

import (
	"encoding/json"
	"fmt"
	"math"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

const (
	// infiniteDuration is the latency of a request that failed.
	infiniteDuration     time.Duration = math.MaxInt64
	maxHistogramDuration               = 24 * time.Hour
	// maxBucketSampleCount keeps the sum over a decoded histogram from overflowing.
	maxBucketSampleCount = 1 << 40
)

// Histogram counts durations with three significant digits, down to a microsecond.
// The zero value is empty. It is not safe for concurrent use.
type Histogram struct {
	finite        *hdrhistogram.Histogram
	infiniteCount int64
}

type encodedHistogram struct {
	// PackedCounts is the output of packCounts.
	PackedCounts []byte `json:"packed_counts"`
	// Counts replaces it in files of format 1, and maps microseconds to counts.
	Counts        map[int64]int64 `json:"counts,omitempty"`
	InfiniteCount int64           `json:"infinite_count"`
}

func (h *Histogram) getFinite() *hdrhistogram.Histogram {
	if h.finite == nil {
		h.finite = hdrhistogram.New(1, maxHistogramDuration.Microseconds(), 3)
	}
	return h.finite
}

func (h *Histogram) addDuration(duration time.Duration) {
	if duration > maxHistogramDuration || h.getFinite().RecordValue(max(duration, 0).Microseconds()) != nil {
		h.infiniteCount++
	}
}

func (h *Histogram) addHistogram(other *Histogram) {
	if other.finite != nil {
		h.getFinite().Merge(other.finite)
	}
	h.infiniteCount += other.infiniteCount
}

func (h *Histogram) getCount() int64 { return h.getFinite().TotalCount() + h.infiniteCount }

// CountAbove returns the number of samples that exceed threshold, which includes those of failed requests.
func (h *Histogram) CountAbove(threshold time.Duration) int64 {
	count := h.infiniteCount
	for _, bucket := range h.getFinite().Distribution() {
		if bucket.From > threshold.Microseconds() {
			count += bucket.Count
		}
	}
	return count
}

// getQuantile returns the smallest duration that at least share of the samples do
// not exceed, or 0 without samples.
func (h *Histogram) getQuantile(share float64) time.Duration {
	// The tolerance keeps an exact product from being rounded up.
	rank, finiteCount := math.Ceil(share*float64(h.getCount())-1e-6), float64(h.getFinite().TotalCount())
	switch {
	case rank <= 0:
		return 0
	case rank > finiteCount:
		return infiniteDuration
	}
	return time.Duration(h.finite.ValueAtPercentile(100*rank/finiteCount)) * time.Microsecond
}

// MarshalJSON encodes all buckets, without loss.
func (h *Histogram) MarshalJSON() ([]byte, error) {
	packed := packCounts(h.getFinite().Export().Counts)
	return json.Marshal(encodedHistogram{PackedCounts: packed, InfiniteCount: h.infiniteCount})
}

// UnmarshalJSON inverts MarshalJSON.
func (h *Histogram) UnmarshalJSON(data []byte) error {
	var encoded encodedHistogram
	if err := json.Unmarshal(data, &encoded); err != nil {
		return err
	}
	*h = Histogram{infiniteCount: encoded.InfiniteCount}
	for microseconds, count := range encoded.Counts {
		if microseconds < 0 || count < 0 || h.getFinite().RecordValues(microseconds, count) != nil {
			return fmt.Errorf("histogram bucket of %d microseconds with count %d is out of range", microseconds, count)
		}
	}
	if encoded.PackedCounts == nil {
		return nil
	}
	snapshot := h.getFinite().Export()
	counts, err := unpackCounts(encoded.PackedCounts, len(snapshot.Counts), maxBucketSampleCount)
	if err != nil {
		return err
	}
	snapshot.Counts = counts
	h.finite = hdrhistogram.Import(snapshot)
	return nil
}
