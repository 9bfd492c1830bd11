package node

import (
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/root/state"
)

// advertiseLevelsOfStoppedNodes makes the root leader advertise Config.MinPeerFeatureLevel for the nodes that are down
// with a lower one. They can return only with a release that has that level, so they need not delay it. It follows
// each sync with the root, on any goroutine. A node that has returned corrects a delayed update by its own.
func (n *Node) advertiseLevelsOfStoppedNodes(current *directory.Directory) {
	level, rootReplica := n.config.MinPeerFeatureLevel, n.Host.GetGroup(directory.RootGroupID)
	if current.FeatureLevel >= level || rootReplica == nil || rootReplica.GetLeader() != n.endpoint.GetNodeID() {
		return
	}
	for index := range current.Nodes {
		stopped := &current.Nodes[index]
		if stopped.FeatureLevel < level && stopped.ID != n.endpoint.GetNodeID() && n.isDown(stopped.ID) {
			// The next sync repeats an update that has failed.
			n.Root.UpdateFeatureLevel(state.FeatureLevelUpdate{Node: stopped.ID, Level: level}, rootCallTimeout, func(error) {})
		}
	}
}
