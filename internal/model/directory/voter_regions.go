package directory

import "slices"

// A rule gives a cell MinVoterCount or MaxVoterCount voters. Only a recovery leaves a group with fewer.
const (
	MinVoterCount = 3
	MaxVoterCount = 5
)

// SpansRegions reports whether r puts the voters of a cell in several regions.
func (r Rule) SpansRegions() bool { return len(r.VoterRegions) > 0 }

// SetsRegion reports whether r, which is not resolved, decides the regions of the voters itself.
func (r Rule) SetsRegion() bool { return r.Region != "" || r.SpansRegions() }

// ListVoterRegions returns the region of each voter under the resolved rule r, in the order of Membership.Voters.
// If ReplicaCount exceeds the length of VoterRegions, the first regions get a second voter. The voters of one region
// are adjacent, so the leadership stays in the first region when only the node of the leader fails.
func (r Rule) ListVoterRegions() []string {
	named := r.VoterRegions
	if !r.SpansRegions() {
		named = []string{r.Region}
	}
	regions := make([]string, max(len(named), r.ReplicaCount))
	for index := range regions {
		regions[index] = named[index%len(named)]
	}
	slices.SortFunc(regions, func(left, right string) int {
		return slices.Index(named, left) - slices.Index(named, right)
	})
	return regions
}

// ListRegions returns the region of each of replicas whose node d knows.
func (d *Directory) ListRegions(replicas []ReplicaID) []string {
	regions := make([]string, 0, len(replicas))
	for _, replica := range replicas {
		if node := d.GetNode(replica.GetNode()); node != nil {
			regions = append(regions, node.Region)
		}
	}
	return regions
}

// SpansRegions reports whether replicas are in more than one region.
func (d *Directory) SpansRegions(replicas []ReplicaID) bool {
	var first *Node
	for _, replica := range replicas {
		node := d.GetNode(replica.GetNode())
		if first == nil {
			first = node
		} else if node != nil && node.Region != first.Region {
			return true
		}
	}
	return false
}
