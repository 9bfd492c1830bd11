package peer

import (
	"sync/atomic"
	"time"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/network/transport"
	"github.com/muralto/cutline/internal/platform/codec"
)

// Pings are small and have a connection of their own, so a peer can be live while another channel to it fails: a
// firewall drops new connections in one direction, or a path drops full-size packets.
//
// The node that notices such a failure reports it on the liveness channel. The peer then dials the channel itself.
// Both record a persistent failure. One pair of nodes cannot tell which end is faulty, so a single failure only diverts
// requests to a relay. A node that has failures with several peers is demoted (flow.PenaltyController).

const (
	// channelFailureDuration is how long a failure counts. A relay needs another stall timeout to report its own.
	channelFailureDuration = 3 * transport.MaxFailureDelay
	// The failure of a channel within lossMargin after the loss of its peer is attributed to that loss.
	lossMargin = transport.MaxFailureDelay + time.Second
)

type channelState struct {
	// hasFailedChannel is set from the first pong after a failure until failedUntil.
	hasFailedChannel atomic.Bool

	// The remaining fields belong to Config.Loop, and are elapsed times.
	failedUntil time.Duration
	// unconfirmedFailureAt is the time of the oldest failure that no pong has followed, or 0.
	unconfirmedFailureAt time.Duration
	// ignoreFailuresUntil is lossMargin after the peer was last down or found to have restarted.
	ignoreFailuresUntil time.Duration
}

// HasFailedChannel reports whether a channel to node has recently failed while node answered pings.
func (e *Endpoint) HasFailedChannel(node directory.NodeID) bool {
	known := (*e.peers.Load())[node]
	return known != nil && known.hasFailedChannel.Load()
}

// HandleChannelFailure implements transport.Handler.
func (e *Endpoint) HandleChannelFailure(node directory.NodeID, channel transport.Channel, isPersistent bool) {
	e.config.Loop.Post(func() {
		remote := e.getPeer(node)
		if remote.isDown.Load() {
			return
		}
		isRecorded := isPersistent && remote.recordChannelFailure(e.config.Clock.GetElapsed())
		e.Send(node, kindChannelFailure, codec.AppendBool(codec.AppendUint(nil, uint64(channel)), isRecorded))
	})
}

func (e *Endpoint) handleChannelFailureReport(from directory.NodeID, payload []byte) {
	reader := codec.NewReader(payload)
	route, isValid := transport.FindChannelRoute(reader.ReadUint())
	isRecorded := reader.ReadBool()
	if reader.Finish() != nil || !isValid {
		return
	}
	e.config.Network.Send(from, route, e.appendHeader(nil, from, byte(kindChannelProbe)), nil)
	if isRecorded {
		e.config.Loop.Post(func() { e.getPeer(from).recordChannelFailure(e.config.Clock.GetElapsed()) })
	}
}

// recordChannelFailure returns false if a loss of the peer explains the failure.
func (s *channelState) recordChannelFailure(now time.Duration) bool {
	if now < s.ignoreFailuresUntil {
		return false
	}
	if s.unconfirmedFailureAt == 0 {
		s.unconfirmedFailureAt = now
	}
	return true
}

// clearChannelFailures follows a loss of the peer.
func (s *channelState) clearChannelFailures(now time.Duration) {
	s.failedUntil = 0
	s.unconfirmedFailureAt = 0
	s.ignoreFailuresUntil = now + lossMargin
}

// updateChannelFailures runs on each tick.
func (e *Endpoint) updateChannelFailures(peers []*peerState, now time.Duration) {
	for _, known := range peers {
		switch {
		case known.isDown.Load():
			known.clearChannelFailures(now)
		case known.unconfirmedFailureAt == 0:
		case known.speed.getLastPongTime() > known.unconfirmedFailureAt:
			known.unconfirmedFailureAt = 0
			known.failedUntil = now + channelFailureDuration
		default:
			// IsLive causes a ping.
			e.IsLive(known.id)
		}
		if isFailed := now < known.failedUntil; isFailed != known.hasFailedChannel.Load() {
			known.hasFailedChannel.Store(isFailed)
		}
	}
}
