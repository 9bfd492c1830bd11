package gateway

import (
	"cmp"
	"time"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/network/peer"
)

// This file selects among the candidates of a pairing, by their health.

const (
	// pairedCandidateCount nodes of another region are candidates for the paired node.
	pairedCandidateCount = 8
	// Without a request, only the first watchedCandidateCount are pinged. After a pause of this node no pong is recent,
	// and pings to all candidates of all regions would prolong its overload.
	watchedCandidateCount = 2
	pairedWatchInterval   = time.Second
)

// selectPairedNode returns the node through which this one reaches another region, or 0. It requires a recent response,
// because a write that is sent into a partition has an unknown outcome, while one that is held back ends as refused.
func (g *Gateway) selectPairedNode(candidates []directory.NodeID, rotation int) directory.NodeID {
	return g.selectCandidate(candidates[:min(len(candidates), pairedCandidateCount)], rotation, g.config.Endpoint.IsResponsive)
}

// selectPoolNode returns the node through which c reaches another pool of this region. It returns 0 if c goes directly to
// a voter: in the pool of its cell, after it has already crossed pools, and if no candidate is live. The voters are among
// the candidates, so the retries of c also try them.
func (f *FrontEnd) selectPoolNode(c *call, rotation int) directory.NodeID {
	if c.route.poolNodes == nil || c.scope != scopeOrigin && f.config.Endpoint.IsRegional(c.origin.address.Node) {
		return 0
	}
	return f.gateway.selectCandidate(c.route.poolNodes, rotation, f.config.Endpoint.IsLive)
}

// selectCandidate returns the first reachable one of candidates from index rotation on, or 0. It prefers a healthy one.
func (g *Gateway) selectCandidate(candidates []directory.NodeID, rotation int, isReachable func(directory.NodeID) bool) directory.NodeID {
	endpoint := g.config.Endpoint
	var failedNode, slowNode directory.NodeID
	for offset := range candidates {
		node := candidates[(rotation+offset)%len(candidates)]
		switch {
		case !isReachable(node):
		case peer.HasSlowRoundTrip(endpoint, node) || endpoint.HasFailedChannel(node):
			// Any node can route a call, so a retry gains nothing from this one.
			slowNode = cmp.Or(slowNode, node)
		case rotation == 0 && endpoint.IsAvoided(node, uint64(g.self)):
			slowNode = node
		case rotation == 0 && g.pairedFailures.hasNode(node):
			// Retries ignore failures, so that they reach every candidate.
			failedNode = cmp.Or(failedNode, node)
		default:
			return node
		}
	}
	return cmp.Or(failedNode, slowNode)
}

// watchPairedNodes keeps one node of each other region monitored, so that the first
// request to it need not wait for a ping.
func (g *Gateway) watchPairedNodes() {
	g.pairedFailures.removeExpired(g.config.Clock.GetElapsed())
	for _, candidates := range g.routes.Load().remoteCandidates {
		g.selectPairedNode(candidates[:min(len(candidates), watchedCandidateCount)], 0)
	}
}

// isFromOtherPool reports whether a node of another pool or region has paired with this one for c.
func (f *FrontEnd) isFromOtherPool(c *call) bool {
	return c.scope == scopeRegion && !f.routes.pairing.isInOwnPool(c.origin.address.Node)
}
