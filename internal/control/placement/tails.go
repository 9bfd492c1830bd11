package placement

import "slices"

// placeTails moves each cell that continues a sequence of ascending keys to the emptiest nodes, while it is still small.
// It uses the current sizes, because the usage of the model ignores a bulk load.
func (r *round) placeTails(cells []*modelCell) {
	var heldBytes map[*modelNode]int64
	for _, tail := range cells {
		if tail.ExpectedBytes == 0 || !tail.isSettled || r.isCoolingDown(tail) {
			continue
		}
		if heldBytes == nil {
			heldBytes = make(map[*modelNode]int64)
			for _, cell := range r.cells {
				cell.addHeldBytes(heldBytes, 1)
			}
		}
		tail.addHeldBytes(heldBytes, -1)
		if voters := r.selectEmptiestVoters(tail, heldBytes); !slices.Equal(voters, tail.voters) {
			r.addMove(tail, voters, ReasonSequence)
		}
		// A later move would delay the next split.
		r.startCooldown(tail)
		tail.addHeldBytes(heldBytes, 1)
	}
}

func (c *modelCell) addHeldBytes(heldBytes map[*modelNode]int64, sign int64) {
	for _, voter := range c.voters {
		heldBytes[voter] += sign * max(c.MemoryBytes, c.ExpectedBytes)
	}
}

// selectEmptiestVoters returns the voters of tail with the least heldBytes. A node that needs a copy counts with half of
// the expected size in addition, so that small differences cause no move.
func (r *round) selectEmptiestVoters(tail *modelCell, heldBytes map[*modelNode]int64) []*modelNode {
	getCost := func(node *modelNode) int64 {
		if slices.Contains(tail.voters, node) {
			return heldBytes[node]
		}
		return heldBytes[node] + tail.ExpectedBytes/2
	}
	sumCosts := func(voters []*modelNode) (cost int64) {
		for _, voter := range voters {
			cost += getCost(voter)
		}
		return cost
	}
	best := tail.voters
	for _, region := range slices.Compact(listRegions(tail.voters)) {
		for _, pool := range r.poolsByRegion[region] {
			if voters := tail.selectTailVoters(best, pool, getCost); voters != nil && sumCosts(voters) < sumCosts(best) {
				best = voters
			}
		}
	}
	return best
}

// selectTailVoters returns current, with the cheapest nodes of pool for the voters in its region. It returns nil if
// pool has too few nodes for c.
func (c *modelCell) selectTailVoters(current []*modelNode, pool *modelPool, getCost func(*modelNode) int64) []*modelNode {
	voters := slices.Clone(current)
	for index, voter := range voters {
		if voter.Region == pool.region {
			voters[index] = nil
		}
	}
	for index := range voters {
		if voters[index] != nil {
			continue
		}
		for _, node := range pool.nodes {
			canReceive := node.isHealthy() && node.FreeMemoryBytes >= c.ExpectedBytes && node.incomingCount < maxRepairCount
			isEligible := (canReceive || slices.Contains(c.voters, node)) && node.canVote(c, voters, index)
			if isEligible && (voters[index] == nil || getCost(node) < getCost(voters[index])) {
				voters[index] = node
			}
		}
		if voters[index] == nil {
			return nil
		}
	}
	return voters
}
