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

func (r *round) improveBalance(own, surveyed []*modelCell) {
	isImbalanced := slices.ContainsFunc(surveyed, func(cell *modelCell) bool {
		return r.findTransfer(cell, startTolerance, math.MaxInt).gain > 0
	})
	r.imbalance.addRound(isImbalanced, len(surveyed), len(own))
	if r.imbalance.isDue() {
		r.remainingRoundCount = refinementRoundCount
	}
	// Usage drifts by more than stopTolerance, so balancing would never end without this limit.
	if r.remainingRoundCount == 0 {
		return
	}
	isMoving := slices.ContainsFunc(own, func(cell *modelCell) bool { return !cell.isMovable })
	previousCount := len(r.plan.Moves)
	r.addTransfers(surveyed)
	// A round that only waits for moves does not count, or large cells would end less balanced.
	if !isMoving || len(r.plan.Moves) > previousCount {
		r.remainingRoundCount--
	}
}

// addTransfers plans the transfers that are worth stopTolerance, best first, up to the limit of each node. A transfer
// mostly lowers the gains of the others, so only the cell with the highest earlier gain is searched again.
func (r *round) addTransfers(surveyed []*modelCell) {
	// candidates is ascending by gain.
	var candidates []transfer
	for _, cell := range slices.Backward(surveyed) {
		if found := r.findTransfer(cell, stopTolerance, maxBalanceCount); found.gain > 0 && !r.isCoolingDown(cell) {
			candidates = append(candidates, found)
		}
	}
	slices.SortStableFunc(candidates, compareGains)
	maxSearchCount := maxReevaluationFactor * maxSurveyPairCount / max(1, len(r.nodes))
	for searchCount := 0; searchCount < maxSearchCount && len(candidates) > 0; searchCount++ {
		lastIndex := len(candidates) - 1
		updated := r.findTransfer(candidates[lastIndex].cell, stopTolerance, maxBalanceCount)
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

// findTransfer returns the best transfer of cell between nodes that have fewer than moveLimit moves. Its gain is 0 if
// none has a positive one.
func (r *round) findTransfer(cell *modelCell, tolerance float64, moveLimit int) (best transfer) {
	hasSlowVoter := slices.ContainsFunc(cell.voters, func(voter *modelNode) bool { return voter.IsSlow })
	for index, source := range cell.voters {
		if !cell.isSettled || source.outgoingCount >= moveLimit {
			continue
		}
		isEligible := func(target *modelNode) bool {
			return target.incomingCount < moveLimit && target.Region == source.Region && target.isHealthy()
		}
		if index == 0 {
			leaderRelief := newRelief(source, cell.leaderUsage, tolerance)
			for _, target := range cell.voters[1:] {
				if gain := leaderRelief.getGain(target); gain > best.gain && isEligible(target) {
					best = transfer{cell: cell, target: target, gain: gain}
				}
			}
		}
		// The removal of a healthy voter could transfer the leadership to the slow one.
		if hasSlowVoter && !source.IsSlow {
			continue
		}
		replicaRelief := newRelief(source, cell.getUsage(index), tolerance)
		for _, target := range r.nodes {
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
