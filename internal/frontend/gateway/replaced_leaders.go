package gateway

import (
	"time"

	"github.com/muralto/cutline/internal/model/directory"
)

// canLeaveBackloggedNode reports whether attempt, a write of this region, waits for a node that has answered nothing
// sent within maxRegionalLinkDelay, and that another node has replaced as the leader. The loss of that node would end
// attempt at once. While the node runs, attempt would otherwise keep its admission credit until replicaTimeout.
func (g *Gateway) canLeaveBackloggedNode(target *link, attempt *forwardedAttempt, now time.Duration) bool {
	if now-max(attempt.sentAt, target.credits.GetAnsweredSendTime()) < maxRegionalLinkDelay {
		return false
	}
	c := attempt.call
	if !c.operation.Type.IsWrite() || c.route.remoteNodes != nil || c.requiredNode != 0 {
		return false
	}
	leader := directory.NodeID(c.route.leaderHint.Load())
	if group := g.config.Host.GetGroup(c.route.cellID); group != nil {
		leader = group.GetLeader()
	}
	return leader != 0 && leader != target.node
}
