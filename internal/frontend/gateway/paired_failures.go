package gateway

import (
	"sync"
	"time"

	"github.com/muralto/cutline/internal/model/directory"
)

const (
	// pairedFailureDuration is how long first attempts avoid a paired node after its last failure.
	pairedFailureDuration = 30 * time.Second
	// An attempt that fails sooner than minPairedFailureDelay after one round trip costs its call little time.
	minPairedFailureDelay = 100 * time.Millisecond
	// A paired node is silent if it has answered nothing that was sent in the last round trip and pairedSilenceTimeout.
	pairedSilenceTimeout = 250 * time.Millisecond
)

// pairedFailures holds the nodes of other pools and regions that have recently spent the time of an attempt without a result.
// Such a node may answer pings although it reaches no leader. It is safe for concurrent use.
type pairedFailures struct {
	// expiryByNode maps a directory.NodeID to an elapsed time.
	expiryByNode sync.Map
}

func (p *pairedFailures) hasNode(node directory.NodeID) bool {
	_, isFound := p.expiryByNode.Load(node)
	return isFound
}

// removeNode follows a success of node. Requests for an unavailable cell would otherwise mark all nodes alike.
func (p *pairedFailures) removeNode(node directory.NodeID) {
	if p.hasNode(node) {
		p.expiryByNode.Delete(node)
	}
}

func (p *pairedFailures) removeExpired(now time.Duration) {
	p.expiryByNode.Range(func(node, expiresAt any) bool {
		if now >= expiresAt.(time.Duration) {
			p.expiryByNode.CompareAndDelete(node, expiresAt)
		}
		return true
	})
}

// recordPairedFailure takes an attempt that node has failed as unavailable or unknown, or has not answered.
func (g *Gateway) recordPairedFailure(node directory.NodeID, attempt *forwardedAttempt) {
	if !attempt.call.route.usesPairedNode() || attempt.call.requiredNode != 0 {
		return
	}
	now := g.config.Clock.GetElapsed()
	if now-attempt.sentAt > g.config.Endpoint.GetRoundTrip(node)+minPairedFailureDelay {
		g.pairedFailures.expiryByNode.Store(node, now+pairedFailureDuration)
	}
}

// canLeavePairedNode reports whether attempt is a first one on a silent paired node, while another node of that region
// answers pings. The silent node counts as down only after a second, because the fault may be between the regions.
func (g *Gateway) canLeavePairedNode(paired *link, attempt *forwardedAttempt, now time.Duration) bool {
	if now-attempt.sentAt < pairedSilenceTimeout {
		return false
	}
	c, endpoint := attempt.call, g.config.Endpoint
	isPaired := c.route.remoteNodes != nil && !c.route.spansRegions && c.scope == scopeOrigin
	if !isPaired || c.requiredNode != 0 || c.failureCount > 0 {
		return false
	}
	silence := now - max(attempt.sentAt, paired.credits.GetAnsweredSendTime()) - endpoint.GetRoundTrip(paired.node)
	if silence < pairedSilenceTimeout || endpoint.IsResponsive(paired.node) {
		return false
	}
	return g.selectPairedNode(c.route.remoteNodes, 1) != 0
}
