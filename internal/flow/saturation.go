package flow

import "time"

const (
	// A node is saturated while its loop delay exceeds minSaturatedDelay and saturatedFactor times the median of its
	// region. It has headroom again below half of that. A write waits for the loops of its leader several times.
	minSaturatedDelay = 10 * time.Millisecond
	saturatedFactor   = 4
	// A saturated comparison adds 1 to the score of a node, and any other subtracts 1. The penalty rises by 1
	// at saturationScore, which then falls by saturationStepScore. The first step takes 5 s, and later ones 2 s.
	saturationScore     = 10
	saturationStepScore = 4
	// maxSaturationPenalty relieves a node with half the speed of the others. A slower one is demoted.
	maxSaturationPenalty = MaxPenalty / 2
	// Headroom has a score of the same kind. The penalty falls by 1 at headroomScore, which takes at least 30 s.
	headroomScore = 60
)

// Saturation decides the Penalty of a node that cannot carry an equal share of the load, although it is not slow
// enough for a Demotion. Such a node gives up only as many eighths of its work as end its queue, because its peers
// are probably busy too. The zero value has no penalty. It is not safe for concurrent use.
type Saturation struct {
	penalty  Penalty
	score    int
	headroom int
}

// UpdatePenalty returns the penalty of the node after comparison.
func (s *Saturation) UpdatePenalty(comparison Comparison) Penalty {
	medianDelay := comparison.GetMedianLoopDelay()
	maxDelay := max(saturatedFactor*medianDelay, minSaturatedDelay)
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
	if comparison.Own.LoopDelay > maxDelay/2 {
		s.headroom = max(s.headroom-1, 0)
	} else if s.penalty > 0 {
		s.headroom++
	}
	if s.headroom == headroomScore {
		s.penalty--
		s.headroom = 0
	}
	return s.penalty
}
