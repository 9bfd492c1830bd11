package placement

import (
	"slices"

	"github.com/muralto/cutline/internal/model/directory"
)

// A dimension is something that the balancer spreads evenly.
const (
	dimensionLoad = iota
	dimensionMemory
	dimensionDisk
	dimensionReplicas
	dimensionLeaders
	dimensionCount
)

// usage holds one value for each dimension. Load is in microseconds of CPU per second.
type usage [dimensionCount]float64

var (
	// Disk use varies with each merge, so it counts little. So does the number of leaders, or it
	// would keep the leaders of hot cells together.
	dimensionWeights = usage{4, 2, 0.5, 1, 0.2}
	// Differences are relative to the mean of a region, or to these values if that is lower.
	minScales = usage{5000, 256 << 20, 2 << 30, 4, 4}
)

// The CPU time of operations, in microseconds. Only the ratios matter.
const (
	replicaWriteCost = 3
	leaderWriteCost  = 2
	readCost         = 1
)

// A move for disk space needs a difference of spaceMarginReplicaCount times the largest replica of the source, or of
// spaceMarginShare of all its replicas.
const spaceMarginReplicaCount, spaceMarginShare = 4, 0.1

func newUniformUsage(value float64) (uniform usage) {
	for dimension := range uniform {
		uniform[dimension] = value
	}
	return uniform
}

func (u *usage) addScaled(other usage, factor float64) {
	for dimension := range u {
		u[dimension] += factor * other[dimension]
	}
}

// multiply returns the scalar product of u and other.
func (u *usage) multiply(other usage) (product float64) {
	for dimension := range u {
		product += u[dimension] * other[dimension]
	}
	return product
}

func (u *usage) raiseTo(minimum usage) {
	for dimension := range u {
		u[dimension] = max(u[dimension], minimum[dimension])
	}
}

// modelNode is a node with the usage that it has once all moves have ended.
type modelNode struct {
	*directory.Node
	NodeState
	usage usage
	pool  *modelPool
	// scale is shared by the nodes of a region.
	scale *usage
	// sharedCellCounts has an entry for each peer.
	sharedCellCounts map[directory.NodeID]int
	// incomingCount and outgoingCount count the running moves to and from the node.
	incomingCount, outgoingCount int
	// repairCount counts those of the incoming moves that replace a missing voter.
	repairCount int
	// mirrorCount includes the mirrors that are being copied to the node.
	mirrorCount int
	// peakTransientBytes is the sum over the replicas of the node.
	peakTransientBytes int64
	// maxDiskBytes is the size of the largest replica of the node.
	maxDiskBytes int64
}

type modelCell struct {
	*CellState
	voters []*modelNode
	// Each voter has replicaUsage, and the first one also leaderUsage. Each mirror has mirrorUsage.
	replicaUsage, leaderUsage, mirrorUsage usage
	// transientLoad is the load on all voters beyond the sustained load in their usage.
	transientLoad float64
	// isMovable is set if a move may start, and isSettled if also one that only improves the balance.
	isMovable, isSettled bool
	// canFreeSpace is isSettled without the health of the voters and the rule. A full node must be relieved while a
	// zone, or the region of the rule, is down.
	canFreeSpace bool
	// peakTransientBytes is the recent maximum of TransientBytes.
	peakTransientBytes int64
	failedTargets      FailedTargets
}

// regionModel predicts the usage of nodes from that of cells. A move does not change the
// usage of its cell, so the balancer does not react to its own moves.
type regionModel struct {
	// nodes holds those of the View, by ID.
	nodes     []*modelNode
	nodesByID map[directory.NodeID]*modelNode
	cells     []*modelCell
	// pools are in the order of their first nodes.
	pools         []*modelPool
	poolsByRegion map[string][]*modelPool
}

func buildModel(view *View, estimateCell func(*CellState) cellEstimate) *regionModel {
	model := &regionModel{nodesByID: make(map[directory.NodeID]*modelNode)}
	for index := range view.Directory.Nodes {
		described := &view.Directory.Nodes[index]
		if state, isKnown := view.Nodes[described.ID]; isKnown {
			node := &modelNode{Node: described, NodeState: state, sharedCellCounts: make(map[directory.NodeID]int)}
			model.nodes, model.nodesByID[node.ID] = append(model.nodes, node), node
		}
	}
	model.groupNodes()
	activeCounts := countAvailableNodes(model.nodes)
	for index := range view.Cells {
		cell := &view.Cells[index]
		model.addCell(cell, estimateCell(cell))
	}
	scales := computeScales(model.nodes)
	// A difference in sustained load matters only in proportion to all load.
	for _, cell := range model.cells {
		leader := cell.voters[0]
		leader.scale[dimensionLoad] += cell.transientLoad / float64(max(1, activeCounts[leader.Region]))
	}
	for _, scale := range scales {
		scale.raiseTo(minScales)
	}
	return model
}

// computeScales sets the scale of each of nodes to the usage of its region per available node, and returns them by region.
func computeScales(nodes []*modelNode) map[string]*usage {
	activeCounts := countAvailableNodes(nodes)
	scales := make(map[string]*usage)
	for _, node := range nodes {
		if scales[node.Region] == nil {
			scales[node.Region] = new(usage)
		}
		node.scale = scales[node.Region]
		node.scale.addScaled(node.usage, 1/float64(max(1, activeCounts[node.Region])))
	}
	return scales
}

func countAvailableNodes(nodes []*modelNode) (countsByRegion map[string]int) {
	countsByRegion = make(map[string]int)
	for _, node := range nodes {
		if node.isAvailable() {
			countsByRegion[node.Region]++
		}
	}
	return countsByRegion
}

// addCell ignores a cell that is moving to a region outside the model.
func (m *regionModel) addCell(state *CellState, estimate cellEstimate) {
	cell, membership := &modelCell{CellState: state}, state.Membership
	voters := membership.Voters
	if membership.IsChanging() {
		voters = membership.NextVoters
	}
	for _, voter := range voters {
		cell.voters = append(cell.voters, m.nodesByID[voter.GetNode()])
	}
	if slices.Contains(cell.voters, nil) {
		return
	}
	replicaLoad, leaderLoad := predictLoads(estimate.sustained, len(voters))
	cell.replicaUsage = usage{replicaLoad, float64(estimate.size.memoryBytes), float64(estimate.size.diskBytes), 1, 0}
	cell.peakTransientBytes = estimate.peakTransientBytes
	cell.mirrorUsage = cell.replicaUsage
	cell.mirrorUsage[dimensionLoad] = replicaWriteCost * estimate.sustained.write
	cell.leaderUsage = usage{dimensionLoad: leaderLoad, dimensionLeaders: 1}
	latestReplicaLoad, latestLeaderLoad := predictLoads(estimate.latest, len(voters))
	cell.transientLoad = (latestReplicaLoad-replicaLoad)*float64(len(voters)) + latestLeaderLoad - leaderLoad
	cell.addToVoters(1)
	m.cells = append(m.cells, cell)
	if membership.IsChanging() {
		previous := membership.Voters
		if membership.IsJoint() {
			previous = membership.Outgoing
		}
		m.countMove(cell, directory.ListNodes(previous))
	}
	m.countMirrors(cell)
}

// predictLoads returns the load that rates put on each voter of a cell, and on its leader in addition.
// Each zone reads from its own replica, so the voters share the reads.
func predictLoads(rates cellRates, voterCount int) (replicaLoad, leaderLoad float64) {
	return replicaWriteCost*rates.write + readCost*rates.read/float64(voterCount), leaderWriteCost * rates.write
}

// countMove counts cell, which is moving away from the voters on previous.
func (m *regionModel) countMove(cell *modelCell, previous []directory.NodeID) {
	isRepair := false
	for _, id := range previous {
		if node := m.nodesByID[id]; node != nil && !slices.Contains(cell.voters, node) {
			node.outgoingCount++
			isRepair = isRepair || m.isMissing(id)
		}
	}
	for _, voter := range cell.voters {
		if slices.Contains(previous, voter.ID) {
			continue
		}
		voter.countIncomingCopy(cell)
		if isRepair {
			voter.repairCount++
		}
	}
}

// isMissing reports whether the node with id is down or retired.
func (m *regionModel) isMissing(id directory.NodeID) bool {
	node := m.nodesByID[id]
	return node != nil && (!node.IsLive || node.Retired)
}

// countIncomingCopy reserves the space of a new replica of cell.
func (n *modelNode) countIncomingCopy(cell *modelCell) {
	n.incomingCount++
	n.FreeMemoryBytes -= cell.MemoryBytes
	n.FreeDiskBytes -= cell.DiskBytes
}

// addToVoters adds the usage of c to its voters if sign is 1, and removes it if sign is -1.
func (c *modelCell) addToVoters(sign int) {
	for index, voter := range c.voters {
		voter.addUsage(c.getUsage(index), float64(sign))
		voter.maxDiskBytes = max(voter.maxDiskBytes, c.DiskBytes)
		voter.peakTransientBytes += int64(sign) * c.peakTransientBytes
		for _, peer := range c.voters {
			if voter.sharedCellCounts[peer.ID] += sign; voter.sharedCellCounts[peer.ID] == 0 {
				delete(voter.sharedCellCounts, peer.ID)
			}
		}
	}
}

// setVoters moves the usage of c to voters. No other decision of the round concerns c.
func (c *modelCell) setVoters(voters []*modelNode) {
	c.addToVoters(-1)
	c.voters, c.isMovable, c.isSettled = voters, false, false
	c.addToVoters(1)
}

func (n *modelNode) addUsage(added usage, factor float64) {
	n.usage.addScaled(added, factor)
	n.pool.usage.addScaled(added, factor)
}

// getUsage returns what c adds to the voter at index.
func (c *modelCell) getUsage(index int) usage {
	total := c.replicaUsage
	if index == 0 {
		total.addScaled(c.leaderUsage, 1)
	}
	return total
}

// isAvailable reports whether n counts for the mean of its region. A slow node does, and keeps the
// leaderships that it has handed over in its usage, so no move compensates for the handover.
func (n *modelNode) isAvailable() bool { return n.IsLive && n.IsActive() }

// isHealthy reports whether n may get replicas and leaderships.
func (n *modelNode) isHealthy() bool { return n.isAvailable() && !n.IsSlow }

// hasRoom reports whether n could hold copyCount replicas of cell.
func (n *modelNode) hasRoom(cell *modelCell, copyCount int64) bool {
	return n.FreeMemoryBytes >= copyCount*cell.MemoryBytes && n.FreeDiskBytes >= copyCount*cell.DiskBytes
}

// hasPeakRoom is hasRoom for the time at which cell and all replicas of n have their peak memory. A move that is
// optional needs that, or a move for space would revert it.
func (n *modelNode) hasPeakRoom(cell *modelCell, copyCount int64) bool {
	growthBytes := max(0, n.peakTransientBytes-n.TransientBytes)
	return n.hasRoom(cell, copyCount) && n.FreeMemoryBytes-growthBytes >= copyCount*(cell.MemoryBytes+cell.peakTransientBytes)
}

// lacksSpace reports whether n should give up replicas.
func (n *modelNode) lacksSpace() bool { return n.FreeMemoryBytes < 0 || n.FreeDiskBytes < 0 }

// canRelieve reports whether n has enough more disk space than source, which lacks space. If all disks fill at the
// same rate, a copy only makes its target the next node to lack space.
func (n *modelNode) canRelieve(source *modelNode) bool {
	minDifference := min(spaceMarginReplicaCount*source.maxDiskBytes, int64(spaceMarginShare*source.usage[dimensionDisk]))
	return source.IsFull || source.FreeMemoryBytes < 0 || n.FreeDiskBytes >= source.FreeDiskBytes+minDifference
}

// canVote reports whether n can become the element of voters at index. voters are those that cell will have.
func (n *modelNode) canVote(cell *modelCell, voters []*modelNode, index int) bool {
	return n.isAvailable() && !n.LacksClusterTime && n.hasRoom(cell, 1) && n.fitsAmong(voters, index)
}

// fitsAmong reports whether n can be in one cell with voters, apart from the one at index and nil elements.
func (n *modelNode) fitsAmong(voters []*modelNode, index int) bool {
	for otherIndex, other := range voters {
		isRegionalPeer := other != nil && otherIndex != index && other.Region == n.Region
		if other == n || isRegionalPeer && other.Zone == n.Zone {
			return false
		}
	}
	return true
}

// getCost returns how much adding added to n raises the sum of the squared usages of all nodes.
func (n *modelNode) getCost(added usage) (cost float64) {
	for dimension, scale := range n.scale {
		cost += dimensionWeights[dimension] * added[dimension] * (n.usage[dimension] + added[dimension]/2) / (scale * scale)
	}
	return cost
}

// relief is the part of the gain of a move that is the same for all targets.
type relief struct {
	// idleGain is the gain for a target without usage. Each unit of usage lowers it by the slope of its dimension.
	idleGain float64
	slopes   usage
}

// newRelief describes taking moved from source.
func newRelief(source *modelNode, moved, tolerances usage) (created relief) {
	for dimension, scale := range source.scale {
		slope := dimensionWeights[dimension] * moved[dimension] / (scale * scale)
		created.slopes[dimension] = slope
		created.idleGain += slope * (source.usage[dimension] - moved[dimension] - tolerances[dimension]*scale)
	}
	return created
}

// getGain returns how much the move to target, in the same region, lowers the sum of the squared usages. A move must
// also pay tolerance for its size, so the gain is positive only if the nodes differ by more than moved and tolerance
// times the scale. The reverse move then has a negative gain until the usage has changed by twice that tolerance.
func (r *relief) getGain(target *modelNode) float64 {
	gain := r.idleGain
	for dimension := range r.slopes {
		gain -= r.slopes[dimension] * target.usage[dimension]
	}
	return gain
}

// countNewPeers returns the number of voters, apart from the one at index, that share no cell with n.
func (n *modelNode) countNewPeers(voters []*modelNode, index int) (count int) {
	for otherIndex, other := range voters {
		if other != nil && otherIndex != index && n.sharedCellCounts[other.ID] == 0 {
			count++
		}
	}
	return count
}
