package flow

import (
	"slices"
	"time"
)

const (
	// A node is slow above a Lateness of minSlowLateness plus latenessNoiseFactor times the noise, which is the median Lateness of
	// its region over about 10 s. Six late ticks in a row exceed minSlowLateness. A node is on time again below half of that limit.
	minSlowLateness     = 0.15
	latenessNoiseFactor = 8
	latenessNoiseWeight = 1.0 / 200
	maxSlowLateness     = 0.75
	// Above minAwaitingLateness, a node would have MaxPenalty in a quiet region.
	minAwaitingLateness = 0.4
	// penaltyStep is what a slow node loses with each further late tick.
	penaltyStep = 2
	// A node must be on time for its backoff before its penalty falls. The backoff doubles with each rise that follows a
	// fall within backoffResetTime.
	minPenaltyBackoff = 10 * time.Second
	maxPenaltyBackoff = 320 * time.Second
	backoffResetTime  = 10 * time.Minute
	// recoveryStepInterval is the time in which the penalty then falls by 1.
	recoveryStepInterval = 2 * time.Second
	// A node that is still slow persistenceDelay after it has lost all its work was not slowed by that work.
	persistenceDelay = 3 * time.Second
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

// PenaltyController turns the Lateness that the peers of one node observe into its Penalty. The zero value has none.
// It is not safe for concurrent use.
type PenaltyController struct {
	penalty          Penalty
	previousLateness Lateness
	noise            Lateness
	backoff          time.Duration
	// nextStepAt is when the penalty falls, raisedAt when it last rose, and penalizedAt when it was last above 0.
	nextStepAt, raisedAt, penalizedAt time.Duration
	// isRising is set from a rise of the penalty until its next fall.
	isRising     bool
	isPersistent bool
	// isExemptFromLimit is set if channels have failed since the penalty last fell.
	isExemptFromLimit bool
}

// UpdatePenalty runs on each tick, and returns the penalty of the node after comparison.
func (p *PenaltyController) UpdatePenalty(comparison Comparison, now time.Duration) Penalty {
	p.noise += latenessNoiseWeight * (comparison.getMedianLateness() - p.noise)
	lateness := comparison.Own.Lateness
	isSlow, isWorse := p.IsSlow(lateness), lateness > p.previousLateness || lateness > maxSlowLateness
	p.previousLateness = lateness
	regionLimit, ownLimit := comparison.getPenaltyLimits()
	switch {
	case comparison.HasFailedChannels():
		// A channel fails only after seconds without progress. The node serves no peer, so its penalty costs the region no capacity.
		p.raisePenalty(MaxPenalty, now)
		p.isExemptFromLimit, p.isPersistent = true, true
	case p.penalty > ownLimit && !p.isExemptFromLimit:
		// Several nodes got their penalties before they heard of each other.
		p.lowerPenalty(ownLimit, now)
	case isSlow && isWorse && p.penalty < regionLimit:
		p.raisePenalty(min(p.penalty+penaltyStep, regionLimit), now)
	case p.penalty == 0:
	case p.IsSlow(2*lateness) || comparison.hasCPUShortage():
		// A node that lacks CPU time may be on time without its work, and would be late again with it.
		p.postponeRecovery(now)
		p.isPersistent = p.isPersistent || isSlow && p.penalty == MaxPenalty && now-p.raisedAt >= persistenceDelay
	case p.backoff == minPenaltyBackoff && slices.ContainsFunc(comparison.Peers, isAwaitingPenalty):
		// A first penalty may stem from a burst of stalls. If this node is late again, it keeps its next one.
		p.lowerPenalty(p.penalty-1, now)
	case now >= p.nextStepAt:
		p.lowerPenalty(p.penalty-1, now)
	}
	if p.penalty > 0 {
		p.penalizedAt = now
	}
	return p.penalty
}

// isAwaitingPenalty reports whether only the limit of the region keeps the work on the node of report.
func isAwaitingPenalty(report NodeReport) bool {
	return report.Lateness > minAwaitingLateness && report.Penalty < MaxPenalty
}

// IsSlow reports whether lateness exceeds the noise of the region enough to move work.
func (p *PenaltyController) IsSlow(lateness Lateness) bool {
	return lateness > min(minSlowLateness+latenessNoiseFactor*p.noise, maxSlowLateness)
}

// IsPersistent reports whether the node has MaxPenalty, and has stayed slow without its work.
func (p *PenaltyController) IsPersistent() bool { return p.isPersistent }

func (p *PenaltyController) raisePenalty(penalty Penalty, now time.Duration) {
	if now-p.penalizedAt > backoffResetTime {
		p.backoff = 0
	}
	if !p.isRising {
		p.backoff = min(max(2*p.backoff, minPenaltyBackoff), maxPenaltyBackoff)
	}
	p.penalty, p.raisedAt, p.isRising = penalty, now, true
	p.postponeRecovery(now)
}

func (p *PenaltyController) lowerPenalty(penalty Penalty, now time.Duration) {
	p.penalty = penalty
	p.isRising, p.isPersistent, p.isExemptFromLimit = false, false, false
	p.postponeRecovery(now)
}

func (p *PenaltyController) postponeRecovery(now time.Duration) {
	p.nextStepAt = now + recoveryStepInterval
	if p.isRising {
		p.nextStepAt = now + p.backoff
	}
}

// getPenaltyLimits keeps the penalties of a region within the work of a third of its nodes. A region has the capacity
// to lose one zone of three, and may have no more. The penalty of this node may rise to regionLimit, which is what all
// peers leave. It must fall to ownLimit, which is what the peers with lower IDs leave.
func (c Comparison) getPenaltyLimits() (regionLimit, ownLimit Penalty) {
	regionRest := max(1, (len(c.Peers)+1)/3) * int(MaxPenalty)
	ownRest := regionRest
	for _, report := range c.Peers {
		regionRest -= int(report.Penalty)
		if report.ID < c.Own.ID {
			ownRest -= int(report.Penalty)
		}
	}
	return Penalty(min(max(regionRest, 0), int(MaxPenalty))), Penalty(min(max(ownRest, 0), int(MaxPenalty)))
}

// getMedianLateness returns the lower median of the peers.
func (c Comparison) getMedianLateness() Lateness {
	if len(c.Peers) == 0 {
		return 0
	}
	values := make([]Lateness, len(c.Peers))
	for index, report := range c.Peers {
		values[index] = report.Lateness
	}
	return findLowerMedian(values)
}
