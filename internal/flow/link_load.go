package flow

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// The estimate of a LinkLoad rises by 1/riseDivisor with each longer round trip, and falls by 1/fallDivisor
	// with each shorter one. It settles at the 40th percentile, so one slow peer of two does not raise it.
	riseDivisor = 60
	fallDivisor = 40
	// The estimate stays within these bounds, so that it reacts quickly after a long time at either.
	minTypicalRoundTrip = 500 * time.Microsecond
	maxTypicalRoundTrip = 24 * time.Millisecond
	// A network with a typical round trip of congestedRoundTrip counts as congested for congestionHoldTime.
	// Without that time, relief would end the measures that brought it.
	congestedRoundTrip = 5 * time.Millisecond
	congestionHoldTime = 10 * time.Second
	// One link is saturated if its round trip exceeds minSaturatedRoundTrip, and saturationFactor typical ones.
	minSaturatedRoundTrip = 80 * time.Millisecond
	saturationFactor      = 4
	// A forwarded write takes two round trips, each with its frame intervals and often twice as long as the typical one.
	transitRoundTripCount = 7
)

// LinkLoad judges the network of a node by its typical round trip within the region. Where that is long, packets
// and bytes wait in queues, and processor time that saves either is well spent (journal/congested-networks.md).
// The zero value is ready for use. It is safe for concurrent use.
type LinkLoad struct {
	// typicalRoundTrip is written under mutex.
	typicalRoundTrip atomic.Int64
	mutex            sync.Mutex
	congestedUntil   time.Duration
}

// RecordRoundTrip adds a measurement that ended at now.
func (l *LinkLoad) RecordRoundTrip(roundTrip, now time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	typical := l.GetTypicalRoundTrip()
	if roundTrip > typical {
		typical += typical / riseDivisor
	} else {
		typical -= typical / fallDivisor
	}
	typical = min(max(typical, minTypicalRoundTrip), maxTypicalRoundTrip)
	l.typicalRoundTrip.Store(int64(typical))
	if typical >= congestedRoundTrip {
		l.congestedUntil = now + congestionHoldTime
	}
}

// GetTypicalRoundTrip returns 0 before the first measurement.
func (l *LinkLoad) GetTypicalRoundTrip() time.Duration {
	return time.Duration(l.typicalRoundTrip.Load())
}

// GetTransitDelay returns the time that the congestion of the network may add to a request.
func (l *LinkLoad) GetTransitDelay() time.Duration {
	return transitRoundTripCount * max(l.GetTypicalRoundTrip()-congestedRoundTrip, 0)
}

// IsCongested reports whether frames to peers should be compressed.
func (l *LinkLoad) IsCongested(now time.Duration) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return now < l.congestedUntil
}

// IsSaturated reports whether a link with roundTrip carries more than it can. Reads should then use another
// replica, which leaves the link to replication and writes, since those have no other way.
func (l *LinkLoad) IsSaturated(roundTrip time.Duration) bool {
	return roundTrip > minSaturatedRoundTrip && int64(roundTrip) > saturationFactor*l.typicalRoundTrip.Load()
}
