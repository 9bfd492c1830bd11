package peer

import (
	"time"

	"github.com/muralto/cutline/internal/flow"
	"github.com/muralto/cutline/internal/model/directory"
)

// GetLinkLoad returns the judgement of this node's network.
func (e *Endpoint) GetLinkLoad() *flow.LinkLoad { return &e.linkLoad }

// recordRegionalRoundTrip is safe for concurrent use.
func (e *Endpoint) recordRegionalRoundTrip(roundTrip, now time.Duration) {
	e.linkLoad.RecordRoundTrip(roundTrip, now)
	if e.config.Background != nil {
		e.config.Background.RecordRoundTrip(roundTrip)
	}
}

// HasSaturatedLink reports whether node is in this region, and its last round trip shows a queue on the link.
func (e *Endpoint) HasSaturatedLink(node directory.NodeID) bool {
	known := (*e.peers.Load())[node]
	if known == nil || !e.linkLoad.IsSaturated(time.Duration(known.roundTrip.Load())) {
		return false
	}
	// IsLive also keeps the pings going, which show when the queue has drained.
	return e.IsRegional(node) && e.IsLive(node)
}

// GetTransitDelay is flow.LinkLoad.GetTransitDelay for the region.
func (e *Endpoint) GetTransitDelay() time.Duration { return e.linkLoad.GetTransitDelay() }
