package placement

import (
	"slices"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/policy"
)

const minRootVoterCount = 3

// PlanRoot returns the nodes that the root should move to from current, or nil if it should stay.
// isLost reports the members that will not return, and the other nodes that are down.
func PlanRoot(cluster *directory.Directory, current directory.Membership, isLost func(directory.NodeID) bool) (voters, learners []directory.NodeID) {
	if successors, _ := policy.PlanReplacement(cluster, current, func(node directory.NodeID) bool { return !isLost(node) }); successors != nil {
		return nil, nil
	}
	updated := *cluster
	updated.Root = current
	voters, learners = PlaceRoot(&updated, func(node *directory.Node) bool { return node.IsActive() && !isLost(node.ID) })
	// An outage must not permanently reduce the number of zones that the root can lose.
	expected, _ := PlaceRoot(&updated, (*directory.Node).IsActive)
	zoneCount := min(countZones(cluster, expected), countZones(cluster, directory.ListNodes(current.Voters)))
	if len(voters) < minRootVoterCount || countZones(cluster, voters) < zoneCount || current.IsPlacedOn(voters, learners) {
		return nil, nil
	}
	return voters, learners
}

func countZones(cluster *directory.Directory, nodes []directory.NodeID) int {
	var zones [][2]string
	for _, id := range nodes {
		if node := cluster.GetNode(id); node != nil && !slices.Contains(zones, [2]string{node.Region, node.Zone}) {
			zones = append(zones, [2]string{node.Region, node.Zone})
		}
	}
	return len(zones)
}
