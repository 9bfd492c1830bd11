package placement

import (
	"cmp"
	"slices"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/policy"
)

// DefaultPoolSize is the number of nodes that a pool should have. journal/pool-placement.md has the measurements.
const DefaultPoolSize = 12

// Pools do not change while maxDownShare of the nodes of their region are down.
const maxDownShare = 0.2

// poolMember is a node whose pool is being planned.
type poolMember struct {
	*directory.Node
	// isCounted is false for a node that is dead or leaving. It changes its pool only if that is dissolved.
	isCounted bool
	// replicaCount is the number of replicas that would have to move if the node changed its pool.
	replicaCount int
	nextPool     directory.PoolID
}

// poolPlanner divides the nodes of one region into pools. It keeps nodes in their pools where it can.
type poolPlanner struct {
	// members is ascending by replicaCount.
	members []*poolMember
	// zoneCount is the number of zones that each pool needs.
	zoneCount int
	// sizes counts the members that are counted, by nextPool.
	sizes policy.PoolSizes
}

// planPools returns the changes after which members, which are all nodes of one region, form pools of about poolSize
// with equal shares of each zone, and at least zoneCount zones. The result is empty if they already do.
func planPools(members []*poolMember, zoneCount, poolSize int) (changes []directory.PoolChange) {
	planner := &poolPlanner{members: slices.Clone(members), zoneCount: zoneCount, sizes: make(policy.PoolSizes)}
	slices.SortStableFunc(planner.members, func(left, right *poolMember) int { return cmp.Compare(left.replicaCount, right.replicaCount) })
	planner.selectPools(poolSize)
	planner.assignMembers()
	for planner.transferMember() {
	}
	for _, member := range members {
		if member.nextPool != member.Pool {
			changes = append(changes, directory.PoolChange{Node: member.ID, From: member.Pool, To: member.nextPool})
		}
	}
	return changes
}

// findMaxVoterCount returns the highest number of voters that rules give a cell in region, and at least 3.
func findMaxVoterCount(rules []directory.Rule, region string) int {
	maxCount := policy.MinVoterCount
	for _, rule := range rules {
		regions := policy.ListVoterRegions(rules, rule.Prefix)
		if !slices.ContainsFunc(regions, func(other string) bool { return other != region }) {
			maxCount = max(maxCount, len(regions))
		}
	}
	return maxCount
}

// selectPoolCount returns the number of pools for nodeCount nodes that have poolCount pools now. That number stays
// while the mean size is within a quarter of poolSize. Few pools tolerate more: with a poolSize of 12, one pool
// splits at 19 nodes, and two merge at 15.
func selectPoolCount(nodeCount, poolCount, poolSize int) int {
	expectedCount := poolCount * poolSize
	if nodeCount > expectedCount+max(poolSize/2, expectedCount/4) || nodeCount < expectedCount-max(2*poolSize/3, expectedCount/4) {
		return max(1, (nodeCount+poolSize/2)/poolSize)
	}
	return poolCount
}

// selectPools gives p.sizes an empty entry for each pool that the region will have. The largest pools remain.
func (p *poolPlanner) selectPools(poolSize int) {
	current, zoneSizes, nodeCount := make(policy.PoolSizes), make(map[string]int), 0
	for _, member := range p.members {
		if member.isCounted {
			current.AddNodes(member.Pool, member.Zone, 1)
			zoneSizes[member.Zone]++
			nodeCount++
		}
	}
	// It takes fewer moves to dissolve a small pool than to refill it.
	kept := slices.DeleteFunc(current.ListPools(), func(pool directory.PoolID) bool { return pool == 0 || current.CountNodes(pool) < poolSize/2 })
	slices.SortStableFunc(kept, func(left, right directory.PoolID) int {
		return cmp.Compare(current.CountNodes(right), current.CountNodes(left))
	})
	poolCount := min(selectPoolCount(nodeCount, max(1, len(kept)), poolSize), int(computeCapacity(zoneSizes, p.zoneCount)))
	if poolCount <= 1 {
		p.sizes[0] = nil
		return
	}
	for _, pool := range kept[:min(len(kept), poolCount)] {
		p.sizes[pool] = nil
	}
	for pool := directory.PoolID(1); len(p.sizes) < poolCount; pool++ {
		p.sizes[pool] = nil
	}
}

// computeCapacity returns how many nodes' worth of cells fit on nodes with zoneSizes, if each cell has voterCount
// replicas in distinct zones. For three voters in three zones, it is the size of the smallest zone.
func computeCapacity(zoneSizes map[string]int, voterCount int) float64 {
	var sizes []int
	nodeCount := 0
	for _, size := range zoneSizes {
		sizes = append(sizes, size)
		nodeCount += size
	}
	if len(sizes) < voterCount {
		return 0
	}
	slices.Sort(sizes)
	// A zone with more than its share of the nodes holds one replica of every cell, and the others hold the rest.
	for _, size := range slices.Backward(sizes) {
		if size*voterCount <= nodeCount {
			break
		}
		nodeCount -= size
		voterCount--
	}
	return float64(nodeCount) / float64(voterCount)
}

// assignMembers leaves each member in its pool if that remains, and spreads the others.
func (p *poolPlanner) assignMembers() {
	var unassigned []*poolMember
	for _, member := range p.members {
		if _, isKept := p.sizes[member.Pool]; isKept {
			p.addMember(member, member.Pool)
		} else {
			unassigned = append(unassigned, member)
		}
	}
	slices.SortFunc(unassigned, func(left, right *poolMember) int {
		return cmp.Or(cmp.Compare(left.Zone, right.Zone), cmp.Compare(left.ID, right.ID))
	})
	type zoneKey struct {
		zone      string
		isCounted bool
	}
	poolsByZone := make(map[zoneKey][]directory.PoolID)
	for _, member := range unassigned {
		p.addMember(member, p.sizes.SelectPool(member.Zone))
		key := zoneKey{member.Zone, member.isCounted}
		poolsByZone[key] = append(poolsByZone[key], member.nextPool)
	}
	// Nodes with adjacent IDs tend to share cells, so they get the same pool, which saves copies.
	for _, pools := range poolsByZone {
		slices.Sort(pools)
	}
	for _, member := range unassigned {
		key := zoneKey{member.Zone, member.isCounted}
		member.nextPool, poolsByZone[key] = poolsByZone[key][0], poolsByZone[key][1:]
	}
}

func (p *poolPlanner) addMember(member *poolMember, pool directory.PoolID) {
	member.nextPool = pool
	if member.isCounted {
		p.sizes.AddNodes(pool, member.Zone, 1)
	}
}

// transferMember moves the member with the fewest replicas whose move makes the pools more equal, and reports whether
// there is one.
func (p *poolPlanner) transferMember() bool {
	pools := p.sizes.ListPools()
	for _, member := range p.members {
		if !member.isCounted {
			continue
		}
		targets := make(policy.PoolSizes)
		for _, pool := range pools {
			if p.shouldTransfer(member, pool) {
				targets[pool] = p.sizes[pool]
			}
		}
		if len(targets) > 0 {
			p.sizes.AddNodes(member.nextPool, member.Zone, -1)
			p.addMember(member, targets.SelectPool(member.Zone))
			return true
		}
	}
	return false
}

// shouldTransfer reports whether member should move to the pool target. Each such move lowers the first of the
// following that it changes, so the moves end: the differences within zones, the number of zones that pools lack, and
// the differences between the sizes of pools. The loss of one node causes no move, unless its pool then lacks a zone.
func (p *poolPlanner) shouldTransfer(member *poolMember, target directory.PoolID) bool {
	sourceSizes, targetSizes := p.sizes[member.nextPool], p.sizes[target]
	if difference := sourceSizes[member.Zone] - targetSizes[member.Zone]; difference != 1 {
		return difference > 1
	}
	if sourceSizes[member.Zone] == 1 && len(sourceSizes) <= p.zoneCount {
		return false
	}
	addsNeededZone := targetSizes[member.Zone] == 0 && len(targetSizes) < p.zoneCount
	return addsNeededZone || p.sizes.CountNodes(member.nextPool)-p.sizes.CountNodes(target) > p.zoneCount
}

// assignInitialPools sets the Pool of each of nodes.
func assignInitialPools(nodes []directory.Node, rules []directory.Rule, poolSize int) {
	membersByRegion := make(map[string][]*poolMember)
	for index := range nodes {
		node := &nodes[index]
		membersByRegion[node.Region] = append(membersByRegion[node.Region], &poolMember{Node: node, isCounted: true})
	}
	for region, members := range membersByRegion {
		planPools(members, findMaxVoterCount(rules, region), poolSize)
		for _, member := range members {
			member.Pool = member.nextPool
		}
	}
}

// changePools adds the changes of pools to the plan once they have been due for imbalanceRoundCount rounds. It reports
// whether pools are about to change. They are not if the root has not recorded the changes in as many rounds again.
func (r *round) changePools() (isChanging bool) {
	changes := r.listPoolChanges()
	if len(changes) == 0 {
		r.poolChangeRoundCount = 0
		return false
	}
	r.poolChangeRoundCount++
	if r.poolChangeRoundCount%imbalanceRoundCount == 0 {
		r.plan.PoolChanges = changes
	}
	return r.poolChangeRoundCount < 2*imbalanceRoundCount
}

// listPoolChanges returns nothing during a large outage, such as that of a zone. The nodes will probably return, and
// the pools would then have to change again.
func (r *round) listPoolChanges() []directory.PoolChange {
	if r.view.Directory.FeatureLevel < directory.FeatureLevelNodePools {
		return nil
	}
	var members []*poolMember
	activeCount, downCount := 0, 0
	for _, node := range r.nodes {
		if node.Region != r.view.Region {
			continue
		}
		// Only the peers of a node report it as dead, and a node without replicas may have none.
		replicaCount := int(node.usage[dimensionReplicas])
		isCounted := node.IsActive() && (node.IsLive || !node.IsDead && replicaCount > 0)
		members = append(members, &poolMember{Node: node.Node, isCounted: isCounted, replicaCount: replicaCount})
		if node.IsActive() {
			activeCount++
			if !node.IsLive {
				downCount++
			}
		}
	}
	if float64(downCount) >= maxDownShare*float64(activeCount) {
		return nil
	}
	return planPools(members, r.maxVoterCount, cmp.Or(r.view.PoolSize, DefaultPoolSize))
}
