package node

import "github.com/muralto/cutline/internal/model/directory"

// A node asks only the root replicas of its directory. A recovered root may have none of those, as when its source
// was a fenced replica, so its first directory must also spread without the root.

// adoptDirectoryOfLeader takes the directory of the local root replica if that leads a later epoch.
func (n *Node) adoptDirectoryOfLeader() {
	group, applied := n.Host.GetGroup(directory.RootGroupID), n.rootService.GetDirectory()
	if group != nil && group.IsLeader() && applied != nil && applied.Root.GetEpoch() > n.GetDirectory().Root.GetEpoch() {
		n.acceptDirectory(applied)
	}
}

// searchRecoveredRoot follows a failed call to the root, and asks the next node in turn. It runs on controlLoop.
func (n *Node) searchRecoveredRoot() {
	n.adoptDirectoryOfLeader()
	nodes := n.GetDirectory().Nodes
	for range nodes {
		n.searchCount++
		if asked := &nodes[(int(n.endpoint.GetNodeID())+n.searchCount)%len(nodes)]; !asked.Retired && n.endpoint.IsLive(asked.ID) {
			n.Recovery.FetchRecoveredDirectory(asked.ID)
			return
		}
	}
}
