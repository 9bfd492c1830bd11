package placement

import (
	"cmp"
	"slices"

	"github.com/muralto/cutline/internal/directory"
)

// setsPerNode is the number of node sets that a node belongs to. Few sets give a
// node few peers and so full frames; several spread the load of a failed node.
const setsPerNode = 4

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

// allocator assigns consecutive cells of one region and replica count to nodes.
type allocator struct {
	candidates []*candidate
	// successorCounts counts the cells by their first and second voter.
	successorCounts map[[2]*candidate]int
}

// newAllocator requires that nodes cover at least replicaCount zones.
func newAllocator(nodes []directory.Node, replicaCount int) *allocator {
	created := &allocator{successorCounts: make(map[[2]*candidate]int)}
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

// allocateCell returns the voters of the next cell, in the order of preference for
// leadership. Every node leads one cell before any node leads another.
func (a *allocator) allocateCell() []directory.NodeID {
	leader := slices.MinFunc(a.candidates, func(left, right *candidate) int {
		return cmp.Or(cmp.Compare(left.leaderCount, right.leaderCount), cmp.Compare(left.replicaCount, right.replicaCount))
	})
	set := slices.MinFunc(leader.sets, func(left, right *nodeSet) int {
		return cmp.Or(cmp.Compare(left.countReplicas(), right.countReplicas()), cmp.Compare(left.cellCount, right.cellCount))
	})
	followers := slices.DeleteFunc(slices.Clone(set.members), func(member *candidate) bool { return member == leader })
	slices.SortStableFunc(followers, func(left, right *candidate) int {
		return cmp.Compare(a.successorCounts[[2]*candidate{leader, left}], a.successorCounts[[2]*candidate{leader, right}])
	})
	a.successorCounts[[2]*candidate{leader, followers[0]}]++
	leader.leaderCount++
	set.cellCount++
	var voters []directory.NodeID
	for _, voter := range slices.Insert(followers, 0, leader) {
		voter.replicaCount++
		voters = append(voters, voter.id)
	}
	return voters
}

// countReplicas returns the number of replicas on the members, from all sets.
func (s *nodeSet) countReplicas() (replicaCount int) {
	for _, member := range s.members {
		replicaCount += member.replicaCount
	}
	return replicaCount
}
