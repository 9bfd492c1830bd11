package placement

import (
	"maps"
	"math"
	"slices"

	"github.com/muralto/cutline/internal/model/directory"
)

// transfer gives the role of the voter of cell at index to target. If that is a voter too, they swap roles.
type transfer struct {
	cell   *modelCell
	index  int
	target *modelNode
}

func (r *round) isCoolingDown(cell *modelCell) bool {
	return r.roundCount < r.cooldownEnds[cell.ID]
}

func (r *round) startCooldown(cell *modelCell) {
	if r.cooldownEnds == nil {
		r.cooldownEnds = make(map[directory.GroupID]int)
	}
	maps.DeleteFunc(r.cooldownEnds, func(_ directory.GroupID, end int) bool { return end <= r.roundCount })
	r.cooldownEnds[cell.ID] = r.roundCount + cooldownRoundCount
}

func (r *round) improveBalance(own []*modelCell) {
	r.imbalancedCount++
	if r.findTransfer(own, startTolerance, math.MaxInt).cell == nil {
		r.imbalancedCount = 0
	}
	if r.imbalancedCount >= imbalanceRoundCount {
		r.remainingRoundCount = refinementRoundCount
	}
	// Usage drifts by more than stopTolerance, so balancing would never end without this limit.
	if r.remainingRoundCount == 0 {
		return
	}
	isMoving := slices.ContainsFunc(own, func(cell *modelCell) bool { return !cell.isMovable })
	previousCount := len(r.plan.Moves)
	r.addTransfers(own)
	// A round that only waits for moves does not count, or large cells would end less balanced.
	if !isMoving || len(r.plan.Moves) > previousCount {
		r.remainingRoundCount--
	}
}

// addTransfers plans the transfers that are worth stopTolerance, up to the limit of each node.
func (r *round) addTransfers(own []*modelCell) {
	eligible := slices.DeleteFunc(slices.Clone(own), r.isCoolingDown)
	for {
		best := r.findTransfer(eligible, stopTolerance, maxBalanceCount)
		if best.cell == nil {
			return
		}
		voters, reason := slices.Clone(best.cell.voters), ReasonReplicas
		if swapped := slices.Index(voters, best.target); swapped >= 0 {
			voters[swapped], reason = voters[0], ReasonLeaders
			voters[0].outgoingCount++
			best.target.incomingCount++
		}
		voters[best.index] = best.target
		r.startCooldown(best.cell)
		r.addMove(best.cell, voters, reason)
	}
}

// findTransfer returns the best transfer with a positive gain between nodes that have fewer
// than moveLimit moves. Its cell is nil if there is none.
func (r *round) findTransfer(own []*modelCell, tolerance float64, moveLimit int) (best transfer) {
	bestGain := 0.0
	for _, cell := range own {
		hasSlowVoter := slices.ContainsFunc(cell.voters, func(voter *modelNode) bool { return voter.IsSlow })
		for index, source := range cell.voters {
			if !cell.isSettled || source.outgoingCount >= moveLimit {
				continue
			}
			// The removal of a healthy voter could transfer the leadership to the slow one.
			isReplaceable := !hasSlowVoter || source.IsSlow
			moved := cell.getUsage(index)
			for _, target := range r.nodes {
				isEligible := target != source && target.Region == source.Region && target.isHealthy()
				if !isEligible || target.incomingCount >= moveLimit {
					continue
				}
				gain := 0.0
				if index == 0 && !target.IsFull && slices.Contains(cell.voters, target) {
					gain = getGain(source, target, cell.leaderUsage, tolerance)
				} else if isReplaceable && target.fitsAmong(cell.voters, index) && target.hasPeakRoom(cell, 2) {
					if gain = getGain(source, target, moved, tolerance); gain > bestGain {
						gain /= math.Pow(newPeerPenalty, float64(target.countNewPeers(cell.voters, index)))
					}
				}
				if gain > bestGain {
					best, bestGain = transfer{cell: cell, index: index, target: target}, gain
				}
			}
		}
	}
	return best
}
