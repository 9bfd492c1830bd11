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
	// A node is starved if its CPUShortage exceeds the median of its region by starvedShortage and by starvedFactor.
	// Unlike a queue, a shortage does not spread to the peers, and is not caused by a hot cell that would saturate its
	// next leader too. The node regains no work while it exceeds that median by half of starvedShortage.
	starvedShortage = time.Second / 4
	starvedFactor   = 3
	// The score of a starved node rises by starvedIncrement for each multiple of the least saturated delay. Its replicas
	// fall behind as fast as its queue grows, and their cells wait for that backlog if another voter fails.
	starvedIncrement = 3
	// Headroom has a score of the same kind. The penalty falls by 1 at headroomScore, which takes at least 30 s.
	headroomScore = 60
	// The end of a starvation shows without any load, so such a penalty falls every 4 s.
	starvedHeadroomStep = 8
)

// Saturation decides the Penalty of a node that cannot carry an equal share of the load, although it is not slow
// enough for a Demotion. Such a node gives up only as many eighths of its work as end its queue, because its peers
// are probably busy too. The zero value has no penalty. It is not safe for concurrent use.
type Saturation struct {
	penalty  Penalty
	score    int
	headroom int
	// wasStarved is set if the node was starved at the last rise of penalty.
	wasStarved             bool
	previousExcessShortage time.Duration
}

// UpdatePenalty returns the penalty of the node after comparison.
func (s *Saturation) UpdatePenalty(comparison Comparison) Penalty {
	ownDelay, medianDelay := comparison.Own.LoopDelay, comparison.GetMedianLoopDelay()
	// Many virtual machines wait some milliseconds for a CPU. Without a queue, that is normal up to minSlowLatency.
	minDelay := min(minSaturatedDelay+comparison.SchedulingDelay, minSlowLatency)
	maxDelay := max(saturatedFactor*medianDelay, minDelay)
	excessShortage := comparison.getExcessShortage()
	// If most nodes lose CPU time at once, the first comparison precedes their reports of that.
	isStarved := min(excessShortage, s.previousExcessShortage) > starvedShortage &&
		comparison.Own.CPUShortage > starvedFactor*comparison.getMedianShortage()
	s.previousExcessShortage = excessShortage
	// The queue of a starved node may be that of its WAL.
	_, medianSyncLatency := comparison.GetMedians()
	starvedDelay := max(ownDelay, comparison.Own.SyncLatency-2*medianSyncLatency)
	maxPenalty := maxSaturationPenalty
	switch {
	case medianDelay > 0 && isStarved && starvedDelay > minDelay:
		s.score += int(starvedIncrement * starvedDelay / minDelay)
		maxPenalty = MaxPenalty
	case medianDelay > 0 && ownDelay > maxDelay:
		s.score++
	default:
		s.score = max(s.score-1, 0)
	}
	mayRise := s.penalty > 0 || !comparison.isPenaltyLimitReached(math.MaxUint64)
	for s.score >= saturationScore && mayRise && s.penalty < maxPenalty {
		s.penalty++
		s.wasStarved = isStarved
		s.score -= saturationStepScore
	}
	s.score = min(s.score, saturationScore)
	switch {
	case ownDelay > maxDelay/2 || excessShortage > starvedShortage/2:
		s.headroom = max(s.headroom-s.getHeadroomStep(), 0)
	case s.penalty > 0:
		s.headroom += s.getHeadroomStep()
	}
	if s.headroom >= headroomScore {
		s.penalty--
		s.headroom = 0
	}
	return s.penalty
}

func (s *Saturation) getHeadroomStep() int {
	if s.wasStarved {
		return starvedHeadroomStep
	}
	return 1
}

// getExcessShortage returns by how much Own.CPUShortage exceeds the median. It is 0 once a third of the region has
// penalties and lower IDs, which bounds the starved nodes even if more got their penalties at the same time.
func (c Comparison) getExcessShortage() time.Duration {
	if c.isPenaltyLimitReached(c.Own.ID) {
		return 0
	}
	return c.Own.CPUShortage - c.getMedianShortage()
}

func (c Comparison) getMedianShortage() time.Duration {
	return c.getMedian(func(report NodeReport) time.Duration { return report.CPUShortage })
}
