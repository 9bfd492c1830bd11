package placement

import (
	"cmp"
	"slices"

	"github.com/muralto/cutline/internal/directory"
)

// placeRoot returns the initial membership of the root: five voters if there are
// five regions and otherwise three, spread over regions and then over zones, and a
// learner in each region without a voter. Regions are taken in the order of their
// names, because the delays between them are unknown at this point.
func placeRoot(nodes []directory.Node) directory.Membership {
	type zone struct{ region, name string }
	regionCounts, zoneCounts := make(map[string]int), make(map[zone]int)
	for _, node := range nodes {
		regionCounts[node.Region] = 0
	}
	voterCount := 3
	if len(regionCounts) >= 5 {
		voterCount = 5
	}
	remaining := slices.Clone(nodes)
	replicas := make([]directory.NodeID, max(voterCount, len(regionCounts)))
	for index := range replicas {
		chosen := slices.MinFunc(remaining, func(left, right directory.Node) int {
			return cmp.Or(
				cmp.Compare(zoneCounts[zone{left.Region, left.Zone}], zoneCounts[zone{right.Region, right.Zone}]),
				cmp.Compare(regionCounts[left.Region], regionCounts[right.Region]),
				cmp.Compare(left.Region, right.Region))
		})
		regionCounts[chosen.Region]++
		zoneCounts[zone{chosen.Region, chosen.Zone}]++
		remaining = slices.DeleteFunc(remaining, func(node directory.Node) bool { return node.ID == chosen.ID })
		replicas[index] = chosen.ID
	}
	return newMembership(replicas[:voterCount], replicas[voterCount:])
}
