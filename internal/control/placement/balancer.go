package placement

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/policy"
)

// Balancing starts once a move has been worth startTolerance for imbalanceRoundCount rounds
// in a row. It then makes the moves that are worth stopTolerance, and ends refinementRoundCount
// rounds after the large imbalance has; see getGain. journal/balancer.md has the measurements.
const (
	startTolerance       = 0.2
	stopTolerance        = 0.04
	imbalanceRoundCount  = 15
	refinementRoundCount = 40
	// In a divided region, the start tolerance is at least chanceFactor over the square root of the replicas of a node.
	chanceFactor = 1.3
	// A cell that has moved for the balance stays for cooldownRoundCount rounds.
	cooldownRoundCount = 30
	// A node is the target of at most maxRepairCount repairs. Another move starts only if the node has fewer moves
	// than that in total. It is the source or the target of at most maxBalanceCount moves that only improve the balance.
	maxRepairCount  = 6
	maxBalanceCount = 2
	// newPeerPenalty divides the gain of a move once for each peer that its target does not have yet.
	newPeerPenalty = 4
	// failedTargetPenalty does so if the last move of the cell to that target has failed.
	failedTargetPenalty = 1000
)

// DefaultReplacementDelay is how long a node must be down until its replicas are replaced. It
// exceeds the reboot of a machine.
const DefaultReplacementDelay = 5 * time.Minute

// NodeState is what a balancer knows of a node.
type NodeState struct {
	// IsLive is set if the node has answered in this round, and IsDead if it has been down for the replacement delay.
	IsLive, IsDead bool
	// FreeMemoryBytes and FreeDiskBytes are negative if the node should give up replicas.
	FreeMemoryBytes, FreeDiskBytes int64
	// TransientBytes is the sum of CellState.TransientBytes over the replicas of the node.
	TransientBytes int64 `json:",omitempty"`
	// IsFull is set while the node refuses writes for lack of space.
	IsFull bool
	// IsSlow is set while the peers of the node have demoted it. Such a node hands over its
	// leaderships and clients by itself, and takes them back once it is healthy.
	IsSlow bool
	// LacksClusterTime is set while a new voter on the node could not lead, and so would never count as caught up.
	LacksClusterTime bool `json:",omitempty"`
	// ClientRate is the number of operations per second that the node gets from clients.
	ClientRate float64
}

// CellState is what a balancer knows of a cell.
type CellState struct {
	ID         directory.GroupID
	Range      keyspace.Range
	Membership directory.Membership
	// Leader is the node that has reported the other fields, or 0 if they are from the directory.
	Leader directory.NodeID
	// IsCaughtUp is set if all voters follow the leader closely, and no replica lacks older history.
	IsCaughtUp bool
	// LaggingVoters are the nodes of the voters that do not.
	LaggingVoters []directory.NodeID
	// ReadRate is the sum over all replicas.
	ReadRate, WriteRate    float64
	MemoryBytes, DiskBytes int64
	// TransientBytes is the memory beyond MemoryBytes, which grows with writes and falls with each flush.
	TransientBytes int64
	// ExpectedBytes is 0, or the MemoryBytes that a new cell at the end of a sequence of ascending keys will reach.
	ExpectedBytes int64
}

// View is the input of one round. It covers Region, and the regions in which its cells have or need replicas.
type View struct {
	Directory *directory.Directory
	Region    string
	// PoolSize replaces DefaultPoolSize in tests, unless it is 0.
	PoolSize int
	// Nodes has an entry for each node of those regions, retired or not.
	Nodes map[directory.NodeID]NodeState
	// Cells are in key order.
	Cells []CellState
}

// Reasons of a Move.
const (
	ReasonDeadNode      = "dead node"
	ReasonDecommission  = "decommission"
	ReasonRule          = "rule"
	ReasonSharedZone    = "shared zone"
	ReasonMirrors       = "mirrors"
	ReasonSpace         = "space"
	ReasonReplicas      = "replica balance"
	ReasonMirrorBalance = "mirror balance"
	ReasonLeaders       = "leader balance"
	ReasonSequence      = "ascending keys"
	ReasonGathering     = "voters in several pools"
	ReasonPoolBalance   = "pool balance"
	// ReasonCancel and ReasonPreemption cancel the move that is running.
	ReasonCancel     = "target is full"
	ReasonPreemption = "cancelled for a repair"
)

// Move asks Leader to put Cell on Voters and Mirrors, if its membership still has Generation.
type Move struct {
	Cell       directory.GroupID  `json:"cell"`
	Generation uint32             `json:"generation"`
	Voters     []directory.NodeID `json:"voters"`
	Mirrors    []directory.NodeID `json:"mirrors,omitempty"`
	// RuleSummary is set if the move follows from a rule. A leader with another one refuses the move, so that an
	// outdated rule removes no replica.
	policy.RuleSummary
	Leader directory.NodeID `json:"-"`
	Reason string           `json:"-"`
}

// Plan is the output of one round.
type Plan struct {
	Moves []Move
	// SplitKeys are where cells must split, because the rules of their keys name different regions.
	SplitKeys [][]byte
	Redirects []Redirect
	// PoolChanges must be recorded together.
	PoolChanges []directory.PoolChange
}

// Balancer decides the moves of one region. Its state only smooths and delays decisions, so
// a new Balancer may replace it at any time. The zero value is ready for use.
type Balancer struct {
	roundCount      int
	survey          surveyCursor
	mirrorImbalance imbalanceTimer
	// nodeBalances concerns the nodes within each pool, and poolBalance the pools.
	nodeBalances map[poolKey]balanceState
	poolBalance  balanceState
	// poolChangeRoundCount is the number of rounds for which the pools should have changed.
	poolChangeRoundCount int
	clients              clientWindow
	history              usageHistory
	// cooldownEnds holds values of roundCount.
	cooldownEnds map[directory.GroupID]int
	arrivals     map[directory.GroupID]arrival
	// failedTargets has no empty element.
	failedTargets map[directory.GroupID]FailedTargets
	// boundaries and maxVoterCount cache ListRuleBoundaries and findMaxVoterCount for the directory with boundaryVersion.
	boundaries      [][]byte
	maxVoterCount   int
	boundaryVersion uint64
}

// round is one call of PlanRepairs, and of the function that it returns.
type round struct {
	*Balancer
	*regionModel
	view *View
	plan Plan
}

// PlanRepairs starts a round, and returns the moves for lost replicas. They are the first to get the limited number of
// moves. The caller requests them, and then calls planRest once, so that they do not wait for the other decisions.
func (b *Balancer) PlanRepairs(view *View) (repairs []Move, planRest func() Plan) {
	b.roundCount++
	maps.DeleteFunc(b.cooldownEnds, func(_ directory.GroupID, end int) bool { return end <= b.roundCount })
	maps.DeleteFunc(b.arrivals, func(_ directory.GroupID, last arrival) bool { return last.endRoundCount <= b.roundCount })
	b.history.addRound(view.Cells)
	if b.boundaryVersion != view.Directory.Version {
		b.boundaries, b.boundaryVersion = policy.ListRuleBoundaries(view.Directory.Rules), view.Directory.Version
		b.maxVoterCount = findMaxVoterCount(view.Directory.Rules, view.Region)
	}
	r := &round{Balancer: b, regionModel: buildModel(view, b.history.estimateCell), view: view}
	b.observeTargets(r.cells)
	recordedGenerations := make(map[directory.GroupID]uint32)
	for index := range view.Directory.Cells {
		recordedGenerations[view.Directory.Cells[index].ID] = view.Directory.Cells[index].Membership.Generation
	}
	var own []*modelCell
	for _, cell := range r.cells {
		if leader := r.nodesByID[cell.Leader]; leader == nil || leader.Region != view.Region {
			continue
		}
		own, cell.isMovable = append(own, cell), !cell.Membership.IsChanging()
		// A directory that shows the last move also has the rules that caused it. This also
		// limits how far the routes of other regions fall behind while the root is unreachable.
		cell.isSettled = cell.isMovable && recordedGenerations[cell.ID] == cell.Membership.Generation
		cell.canFreeSpace = cell.isSettled
	}
	for _, cell := range own {
		r.replaceVoters(cell, ReasonDeadNode, r.isLost)
		r.cancelIfRepairIsDue(cell)
	}
	repairs = r.plan.Moves
	r.plan.Moves = nil
	return repairs, func() Plan { return r.planRest(own) }
}

// planRest returns the decisions other than repairs.
func (r *round) planRest(own []*modelCell) Plan {
	surveyed := r.survey.takeCells(own, r.getMaxPoolSize())
	for _, cell := range surveyed {
		r.cancelIfTargetIsFull(cell)
		r.followRules(cell)
		r.replaceVoters(cell, ReasonDecommission, func(node *modelNode) bool { return node.Decommissioning })
		r.separateVoters(cell)
		r.updateMirrors(cell)
		cell.isSettled = cell.isSettled && cell.IsCaughtUp &&
			!slices.ContainsFunc(cell.voters, func(voter *modelNode) bool { return !voter.isAvailable() })
	}
	r.placeTails(surveyed)
	r.relieveFullNodes(own)
	// Each of these steps would make the copies of the later ones useless.
	if !r.changePools() && !r.gatherCells(surveyed) {
		r.balancePools(own, surveyed)
		r.balanceNodes(own, surveyed)
	}
	r.balanceMirrors(own, surveyed)
	r.planRedirects()
	return r.plan
}

// ListBalancerCandidates returns the nodes of region, of which the first live one is its balancer. Those with a
// replica of the root are last, because reports and readers of cuts already load them. The nodes of a pool are adjacent.
func ListBalancerCandidates(cluster *directory.Directory, region string) []directory.NodeID {
	nodes := cluster.ListRegionNodes(region)
	slices.SortStableFunc(nodes, func(left, right directory.NodeID) int {
		return cmp.Compare(cluster.GetNode(left).Pool, cluster.GetNode(right).Pool)
	})
	var withoutRoot, withRoot []directory.NodeID
	for _, node := range nodes {
		if cluster.Root.HasNode(node) {
			withRoot = append(withRoot, node)
		} else {
			withoutRoot = append(withoutRoot, node)
		}
	}
	return append(withoutRoot, withRoot...)
}

func (r *round) addMove(cell *modelCell, voters []*modelNode, reason string) {
	cell.setVoters(voters)
	r.countMove(cell, directory.ListNodes(cell.Membership.Voters))
	move := Move{Cell: cell.ID, Generation: cell.Membership.Generation, Leader: cell.Leader, Reason: reason}
	for _, voter := range voters {
		move.Voters = append(move.Voters, voter.ID)
	}
	move.Mirrors = r.listKeptMirrors(cell, voters)
	if reason == ReasonRule {
		move.RuleSummary = policy.SummarizeRule(r.view.Directory.Rules, cell.Range.Start)
	}
	r.plan.Moves = append(r.plan.Moves, move)
}

// isLost reports whether the replicas of node will not return. Those of a retired node go to
// its successor without a balancer (PlanReplacement).
func (r *round) isLost(node *modelNode) bool {
	if node.Retired {
		successor := policy.FindSuccessor(r.view.Directory, node.Node)
		return !successor.IsActive() || node.IsDead && !r.view.Nodes[successor.ID].IsLive
	}
	return node.IsDead || node.Decommissioning && !node.IsLive
}

// selectNode returns the best node of region for the element of voters at index, or nil. voters are those that cell
// will have, and may be more than it has.
func (r *round) selectNode(cell *modelCell, voters []*modelNode, index int, region string) *modelNode {
	var candidates []*modelNode
	var isForSpace, isRepair bool
	if index < len(cell.voters) {
		source := cell.voters[index]
		isForSpace = source.isAvailable() && source.Region == region && source.lacksSpace()
		isRepair = r.isLost(source)
	}
	for _, node := range r.nodes {
		if node.Region != region || !node.canVote(cell, voters, index) {
			continue
		}
		if isForSpace && (!node.hasPeakRoom(cell, 1) || !node.canRelieve(cell.voters[index])) {
			continue
		}
		// Without this exception, the cell would lack a replica for as long as the node is slow.
		if !node.IsSlow || isRepair {
			candidates = append(candidates, node)
		}
	}
	selected := selectCheapestNode(cell, voters, index, candidates, findHomePool(voters, index, region))
	if selected == nil {
		return nil
	}
	moveCount := selected.incomingCount
	if isRepair {
		moveCount = selected.repairCount
	}
	if moveCount >= maxRepairCount {
		return nil
	}
	return selected
}

// selectCheapestNode returns the best of candidates for the element of voters at index, or nil if there is none.
// home is the pool in which the node should be, or nil.
func selectCheapestNode(cell *modelCell, voters []*modelNode, index int, candidates []*modelNode, home *modelPool) (selected *modelNode) {
	candidates = cell.failedTargets.selectUntried(candidates)
	if slices.ContainsFunc(candidates, (*modelNode).isHealthy) {
		candidates = slices.DeleteFunc(candidates, func(node *modelNode) bool { return node.IsSlow })
	}
	added := cell.getUsage(index)
	lowestCost := math.Inf(1)
	for _, node := range candidates {
		cost := node.getCost(added)
		if home != nil && node.pool != home {
			mean := modelNode{usage: *node.scale, scale: node.scale}
			cost += borrowPenalty * mean.getCost(added)
		}
		// A known peer is worth about as much as a tenth less usage.
		if cost *= 1 + 0.1*float64(node.countNewPeers(voters, index)); cost < lowestCost {
			selected, lowestCost = node, cost
		}
	}
	return selected
}

// replaceVoters moves the replicas of cell on the nodes that match. A replica stays if no
// zone of its own has a node for it.
func (r *round) replaceVoters(cell *modelCell, reason string, matches func(*modelNode) bool) {
	if !cell.isMovable || !slices.ContainsFunc(cell.voters, matches) {
		return
	}
	voters := slices.Clone(cell.voters)
	for index, voter := range voters {
		if !matches(voter) {
			continue
		}
		if selected := r.selectNode(cell, voters, index, voter.Region); selected != nil {
			voters[index] = selected
		}
	}
	if slices.Equal(voters, cell.voters) {
		return
	}
	// The first voter is the preferred leader.
	if voters[0].IsSlow && voters[0] != cell.voters[0] {
		healthy := slices.IndexFunc(voters, (*modelNode).isHealthy)
		if healthy > 0 && voters[healthy].Region == voters[0].Region {
			voters[0], voters[healthy] = voters[healthy], voters[0]
		}
	}
	r.addMove(cell, voters, reason)
}

// separateVoters moves one voter of cell that shares its zone with another.
func (r *round) separateVoters(cell *modelCell) {
	if colocated := policy.FindColocatedVoter(r.view.Directory, cell.Membership.Voters); colocated != nil {
		r.replaceVoters(cell, ReasonSharedZone, func(node *modelNode) bool { return node.ID == colocated.ID })
	}
}

// cancelIfRepairIsDue cancels a move that delays the replacement of a lost voter. A later round starts it again.
func (r *round) cancelIfRepairIsDue(cell *modelCell) {
	membership := cell.Membership
	if !membership.IsChanging() || membership.IsJoint() || membership.RestoresVoter(r.isMissing) {
		return
	}
	for index, voter := range cell.voters {
		isLostVoter := membership.IsVoter(membership.NextVoters[index]) && r.isLost(voter)
		if isLostVoter && r.selectNode(cell, cell.voters, index, voter.Region) != nil {
			r.addCancellation(cell, ReasonPreemption)
			return
		}
	}
}

func (r *round) addCancellation(cell *modelCell, reason string) {
	r.plan.Moves = append(r.plan.Moves, Move{
		Cell: cell.ID, Generation: cell.Membership.Generation, Voters: directory.ListNodes(cell.Membership.Voters),
		Leader: cell.Leader, Reason: reason,
	})
}

func (r *round) cancelIfTargetIsFull(cell *modelCell) {
	if membership := cell.Membership; membership.IsChanging() && !membership.IsJoint() &&
		slices.ContainsFunc(membership.ListJoining(), func(joining directory.ReplicaID) bool { return r.view.Nodes[joining.GetNode()].IsFull }) &&
		!membership.RestoresVoter(r.isMissing) {
		r.addCancellation(cell, ReasonCancel)
	}
}

// relieveFullNodes moves one replica from each node that is near a budget, the largest that fits elsewhere.
func (r *round) relieveFullNodes(own []*modelCell) {
	for _, node := range r.nodes {
		if node.outgoingCount > 0 || !node.lacksSpace() || node.incomingCount > 0 {
			continue
		}
		var largest *modelCell
		for _, cell := range own {
			index := slices.Index(cell.voters, node)
			if index >= 0 && cell.isMovable && cell.canFreeSpace && !r.isCoolingDown(cell) && (largest == nil || cell.MemoryBytes+cell.DiskBytes > largest.MemoryBytes+largest.DiskBytes) &&
				r.selectNode(cell, cell.voters, index, node.Region) != nil {
				largest = cell
			}
		}
		if largest != nil {
			r.replaceVoters(largest, ReasonSpace, func(voter *modelNode) bool { return voter == node })
		}
	}
}
