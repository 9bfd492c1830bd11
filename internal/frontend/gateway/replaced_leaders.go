package gateway

import (
	"time"

	"github.com/muralto/cutline/internal/model/directory"
)

// canLeaveBackloggedNode reports whether c is a write of this region that waits for a node that has answered nothing
// sent within maxRegionalLinkDelay, and that another node has replaced as the leader. The loss of that node would end
// the attempt at once. While the node runs, c would otherwise keep its admission credit until replicaTimeout.
func (g *Gateway) canLeaveBackloggedNode(target *link, c *call, now time.Duration) bool {
	if now-target.credits.GetAnsweredSendTime() < maxRegionalLinkDelay {
		return false
	}
	if !c.operation.Type.IsWrite() || c.route.remoteNodes != nil || c.requiredNode != 0 {
		return false
	}
	leader := directory.NodeID(c.route.leaderHint.Load())
	if group := g.config.Host.GetGroup(c.route.cellID); group != nil {
		leader = group.GetLeader()
	}
	return leader != 0 && leader != target.node
}
