package peer

import (
	"sync/atomic"
	"time"

	"github.com/muralto/cutline/internal/platform/clock"
)

// A peer reads its clock between the departure of a ping and the arrival of its pong, so each pong
// bounds that clock from both sides. The proven spread counts only the offset that these bounds prove:
// equal clocks have a spread of 0, however slow or asymmetric the network is. The possible spread counts
// every offset that they do not exclude (journal/etcd-header-revisions.md).

const (
	// maxClockSpread is the largest offset that counts for GetClockSpread. A peer with a larger one has a
	// faulty clock, which must not raise the revisions of this node.
	maxClockSpread = 500 * time.Millisecond
	// Bounds widen by 1 part in clockDriftDivisor of their age, and expire after maxClockBoundsAge.
	clockDriftDivisor = 5000
	maxClockBoundsAge = time.Minute
	// A pong replaces narrower bounds of an earlier one if they differ by at most 1 part in clockSlewDivisor of their age.
	clockSlewDivisor = 10
	// maxClockReadDuration bounds the time between the readings of elapsed time and cluster time.
	maxClockReadDuration = 20 * time.Microsecond
	// minDriftCorrection exceeds the error of those readings, which must not accumulate.
	minDriftCorrection = time.Millisecond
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

// peerClock holds the measurements of one peer.
type peerClock struct {
	// clockBounds is the intersection of successive pongs. A slow adjustment of the clock can leave it for a while.
	clockBounds
	// recent holds the bounds of one recent pong with a short round trip.
	recent clockBounds
	// pendingOwnSlew is what remains to be slewed of the lead that this node had when the peer was last measured.
	pendingOwnSlew int64
}

func (c *peerClock) addPong(pong *receivedPong) {
	c.clockBounds.addPong(pong)
	var added clockBounds
	if added.addPong(pong); added.measuredAt == 0 || pong.roundTrip > maxRemoteRoundTrip {
		return
	}
	// One delayed pong must not lengthen the commit wait of all calls.
	previous := c.recent.widenUntil(pong.receivedAt)
	tolerance := (pong.receivedAt - c.recent.measuredAt).Microseconds() / clockSlewDivisor
	isContradicted := previous.lower > added.upper || added.lower > previous.upper
	if c.recent.measuredAt == 0 || isContradicted || added.upper-added.lower <= previous.upper-previous.lower+tolerance {
		c.recent = added
	}
}

func (b clockBounds) isValidAt(now time.Duration) bool {
	return b.measuredAt != 0 && now-b.measuredAt <= maxClockBoundsAge
}

// widenUntil returns the bounds that hold at the elapsed time now.
func (b clockBounds) widenUntil(now time.Duration) clockBounds {
	drift := (now - b.measuredAt).Microseconds() / clockDriftDivisor
	return clockBounds{lower: b.lower - drift, upper: b.upper + drift, measuredAt: now}
}

func (b *clockBounds) subtractOffset(offset int64) {
	b.lower, b.upper = b.lower-offset, b.upper-offset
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

// getOffsets returns the proven lead and lag of the peer at the elapsed time now, in microseconds. ownOffset is the
// cluster time of this node minus now.
func (b clockBounds) getOffsets(now time.Duration, ownOffset int64) (lead, lag int64) {
	bounds := b.widenUntil(now)
	return bounds.lower - ownOffset, ownOffset - bounds.upper
}

// getPossibleOffsets is getOffsets for the largest lead and lag that b does not exclude.
func (b clockBounds) getPossibleOffsets(now time.Duration, ownOffset int64) (lead, lag int64) {
	bounds := b.widenUntil(now)
	return bounds.upper - ownOffset, ownOffset - bounds.lower
}

type fullClockSpread struct {
	ClockSpread
	possible ClockSpread
	// awaitsCorrection is set during the first clockCorrectionTimeout of an offset above maxAgreedOffset.
	awaitsCorrection bool
}

type clockSpreadState struct {
	current        atomic.Pointer[ClockSpread]
	full           atomic.Pointer[fullClockSpread]
	isMeasuringAll atomic.Bool
	// orderRequestedAt is the elapsed time from which NeedsRevisionOrder holds.
	orderRequestedAt atomic.Pointer[time.Duration]
	// isComplete is set after full has included the first measurement of all nodes, and after revisionOrderDelay.
	isComplete atomic.Bool
	// measurementTickCount counts the ticks of that measurement. It belongs to Config.Loop.
	measurementTickCount int
	// lastAgreedAt is the last elapsed time at which full had no offset above maxAgreedOffset. It belongs to Config.Loop.
	lastAgreedAt time.Duration
	// agreesWithMajority is the last result of agreesWithMostRegions. It belongs to Config.Loop.
	agreesWithMajority bool
	// highestOwnOffset is the highest ownOffset since compensateOwnDrift last shifted the bounds. It belongs to Config.Loop.
	highestOwnOffset int64
}

// includeOffsets widens s to lead and lag, which are in microseconds.
func (s *ClockSpread) includeOffsets(lead, lag int64) {
	s.Lead = max(s.Lead, time.Duration(lead)*time.Microsecond)
	s.Lag = max(s.Lag, time.Duration(lag)*time.Microsecond)
}

// GetFullClockSpread is GetClockSpread with the offsets above maxClockSpread, except those of silent outliers
// (clock_outliers.go). isComplete is set once each node has been measured or has failed to answer, which needs
// MeasureAllClocks. It is unset again while a new, large offset may still be corrected.
func (e *Endpoint) GetFullClockSpread() (spread ClockSpread, isComplete bool) {
	isComplete = e.clockSpread.isComplete.Load()
	if full := e.clockSpread.full.Load(); full != nil {
		return full.ClockSpread, isComplete && !full.awaitsCorrection
	}
	return spread, isComplete
}

// GetPossibleClockSpread widens the result of GetFullClockSpread to the offsets that the pongs do not exclude.
func (e *Endpoint) GetPossibleClockSpread() ClockSpread {
	if full := e.clockSpread.full.Load(); full != nil {
		return full.possible
	}
	return ClockSpread{}
}

// GetClockSpread covers the peers that have answered a ping within maxClockBoundsAge.
func (e *Endpoint) GetClockSpread() ClockSpread {
	if current := e.clockSpread.current.Load(); current != nil {
		return *current
	}
	return ClockSpread{}
}

// MeasureAllClocks makes this node ping all nodes at once, and then in rotation, one on each tick.
// GetClockSpread then also covers the nodes that this node does not otherwise contact.
func (e *Endpoint) MeasureAllClocks() {
	// The load keeps the cache line shared between the cores that call this for each request.
	if !e.clockSpread.isMeasuringAll.Load() {
		e.requestRevisionOrder()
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
	e.compensateOwnDrift(peers, now, ownOffset)
	var spread, full, possible ClockSpread
	isMeasuringAll := e.clockSpread.isMeasuringAll.Load()
	agreesWithMajority := e.agreesWithMostRegions(peers, now, ownOffset)
	e.clockSpread.agreesWithMajority = agreesWithMajority
	for _, measured := range peers {
		if isMeasuringAll && e.tickCount%repeatedPingTickCount == 0 && measured.isDown.Load() && !e.IsRetired(measured.id) {
			// A peer that is no longer watched counts as live, so the next survey would wait for it.
			e.IsLive(measured.id)
		}
		if !measured.clockBounds.isValidAt(now) {
			continue
		}
		lead, lag := measured.clockBounds.getOffsets(now, ownOffset)
		if !agreesWithMajority || !isClockOutlier(lag, now-measured.clockBounds.measuredAt) {
			full.includeOffsets(lead, lag)
			possible.includeOffsets(lead, lag)
			if recent := measured.clockBounds.recent; recent.isValidAt(now) {
				possible.includeOffsets(recent.getPossibleOffsets(now, ownOffset))
			}
		}
		if max(lead, lag) <= maxClockSpread.Microseconds() {
			spread.includeOffsets(lead, lag)
		} else if isMeasuringAll && e.tickCount%repeatedPingTickCount == 0 {
			// The rotation alone would notice the correction of this clock late.
			e.sendPing(measured, now)
		}
	}
	e.clockSpread.current.Store(&spread)
	agreesWithAll := max(full.Lead, full.Lag) <= maxAgreedOffset
	if agreesWithAll {
		e.clockSpread.lastAgreedAt = now
	}
	e.clockSpread.full.Store(&fullClockSpread{full, possible, !agreesWithAll && now-e.clockSpread.lastAgreedAt < clockCorrectionTimeout})

	if isMeasuringAll {
		if !e.clockSpread.isComplete.Load() {
			e.clockSpread.isComplete.Store(e.measureUnknownClocks(now) && e.hasRevisionOrder(now))
		}
		nodes := e.tickDirectory.Nodes
		next := &nodes[(e.tickCount+uint64(e.config.Self))%uint64(len(nodes))]
		if !next.Retired && next.ID != e.config.Self {
			e.sendPing(e.getPeer(next.ID), now)
		}
	}
}

// compensateOwnDrift lowers the bounds of silent peers by each amount by which the regional peers of this node have
// slowed its cluster time. Its elapsed time has then run too fast, which would otherwise appear as their growing lead.
// A peer that was measured recently is exempt, because its bounds may already contain the error. So is the later slew of that error.
func (e *Endpoint) compensateOwnDrift(peers []*peerState, now time.Duration, ownOffset int64) {
	state := &e.clockSpread
	correction := state.highestOwnOffset - ownOffset
	if correction < minDriftCorrection.Microseconds() {
		correction, state.highestOwnOffset = 0, max(state.highestOwnOffset, ownOffset)
	} else {
		state.highestOwnOffset = ownOffset
	}
	// A slewing region corrects a lead that it may have had at the measurements.
	pendingSlew, isRegionSlewing := e.config.Clock.GetPendingSlew(), e.config.Clock.IsRegionSlewing()
	for _, other := range peers {
		measured := &other.clockBounds
		if measured.measuredAt == 0 || now-measured.measuredAt <= remoteSilenceTimeout {
			measured.pendingOwnSlew = pendingSlew
			continue
		}
		exemptSlew := min(correction, measured.pendingOwnSlew)
		measured.pendingOwnSlew -= exemptSlew
		if !isRegionSlewing {
			measured.subtractOffset(correction - exemptSlew)
			measured.recent.subtractOffset(correction - exemptSlew)
		}
	}
}

// measureUnknownClocks reports whether the first measurement has ended. IsLive starts the pings of each node. A live
// node may lack a valid clock, and then assigns no revision, so the measurement has a timeout.
func (e *Endpoint) measureUnknownClocks(now time.Duration) bool {
	isComplete := true
	for index := range e.tickDirectory.Nodes {
		node := &e.tickDirectory.Nodes[index]
		if !node.Retired && node.ID != e.config.Self && e.IsLive(node.ID) && !e.getPeer(node.ID).clockBounds.isValidAt(now) {
			isComplete = false
		}
	}
	e.clockSpread.measurementTickCount++
	return isComplete || e.clockSpread.measurementTickCount > int(remoteSilenceTimeout/tickInterval)
}
