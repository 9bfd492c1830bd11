package peer

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/clock"
	"github.com/muralto/cutline/internal/platform/codec"
)

// A node watches the peers whose liveness it has asked about. A peer becomes live by
// answering a ping, and stays so while any of its messages arrive (silence.go).
//
// A gateway sooner or later talks to every node of its region, so pinging all watched peers
// on each tick would cost a message per pair of nodes. A peer is pinged while it is asked
// about on every tick, after a single question that no reply has followed, and while a ping
// is unanswered. The other watched peers share a budget that shrinks as the region grows.
//
// In a large region, which has more than regionPingBudget nodes, nearly every replica of a node has peers of its own.
// Pings would be most of the node's messages, so one that is due there waits until the peer has been silent.

const (
	regionalSilenceTimeout = 250 * time.Millisecond
	remoteSilenceTimeout   = time.Second
	// A timeout ends about on a tick. With a margin of tickJitter, that is the same tick on all nodes.
	tickJitter = 5 * time.Millisecond
	// watchDuration is how long pings continue after the last call of IsLive.
	watchDuration = 10 * time.Second
	// The nodes of a region together send about regionPingBudget optional pings on a tick.
	regionPingBudget = 64
	// A remote peer that is not asked about continuously is pinged on one tick in
	// remotePingTickCount, and any other, or one whose pongs IsResponsive needs, twice as often.
	remotePingTickCount = 4
	// In a large region, an unanswered ping is repeated on one tick in repeatedPingTickCount.
	repeatedPingTickCount = 20
	// A deferred ping is sent after pingSilence without a message, or after maxPingDeferral. The latter lets two pings
	// be answered within maxPongDelay.
	pingSilence     = 2 * tickInterval
	maxPingDeferral = 8 * tickInterval
)

type livenessState struct {
	isDown   atomic.Bool
	wasAsked atomic.Bool
	// needsPongs is set once IsResponsive has been called.
	needsPongs atomic.Bool
	roundTrip  atomic.Int64
	// responsiveUntil is the elapsed time until which the last pong counts as recent.
	responsiveUntil atomic.Int64
	// newPong waits for the next tick, so that the pong of a live peer does not wake the loop.
	newPong atomic.Pointer[receivedPong]

	// The remaining fields belong to Config.Loop.
	watchUntil time.Duration
	// lastPongAt is also advanced on a tick that owes the peer no ping.
	lastPongAt                      time.Duration
	isPingPending, wasAskedLastTick bool
	clockSamples                    clockSamples
	// isPingDeferred keeps a ping due, because a request of the tick that deferred it may still await its reply.
	isPingDeferred bool
	lastPingAt     time.Duration
}

// IsLive reports whether node is heard, and hears this node. It is true for a node that was not
// asked about recently.
func (e *Endpoint) IsLive(node directory.NodeID) bool {
	if node == e.config.Self {
		return true
	}
	asked := e.getPeer(node)
	if !asked.wasAsked.Load() {
		asked.wasAsked.Store(true)
	}
	return !asked.isDown.Load()
}

// IsResponsive is IsLive without its optimism: node has answered a ping within the
// regional silence timeout.
func (e *Endpoint) IsResponsive(node directory.NodeID) bool {
	if node == e.config.Self {
		return true
	}
	asked := e.getPeer(node)
	if !asked.needsPongs.Load() {
		asked.needsPongs.Store(true)
	}
	return e.IsLive(node) && int64(e.config.Clock.GetElapsed()) < asked.responsiveUntil.Load()
}

// GetRoundTrip returns the last round-trip time to node, or 0.
func (e *Endpoint) GetRoundTrip(node directory.NodeID) time.Duration {
	return time.Duration(e.getPeer(node).roundTrip.Load())
}

// HandleDisconnect implements transport.Handler.
func (e *Endpoint) HandleDisconnect(node directory.NodeID) {
	e.config.Loop.Post(func() { e.markDown(e.getPeer(node)) })
}

func (e *Endpoint) markDown(lost *peerState) {
	if lost.applyPong(); !lost.isDown.Swap(true) {
		lost.directoryVersion = 0
		e.config.Logger.Debug("peer is down", "peer", lost.id)
		e.notifyLoss(lost.id)
	}
}

// IsRetired reports whether the directory shows node as retired.
func (e *Endpoint) IsRetired(node directory.NodeID) bool {
	described := e.directory.Load().GetNode(node)
	return described != nil && described.Retired
}

// IsRegional reports whether node is in the region of this node.
func (e *Endpoint) IsRegional(node directory.NodeID) bool {
	current := e.directory.Load()
	described := current.GetNode(node)
	return described != nil && described.Region == current.GetNode(e.config.Self).Region
}

// SpansRegions reports whether the directory has replicas in more than one region.
func (e *Endpoint) SpansRegions(replicas []directory.ReplicaID) bool {
	return e.directory.Load().SpansRegions(replicas)
}

func (e *Endpoint) checkLiveness(peers []*peerState, now time.Duration) {
	// While this node did not run, it could not receive pongs.
	ownDelay := max(0, now-e.lastTickAt-tickInterval-2*tickJitter)
	budget := max(1, regionPingBudget/max(1, len(e.regionNodes)))
	isLargeRegion := len(e.regionNodes) > regionPingBudget
	firstIndex := e.nextOptionalIndex
	e.tickCount++
	for offset := range peers {
		index := (firstIndex + offset) % len(peers)
		watched := peers[index]
		watched.applyPong()
		watched.applyMessages(e.lastTickAt)
		wasAsked, hasReplied := watched.wasAsked.Swap(false), watched.hasReplied.Swap(false)
		if wasAsked {
			if now >= watched.watchUntil {
				watched.lastPongAt = now
			}
			watched.watchUntil = now + watchDuration
		}
		isContinuous := wasAsked && watched.wasAskedLastTick
		isDue := isContinuous || (wasAsked || watched.isPingDeferred) && !hasReplied
		watched.isPingDeferred = false
		if watched.wasAskedLastTick = wasAsked; now >= watched.watchUntil || watched.id == e.config.Self {
			watched.isDown.Store(false)
			watched.isPingPending = false
			continue
		}
		if !isDue && !watched.isPingPending && !watched.isDown.Load() && !watched.needsPongs.Load() && !watched.isPushNear(now) {
			if budget == 0 || isLargeRegion {
				watched.lastPongAt = now
				continue
			}
			budget, e.nextOptionalIndex = budget-1, index+1
		}
		timeout, tickCount := remoteSilenceTimeout, uint64(remotePingTickCount)
		if e.IsRegional(watched.id) {
			timeout, tickCount = regionalSilenceTimeout, 1
			if isLargeRegion {
				// The pong of a deferred ping gets as much time as any other.
				timeout += pingSilence - tickInterval
				watched.isPingDeferred = isDue && e.canDeferPing(watched, now)
			}
		} else if watched.needsPongs.Load() {
			tickCount /= 2
		}
		if isContinuous {
			tickCount = min(tickCount, remotePingTickCount/2)
		} else if isLargeRegion && watched.isPingPending && (!watched.needsPongs.Load() || watched.isDown.Load()) {
			// Repeated pings from a whole region would keep a slow peer overloaded.
			tickCount = repeatedPingTickCount
		}
		watched.excuseSilence(ownDelay, now)
		watched.expectMessage(timeout)
		if watched.hasTimedOut(timeout, now) {
			e.markDown(watched)
		}
		if watched.isPingDeferred {
			continue
		}
		// In a large region, a first ping that waited for its tick would count as repeated, and come after the timeout.
		isFirst := !watched.isPingPending && !watched.needsPongs.Load() && (isDue || isLargeRegion)
		watched.isPingPending = true
		if isFirst || e.tickCount%tickCount == 0 {
			watched.lastPingAt = now
			e.sendPing(watched, now)
		}
	}
}

// canDeferPing reports whether the messages of a regional peer replace a ping on this tick.
func (e *Endpoint) canDeferPing(watched *peerState, now time.Duration) bool {
	if watched.isDown.Load() || watched.needsPongs.Load() {
		return false
	}
	if slices.Contains(e.clockPeers, watched.id) {
		// These pings also tell the peer that it is slow.
		return now-watched.lastPingAt < pingSilence-tickJitter
	}
	maxSilence := pingSilence
	if watched.id < e.config.Self && watched.speed.hasPingedSince(now-maxPingDeferral-tickInterval) {
		// One exchange serves both nodes. Their ticks coincide, so without an order both would start one.
		maxSilence += tickInterval
	}
	return now-max(watched.lastPongAt, watched.lastMessageAt) < maxSilence-tickJitter &&
		now-max(watched.lastPongAt, watched.lastPingAt) < maxPingDeferral-tickJitter
}

func (e *Endpoint) handlePing(from directory.NodeID, payload []byte) {
	reader := codec.NewReader(payload)
	shortage := reader.ReadUint()
	observedRoundTrip := time.Duration(reader.ReadInt())
	repeatedFields := reader.ReadRest()
	if reader.Err() != nil || e.config.IsStalled() {
		return
	}
	sender := e.getPeer(from)
	sender.shortage.Store(shortage)
	fields := readRepeatedFields(codec.NewReader(repeatedFields))
	fields.roundTrip = observedRoundTrip
	sender.speed.recordPing(fields, e.config.Clock.GetElapsed())
	reading := e.config.Clock.GetReading()
	pong := appendNodeReport(make([]byte, 0, 64), e.GetSpeedStatus().NodeReport)
	pong = codec.AppendUint(pong, uint64(reading.Trust))
	pong = codec.AppendInt(codec.AppendInt(pong, reading.ClusterTime), reading.WallTime)
	pong = codec.AppendInt(pong, reading.AcceptedTime)
	pong = codec.AppendUint(pong, e.shortage.Load())
	e.Send(from, kindPong, append(codec.AppendUint(pong, e.directory.Load().Version), repeatedFields...))
}

func (e *Endpoint) handlePong(from directory.NodeID, payload []byte) {
	reader := codec.NewReader(payload)
	report := readNodeReport(reader, from)
	reading := clock.Reading{Trust: clock.Trust(reader.ReadUint()), ClusterTime: reader.ReadInt(), WallTime: reader.ReadInt()}
	reading.AcceptedTime = reader.ReadInt()
	shortage := reader.ReadUint()
	directoryVersion, now := reader.ReadUint(), e.config.Clock.GetElapsed()
	roundTrip := now - readRepeatedFields(reader).sentAt
	if reader.Finish() != nil || roundTrip < 0 {
		return
	}
	sender := e.getPeer(from)
	if e.IsRegional(from) {
		e.recordRegionalRoundTrip(roundTrip, now)
	}
	sender.shortage.Store(shortage)
	sender.speed.recordPong(report, roundTrip, now)
	sender.roundTrip.Store(int64(roundTrip))
	sender.responsiveUntil.Store(int64(now + regionalSilenceTimeout))
	sender.newPong.Store(&receivedPong{receivedAt: now, roundTrip: roundTrip, directoryVersion: directoryVersion, reading: reading})
	if sender.isDown.Load() {
		e.config.Loop.Post(sender.applyPong)
	}
}

type receivedPong struct {
	receivedAt, roundTrip time.Duration
	directoryVersion      uint64
	reading               clock.Reading
}

// applyPong runs on Config.Loop, before each decision about the peer.
func (s *peerState) applyPong() {
	pong := s.newPong.Swap(nil)
	if pong == nil {
		return
	}
	s.lastPongAt, s.directoryVersion, s.isPingPending = pong.receivedAt, pong.directoryVersion, false
	s.isDown.Store(false)
	s.silenceTimeout.RecordRoundTrip(pong.roundTrip, pong.receivedAt)
	s.clockSamples.addPong(pong)
}
