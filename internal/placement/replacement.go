package placement

import (
	"github.com/muralto/cutline/internal/directory"
)

// PlanReplacement returns the nodes of a group after each replica on a retired node has moved
// to the node that has taken its name, if that isAvailable. It returns nil if none can move.
func PlanReplacement(cluster *directory.Directory, current directory.Membership, isAvailable func(directory.NodeID) bool) (voters, learners []directory.NodeID) {
	isChanged := false
	replaceNodes := func(replicas []directory.ReplicaID) []directory.NodeID {
		nodes := directory.ListNodes(replicas)
		for index, id := range nodes {
			if node := cluster.GetNode(id); node != nil && node.Retired {
				if successor := cluster.FindNodeByName(node.Name); successor.IsActive() && !current.HasNode(successor.ID) && isAvailable(successor.ID) {
					nodes[index], isChanged = successor.ID, true
				}
			}
		}
		return nodes
	}
	if voters, learners = replaceNodes(current.Voters), replaceNodes(current.Learners); !isChanged {
		return nil, nil
	}
	return voters, learners
}
