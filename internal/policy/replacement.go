package policy

import (
	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
)

// PlanReplacement returns the nodes of a group after each replica on a retired node has moved
// to its successor, if that isAvailable. It returns nil if none can move.
func PlanReplacement(cluster *directory.Directory, current directory.Membership, isAvailable func(directory.NodeID) bool) (voters, learners []directory.NodeID) {
	isChanged := false
	replaceNodes := func(replicas []directory.ReplicaID) []directory.NodeID {
		nodes := directory.ListNodes(replicas)
		for index, id := range nodes {
			if node := cluster.GetNode(id); node != nil && node.Retired {
				if successor := FindSuccessor(cluster, node); successor.IsActive() && !current.HasNode(successor.ID) && isAvailable(successor.ID) {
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

// FindSuccessor returns the node that has taken the name of retired in its region and zone, or nil. The name of a
// decommissioned node may be reused in any zone.
func FindSuccessor(cluster *directory.Directory, retired *directory.Node) *directory.Node {
	successor := cluster.FindNodeByName(retired.Name)
	if successor == nil || successor.Region != retired.Region || successor.Zone != retired.Zone {
		return nil
	}
	return successor
}

// FindLocalSuccessor returns the successor of retired if that has its address, and otherwise nil.
// Peers then cannot reach retired. It may still run, because a DNS name or an IP address can move to another machine.
func FindLocalSuccessor(cluster *directory.Directory, retired *directory.Node) *directory.Node {
	successor := FindSuccessor(cluster, retired)
	if successor == nil || successor.PeerAddress != retired.PeerAddress {
		return nil
	}
	return successor
}

// ReinstateNode returns the nodes of cluster after the node with id has taken its name back from its
// local successor. Its errors are *cutlinev1.Error values.
func ReinstateNode(cluster *directory.Directory, id directory.NodeID) ([]directory.Node, error) {
	next := cluster.Clone()
	reinstated := next.GetNode(id)
	if reinstated == nil {
		return nil, cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_NOT_FOUND, "the cluster has no node with ID %d", id)
	}
	if !reinstated.Retired {
		return next.Nodes, nil
	}
	successor := FindLocalSuccessor(next, reinstated)
	if successor == nil {
		return nil, cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_CONDITION_FAILED,
			"node %q has no successor at address %s", reinstated.Name, reinstated.PeerAddress)
	}
	reinstated.Retired = false
	reinstated.IsStopUnconfirmed = false
	reinstated.Decommissioning = successor.Decommissioning
	successor.Retired = true
	successor.Decommissioning = false
	return next.Nodes, nil
}

// MayServe reports whether node may still run and answer its peers. A retired one does until its replicas have moved,
// unless its successor has its address. ListUnconfirmedStops names the others that may still answer clients.
func MayServe(cluster *directory.Directory, node *directory.Node) bool {
	return !node.Retired || FindLocalSuccessor(cluster, node) == nil && cluster.HasReplicaOn(node.ID)
}
