package placement

import (
	"slices"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/policy"
)

// poolKey identifies a pool within a cluster.
type poolKey struct {
	region string
	id     directory.PoolID
}

// modelPool is a node pool. An undivided region has one.
type modelPool struct {
	poolKey
	nodes []*modelNode
	// usage is the sum over nodes.
	usage usage
	// capacity is the number of nodes over which cells can spread evenly. A node that is down counts until it is dead,
	// so that a restart moves no cell to another pool.
	capacity float64
}

// groupNodes sets the pools of m and of its nodes.
func (m *regionModel) groupNodes() {
	poolsByKey := make(map[poolKey]*modelPool)
	m.poolsByRegion = make(map[string][]*modelPool)
	for _, node := range m.nodes {
		key := poolKey{node.Region, node.Pool}
		if poolsByKey[key] == nil {
			poolsByKey[key] = &modelPool{poolKey: key}
			m.pools = append(m.pools, poolsByKey[key])
			m.poolsByRegion[node.Region] = append(m.poolsByRegion[node.Region], poolsByKey[key])
		}
		node.pool = poolsByKey[key]
		node.pool.nodes = append(node.pool.nodes, node)
	}
	for _, pool := range m.pools {
		zoneSizes := make(map[string]int)
		for _, node := range pool.nodes {
			if node.IsActive() && !node.IsDead {
				zoneSizes[node.Zone]++
			}
		}
		pool.capacity = max(1, policy.MinVoterCount*computeCapacity(zoneSizes, policy.MinVoterCount))
	}
}

// getMaxPoolSize returns the number of nodes in the largest pool.
func (m *regionModel) getMaxPoolSize() (nodeCount int) {
	for _, pool := range m.pools {
		nodeCount = max(nodeCount, len(pool.nodes))
	}
	return nodeCount
}

// computeMeanUsages returns, by region, the usage that a node has if all pools are equally full.
func (m *regionModel) computeMeanUsages() map[string]usage {
	means := make(map[string]usage)
	for region, pools := range m.poolsByRegion {
		var total, mean usage
		totalCapacity := 0.0
		for _, pool := range pools {
			total.addScaled(pool.usage, 1)
			totalCapacity += pool.capacity
		}
		mean.addScaled(total, 1/totalCapacity)
		means[region] = mean
	}
	return means
}

// findHomePool returns the pool with the most of voters in region, apart from the one at index and nil elements. It
// returns nil if there is no such voter.
func findHomePool(voters []*modelNode, index int, region string) (home *modelPool) {
	others := slices.Clone(voters)
	others[index] = nil
	for _, voter := range others {
		if voter != nil && voter.Region == region && (home == nil || voter.pool.countVoters(others) > home.countVoters(others)) {
			home = voter.pool
		}
	}
	return home
}

// countVoters returns how many of voters, which may have nil elements, are in p.
func (p *modelPool) countVoters(voters []*modelNode) (voterCount int) {
	for _, voter := range voters {
		if voter != nil && voter.pool == p {
			voterCount++
		}
	}
	return voterCount
}

// cellPart is the voters of a cell in one divided region. They belong in one pool.
type cellPart struct {
	cell *modelCell
	// indexes are those of the voters in cell.voters.
	indexes []int
	// pools are all pools of the region.
	pools []*modelPool
	// usage is the sum over the voters.
	usage usage
	// weights combines the dimensions of a usage into a fill. A dimension counts as much as the part adds to it.
	weights usage
	// size is usage relative to the scale of the region, summed over the dimensions.
	size float64
}

// listParts returns a part of cell for each divided region in which it has voters.
func (m *regionModel) listParts(cell *modelCell) (parts []*cellPart) {
	for index, voter := range cell.voters {
		pools := m.poolsByRegion[voter.Region]
		if len(pools) == 1 {
			continue
		}
		if len(parts) == 0 || parts[len(parts)-1].pools[0] != pools[0] {
			parts = append(parts, &cellPart{cell: cell, pools: pools})
		}
		part := parts[len(parts)-1]
		part.indexes = append(part.indexes, index)
		part.usage.addScaled(cell.getUsage(index), 1)
	}
	for _, part := range parts {
		scale := part.getFirstVoter().scale
		var weights usage
		for dimension := range weights {
			weights[dimension] = dimensionWeights[dimension] * part.usage[dimension] / (scale[dimension] * scale[dimension])
		}
		part.size = weights.multiply(*scale)
		part.weights.addScaled(weights, 1/part.size)
	}
	return parts
}

func (p *cellPart) getFirstVoter() *modelNode { return p.cell.voters[p.indexes[0]] }

// countGatheredVoters returns the highest number of voters of p that share a pool.
func (p *cellPart) countGatheredVoters() (voterCount int) {
	for _, index := range p.indexes {
		voterCount = max(voterCount, p.cell.voters[index].pool.countVoters(p.cell.voters))
	}
	return voterCount
}

// getPoolFill returns the usage of a node of pool once factor times the usage of p is added to the pool. The result
// is 1 for the scale of the region.
func (p *cellPart) getPoolFill(pool *modelPool, factor float64) float64 {
	return (p.weights.multiply(pool.usage) + factor*p.weights.multiply(p.usage)) / pool.capacity
}

// getNodeFill is like getPoolFill, for the mean of the nodes on which p is.
func (p *cellPart) getNodeFill() (fill float64) {
	for _, index := range p.indexes {
		fill += p.weights.multiply(p.cell.voters[index].usage) / float64(len(p.indexes))
	}
	return fill
}
