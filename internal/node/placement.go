package node

import (
	"github.com/muralto/cutline/internal/directory"
	"github.com/muralto/cutline/internal/placement"
)

// planChange implements multiraft.Config.PlanChange.
func (n *Node) planChange(_ directory.GroupID, current directory.Membership) (voters, learners []directory.NodeID) {
	return placement.PlanReplacement(n.GetDirectory(), current, n.endpoint.IsLive)
}

// isEligible implements multiraft.Config.IsEligible. A node that is not in the directory yet may be.
func (n *Node) isEligible(id directory.NodeID) bool {
	described := n.GetDirectory().GetNode(id)
	return described == nil || described.IsActive()
}
