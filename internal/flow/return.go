package flow

import "time"

const (
	// ReturnStepInterval is the time between two calls of Return.UpdatePenalty.
	ReturnStepInterval = 250 * time.Millisecond
	// A replica that has just become current may still have 1.5 s of its log to apply, which takes up to settlingStepCount steps.
	settlingStepCount = 5
	// If no further replica becomes current for maxCatchUpStall, the remaining cells probably have no quorum, and no
	// other node serves them better.
	maxCatchUpStall = time.Minute
)

// Return decides the Penalty of a node that was restarted or paused. It is MaxPenalty until all replicas of the node
// have caught up. It then falls by 1 in each step in which they keep up with the additional work. The zero value is a
// node that has just started. It is not safe for concurrent use.
type Return struct {
	// MayBeCurrent ends the penalty at the first step, if that finds no stale replica.
	MayBeCurrent bool

	// currentStepCount counts the steps without a stale replica.
	currentStepCount int
	// minStaleCount is the lowest number of stale replicas so far, which was reached at progressAt. It is valid if hasSample.
	minStaleCount int
	progressAt    time.Duration
	hasSample     bool
}

// UpdatePenalty returns the penalty of a node on which staleCount replicas lag behind their cells.
func (r *Return) UpdatePenalty(staleCount int, now time.Duration) Penalty {
	if r.MayBeCurrent && !r.hasSample && staleCount == 0 {
		return 0
	}
	if !r.hasSample || staleCount < r.minStaleCount {
		r.hasSample = true
		r.minStaleCount = staleCount
		r.progressAt = now
	}
	if staleCount == 0 || now-r.progressAt >= maxCatchUpStall {
		r.currentStepCount++
	}
	return MaxPenalty - Penalty(min(max(r.currentStepCount-settlingStepCount, 0), int(MaxPenalty)))
}
