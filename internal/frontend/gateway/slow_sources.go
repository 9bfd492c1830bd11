package gateway

import (
	"cmp"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/network/peer"
)

// avoidSlowSource replaces a slow target with another peer that has a replica of cell. Two of eight attempts
// keep their target, one of each parity, because the other replicas may be unable to answer.
func (g *Gateway) avoidSlowSource(target directory.NodeID, cell *directory.Cell, failureCount int) directory.NodeID {
	if failureCount%8 >= 6 || !g.slowSources.IsSlow(target) {
		return target
	}
	isUsable := func(node directory.NodeID) bool {
		return node != g.self && g.config.Endpoint.IsLive(node) && !g.slowSources.IsSlow(node)
	}
	return cmp.Or(findVoter(cell, int(g.self)+failureCount, isUsable), findMirror(cell, failureCount, isUsable), target)
}

// findFastVoter is findVoter, but returns a voter with a slow round trip only if no other one matches.
func (g *Gateway) findFastVoter(cell *directory.Cell, rotation int, matches func(directory.NodeID) bool) directory.NodeID {
	isFast := func(node directory.NodeID) bool {
		return matches(node) && !peer.HasSlowRoundTrip(g.config.Endpoint, node)
	}
	if voter := findVoter(cell, rotation, isFast); voter != 0 {
		return voter
	}
	return findVoter(cell, rotation, matches)
}
