package placement

import (
	"math"
	"slices"
)

// transfer gives the role of the voter of cell at index to target. If that is a voter too, they swap roles.
type transfer struct {
	cell   *modelCell
	index  int
	target *modelNode
}

func (r *round) isCoolingDown(cell *modelCell) bool {
	return r.roundCount < r.histories[cell.ID].cooldownEnd
}

func (r *round) improveBalance(own []*modelCell) {
	if !r.isBalancing {
		if r.imbalancedCount++; r.findTransfer(own, startTolerance, math.MaxInt).cell == nil {
			r.imbalancedCount = 0
		}
		if r.isBalancing = r.imbalancedCount >= imbalanceRoundCount; !r.isBalancing {
			return
		}
	}
	// Cells that are moving or cooling down may be worth another move afterwards.
	isWaiting := slices.ContainsFunc(own, func(cell *modelCell) bool {
		return !cell.isMovable || r.roundCount < r.histories[cell.ID].cooldownEnd-cooldownRoundCount/2
	})
	eligible := slices.DeleteFunc(slices.Clone(own), r.isCoolingDown)
	if !isWaiting && r.findTransfer(own, stopTolerance, math.MaxInt).cell == nil {
		r.isBalancing, r.imbalancedCount = false, 0
		return
	}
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
		history := r.histories[best.cell.ID]
		history.cooldownEnd = r.roundCount + cooldownRoundCount
		r.histories[best.cell.ID] = history
		r.addMove(best.cell, voters, reason)
	}
}

// findTransfer returns the best transfer with a positive gain between nodes that have fewer
// than moveLimit moves. Its cell is nil if there is none.
func (r *round) findTransfer(own []*modelCell, tolerance float64, moveLimit int) (best transfer) {
	bestGain := 0.0
	for _, cell := range own {
		for index, source := range cell.voters {
			if !cell.isSettled || source.outgoingCount >= moveLimit {
				continue
			}
			moved := cell.getUsage(index)
			for _, target := range r.nodes {
				if target == source || target.Region != source.Region || !target.isAvailable() || target.incomingCount >= moveLimit {
					continue
				}
				gain := 0.0
				if index == 0 && !target.IsFull && slices.Contains(cell.voters, target) {
					gain = getGain(source, target, cell.leaderUsage, tolerance)
				} else if target.fitsAmong(cell.voters, index) && target.hasRoom(cell, 2) {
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
