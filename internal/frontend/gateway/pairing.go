package gateway

import (
	"cmp"
	"slices"

	"github.com/muralto/cutline/internal/model/directory"
)

// A node forwards directly only within its own pool. It reaches each other pool, and each other region, through one
// paired node there, which routes and retries the call. Its busy connections therefore do not multiply with its region
// (journal/node-pools.md).
//
// Paired nodes have the same zone and the same rank in that zone. With pools of equal size, two nodes are thus paired
// with each other, and share one connection. In these two pools, node 2 is paired with node 8:
//
//	zone     a  a  b  b  c  c
//	pool 1   1  2  3  4  5  6
//	pool 2   7  8  9 10 11 12

// nodePool holds the nodes of one pool that are not retired, by zone and ID. A region without pools has one.
type nodePool []*directory.Node

// listZoneNodes returns the nodes of p in zone, and the other ones.
func (p nodePool) listZoneNodes(zone string) (inZone, others nodePool) {
	for _, node := range p {
		if node.Zone == zone {
			inZone = append(inZone, node)
		} else {
			others = append(others, node)
		}
	}
	return inZone, others
}

// pairing holds the paired nodes of one node in one directory. It is immutable.
type pairing struct {
	cluster *directory.Directory
	self    *directory.Node
	// poolsByRegion has the pools of each region, by ID.
	poolsByRegion map[string][]nodePool
	// poolIndexes has the index of each node's pool in its region.
	poolIndexes map[directory.NodeID]int
	// candidatesByRegion has, for each pool of poolsByRegion, its nodes in the order in which this node pairs with them.
	candidatesByRegion map[string][][]directory.NodeID
}

func newPairing(cluster *directory.Directory, self directory.NodeID) *pairing {
	p := &pairing{
		cluster: cluster, self: cluster.GetNode(self), poolsByRegion: map[string][]nodePool{},
		poolIndexes: map[directory.NodeID]int{}, candidatesByRegion: map[string][][]directory.NodeID{},
	}
	var nodes nodePool
	for index := range cluster.Nodes {
		if node := &cluster.Nodes[index]; !node.Retired || node.ID == self {
			nodes = append(nodes, node)
		}
	}
	slices.SortFunc(nodes, func(left, right *directory.Node) int {
		return cmp.Or(cmp.Compare(left.Pool, right.Pool), cmp.Compare(left.Zone, right.Zone), cmp.Compare(left.ID, right.ID))
	})
	for _, node := range nodes {
		pools := p.poolsByRegion[node.Region]
		if len(pools) == 0 || pools[len(pools)-1][0].Pool != node.Pool {
			pools = append(pools, nil)
		}
		lastIndex := len(pools) - 1
		pools[lastIndex] = append(pools[lastIndex], node)
		p.poolsByRegion[node.Region] = pools
		p.poolIndexes[node.ID] = lastIndex
	}
	for region, pools := range p.poolsByRegion {
		for _, pool := range pools {
			p.candidatesByRegion[region] = append(p.candidatesByRegion[region], p.orderCandidates(pool))
		}
	}
	return p
}

func (p *pairing) getOwnPoolIndex() int { return p.poolIndexes[p.self.ID] }

// orderCandidates returns the paired node in target, and then its substitutes.
func (p *pairing) orderCandidates(target nodePool) (candidates []directory.NodeID) {
	poolIndex := p.getOwnPoolIndex()
	ownPool := p.poolsByRegion[p.self.Region][poolIndex]
	sources, _ := ownPool.listZoneNodes(p.self.Zone)
	preferred, others := target.listZoneNodes(p.self.Zone)
	if len(preferred) == 0 {
		sources, preferred, others = ownPool, target, nil
	}
	appendRotated := func(nodes nodePool, distance int) {
		for offset := range nodes {
			candidates = append(candidates, nodes[(distance+offset)%len(nodes)].ID)
		}
	}
	// The first term has no effect on zones of equal size. Otherwise it spreads the excess nodes of all pools evenly.
	appendRotated(preferred, poolIndex*len(sources)+slices.Index(sources, p.self))
	// The nodes that share a paired node get different substitutes, first in the other zones.
	appendRotated(others, poolIndex+slices.Index(ownPool, p.self))
	return slices.Concat(candidates[:1], candidates[len(preferred):], candidates[1:len(preferred)])
}

// findPoolIndex returns the index of the pool in region that has a majority of the voters of cell, or -1.
func (p *pairing) findPoolIndex(cell *directory.Cell, region string) int {
	getPoolIndex := func(voter directory.ReplicaID) int {
		index, isFound := p.poolIndexes[voter.GetNode()]
		if !isFound || p.cluster.GetNode(voter.GetNode()).Region != region {
			return -1
		}
		return index
	}
	for _, candidate := range cell.Membership.Voters {
		index := getPoolIndex(candidate)
		if cell.Membership.HasQuorum(func(voter directory.ReplicaID) bool { return getPoolIndex(voter) == index }) {
			return index
		}
	}
	return -1
}

// listPoolCandidates returns the candidates for cell if it lies in another pool of this region, and otherwise nil.
func (p *pairing) listPoolCandidates(cell *directory.Cell) []directory.NodeID {
	index := p.findPoolIndex(cell, p.self.Region)
	if index < 0 || index == p.getOwnPoolIndex() || cell.Membership.HasNode(p.self.ID) {
		return nil
	}
	return p.candidatesByRegion[p.self.Region][index]
}

// findEntryPoolIndex returns the pool of this region whose nodes are paired with the remote pool of remoteIndex.
func (p *pairing) findEntryPoolIndex(remoteIndex int) int {
	return remoteIndex % len(p.poolsByRegion[p.self.Region])
}

// listRegionCandidates returns the candidates for the pool with remoteIndex, which may be -1, in region. They are in that
// pool only if this node is in its entry pool. Otherwise the paired node passes calls on. The result is nil for the
// region of this node.
func (p *pairing) listRegionCandidates(region string, remoteIndex int) []directory.NodeID {
	pools := p.candidatesByRegion[region]
	if region == p.self.Region || len(pools) == 0 {
		return nil
	}
	if remoteIndex < 0 || p.findEntryPoolIndex(remoteIndex) != p.getOwnPoolIndex() {
		remoteIndex = p.getOwnPoolIndex() % len(pools)
	}
	return pools[remoteIndex]
}

// isInOwnPool reports whether node is in the region and the pool of this node.
func (p *pairing) isInOwnPool(node directory.NodeID) bool {
	described := p.cluster.GetNode(node)
	return described != nil && described.Region == p.self.Region && described.Pool == p.self.Pool
}
