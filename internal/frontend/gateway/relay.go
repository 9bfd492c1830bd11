package gateway

import (
	"cmp"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/flow"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/network/peer"
)

// These are the delay limits of flow.LinkCredits. They exceed the tail latency of a busy network.
const (
	maxRegionalLinkDelay = 500 * time.Millisecond
	maxRemoteLinkDelay   = time.Second
)

// minSlowRelayFailures attempts take about 100 ms, in which the voters usually replace a leader that is down. Until then
// a slow voter relays no call. It would delay that call, and the replication for which the new leader depends on it.
const minSlowRelayFailures = 7

var errLinkBacklogged = &cutlinev1.Error{
	Code:         cutlinev1.ErrorCode_ERROR_CODE_OVERLOADED,
	Message:      "too many operations are waiting for the node that serves the key",
	RetryAfterMs: 50,
}

// forwardAttempt sends c to target. If that link has no credit, another node relays c, because the fault
// may be in the link alone. A relayed call is not relayed again.
func (f *FrontEnd) forwardAttempt(c *call, target directory.NodeID, scope callScope) {
	if detour, detourScope := f.selectDetour(c, target); detour != 0 && f.forwardCall(c, detour, detourScope) {
		return
	}
	if f.forwardCall(c, target, scope) {
		return
	}
	if f.isFromOtherPool(c) {
		// The origin repeats an unavailable call through another node. It would pass on a refusal for overload,
		// and the client's retries would reach this link again.
		c.failCall(cutlinev1.Errorf(codeUnavailable, "%s", errLinkBacklogged.Message))
		return
	}
	relay := f.selectRelay(c, target)
	// If the whole node is overloaded, a second hop only adds to the load.
	isCongested := f.gateway.admission.writes.IsCongested(f.now) && c.operation.Type.IsWrite()
	if relay == 0 || isCongested || !f.forwardCall(c, relay, scopeRegion) {
		c.FinishAttempt(&cutlinev1.Result{Error: errLinkBacklogged})
	}
}

// selectDetour returns another node for the first attempt of a regional call if the link to target is late, or 0,
// and the scope that the call has there. A write is relayed, because the writes behind one slow link would fill the
// admission queue of this node before that link has used its credits. A read goes to a follower, which leaves the
// link to replication. Pings have a connection of their own, so isAvoided does not see such a backlog.
func (f *FrontEnd) selectDetour(c *call, target directory.NodeID) (directory.NodeID, callScope) {
	if !f.isLinkLate(target, flow.MinLateWriteAge) || !c.isForeground() || c.failureCount > 0 || c.requiredNode != 0 {
		return 0, 0
	}
	speed := f.config.Endpoint.GetSpeedStatus()
	lateAge := flow.GetLateWriteAge(speed.MedianRoundTrip + speed.MedianLoopDelay + speed.MedianSyncLatency)
	isWrite := c.operation.Type.IsWrite()
	if !f.isLinkLate(target, lateAge) || isWrite && f.gateway.admission.writes.IsSaturated() {
		return 0, 0
	}
	var detour directory.NodeID
	scope := scopeReplica
	if isWrite || c.route.poolNodes != nil {
		detour = f.selectRelay(c, target)
		scope = scopeRegion
	} else {
		detour = f.selectRemoteFollower(c.route.cell, target)
	}
	if f.isLinkLate(detour, lateAge/2) {
		return 0, 0
	}
	return detour, scope
}

func (f *FrontEnd) isLinkLate(node directory.NodeID, lateAge time.Duration) bool {
	checked := f.forwarder.findLink(node)
	return checked != nil && checked.credits.IsLate(f.now, lateAge)
}

// selectRelay returns a node other than avoided that can route c, or 0.
func (f *FrontEnd) selectRelay(c *call, avoided directory.NodeID) directory.NodeID {
	g := f.gateway
	if c.scope != scopeOrigin || c.requiredNode != 0 {
		return 0
	}
	if c.route.usesPairedNode() {
		// A first attempt that has skipped a failed node uses the next candidate itself.
		for rotation := int(c.failureCount) + 1; rotation <= int(c.failureCount)+2; rotation++ {
			if next := cmp.Or(f.selectPoolNode(c, rotation), g.selectPairedNode(c.route.remoteNodes, rotation)); next != avoided {
				return next
			}
		}
		return 0
	}
	return g.findFastVoter(c.route.cell, 0, func(node directory.NodeID) bool {
		return node != avoided && node != g.self && g.config.Endpoint.IsLive(node)
	})
}

// selectLeaderRelay returns a voter that routes c if this node has no working link to leader, and otherwise 0.
// A call is relayed at most once within its cell's pool.
func (f *FrontEnd) selectLeaderRelay(c *call, leader directory.NodeID) directory.NodeID {
	g := f.gateway
	if leader == 0 || g.hasWorkingLink(leader) || c.route.remoteNodes != nil {
		return 0
	}
	isSecondHop := c.scope != scopeOrigin && g.config.Endpoint.IsRegional(c.origin.address.Node)
	if isSecondHop && !f.isFromOtherPool(c) {
		return 0
	}
	// No election replaces a live leader to which only a channel has failed.
	allowsSlowRelay := c.failureCount >= minSlowRelayFailures || g.config.Endpoint.IsLive(leader)
	return g.findFastVoter(c.route.cell, int(c.failureCount), func(node directory.NodeID) bool {
		// Voters in several pools could otherwise pass c back and forth.
		if isSecondHop && !f.routes.pairing.isInOwnPool(node) {
			return false
		}
		return node != g.self && g.hasWorkingLink(node) && (allowsSlowRelay || !g.isAvoided(node, c.route.cellID))
	})
}

// isLeaderRelay reports whether this node uses node in place of the leader that target names.
func (g *Gateway) isLeaderRelay(target *route, node directory.NodeID) bool {
	leader := directory.NodeID(target.leaderHint.Load())
	return leader != 0 && leader != node && !target.usesPairedNode() && !g.hasWorkingLink(leader)
}

func (g *Gateway) hasWorkingLink(node directory.NodeID) bool {
	endpoint := g.config.Endpoint
	return endpoint.IsLive(node) && !endpoint.HasFailedChannel(node) && !peer.HasSlowRoundTrip(endpoint, node)
}

// isUselessRelay reports whether a node of this pool has passed on c, and the local replica has lost its leader. That
// node must learn it at once, to try another voter within the timeout of its client.
// The same holds for the origin of a write that isCutOffFromLeadingVoter.
//
// A call from another pool waits here for an election, during which all other pools would otherwise connect to each node
// of this one. It returns only if this node is cut off from the cell.
func (f *FrontEnd) isUselessRelay(c *call) bool {
	if c.scope == scopeRegion && c.failureCount > 0 && f.isCutOffFromLeadingVoter(c) {
		return true
	}
	if c.origin == nil || c.isSnapshotGet() {
		return false
	}
	if f.isFromOtherPool(c) {
		return c.failureCount > 0 && f.config.Endpoint.IsRegional(c.origin.address.Node) && !f.gateway.MayReachLeader(c.key)
	}
	return f.gateway.hasLostLeader(c.route.cellID) && f.config.Endpoint.IsRegional(c.origin.address.Node)
}

func (g *Gateway) hasLostLeader(cellID directory.GroupID) bool {
	group := g.config.Host.GetGroup(cellID)
	return group != nil && group.HasLostLeader()
}
