package node

import (
	"slices"
	"time"

	"github.com/muralto/cutline/internal/flow"
	"github.com/muralto/cutline/internal/model/directory"
)

// A replica is current if its position is younger than maxCurrentAge. That of an idle cell is up to 1 s old.
const maxCurrentAge = 1500 * time.Millisecond

// startCatchUp makes a restarted node decline leaderships and clients, and then take them back as flow.Return decides.
// Meanwhile the node answers correctly, but its loops are saturated, and its reads wait for the replay or for a leader.
func (n *Node) startCatchUp() {
	if !n.isRestarted {
		return
	}
	n.endpoint.SetReturnPenalty(flow.MaxPenalty)
	var progress flow.Return
	var updatePenalty func()
	updatePenalty = func() {
		penalty := progress.UpdatePenalty(n.countStaleReplicas(), n.clock.GetElapsed())
		n.endpoint.SetReturnPenalty(penalty)
		if penalty > 0 {
			n.controlLoop.PostAfter(flow.ReturnStepInterval, updatePenalty)
		} else {
			n.config.Logger.Info("this node has caught up, and accepts its share of leaderships and clients")
		}
	}
	n.controlLoop.Post(updatePenalty)
}

// countStaleReplicas counts the voters of cells that have not yet applied what they had missed.
func (n *Node) countStaleReplicas() (staleCount int) {
	now, isValid := n.clock.GetClusterTime()
	for _, group := range n.Host.ListGroups() {
		voters := directory.ListNodes(group.GetMembership().ListVoters())
		if group.GetID() == directory.RootGroupID || !slices.Contains(voters, n.endpoint.GetNodeID()) {
			continue
		}
		if !isValid || !group.IsServing() || now-n.Replicas.GetPosition(group.GetID()) > maxCurrentAge.Microseconds() {
			staleCount++
		}
	}
	return staleCount
}
