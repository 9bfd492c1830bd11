package peer

import (
	"slices"
	"time"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/codec"
)

// Shortage is the space that a node lacks. Pings and pongs both carry it, so a leader learns it from its followers
// whichever side pings.
type Shortage uint64

// The values are part of the peer protocol. v0.3 sends ShortageDisk for either kind.
const (
	ShortageNone Shortage = iota
	// ShortageDisk means that the node is within its disk reserve. It may lack memory too.
	ShortageDisk
	// ShortageMemory means that the node is beyond its memory budget.
	ShortageMemory
)

// SetShortage sets what this node sends to its peers.
func (e *Endpoint) SetShortage(shortage Shortage) { e.shortage.Store(uint64(shortage)) }

// GetShortage returns what node, which may be this one, has sent last.
func (e *Endpoint) GetShortage(node directory.NodeID) Shortage {
	if node == e.config.Self {
		return Shortage(e.shortage.Load())
	}
	if known := (*e.peers.Load())[node]; known != nil {
		return Shortage(known.shortage.Load())
	}
	return ShortageNone
}

// IsPeerFull reports whether node is another one, and has any Shortage.
func (e *Endpoint) IsPeerFull(node directory.NodeID) bool {
	return node != e.config.Self && e.GetShortage(node) != ShortageNone
}

// HasFullPeer reports whether any peer that is not retired was full at the last tick.
func (e *Endpoint) HasFullPeer() bool { return e.hasFullPeer.Load() }

func (e *Endpoint) updateFullPeers(peers []*peerState) {
	isFull := func(known *peerState) bool { return known.shortage.Load() != 0 && !e.IsRetired(known.id) }
	e.hasFullPeer.Store(slices.ContainsFunc(peers, isFull))
}

func (e *Endpoint) sendPing(target *peerState, now time.Duration) {
	ping := codec.AppendUint(make([]byte, 0, 48), e.shortage.Load())
	e.Send(target.id, kindPing, target.speed.appendPing(ping, e.GetSpeedStatus().NodeReport, now))
}
