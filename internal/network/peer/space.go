package peer

import (
	"slices"
	"time"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/codec"
)

// A node is full while it is beyond its memory budget or within its disk reserve. Pings and pongs both
// carry that flag, so a leader learns it from its followers whichever side pings.

// SetFull sets the flag that this node sends to its peers.
func (e *Endpoint) SetFull(isFull bool) { e.isFull.Store(isFull) }

// IsPeerFull returns the flag that node sent last.
func (e *Endpoint) IsPeerFull(node directory.NodeID) bool {
	known := (*e.peers.Load())[node]
	return known != nil && known.isFull.Load()
}

// HasFullPeer reports whether any peer that is not retired was full at the last tick.
func (e *Endpoint) HasFullPeer() bool { return e.hasFullPeer.Load() }

func (e *Endpoint) updateFullPeers(peers []*peerState) {
	isFull := func(known *peerState) bool { return known.isFull.Load() && !e.IsRetired(known.id) }
	e.hasFullPeer.Store(slices.ContainsFunc(peers, isFull))
}

func (e *Endpoint) sendPing(target *peerState, now time.Duration) {
	ping := codec.AppendBool(make([]byte, 0, 24), e.isFull.Load())
	e.Send(target.id, kindPing, target.speed.appendPing(ping, now))
}
