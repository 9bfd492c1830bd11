package flow

import (
	"math"
	"time"
)

const (
	// ComparisonInterval is the time between two calls of Demotion.UpdatePenalty.
	ComparisonInterval = 500 * time.Millisecond
	// A slow comparison adds 1 to the score of a node, and any other subtracts scoreDecrement. The node
	// is demoted at demotionScore, or at relapseScore while it still has a penalty.
	demotionScore  = 6
	relapseScore   = 3
	scoreDecrement = 2
	// A demoted node must be normal for its backoff before its penalty falls. The backoff doubles
	// with each demotion that follows the previous penalty within backoffResetTime.
	minDemotionBackoff = 10 * time.Second
	maxDemotionBackoff = 320 * time.Second
	backoffResetTime   = 10 * time.Minute
	// recoveryStepInterval is the time in which the penalty then falls by 1.
	recoveryStepInterval = 2 * time.Second
)

// Penalty is the part of its work that a node gives to its peers, in units of 1/MaxPenalty.
type Penalty uint8

const (
	penaltyBits = 3
	// MaxPenalty is the penalty of a demoted node.
	MaxPenalty Penalty = 1 << penaltyBits
)

// CoversKey reports whether the work with key, such as the ID of a cell, goes to another node. A
// lower penalty covers a subset of the keys, so each moves back only once.
func (p Penalty) CoversKey(key uint64) bool {
	// Fibonacci hashing spreads the keys of one node, which often have a constant stride.
	const multiplier = 0x9e3779b97f4a7c15
	return Penalty(key*multiplier>>(64-penaltyBits)) < p
}

// Demotion decides the Penalty of one node. The zero value has none. It is not safe for concurrent use.
type Demotion struct {
	penalty Penalty
	score   int
	backoff time.Duration
	// nextStepAt is when the penalty falls, and penalizedAt when it was last above 0.
	nextStepAt  time.Duration
	penalizedAt time.Duration
	// isExemptFromLimit is set if channels have failed since the start of the last demotion.
	isExemptFromLimit bool
}

// UpdatePenalty returns the penalty of the node after comparison.
func (d *Demotion) UpdatePenalty(comparison Comparison, now time.Duration) Penalty {
	isSlow := comparison.exceedsMedians(slowFactor)
	if isSlow {
		d.score = min(d.score+1, demotionScore)
	} else {
		d.score = max(d.score-scoreDecrement, 0)
	}
	isDemotionDue := isSlow && (d.score == demotionScore || d.penalty > 0 && d.score >= relapseScore)
	switch {
	case comparison.HasFailedChannels():
		// A channel fails only after seconds without progress, so it needs no score. The node serves no peer, so its
		// demotion costs the region no capacity.
		if d.penalty < MaxPenalty {
			d.demoteNode(now)
		}
		d.isExemptFromLimit = true
		d.postponeRecovery(now)
	case d.penalty == MaxPenalty && !d.isExemptFromLimit && comparison.isDemotionLimitReached(comparison.Own.ID):
		// Several nodes were demoted before they heard of each other.
		d.penalty = 0
	case isDemotionDue && d.penalty < MaxPenalty && !comparison.isDemotionLimitReached(math.MaxUint64):
		d.demoteNode(now)
	case d.penalty == 0:
	case comparison.exceedsMedians(normalFactor):
		d.postponeRecovery(now)
	case now >= d.nextStepAt:
		d.penalty--
		d.nextStepAt = now + recoveryStepInterval
	}
	if d.penalty > 0 {
		d.penalizedAt = now
	}
	return d.penalty
}

func (d *Demotion) demoteNode(now time.Duration) {
	if now-d.penalizedAt > backoffResetTime {
		d.backoff = 0
	}
	d.backoff = min(max(2*d.backoff, minDemotionBackoff), maxDemotionBackoff)
	d.penalty = MaxPenalty
	d.isExemptFromLimit = false
	d.postponeRecovery(now)
}

func (d *Demotion) postponeRecovery(now time.Duration) {
	d.nextStepAt = now + recoveryStepInterval
	if d.penalty == MaxPenalty {
		d.nextStepAt = now + d.backoff
	}
}
