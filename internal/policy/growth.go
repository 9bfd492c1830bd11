package policy

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/muralto/cutline/internal/model/directory"
)

// PlanGrowth returns the voters of the group with id after it has gained one in each further zone of its region,
// up to voterCount. It returns nil if it can gain none. Only a recovery leaves a group with too few voters.
func PlanGrowth(
	cluster *directory.Directory, id directory.GroupID, current directory.Membership, voterCount int,
	isAvailable func(directory.NodeID) bool,
) []directory.NodeID {
	voters := directory.ListNodes(current.Voters)
	var usedZones []string
	for _, voter := range voters {
		if cluster.GetNode(voter) == nil {
			return nil
		}
		usedZones = append(usedZones, cluster.GetNode(voter).Zone)
	}
	// Each group ranks the nodes in its own order, which spreads the copies. The balancer refines that later.
	candidates := cluster.ListRegionNodes(cluster.GetNode(voters[0]).Region)
	getRank := func(node directory.NodeID) uint64 { return rand.NewPCG(uint64(id), uint64(node)).Uint64() }
	slices.SortFunc(candidates, func(left, right directory.NodeID) int {
		return cmp.Compare(getRank(left), getRank(right))
	})
	for _, candidate := range candidates {
		node := cluster.GetNode(candidate)
		isUseful := len(voters) < voterCount && !slices.Contains(usedZones, node.Zone) && !current.HasNode(candidate)
		if isUseful && node.IsActive() && isAvailable(candidate) {
			voters = append(voters, candidate)
			usedZones = append(usedZones, node.Zone)
		}
	}
	if len(voters) == len(current.Voters) {
		return nil
	}
	// A change is cancelled if any of its new replicas stays silent, and a cell with one voter refuses writes. Each
	// repetition therefore adds only one, in turn. It is two generations after the last: one to begin, one to cancel.
	attempt := int(current.Generation-current.GetEpoch().GetFirstGeneration()) / 2
	if added := voters[1:]; len(current.Voters) == 1 && attempt > 0 {
		return []directory.NodeID{voters[0], added[attempt%len(added)]}
	}
	return voters
}
