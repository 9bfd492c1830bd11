package policy

import (
	"cmp"
	"maps"
	"slices"

	"github.com/muralto/cutline/internal/model/directory"
)

// MinVoterCount is the lowest number of voters that a rule can give a cell.
const MinVoterCount = 3

// PoolSizes counts the nodes of one region, by pool and then by zone.
type PoolSizes map[directory.PoolID]map[string]int

// AddNodes adds count nodes of zone to pool. count may be negative or 0.
func (s PoolSizes) AddNodes(pool directory.PoolID, zone string, count int) {
	if s[pool] == nil {
		s[pool] = make(map[string]int)
	}
	s[pool][zone] += count
	if s[pool][zone] == 0 {
		delete(s[pool], zone)
	}
}

// CountNodes returns the number of nodes in pool.
func (s PoolSizes) CountNodes(pool directory.PoolID) (nodeCount int) {
	for _, count := range s[pool] {
		nodeCount += count
	}
	return nodeCount
}

// ListPools returns the pools in ascending order.
func (s PoolSizes) ListPools() []directory.PoolID { return slices.Sorted(maps.Keys(s)) }

// SelectPool returns the pool for another node of zone, or 0 if s is empty. It is one with the fewest nodes of zone.
//
// With three zones, each zone of a pool holds all its cells, so the smallest zone limits the pool. A tie then goes to
// the largest pool: sizes of 4+4+4 and 3+3+3 carry more than 4+4+3 and 3+3+4. With more zones it goes to the smallest.
//
// The root calls SelectPool when it applies a join, so another result needs a new feature level.
func (s PoolSizes) SelectPool(zone string) directory.PoolID {
	if len(s) == 0 {
		return 0
	}
	zones := map[string]int{zone: 0}
	for _, counts := range s {
		maps.Copy(zones, counts)
	}
	return slices.MinFunc(s.ListPools(), func(left, right directory.PoolID) int {
		sizeOrder := cmp.Compare(s.CountNodes(left), s.CountNodes(right))
		if len(zones) <= MinVoterCount {
			sizeOrder = -sizeOrder
		}
		return cmp.Or(cmp.Compare(s[left][zone], s[right][zone]), sizeOrder)
	})
}

// SelectJoinPool returns the pool of joining, which cluster does not have yet. A node that replaces another with its
// name takes over the pool with the replicas.
func SelectJoinPool(cluster *directory.Directory, joining *directory.Node) directory.PoolID {
	if replaced := cluster.FindNodeByName(joining.Name); replaced != nil {
		return replaced.Pool
	}
	sizes := make(PoolSizes)
	for index := range cluster.Nodes {
		if node := &cluster.Nodes[index]; node.Region == joining.Region && node.IsActive() {
			sizes.AddNodes(node.Pool, node.Zone, 1)
		}
	}
	return sizes.SelectPool(joining.Zone)
}
