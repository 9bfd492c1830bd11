package peer

import (
	"sync/atomic"
	"time"

	"github.com/muralto/cutline/internal/platform/clock"
)

// A peer reads its clock between the departure of a ping and the arrival of its pong, so each pong
// bounds that clock from both sides. The spread counts only the offset that these bounds prove:
// equal clocks have a spread of 0, however slow or asymmetric the network is. The unproven rest is
// less than the delay of a message between the two nodes (journal/etcd-header-revisions.md).

const (
	// maxClockSpread is the largest offset that counts. A peer with a larger one has a faulty
	// clock, which must neither delay the requests of this node nor raise its revisions.
	maxClockSpread = 500 * time.Millisecond
	// Bounds widen by 1 part in clockDriftDivisor of their age, and expire after maxClockBoundsAge.
	clockDriftDivisor = 5000
	maxClockBoundsAge = time.Minute
	// maxClockReadDuration bounds the time between the readings of elapsed time and cluster time.
	maxClockReadDuration = 20 * time.Microsecond
)

// ClockSpread is how far the cluster times of the peers are from that of this node.
type ClockSpread struct {
	// Lead is the offset of the clock that is furthest ahead, and Lag that of the clock that is
	// furthest behind. Neither is negative.
	Lead time.Duration
	Lag  time.Duration
}

// clockBounds bounds the cluster time of a peer minus the elapsed time of this node, in
// microseconds. An adjustment of this node's cluster time therefore leaves it valid.
type clockBounds struct {
	lower      int64
	upper      int64
	measuredAt time.Duration
}

// widenUntil returns the bounds that hold at the elapsed time now.
func (b clockBounds) widenUntil(now time.Duration) clockBounds {
	drift := (now - b.measuredAt).Microseconds() / clockDriftDivisor
	return clockBounds{lower: b.lower - drift, upper: b.upper + drift, measuredAt: now}
}

// addPong narrows the bounds. If pong contradicts them, the peer has adjusted its clock, and the
// bounds of pong replace them.
func (b *clockBounds) addPong(pong *receivedPong) {
	if pong.reading.Trust != clock.TrustValid {
		return
	}
	lower := pong.reading.ClusterTime - pong.receivedAt.Microseconds()
	upper := lower + pong.roundTrip.Microseconds()
	previous := b.widenUntil(pong.receivedAt)
	if b.measuredAt != 0 && previous.lower <= upper && lower <= previous.upper {
		lower = max(lower, previous.lower)
		upper = min(upper, previous.upper)
	}
	*b = clockBounds{lower: lower, upper: upper, measuredAt: pong.receivedAt}
}

type clockSpreadState struct {
	current        atomic.Pointer[ClockSpread]
	isMeasuringAll atomic.Bool
}

// GetClockSpread covers the peers that have answered a ping within maxClockBoundsAge.
func (e *Endpoint) GetClockSpread() ClockSpread {
	if current := e.clockSpread.current.Load(); current != nil {
		return *current
	}
	return ClockSpread{}
}

// MeasureAllClocks makes this node ping all nodes in rotation, one on each tick, until it stops.
// GetClockSpread then also covers the nodes that this node does not otherwise contact.
func (e *Endpoint) MeasureAllClocks() {
	// The load keeps the cache line shared between the cores that call this for each request.
	if !e.clockSpread.isMeasuringAll.Load() {
		e.clockSpread.isMeasuringAll.Store(true)
	}
}

// updateClockSpread runs on each tick, after the adjustment of this node's clock.
func (e *Endpoint) updateClockSpread(peers []*peerState) {
	now := e.config.Clock.GetElapsed()
	clusterTime, _ := e.config.Clock.GetClusterTime()
	if e.config.Clock.GetElapsed()-now > maxClockReadDuration {
		// A preemption between the two readings would appear as an offset to every peer.
		return
	}
	ownOffset := clusterTime - now.Microseconds()
	var spread ClockSpread
	for _, measured := range peers {
		if measuredAt := measured.clockBounds.measuredAt; measuredAt == 0 || now-measuredAt > maxClockBoundsAge {
			continue
		}
		bounds := measured.clockBounds.widenUntil(now)
		lead := bounds.lower - ownOffset
		lag := ownOffset - bounds.upper
		if max(lead, lag) <= maxClockSpread.Microseconds() {
			spread.Lead = max(spread.Lead, time.Duration(lead)*time.Microsecond)
			spread.Lag = max(spread.Lag, time.Duration(lag)*time.Microsecond)
		}
	}
	e.clockSpread.current.Store(&spread)

	if e.clockSpread.isMeasuringAll.Load() {
		nodes := e.tickDirectory.Nodes
		next := &nodes[(e.tickCount+uint64(e.config.Self))%uint64(len(nodes))]
		if !next.Retired && next.ID != e.config.Self {
			e.sendPing(e.getPeer(next.ID), now)
		}
	}
}
