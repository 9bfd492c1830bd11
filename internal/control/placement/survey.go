package placement

import "slices"

// maxSurveyPairCount bounds the pairs of a cell and a node that one round compares for moves that can wait. The bound
// is on work and not on time, so that decisions stay deterministic. journal/balancer-rounds.md has the durations.
const maxSurveyPairCount = 200_000

// surveyCursor takes the cells of a large region in turns.
type surveyCursor struct {
	nextIndex int
}

// takeCells returns the cells of own that this round surveys, which are all if they fit the bound.
func (c *surveyCursor) takeCells(own []*modelCell, nodeCount int) []*modelCell {
	maxCellCount := max(1, maxSurveyPairCount/max(1, nodeCount))
	if len(own) <= maxCellCount {
		return own
	}
	startIndex := c.nextIndex % len(own)
	c.nextIndex = startIndex + maxCellCount
	return slices.Concat(own[startIndex:], own[:startIndex])[:maxCellCount]
}

// imbalanceTimer counts the rounds for which an imbalance has lasted.
type imbalanceTimer struct {
	roundCount int
	// balancedCellCount counts the cells that were surveyed since the last one that should move.
	balancedCellCount int
}

// addRound records a survey of surveyedCount of totalCount cells. The imbalance ends only once all cells have been
// surveyed without a finding. Otherwise one that is confined to a part of the keys would never last.
func (t *imbalanceTimer) addRound(isImbalanced bool, surveyedCount, totalCount int) {
	t.roundCount++
	if isImbalanced {
		t.balancedCellCount = 0
		return
	}
	t.balancedCellCount += surveyedCount
	if t.balancedCellCount >= totalCount || t.roundCount == 1 {
		t.roundCount = 0
	}
}

func (t *imbalanceTimer) isDue() bool { return t.roundCount >= imbalanceRoundCount }

// balanceState decides when something is balanced.
type balanceState struct {
	imbalance imbalanceTimer
	// remainingRoundCount is positive during the balancing.
	remainingRoundCount int
}

// refineBalance calls addMoves once the imbalance of state has lasted dueRoundCount rounds, and until
// refinementRoundCount rounds after it has ended. Usage drifts, so balancing would never end without that limit.
func (r *round) refineBalance(state *balanceState, dueRoundCount int, cells []*modelCell, addMoves func()) {
	if state.imbalance.roundCount >= dueRoundCount {
		state.remainingRoundCount = refinementRoundCount
	}
	if state.remainingRoundCount == 0 {
		return
	}
	isMoving := slices.ContainsFunc(cells, func(cell *modelCell) bool { return !cell.isMovable })
	previousCount := len(r.plan.Moves)
	addMoves()
	// A round that only waits for moves does not count, or large cells would end less balanced.
	if !isMoving || len(r.plan.Moves) > previousCount {
		state.remainingRoundCount--
	}
}
