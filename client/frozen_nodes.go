package client

import (
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// A node proves a staleness bound with its own clocks, so it cannot notice a freeze of its whole machine. The Client can:
//
//  1. At 0 s on the clock of the Client, a response has the cluster time 1,000 s. The machine is then frozen for 20 s.
//  2. At 21 s, the Client sends a read with a bound of 3 s. The response has the time 1,001 s, and the rows of 21 s ago.
//  3. A running node would have reached at least 1,018.9 s, so the Client repeats the read with minStaleness.
//
// That compares the rates of two clocks, so their offset does not matter (journal/frozen-nodes.md).

const (
	// minStaleness is the lowest bound of a read. The repetition waits that long, so it needs a proof from after the freeze.
	minStaleness = time.Millisecond
	// Cluster time may run slower than real time by 1/slewDivisor.
	slewDivisor = 10
	// A lag below 1/lagToleranceDivisor of the bound may be the drift of the two clocks.
	lagToleranceDivisor = 100
)

// timeFloor is a lower bound of the cluster time of one node, unless that node was frozen. It outlasts connections.
type timeFloor struct {
	// maxOffset is the highest result of computeSlowOffset.
	maxOffset time.Duration
	// lastTime is the cluster time of the last response.
	lastTime int64
}

// computeSlowOffset returns the offset of clusterTime from a clock that runs at the lowest rate of cluster time.
func computeSlowOffset(clusterTime int64, elapsed time.Duration) time.Duration {
	return time.Duration(clusterTime)*time.Microsecond - (elapsed - elapsed/slewDivisor)
}

func (f *timeFloor) addSample(clusterTime int64, now time.Duration) {
	f.lastTime = clusterTime
	f.maxOffset = max(f.maxOffset, computeSlowOffset(clusterTime, now))
}

// measureLag returns how far the last response, to a request from sentAt, was below the floor. A late response has no lag.
func (f *timeFloor) measureLag(sentAt time.Duration) time.Duration {
	return f.maxOffset - computeSlowOffset(f.lastTime, sentAt)
}

// mayBeFromBeforeFreeze reports whether p is a read whose result, in the last response of source, may exceed its bound.
func (p *call) mayBeFromBeforeFreeze(source *endpoint) bool {
	bound := time.Duration(p.operation.MaxStalenessMs) * time.Millisecond
	return bound > minStaleness && source.timeFloor.measureLag(p.attemptSentAt) > bound/lagToleranceDivisor
}

// repeatWithMinStaleness follows mayBeFromBeforeFreeze.
func (c *Client) repeatWithMinStaleness(pending *call, now time.Duration) {
	read := pending.operation.Decode()
	read.MaxStalenessMs = uint32(minStaleness.Milliseconds())
	ownRevision := read.MinRevision
	read.MinRevision = read.AfterRevision
	// A new buffer is needed, because read references the present one.
	pending.operation = cutlinev1.PreparedOperation{}
	pending.operation.Prepare(read, ownRevision)
	pending.releaseWindow()
	pending.retryAt = now + minStaleness
	c.delayCall(pending, now)
}
