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
	// The order changes with each generation, so that a node that cannot finish its copy does not block its zone.
	seed := uint64(id) ^ uint64(current.Generation-current.GetEpoch().GetFirstGeneration())<<32
	candidates := cluster.ListRegionNodes(cluster.GetNode(voters[0]).Region)
	getRank := func(node directory.NodeID) uint64 { return rand.NewPCG(seed, uint64(node)).Uint64() }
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
	return voters
}
