package node

import (
	"slices"
	"time"

	"github.com/muralto/cutline/internal/flow"
	"github.com/muralto/cutline/internal/model/directory"
)

// A replica is current if its position is younger than maxCurrentAge. That of an idle cell is up to 1 s old.
const maxCurrentAge = 1500 * time.Millisecond

// After a pause of all nodes, each replica is current again within pauseCheckDelay, because it has missed nothing.
const pauseCheckDelay = 2 * flow.ReturnStepInterval

// startCatchUp makes a node that was restarted or paused decline leaderships and clients, and then take them back as
// flow.Return decides. Meanwhile the node answers correctly, but its loops are saturated, and its reads wait for the
// replay or for a leader.
func (n *Node) startCatchUp() {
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
	n.endpoint.SubscribePause(func() {
		isUpdating := n.endpoint.GetReturnPenalty() > 0
		progress = flow.Return{MayBeCurrent: !isUpdating}
		n.endpoint.SetReturnPenalty(flow.MaxPenalty)
		if !isUpdating {
			n.controlLoop.PostAfter(pauseCheckDelay, updatePenalty)
		}
	})
	if n.isRestarted {
		n.endpoint.SetReturnPenalty(flow.MaxPenalty)
		n.controlLoop.Post(updatePenalty)
	}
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
