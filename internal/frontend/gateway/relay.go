package gateway

import (
	"slices"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
)

// These are the delay limits of flow.LinkCredits. They exceed the tail latency of a busy network.
const (
	maxRegionalLinkDelay = 500 * time.Millisecond
	maxRemoteLinkDelay   = time.Second
)

// bypassDuration covers the time in which a get without credit becomes a call.
const bypassDuration = 10 * time.Millisecond

var errLinkBacklogged = &cutlinev1.Error{
	Code:         cutlinev1.ErrorCode_ERROR_CODE_OVERLOADED,
	Message:      "too many operations are waiting for the node that serves the key",
	RetryAfterMs: 50,
}

// forwardAttempt sends c to target. If that link has no credit, another node relays c, because the fault
// may be in the link alone. A relayed call is not relayed again.
func (b *batch) forwardAttempt(c *call, target directory.NodeID, scope callScope) {
	if b.useLink(target).forwardCall(c, scope, b.now) {
		return
	}
	if c.scope == scopeRegion && !b.gateway.config.Endpoint.IsRegional(c.origin.node) {
		// The origin repeats an unavailable call through another node. It would pass on a refusal for overload,
		// and the client's retries would reach this link again.
		c.finishCall(newFailure(cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE, "%s", errLinkBacklogged.Message))
		return
	}
	relay := b.gateway.selectRelay(c, target)
	// If the whole node is overloaded, a second hop only adds to the load.
	isCongested := b.gateway.admission.writes.IsCongested(b.now) && c.operation.Type.IsWrite()
	if relay == 0 || isCongested || !b.useLink(relay).forwardCall(c, scopeRegion, b.now) {
		c.FinishAttempt(&cutlinev1.Result{Error: errLinkBacklogged})
	}
}

// useLink returns the link to node, which submitAttempts will flush.
func (b *batch) useLink(node directory.NodeID) *link {
	index := slices.IndexFunc(b.links, func(used *link) bool { return used.node == node })
	if index < 0 {
		index = len(b.links)
		b.links = append(b.links, b.gateway.getLink(node))
	}
	return b.links[index]
}

// selectRelay returns a node other than avoided that can route c, or 0.
func (g *Gateway) selectRelay(c *call, avoided directory.NodeID) directory.NodeID {
	if c.scope != scopeOrigin || c.requiredNode != 0 {
		return 0
	}
	if c.route.remoteNodes != nil {
		if next := g.selectPairedNode(c.route.remoteNodes, int(c.failureCount)+1); next != avoided {
			return next
		}
		return 0
	}
	for _, voter := range c.route.cell.Membership.Voters {
		if node := voter.GetNode(); node != avoided && node != g.self && g.config.Endpoint.IsLive(node) {
			return node
		}
	}
	return 0
}
