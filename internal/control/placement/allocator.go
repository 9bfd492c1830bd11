package placement

import (
	"cmp"
	"slices"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/policy"
)

// setsPerNode is the number of node sets that a node belongs to. Few sets give a
// node few peers and so full frames; several spread the load of a failed node.
const setsPerNode = 4

// balancingPassCount is how often each cell reconsiders its set.
const balancingPassCount = 32

// candidate is a node and the load that an allocator has assigned to it.
type candidate struct {
	id   directory.NodeID
	zone string
	// sets may hold the same nodes more than once if the region is small.
	sets                      []*nodeSet
	replicaCount, leaderCount int
}

// nodeSet is a group of nodes in distinct zones that may host cells together.
type nodeSet struct {
	members   []*candidate
	cellCount int
}

// assignment is the placement of one cell.
type assignment struct {
	leader     *candidate
	set        *nodeSet
	membership *directory.Membership
}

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
func (r regionAllocator) addCell(membership *directory.Membership) {
	getFill := func(pool *allocator) float64 { return float64(len(pool.assignments)+1) / pool.capacity }
	slices.MinFunc(r, func(left, right *allocator) int { return cmp.Compare(getFill(left), getFill(right)) }).addCell(membership)
}

// allocator assigns the cells of one pool to nodes.
type allocator struct {
	candidates  []*candidate
	assignments []*assignment
	// capacity is the result of computeCapacity for the pool.
	capacity float64
}

// newAllocator requires that nodes cover at least replicaCount zones.
func newAllocator(nodes []directory.Node, replicaCount int) *allocator {
	created := new(allocator)
	for _, node := range nodes {
		created.candidates = append(created.candidates, &candidate{id: node.ID, zone: node.Zone})
	}
	for {
		first := slices.MinFunc(created.candidates, compareSetCounts)
		if len(first.sets) >= setsPerNode {
			return created
		}
		created.addSet(first, replicaCount)
	}
}

func compareSetCounts(left, right *candidate) int {
	return cmp.Compare(len(left.sets), len(right.sets))
}

// addSet completes a set around first. It prefers the nodes that are in the fewest
// sets, and then those that share the fewest sets with the members so far.
func (a *allocator) addSet(first *candidate, replicaCount int) {
	set := new(nodeSet)
	eligible := slices.Clone(a.candidates)
	sharedSetCounts := make(map[*candidate]int)
	for member := first; ; {
		for _, other := range member.sets {
			for _, peer := range other.members {
				sharedSetCounts[peer]++
			}
		}
		set.members, member.sets = append(set.members, member), append(member.sets, set)
		if len(set.members) == replicaCount {
			return
		}
		eligible = slices.DeleteFunc(eligible, func(node *candidate) bool { return node.zone == member.zone })
		member = slices.MinFunc(eligible, func(left, right *candidate) int {
			return cmp.Or(compareSetCounts(left, right), cmp.Compare(sharedSetCounts[left], sharedSetCounts[right]))
		})
	}
}

// addCell assigns the next cell, whose membership finishCells will store. Every
// node leads one cell before any node leads another.
func (a *allocator) addCell(membership *directory.Membership) {
	leader := slices.MinFunc(a.candidates, func(left, right *candidate) int {
		return cmp.Or(cmp.Compare(left.leaderCount, right.leaderCount), cmp.Compare(left.replicaCount, right.replicaCount))
	})
	leader.leaderCount++
	added := &assignment{leader: leader, membership: membership}
	added.selectSet()
	a.assignments = append(a.assignments, added)
}

// finishCells evens out the replica counts, which the first choices of sets could
// not foresee, and stores the memberships. The second voter of a leader's cells
// varies, so that its leadership spreads over several nodes when it fails.
func (a *allocator) finishCells() {
	for range balancingPassCount {
		for _, cell := range a.assignments {
			cell.set.addCells(-1)
			// Rotating the sets varies the outcome of ties, which escapes local minima.
			cell.leader.sets = append(cell.leader.sets[1:], cell.leader.sets[0])
			cell.selectSet()
		}
	}
	successorCounts := make(map[[2]*candidate]int)
	for _, cell := range a.assignments {
		followers := slices.DeleteFunc(slices.Clone(cell.set.members), func(member *candidate) bool { return member == cell.leader })
		slices.SortStableFunc(followers, func(left, right *candidate) int {
			return cmp.Compare(successorCounts[[2]*candidate{cell.leader, left}], successorCounts[[2]*candidate{cell.leader, right}])
		})
		successorCounts[[2]*candidate{cell.leader, followers[0]}]++
		voters := []directory.NodeID{cell.leader.id}
		for _, follower := range followers {
			voters = append(voters, follower.id)
		}
		*cell.membership = newMembership(voters, nil)
	}
}

// selectSet adds the cell to the least loaded set of its leader. Among equals it
// takes the least used, or a few disjoint sets would receive all cells.
func (c *assignment) selectSet() {
	c.set = slices.MinFunc(c.leader.sets, func(left, right *nodeSet) int {
		return cmp.Or(cmp.Compare(left.countReplicas(), right.countReplicas()), cmp.Compare(left.cellCount, right.cellCount))
	})
	c.set.addCells(1)
}

func (s *nodeSet) addCells(count int) {
	s.cellCount += count
	for _, member := range s.members {
		member.replicaCount += count
	}
}

// countReplicas returns the number of replicas on the members, from all sets.
func (s *nodeSet) countReplicas() (replicaCount int) {
	for _, member := range s.members {
		replicaCount += member.replicaCount
	}
	return replicaCount
}
