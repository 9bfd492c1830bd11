package simulation

import (
	"slices"

	"github.com/muralto/cutline/internal/cell/replica"
	"github.com/muralto/cutline/internal/consensus/multiraft"
	"github.com/muralto/cutline/internal/model/directory"
)

// lacksHistory reports whether n runs a replica of group that awaits its older history.
func (n *Node) lacksHistory(group directory.GroupID) bool {
	return n.running != nil && slices.ContainsFunc(n.running.Replicas.ListHistoryGaps(), func(gap replica.CellGap) bool {
		return gap.Cell == group && gap.IsOpen()
	})
}

func (n *Node) lacksAnyHistory() bool {
	return n.running != nil && slices.ContainsFunc(n.running.Replicas.ListHistoryGaps(), replica.CellGap.IsOpen)
}

// checkHistoryCopies requires that proposed, a step that leader proposes, does not reduce the replicas with the whole
// history to fewer than two. It counts a removed replica only if that follows leader, because a repair need not wait.
func (c *Cluster) checkHistoryCopies(leader *Node, group directory.GroupID, proposed directory.Membership) {
	current := leader.GetGroup(group).GetMembership()
	isCancellation := current.IsChanging() && !proposed.IsChanging() && proposed.IsPlacedOn(directory.ListNodes(current.Voters),
		directory.ListNodes(current.CancelChange().Learners))
	if current.IsJoint() || isCancellation || proposed.GetEpoch() != current.GetEpoch() {
		return
	}
	remaining := slices.Concat(proposed.Voters, proposed.Learners)
	var remainingCount, addedCount, removedCount int
	for _, member := range current.ListReplicas() {
		var hosted *multiraft.Group
		index := slices.IndexFunc(c.Nodes, func(holder *Node) bool { return holder.GetID() == member.GetNode() })
		if index >= 0 {
			hosted = c.Nodes[index].GetGroup(group)
		}
		switch {
		case hosted != nil && c.Nodes[index].lacksHistory(group):
		case slices.Contains(remaining, member):
			remainingCount++
			if current.IsChanging() && member.GetGeneration() == current.Generation {
				addedCount++
			}
		case hosted != nil && hosted.GetReplicaID() == member && hosted.IsServing() && hosted.GetLeader() == leader.GetID():
			removedCount++
		}
	}
	if remainingCount < 2 && removedCount > addedCount {
		c.Failf("%s changes group %d from %v to %v, which leaves %d replicas with the whole history",
			leader.Identity.Name, group, current, proposed, remainingCount)
	}
}
