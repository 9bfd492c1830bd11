package client

import (
	"context"
	"sync"
	"time"

	"github.com/muralto/cutline/internal/flow"
)

const (
	// minScanBytesPerSecond is the rate that the scans of a process keep while they delay its other requests.
	minScanBytesPerSecond = 64 << 20
	// The latency of one attempt in latencySampleInterval is passed to the throttle.
	latencySampleInterval = 128
)

// getScanThrottle returns the throttle of all Clients, because they share the link and the processors of this
// process. Many nodes together can send more than it can receive, and none of them would notice.
var getScanThrottle = sync.OnceValue(func() *flow.Throttle {
	startTime := time.Now()
	return flow.NewThrottle(flow.ThrottleConfig{
		FloorBytesPerSecond: minScanBytesPerSecond,
		GetElapsed:          func() time.Duration { return time.Since(startTime) },
		PostAfter:           func(delay time.Duration, task func()) { time.AfterFunc(delay, task) },
	})
})

// sampleLatency measures some of the attempts that a cell has answered.
func (p *call) sampleLatency(now time.Duration) {
	isSample := p.operation.Id%latencySampleInterval == 0
	if isSample && !p.operation.Type.IsRowWrite() {
		getScanThrottle().RecordRequest(now-p.attemptSentAt, latencySampleInterval)
	}
}

// waitForScanRate returns once the page after one of byteCount bytes may be received, or ctx has ended. The flow
// control of gRPC passes the delay on to the node.
func waitForScanRate(ctx context.Context, byteCount int) {
	admitted := make(chan struct{})
	getScanThrottle().AdmitWork(byteCount, func() { close(admitted) })
	select {
	case <-admitted:
	case <-ctx.Done():
	}
}
