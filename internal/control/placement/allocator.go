package placement

import (
	"cmp"
	"slices"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/policy"
)

// regionAllocator assigns consecutive cells of one region and replica count to pools. It interleaves the pools, so
// that a busy range of keys loads all of them.
type regionAllocator []*allocator

// newRegionAllocator requires that each pool of nodes covers at least replicaCount zones.
func newRegionAllocator(nodes []directory.Node, replicaCount int) (created regionAllocator) {
	sizes := make(policy.PoolSizes)
	for _, node := range nodes {
		sizes.AddNodes(node.Pool, node.Zone, 1)
	}
	for _, pool := range sizes.ListPools() {
		members := slices.DeleteFunc(slices.Clone(nodes), func(node directory.Node) bool { return node.Pool != pool })
		added := newAllocator(members, replicaCount)
		added.capacity = computeCapacity(sizes[pool], replicaCount)
		created = append(created, added)
	}
	return created
}

// addCell gives the next cell to the pool that then has the fewest cells for its capacity.
func (r regionAllocator) addCell() directory.Membership {
	getFill := func(pool *allocator) float64 { return float64(pool.cellCount+1) / pool.capacity }
	return slices.MinFunc(r, func(left, right *allocator) int { return cmp.Compare(getFill(left), getFill(right)) }).addCell()
}

// candidate is a node and the cells that an allocator has assigned to it.
type candidate struct {
	id                        directory.NodeID
	zone                      string
	replicaCount, leaderCount int
	// sharedCounts counts the cells that the node shares with each peer, and successorCounts those that it leads with the
	// peer as the second voter.
	sharedCounts, successorCounts map[*candidate]int
}

// allocator assigns the cells of one pool to nodes.
type allocator struct {
	candidates            []*candidate
	voterCount, cellCount int
	// capacity is the result of computeCapacity for the pool.
	capacity float64
}

func newAllocator(nodes []directory.Node, voterCount int) *allocator {
	created := &allocator{voterCount: voterCount}
	for _, node := range nodes {
		created.candidates = append(created.candidates, &candidate{
			id: node.ID, zone: node.Zone, sharedCounts: make(map[*candidate]int), successorCounts: make(map[*candidate]int),
		})
	}
	return created
}

// addCell returns the membership of the next cell. Every node leads one cell before any node leads another, and
// likewise for the replicas within a zone. Adjacent cells tend to have similar sizes and rates, so each node gets its
// share of every kind.
func (a *allocator) addCell() directory.Membership {
	leader := slices.MinFunc(a.candidates, func(left, right *candidate) int {
		return cmp.Or(cmp.Compare(left.leaderCount, right.leaderCount), cmp.Compare(left.replicaCount, right.replicaCount))
	})
	voters := []*candidate{leader}
	for len(voters) < a.voterCount {
		voters = append(voters, a.selectFollower(voters))
	}
	// The leaderships of a failed node spread over several nodes.
	slices.SortStableFunc(voters[1:], func(left, right *candidate) int {
		return cmp.Compare(leader.successorCounts[left], leader.successorCounts[right])
	})
	a.cellCount++
	leader.leaderCount++
	leader.successorCounts[voters[1]]++
	var nodes []directory.NodeID
	for _, voter := range voters {
		voter.replicaCount++
		for _, peer := range voters {
			voter.sharedCounts[peer]++
		}
		nodes = append(nodes, voter.id)
	}
	return newMembership(nodes, nil)
}

// selectFollower returns a node with the fewest replicas in the zones that voters lack. It varies the peers of each
// node, which spreads the load of a failed or slow one.
func (a *allocator) selectFollower(voters []*candidate) *candidate {
	eligible := slices.DeleteFunc(slices.Clone(a.candidates), func(node *candidate) bool {
		return slices.ContainsFunc(voters, func(voter *candidate) bool { return voter.zone == node.zone })
	})
	countSharedCells := func(node *candidate) (cellCount int) {
		for _, voter := range voters {
			cellCount += voter.sharedCounts[node]
		}
		return cellCount
	}
	return slices.MinFunc(eligible, func(left, right *candidate) int {
		return cmp.Or(
			cmp.Compare(left.replicaCount, right.replicaCount),
			cmp.Compare(voters[0].successorCounts[left], voters[0].successorCounts[right]),
			cmp.Compare(countSharedCells(left), countSharedCells(right)))
	})
}
