package flow

import (
	"math"
	"time"
)

const (
	// A node is saturated while its loop delay exceeds minSaturatedDelay and saturatedFactor times the median of its
	// region. It has headroom again below half of that. A write waits for the loops of its leader several times.
	minSaturatedDelay = 10 * time.Millisecond
	saturatedFactor   = 4
	// A saturated comparison adds 1 to the score of a node, and any other subtracts 1. The penalty rises by 1
	// at saturationScore, which then falls by saturationStepScore. The first step takes 5 s, and later ones 2 s.
	saturationScore     = 10
	saturationStepScore = 4
	// maxSaturationPenalty relieves a node with half the speed of the others.
	maxSaturationPenalty = MaxPenalty / 2
	// A node whose scheduling delay exceeds minStarvedDelay lacks CPU time, and not because of a hot cell that would
	// saturate its next leader too. It may be much slower than the others, and the round trips of a congested network
	// hide that from Demotion. Its score therefore rises by starvedIncrement, and its penalty up to MaxPenalty.
	minStarvedDelay  = 3 * time.Millisecond
	starvedIncrement = 2
	// Headroom has a score of the same kind. The penalty falls by 1 at headroomScore, which takes at least 30 s.
	headroomScore = 60
	// The end of a starvation shows without any load, so such a penalty falls every 4 s.
	starvedHeadroomIncrement = 8
)

// Saturation decides the Penalty of a node that cannot carry an equal share of the load, although it is not slow
// enough for a Demotion. Such a node gives up only as many eighths of its work as end its queue, because its peers
// are probably busy too. The zero value has no penalty. It is not safe for concurrent use.
type Saturation struct {
	penalty  Penalty
	score    int
	headroom int
	// wasStarved is Comparison.isStarved at the last rise of penalty.
	wasStarved bool
}

// UpdatePenalty returns the penalty of the node after comparison.
func (s *Saturation) UpdatePenalty(comparison Comparison) Penalty {
	medianDelay := comparison.GetMedianLoopDelay()
	// Many virtual machines wait some milliseconds for a CPU. Without a queue, that is normal up to minSlowLatency.
	minDelay := min(minSaturatedDelay+comparison.SchedulingDelay, minSlowLatency)
	maxDelay := max(saturatedFactor*medianDelay, minDelay)
	increment, maxPenalty := 1, maxSaturationPenalty
	isStarved := comparison.isStarved()
	if isStarved {
		increment, maxPenalty = starvedIncrement, MaxPenalty
	}
	if medianDelay > 0 && comparison.Own.LoopDelay > maxDelay {
		s.score = min(s.score+increment, saturationScore)
	} else {
		s.score = max(s.score-1, 0)
	}
	mayRise := s.penalty > 0 || !comparison.isPenaltyLimitReached(math.MaxUint64)
	if s.score == saturationScore && mayRise && s.penalty < maxPenalty {
		s.penalty++
		s.wasStarved = isStarved
		s.score -= saturationStepScore
	}
	switch {
	case comparison.Own.LoopDelay > maxDelay/2:
		s.headroom = max(s.headroom-1, 0)
	case s.penalty == 0:
	case s.wasStarved && !isStarved:
		s.headroom += starvedHeadroomIncrement
	default:
		s.headroom++
	}
	if s.headroom >= headroomScore {
		s.penalty--
		s.headroom = 0
	}
	return s.penalty
}

// isStarved is true for at most a third of the region, even if more nodes got their penalties at the same time.
func (c Comparison) isStarved() bool {
	return c.SchedulingDelay > minStarvedDelay && !c.isPenaltyLimitReached(c.Own.ID)
}
