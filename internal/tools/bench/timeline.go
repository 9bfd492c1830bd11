package bench

import (
	"encoding/json"
	"math"
	"math/bits"
	"time"
)

const (
	// Each power of two of microseconds has 2^subBucketBits buckets.
	subBucketBits = 4
	// The buckets cover 2^23 microseconds, which exceeds requestTimeout. The last one
	// counts failures.
	timelineBucketCount = (23-subBucketBits+1)<<subBucketBits + 1
)

// Second holds the requests of one second. Unlike a Histogram it is small, because
// each worker has one for each second.
type Second struct {
	// AchievedCount counts the successful answers in this second.
	AchievedCount int64 `json:"achieved_count"`
	// ErrorCount counts the failed requests that arrived in this second.
	ErrorCount int64 `json:"error_count,omitempty"`
	// LatencyCounts covers the in-region requests that arrived in this second.
	LatencyCounts latencyCounts `json:"latency_counts"`
}

type latencyCounts [timelineBucketCount]uint32

// MarshalJSON encodes c with packCounts.
func (c *latencyCounts) MarshalJSON() ([]byte, error) {
	counts := make([]int64, len(c))
	for bucket, count := range c {
		counts[bucket] = int64(count)
	}
	return json.Marshal(packCounts(counts))
}

// UnmarshalJSON inverts MarshalJSON.
func (c *latencyCounts) UnmarshalJSON(data []byte) error {
	if data[0] == '[' { // Files of format 1 have plain arrays.
		return json.Unmarshal(data, (*[timelineBucketCount]uint32)(c))
	}
	var packed []byte
	if err := json.Unmarshal(data, &packed); err != nil {
		return err
	}
	counts, err := unpackCounts(packed, len(c), math.MaxUint32)
	for bucket, count := range counts {
		c[bucket] = uint32(count)
	}
	return err
}

// Timeline has one element for each second of the measured time.
type Timeline []Second

// SecondReport summarizes a Second.
type SecondReport struct {
	Goodput    int64        `json:"goodput_per_s"`
	P99        Milliseconds `json:"p99_ms"`
	ErrorCount int64        `json:"error_count"`
}

// getSecond extends t so that it covers offset, a time since the end of warm-up.
func (t *Timeline) getSecond(offset time.Duration) *Second {
	index := int(offset / time.Second)
	for len(*t) <= index {
		*t = append(*t, Second{})
	}
	return &(*t)[index]
}

func (t *Timeline) addTimeline(other Timeline) {
	for index := range other {
		t.getSecond(time.Duration(index) * time.Second).addSecond(&other[index])
	}
}

// GetP99 returns the p99 of the in-region requests of all seconds of t, rounded up by at most 7%.
func (t Timeline) GetP99() Milliseconds {
	var total Second
	for index := range t {
		total.addSecond(&t[index])
	}
	return convertDuration(total.getP99())
}

func (s *Second) addSecond(other *Second) {
	s.AchievedCount += other.AchievedCount
	s.ErrorCount += other.ErrorCount
	for bucket, count := range other.LatencyCounts {
		s.LatencyCounts[bucket] += count
	}
}

func (t Timeline) buildReport() (reports []SecondReport) {
	for index := range t {
		reports = append(reports, SecondReport{t[index].AchievedCount, convertDuration(t[index].getP99()), t[index].ErrorCount})
	}
	return reports
}

func (s *Second) addLatency(latency time.Duration) {
	microseconds := uint64(max(latency, 0).Microseconds())
	shift := max(bits.Len64(microseconds)-subBucketBits-1, 0)
	s.LatencyCounts[min(shift<<subBucketBits+int(microseconds>>shift), timelineBucketCount-1)]++
}

// getP99 returns the upper bound of the bucket of the 99th percentile, or 0 without samples.
func (s *Second) getP99() time.Duration {
	var sampleCount int64
	for _, count := range s.LatencyCounts {
		sampleCount += int64(count)
	}
	remainingCount := int64(math.Ceil(0.99*float64(sampleCount) - 1e-6))
	for bucket, count := range s.LatencyCounts[:timelineBucketCount-1] {
		if remainingCount -= int64(count); remainingCount <= 0 {
			shift := max(bucket>>subBucketBits-1, 0)
			return time.Duration((bucket-shift<<subBucketBits+1)<<shift-1) * time.Microsecond
		}
	}
	return infiniteDuration
}
