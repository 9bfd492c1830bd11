package flow

import "time"

const (
	// A node is saturated while its loop delay exceeds minSlowLatency and saturatedFactor times the median of its
	// region. It has headroom again below half of that.
	saturatedFactor = 4
	// A saturated comparison adds 1 to the score of a node, and any other subtracts 1. The penalty rises by 1
	// at saturationScore, which then falls by saturationStepScore. So the first step takes 5 s, and each further one 2 s.
	saturationScore     = 10
	saturationStepScore = 4
	// maxSaturationPenalty relieves a node with half the speed of the others. A slower one is demoted.
	maxSaturationPenalty = MaxPenalty / 2
	// The penalty falls by 1 after each headroomDuration with headroom.
	headroomDuration = 30 * time.Second
)

// Saturation decides the Penalty of a node that cannot carry an equal share of the load, although it is not slow
// enough for a Demotion. Such a node gives up only as many eighths of its work as end its queue, because its peers
// are probably busy too. The zero value has no penalty. It is not safe for concurrent use.
type Saturation struct {
	penalty Penalty
	score   int
	// nextStepAt is when the penalty falls.
	nextStepAt time.Duration
}

// UpdatePenalty returns the penalty of the node after comparison.
func (s *Saturation) UpdatePenalty(comparison Comparison, now time.Duration) Penalty {
	medianDelay := comparison.getMedian(func(report NodeReport) time.Duration { return report.LoopDelay })
	maxDelay := max(saturatedFactor*medianDelay, minSlowLatency)
	if medianDelay > 0 && comparison.Own.LoopDelay > maxDelay {
		s.score = min(s.score+1, saturationScore)
	} else {
		s.score = max(s.score-1, 0)
	}
	// A demotion has its own recovery, which this penalty must not prolong.
	isDemoted := comparison.Own.Penalty > s.penalty
	mayRise := !isDemoted && (s.penalty > 0 || !comparison.isPenaltyLimitReached())
	if s.score == saturationScore && mayRise {
		s.penalty = min(s.penalty+1, maxSaturationPenalty)
		s.score -= saturationStepScore
	}
	switch {
	case comparison.Own.LoopDelay > maxDelay/2:
		s.nextStepAt = now + headroomDuration
	case s.penalty > 0 && now >= s.nextStepAt:
		s.penalty--
		s.nextStepAt = now + headroomDuration
	}
	return s.penalty
}
