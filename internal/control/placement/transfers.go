package placement

import (
	"cmp"
	"math"
	"slices"

	"github.com/muralto/cutline/internal/model/directory"
)

// maxReevaluationFactor bounds the searches that update the transfers of a round, as a multiple of its survey's bound.
const maxReevaluationFactor = 2

// transfer gives the role of the voter of cell at index to target. If that is a voter too, they swap roles.
type transfer struct {
	cell   *modelCell
	index  int
	target *modelNode
	gain   float64
}

func compareGains(left, right transfer) int { return cmp.Compare(left.gain, right.gain) }

func (r *round) isCoolingDown(cell *modelCell) bool {
	return r.roundCount < r.cooldownEnds[cell.ID]
}

func (r *round) startCooldown(cell *modelCell) {
	if r.cooldownEnds == nil {
		r.cooldownEnds = make(map[directory.GroupID]int)
	}
	r.cooldownEnds[cell.ID] = r.roundCount + cooldownRoundCount
}

// balanceNodes evens out the nodes of each pool. A cell belongs to the pool of its preferred leader.
func (r *round) balanceNodes(own, surveyed []*modelCell) {
	ownByPool, surveyedByPool := groupByPool(own), groupByPool(surveyed)
	previous := r.nodeBalances
	r.nodeBalances = make(map[poolKey]balanceState)
	for _, pool := range r.pools {
		state, cells := previous[pool.poolKey], surveyedByPool[pool]
		tolerances := r.getStartTolerances(pool)
		isImbalanced := slices.ContainsFunc(cells, func(cell *modelCell) bool {
			return r.findTransfer(cell, tolerances, math.MaxInt).gain > 0
		})
		state.imbalance.addRound(isImbalanced, len(cells), len(ownByPool[pool]))
		r.refineBalance(&state, imbalanceRoundCount, ownByPool[pool], func() { r.addTransfers(cells) })
		r.nodeBalances[pool.poolKey] = state
	}
}

// getStartTolerances returns the differences between the nodes of pool that start its balancing. A node of a divided
// region has few cells, so with equal numbers of them, some of the many nodes differ by 20% in load or bytes by chance.
func (r *round) getStartTolerances(pool *modelPool) usage {
	tolerances := newUniformUsage(startTolerance)
	if len(r.poolsByRegion[pool.region]) > 1 {
		chance := chanceFactor / math.Sqrt(pool.nodes[0].scale[dimensionReplicas])
		tolerances.raiseTo(usage{dimensionLoad: chance, dimensionMemory: chance, dimensionDisk: chance})
	}
	return tolerances
}

func groupByPool(cells []*modelCell) map[*modelPool][]*modelCell {
	groups := make(map[*modelPool][]*modelCell)
	for _, cell := range cells {
		pool := cell.voters[0].pool
		groups[pool] = append(groups[pool], cell)
	}
	return groups
}

// addTransfers plans the transfers that are worth stopTolerance, best first, up to the limit of each node. A transfer
// mostly lowers the gains of the others, so only the cell with the highest earlier gain is searched again.
func (r *round) addTransfers(surveyed []*modelCell) {
	// candidates is ascending by gain.
	var candidates []transfer
	for _, cell := range slices.Backward(surveyed) {
		if found := r.findTransfer(cell, newUniformUsage(stopTolerance), maxBalanceCount); found.gain > 0 && !r.isCoolingDown(cell) {
			candidates = append(candidates, found)
		}
	}
	slices.SortStableFunc(candidates, compareGains)
	maxSearchCount := maxReevaluationFactor * maxSurveyPairCount / r.getMaxPoolSize()
	for searchCount := 0; searchCount < maxSearchCount && len(candidates) > 0; searchCount++ {
		lastIndex := len(candidates) - 1
		updated := r.findTransfer(candidates[lastIndex].cell, newUniformUsage(stopTolerance), maxBalanceCount)
		candidates = candidates[:lastIndex]
		switch {
		case updated.gain <= 0:
		case lastIndex == 0 || updated.gain >= candidates[lastIndex-1].gain:
			r.addTransfer(updated)
		default:
			index, _ := slices.BinarySearchFunc(candidates, updated, compareGains)
			candidates = slices.Insert(candidates, index, updated)
		}
	}
}

func (r *round) addTransfer(added transfer) {
	voters, reason := slices.Clone(added.cell.voters), ReasonReplicas
	if swapped := slices.Index(voters, added.target); swapped >= 0 {
		reason = ReasonLeaders
		voters[swapped] = voters[0]
		voters[0].outgoingCount++
		added.target.incomingCount++
	}
	voters[added.index] = added.target
	r.startCooldown(added.cell)
	r.addMove(added.cell, voters, reason)
}

// findTransfer returns the best transfer of cell between nodes of one pool that have fewer than moveLimit moves. Its
// gain is 0 if none has a positive one.
func (r *round) findTransfer(cell *modelCell, tolerances usage, moveLimit int) (best transfer) {
	hasSlowVoter := slices.ContainsFunc(cell.voters, func(voter *modelNode) bool { return voter.IsSlow })
	for index, source := range cell.voters {
		if !cell.isSettled || source.outgoingCount >= moveLimit {
			continue
		}
		isEligible := func(target *modelNode) bool {
			return target.incomingCount < moveLimit && target.Region == source.Region && target.isHealthy()
		}
		if index == 0 {
			leaderRelief := newRelief(source, cell.leaderUsage, tolerances)
			for _, target := range cell.voters[1:] {
				if gain := leaderRelief.getGain(target); gain > best.gain && isEligible(target) {
					best = transfer{cell: cell, target: target, gain: gain}
				}
			}
		}
		// The removal of a healthy voter could transfer the leadership to the slow one.
		if hasSlowVoter && !source.IsSlow || r.hasJustArrived(cell, index) {
			continue
		}
		replicaRelief := newRelief(source, cell.getUsage(index), tolerances)
		for _, target := range source.pool.nodes {
			gain := replicaRelief.getGain(target)
			if gain <= best.gain || !isEligible(target) {
				continue
			}
			if !target.fitsAmong(cell.voters, index) || !target.hasPeakRoom(cell, 2) || target.LacksClusterTime {
				continue
			}
			for range target.countNewPeers(cell.voters, index) {
				gain /= newPeerPenalty
			}
			if cell.failedTargets.hasFailed(target.ID) {
				gain /= failedTargetPenalty
			}
			if gain > best.gain {
				best = transfer{cell: cell, index: index, target: target, gain: gain}
			}
		}
	}
	return best
}
