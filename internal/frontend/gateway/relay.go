package gateway

import (
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
)

// These are the delay limits of flow.LinkCredits. They exceed the tail latency of a busy network.
const (
	maxRegionalLinkDelay = 500 * time.Millisecond
	maxRemoteLinkDelay   = time.Second
)

var errLinkBacklogged = &cutlinev1.Error{
	Code:         cutlinev1.ErrorCode_ERROR_CODE_OVERLOADED,
	Message:      "too many operations are waiting for the node that serves the key",
	RetryAfterMs: 50,
}

// forwardAttempt sends c to target. If that link has no credit, another node relays c, because the fault
// may be in the link alone. A relayed call is not relayed again.
func (f *FrontEnd) forwardAttempt(c *call, target directory.NodeID, scope callScope) {
	if f.forwardCall(c, target, scope) {
		return
	}
	if c.scope == scopeRegion && !f.config.Endpoint.IsRegional(c.origin.address.Node) {
		// The origin repeats an unavailable call through another node. It would pass on a refusal for overload,
		// and the client's retries would reach this link again.
		c.failCall(cutlinev1.Errorf(codeUnavailable, "%s", errLinkBacklogged.Message))
		return
	}
	relay := f.gateway.selectRelay(c, target)
	// If the whole node is overloaded, a second hop only adds to the load.
	isCongested := f.gateway.admission.writes.IsCongested(f.now) && c.operation.Type.IsWrite()
	if relay == 0 || isCongested || !f.forwardCall(c, relay, scopeRegion) {
		c.FinishAttempt(&cutlinev1.Result{Error: errLinkBacklogged})
	}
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
