package placement

import (
	"cmp"
	"slices"

	"github.com/muralto/cutline/internal/model/directory"
)

// Whole cells move between pools once two pools have differed by poolStartTolerance for poolImbalanceRoundCount rounds,
// and until they differ by less than poolStopTolerance. journal/pool-placement.md has the measurements.
const (
	poolStartTolerance      = 0.4
	poolStopTolerance       = 0.1
	poolImbalanceRoundCount = 60
	// A node outside the pool of a cell counts as if it had borrowPenalty times the mean usage in addition.
	borrowPenalty = 2
	// A replica that has entered a pool stays on its node for residenceRoundCount rounds. The balancing of the pool moves
	// the other replicas instead, so a change of pools copies none twice.
	residenceRoundCount = 300
)

// arrival is the last move of a cell into a pool. Its replicas have IDs above generation.
type arrival struct {
	generation    uint32
	endRoundCount int
}

// hasJustArrived reports whether the voter of cell at index has entered its pool within residenceRoundCount rounds.
func (r *round) hasJustArrived(cell *modelCell, index int) bool {
	last, isRecent := r.arrivals[cell.ID]
	return isRecent && cell.Membership.Voters[index].GetGeneration() > last.generation
}

// gathering is the move of a part that spans pools into one pool.
type gathering struct {
	*cellPart
	target *modelPool
	// voters are those of the cell after the move. An element is nil until its node is selected.
	voters []*modelNode
}

// gatherCells moves the voters of each cell that spans pools into one pool, and reports whether a cell has started or
// waits for that. Cells span pools after pools have changed, and after a repair has borrowed a node.
//
// Only a few cells can move at once. If each took the node that is emptiest at that moment, the cells that leave later
// would undo the balance, and replicas would be copied again. So every round plans all cells:
//
//  1. It removes the usage of all cells that span pools.
//  2. It selects the pool of each cell, and adds the voters that stay.
//  3. It selects the other voters, and starts the moves for which the nodes have capacity.
//
// The model then holds the usage after all moves, started or not.
func (r *round) gatherCells(cells []*modelCell) (isGathering bool) {
	var planned []*gathering
	meanUsages := r.computeMeanUsages()
	for _, cell := range cells {
		if !cell.isSettled || r.isCoolingDown(cell) {
			continue
		}
		parts := r.listParts(cell)
		if index := slices.IndexFunc(parts, func(part *cellPart) bool { return part.countGatheredVoters() < len(part.indexes) }); index >= 0 {
			planned = append(planned, &gathering{cellPart: parts[index]})
			cell.addToVoters(-1)
		}
	}
	// The small cells are last, and fill the gaps.
	compareSizes := func(left, right *gathering) int { return cmp.Compare(right.size, left.size) }
	slices.SortStableFunc(planned, func(left, right *gathering) int {
		return cmp.Or(cmp.Compare(right.countGatheredVoters(), left.countGatheredVoters()), compareSizes(left, right))
	})
	for _, next := range planned {
		next.selectTarget(meanUsages[next.getFirstVoter().Region])
		next.addUsage(1)
	}
	slices.SortStableFunc(planned, compareSizes)
	for _, next := range planned {
		next.addUsage(-1)
		next.cell.addToVoters(1)
		if next.target == nil {
			continue
		}
		voters := next.selectVoters(next.target)
		if voters == nil || slices.ContainsFunc(voters, next.cell.isSlowTarget) {
			continue
		}
		isGathering = true
		if !r.tryPoolMove(next.cell, voters, ReasonGathering) {
			next.cell.setVoters(voters)
		}
	}
	return isGathering
}

// selectTarget sets g.target, unless no pool has room for the cell, and the elements of g.voters that stay. It takes the
// pool that needs the fewest copies, among those that do not have their share of the region's usage yet.
func (g *gathering) selectTarget(meanUsage usage) {
	byFill := slices.SortedStableFunc(slices.Values(g.pools), func(left, right *modelPool) int {
		return cmp.Compare(g.getPoolFill(left, 0.5), g.getPoolFill(right, 0.5))
	})
	share := max(g.weights.multiply(meanUsage), g.getPoolFill(byFill[0], 0.5))
	countKeptVoters := func(pool *modelPool) int {
		keptCount, maxFill := pool.countVoters(g.cell.voters), share
		if 2*keptCount > len(g.indexes) {
			maxFill += poolStopTolerance
		}
		if g.getPoolFill(pool, 0.5) > maxFill {
			return 0
		}
		return keptCount
	}
	slices.SortStableFunc(byFill, func(left, right *modelPool) int { return cmp.Compare(countKeptVoters(right), countKeptVoters(left)) })
	g.voters = g.cell.voters
	if index := slices.IndexFunc(byFill, func(pool *modelPool) bool { return g.selectVoters(pool) != nil }); index >= 0 {
		g.target = byFill[index]
		g.voters = g.listKeptVoters(g.target)
	}
}

// addUsage adds the usage of the cell to the nodes that are selected, and the rest to the target. A sign of -1 removes it.
func (g *gathering) addUsage(sign float64) {
	for index, voter := range g.voters {
		if voter != nil {
			voter.addUsage(g.cell.getUsage(index), sign)
		} else {
			g.target.usage.addScaled(g.cell.getUsage(index), sign)
		}
	}
}

// listKeptVoters returns the voters of the cell, with nil for those of p that are not in pool.
func (p *cellPart) listKeptVoters(pool *modelPool) []*modelNode {
	voters := slices.Clone(p.cell.voters)
	for _, index := range p.indexes {
		if voters[index].pool != pool {
			voters[index] = nil
		}
	}
	return voters
}

// selectVoters returns the voters of the cell once p is in pool, or nil if pool lacks a zone or space for that.
func (p *cellPart) selectVoters(pool *modelPool) []*modelNode {
	cell, voters := p.cell, p.listKeptVoters(pool)
	for index := range voters {
		if voters[index] != nil {
			continue
		}
		candidates := slices.DeleteFunc(slices.Clone(pool.nodes), func(node *modelNode) bool {
			return !node.canVote(cell, voters, index) || !node.hasPeakRoom(cell, 2)
		})
		voters[index] = selectCheapestNode(cell, voters, index, candidates, pool)
		if voters[index] == nil {
			return nil
		}
	}
	return voters
}

// isSlowTarget reports whether node is slow, and has no voter of c yet.
func (c *modelCell) isSlowTarget(node *modelNode) bool {
	return node.IsSlow && !slices.Contains(c.voters, node)
}

// tryPoolMove moves cell to voters, unless a source or a target has maxBalanceCount moves.
func (r *round) tryPoolMove(cell *modelCell, voters []*modelNode, reason string) (hasStarted bool) {
	for index, target := range voters {
		if source := cell.voters[index]; source != target && max(source.outgoingCount, target.incomingCount) >= maxBalanceCount {
			return false
		}
	}
	r.startCooldown(cell)
	if r.arrivals == nil {
		r.arrivals = make(map[directory.GroupID]arrival)
	}
	r.arrivals[cell.ID] = arrival{generation: cell.Membership.Generation, endRoundCount: r.roundCount + residenceRoundCount}
	r.addMove(cell, voters, reason)
	return true
}

// balancePools moves whole cells from the fullest nodes of full pools to the emptiest pools.
func (r *round) balancePools(own, surveyed []*modelCell) {
	var parts []*cellPart
	for _, cell := range surveyed {
		if cell.isSettled {
			parts = append(parts, r.listParts(cell)...)
		}
	}
	isImbalanced := slices.ContainsFunc(parts, func(part *cellPart) bool { return len(part.listEmptierPools(poolStartTolerance)) > 0 })
	r.poolBalance.imbalance.addRound(isImbalanced, len(surveyed), len(own))
	r.refineBalance(&r.poolBalance, poolImbalanceRoundCount, own, func() {
		parts = slices.DeleteFunc(parts, func(part *cellPart) bool {
			return r.isCoolingDown(part.cell) || len(part.listEmptierPools(poolStopTolerance)) == 0
		})
		for len(parts) > 0 {
			fullest := slices.MaxFunc(parts, func(left, right *cellPart) int { return cmp.Compare(left.getNodeFill(), right.getNodeFill()) })
			if isWaiting := r.moveToEmptierPool(fullest); !isWaiting {
				parts = slices.DeleteFunc(parts, func(part *cellPart) bool { return part.cell == fullest.cell })
			} else {
				// No cell of an emptier node goes in its place.
				source := fullest.getFirstVoter().pool
				parts = slices.DeleteFunc(parts, func(part *cellPart) bool { return part.getFirstVoter().pool == source })
			}
		}
	})
}

// listEmptierPools returns the pools that stay emptier than that of p by tolerance if p moves there, the emptiest first.
func (p *cellPart) listEmptierPools(tolerance float64) (pools []*modelPool) {
	if p.countGatheredVoters() < len(p.indexes) {
		return nil
	}
	maxFill := p.getPoolFill(p.getFirstVoter().pool, -0.5) - tolerance
	for _, pool := range p.pools {
		if p.getPoolFill(pool, 0.5) < maxFill {
			pools = append(pools, pool)
		}
	}
	slices.SortStableFunc(pools, func(left, right *modelPool) int {
		return cmp.Compare(p.getPoolFill(left, 0.5), p.getPoolFill(right, 0.5))
	})
	return pools
}

// moveToEmptierPool tries only the emptiest pool that can hold part, even if its nodes are busy with other moves.
// Another pool might have to pass the cell on. It reports whether the move waits for other moves.
func (r *round) moveToEmptierPool(part *cellPart) (isWaiting bool) {
	for _, pool := range part.listEmptierPools(poolStopTolerance) {
		if voters := part.selectVoters(pool); voters != nil && !slices.ContainsFunc(voters, part.cell.isSlowTarget) {
			return !r.tryPoolMove(part.cell, voters, ReasonPoolBalance)
		}
	}
	return false
}
