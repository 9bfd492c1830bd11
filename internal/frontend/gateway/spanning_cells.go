package gateway

import (
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/network/peer"
)

// Any region of its voters may lead a cell that spans regions, and the directory does not tell which. An attempt
// therefore goes to the first of these that this node reaches:
//
//  1. For the first attempt of a read, a voter in this region. That needs one round trip to confirm the read, and a
//     remote leader would need two.
//  2. The leader that the local replica follows, or that a peer has named.
//  3. After a failure, a voter in this region, which learns of a new leader without a further round trip, and relays a write.
//  4. Each voter in turn. Every third attempt starts here, with other regions, because the known leader may be deposed, and this region may
//     be cut off from the leader but not from another voter.
//
// A region whose paired nodes do not respond is skipped, so a node that knows only a lost leader waits for no timeout.

// selectSpanningTarget is selectTarget for a cell whose voters span regions.
func (f *FrontEnd) selectSpanningTarget(c *call) (directory.NodeID, callScope) {
	g := f.gateway
	isFirstAttempt := c.failureCount == 0
	if isFirstAttempt && !c.operation.Type.IsWrite() {
		if voter := g.selectRegionalVoter(c.route.cell); voter != 0 {
			return voter, scopeReplica
		}
	}
	if c.failureCount%3 != 2 {
		if target, scope := f.selectHop(c, g.findKnownLeader(c.route)); target != 0 {
			return target, scope
		}
		if voter := g.selectRegionalVoter(c.route.cell); voter != 0 && !isFirstAttempt {
			if c.scope == scopeOrigin && c.operation.Type.IsWrite() {
				// That voter may have the link to the leader that this node lacks.
				return voter, scopeRegion
			}
			return voter, scopeReplica
		}
	}
	voters := c.route.cell.Membership.Voters
	// The other attempts of the origin go to this region, unless its own replica shows that to be useless.
	skipsRegion := c.scope == scopeOrigin && (c.failureCount%3 == 2 || g.lacksLeaderLink(c.route.cellID))
	for offset := range 2 * len(voters) {
		voter := voters[(int(c.failureCount+1)/3+offset)%len(voters)].GetNode()
		isUseless := skipsRegion && f.config.Endpoint.IsRegional(voter) || voter == g.self && g.hasLostLeader(c.route.cellID)
		if isUseless && offset < len(voters) {
			continue
		}
		if target, scope := f.selectHop(c, voter); target != 0 {
			return target, scope
		}
	}
	return 0, scopeReplica
}

// selectHop returns the node through which c reaches voter, or 0, and the scope that c has there. voter may be 0.
func (f *FrontEnd) selectHop(c *call, voter directory.NodeID) (directory.NodeID, callScope) {
	described := f.routes.directory.GetNode(voter)
	if described == nil {
		return 0, scopeReplica
	}
	if remoteNodes := f.routes.pairing.listRegionCandidates(described.Region, -1); remoteNodes != nil {
		paired := f.gateway.selectPairedNode(remoteNodes, int(c.failureCount))
		// Only the origin passes on the routing of c, so no call travels in a cycle.
		if paired == 0 || c.scope == scopeOrigin {
			return paired, scopeRegion
		}
	}
	// The origin can still relay c through another region.
	if !f.config.Endpoint.IsLive(voter) || c.scope == scopeOrigin && peer.HasSlowRoundTrip(f.config.Endpoint, voter) {
		return 0, scopeReplica
	}
	return voter, scopeReplica
}

// isCutOffFromLeadingVoter reports whether c is a write to a cell that spans regions, whose leader is in this region
// and does not answer this node. The other voters refuse c, but another paired node may reach the leader.
func (f *FrontEnd) isCutOffFromLeadingVoter(c *call) bool {
	if !c.route.spansRegions || !c.operation.Type.IsWrite() {
		return false
	}
	leader, endpoint := f.gateway.findKnownLeader(c.route), f.config.Endpoint
	return leader != 0 && leader != f.gateway.self && endpoint.IsRegional(leader) && !endpoint.IsLive(leader)
}

// findKnownLeader returns the leader that the local replica of target follows, or else the hint of target, or 0.
func (g *Gateway) findKnownLeader(target *route) directory.NodeID {
	if group := g.config.Host.GetGroup(target.cellID); group != nil && group.GetLeader() != 0 {
		return group.GetLeader()
	}
	return directory.NodeID(target.leaderHint.Load())
}

// selectRegionalVoter returns a live voter of cell in this region, preferably on this node, or 0.
func (g *Gateway) selectRegionalVoter(cell *directory.Cell) directory.NodeID {
	if group := g.config.Host.GetGroup(cell.ID); group != nil && group.IsServingVoter() && !group.IsFarBehind() &&
		!g.lacksLeaderLink(cell.ID) {
		return g.self
	}
	return findVoter(cell, int(g.self), func(node directory.NodeID) bool {
		return node != g.self && g.isLiveInRegion(node) && !peer.HasSlowRoundTrip(g.config.Endpoint, node)
	})
}

// lacksLeaderLink reports whether the local replica of the cell has lost its leader, or hears from it too late.
func (g *Gateway) lacksLeaderLink(cellID directory.GroupID) bool {
	group := g.config.Host.GetGroup(cellID)
	if group == nil {
		return false
	}
	leader := group.GetLeader()
	return group.HasLostLeader() || leader != 0 && leader != g.self && peer.HasSlowRoundTrip(g.config.Endpoint, leader)
}

func (g *Gateway) isLiveInRegion(node directory.NodeID) bool {
	return g.config.Endpoint.IsRegional(node) && g.config.Endpoint.IsLive(node)
}
