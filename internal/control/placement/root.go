package placement

import (
	"cmp"
	"slices"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/policy"
)

// PlaceRoot returns the nodes that should hold the root: five voters if there are five
// regions and otherwise three, spread over regions and then over zones, and a learner in
// each region without a voter. voters[0] is the preferred leader. If its region has no other
// replica, it gets a learner too, so that its clients do not load the leader.
//
// Regions are taken in cluster.RegionOrder, and then by name. Within a region, the nodes of
// cluster.Root come first. Only nodes that are eligible and not retired are used; with
// fewer than three of them, there are fewer voters.
func PlaceRoot(cluster *directory.Directory, isEligible func(*directory.Node) bool) (voters, learners []directory.NodeID) {
	type zone struct{ region, name string }
	regionCounts, zoneCounts := make(map[string]int), make(map[zone]int)
	var remaining []*directory.Node
	for index := range cluster.Nodes {
		if node := &cluster.Nodes[index]; !node.Retired && isEligible(node) {
			remaining, regionCounts[node.Region] = append(remaining, node), 0
		}
	}
	if len(remaining) == 0 {
		return nil, nil
	}
	var current, replicas []directory.NodeID
	for _, replica := range cluster.Root.ListReplicas() {
		current = append(current, replica.GetNode())
	}
	addReplica := func() {
		chosen := slices.MinFunc(remaining, func(left, right *directory.Node) int {
			return cmp.Or(
				cmp.Compare(zoneCounts[zone{left.Region, left.Zone}], zoneCounts[zone{right.Region, right.Zone}]),
				cmp.Compare(regionCounts[left.Region], regionCounts[right.Region]),
				cmp.Compare(findRank(cluster.RegionOrder, left.Region), findRank(cluster.RegionOrder, right.Region)),
				cmp.Compare(left.Region, right.Region),
				cmp.Compare(findRank(current, left.ID), findRank(current, right.ID)))
		})
		regionCounts[chosen.Region]++
		zoneCounts[zone{chosen.Region, chosen.Zone}]++
		remaining = slices.DeleteFunc(remaining, func(node *directory.Node) bool { return node == chosen })
		replicas = append(replicas, chosen.ID)
	}
	voterCount := min(policy.GetRootVoterCount(len(regionCounts)), len(remaining))
	for range max(voterCount, len(regionCounts)) {
		addReplica()
	}
	home := cluster.GetNode(replicas[0]).Region
	remaining = slices.DeleteFunc(remaining, func(node *directory.Node) bool { return node.Region != home })
	if regionCounts[home] == 1 && len(remaining) > 0 {
		addReplica()
	}
	return replicas[:voterCount:voterCount], replicas[voterCount:]
}

// findRank returns the index of element in order, or the length of order.
func findRank[Element comparable](order []Element, element Element) int {
	if index := slices.Index(order, element); index >= 0 {
		return index
	}
	return len(order)
}

// placeRoot returns the initial membership of the root. The delays between regions are
// unknown at this point.
func placeRoot(nodes []directory.Node) directory.Membership {
	return newMembership(PlaceRoot(&directory.Directory{Nodes: nodes}, func(*directory.Node) bool { return true }))
}
