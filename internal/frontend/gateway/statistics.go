package gateway

import (
	"sync/atomic"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/flow"
	"github.com/muralto/cutline/internal/platform/latency"
)

const (
	sampleBits = 8
	// SampleInterval is the mean number of operations for each regular sample of the throttle.
	SampleInterval = 1 << sampleBits
	// extraSampleInterval gives the throttle enough samples for each of its decisions.
	extraSampleInterval = 2 * time.Millisecond
	// maxSampledValueBytes keeps one sampled large value from raising the share of background work by gigabytes.
	maxSampledValueBytes = 16 << 10
)

// Statistics describes the operations on keys that this node has received from clients.
type Statistics struct {
	Reads, Writes latency.Window
	// FailureCounts counts, by error code, all operations that no cell has evaluated.
	FailureCounts [cutlinev1.ErrorCode_ERROR_CODE_INTERNAL + 1]atomic.Uint64
	// ForwardedCount counts the attempts that went to a peer, including those of relayed operations.
	ForwardedCount atomic.Uint64
}

// GetStatistics returns the live totals since the start.
func (g *Gateway) GetStatistics() *Statistics { return &g.statistics }

// hashCall hashes the start time and the number of a call, which costs less than a random number.
func hashCall(now time.Duration, callNumber uint64) uint8 {
	const multiplier = 0x9e3779b97f4a7c15
	return uint8((uint64(now) + callNumber) * multiplier >> (64 - sampleBits))
}

// isExtraSample selects an operation for the throttle of background work, at most one in extraSampleInterval. At a
// low rate the regular samples are too rare for it. Several goroutines may each select one, which is harmless.
func (g *Gateway) isExtraSample(now time.Duration) bool {
	if int64(now) < g.nextExtraSampleAt.Load() {
		return false
	}
	g.nextExtraSampleAt.Store(int64(now + extraSampleInterval))
	return true
}

// reportToThrottle requires that a cell has answered c. Refusals are fast, and would hide congestion.
func (c *call) reportToThrottle(duration time.Duration) {
	// The unpaced step of a range deletion waits behind its background steps, so the deletion would throttle itself.
	if c.isForeground() && c.operation.Type != cutlinev1.OperationType_OPERATION_TYPE_DELETE_RANGE {
		costBytes := 0
		if c.origin == nil && c.random == 0 {
			costBytes = SampleInterval * (flow.RequestCostBytes + len(c.key) + min(len(c.operation.Value), maxSampledValueBytes))
		}
		c.front.config.Background.RecordRequest(duration, costBytes)
	}
}

func (s *Statistics) countFailure(code cutlinev1.ErrorCode) {
	if uint(code) < uint(len(s.FailureCounts)) {
		s.FailureCounts[code].Add(1)
	}
}
