package clock

import (
	"slices"
	"time"
)

const (
	// StepBudgetDivisor sets the budget for steps, which holds maxStep and refills by 1 part in StepBudgetDivisor of
	// the elapsed time. That is 500 ppm, the largest frequency error that NTP corrects.
	StepBudgetDivisor = 2000
	// stepAgreementDuration is how long the wall clocks of most regions must agree on a larger step.
	// It exceeds MaxRemoteReadingAge, so that one set of readings is not sufficient.
	stepAgreementDuration = MaxRemoteReadingAge + 3*time.Second
	// acceptanceWindow is how far wall clocks may be from the time that an operator has named.
	acceptanceWindow = 15 * 60 * second
	// formerTimeRetention is how long a node may return to the time from which it has stepped back.
	formerTimeRetention = 10 * time.Minute
)

type stepState struct {
	// budgetFullAt is the elapsed time from which the budget holds maxStep again.
	budgetFullAt time.Duration
	// While isAgreed is set, the wall clocks of most regions have been agreedLead ahead of cluster
	// time since the elapsed time agreedSince.
	isAgreed    bool
	agreedLead  int64
	agreedSince time.Duration
	// formerOffset is cluster time minus elapsed time before the last step back. It counts until formerUntil.
	formerOffset int64
	formerUntil  time.Duration
}

// AcceptTime lets cluster time follow the wall clocks of the region by a step of any size, while
// they are within acceptanceWindow of acceptedTime. Regional peers adopt the permission.
func (c *Cluster) AcceptTime(acceptedTime int64) { c.acceptedTime.Store(acceptedTime) }

// followRunningPeers returns the highest valid time of readings that most wall clocks have reached, if that is
// clearly ahead of now, and otherwise now. Nodes whose monotonic clocks were suspended thus rejoin one that has kept
// running. No budget applies, because the region may have used that time already.
// The time from which this node has stepped back counts if most wall clocks show it, because resumed ones may be corrected late.
func (c *Cluster) followRunningPeers(now int64, readings []Reading) int64 {
	highestTime := slices.Max(append(listClusterTimes(readings, TrustValid), now))
	wallTime, formerTime := getMedianWallTime(readings), c.steps.formerOffset+c.readAt.Microseconds()
	if c.readAt < c.steps.formerUntil && getDistance(wallTime, formerTime) <= maxStep {
		highestTime = max(highestTime, formerTime)
	}
	if reached := min(highestTime, wallTime); reached-now > MaxWallClockLead {
		return reached
	}
	return now
}

// followWallClocks returns the median wall time of the region if that is ahead of now and the step
// is permitted, and otherwise now.
func (c *Cluster) followWallClocks(now int64, own Reading, readings []Reading, regions RemoteRegions) int64 {
	wallTime := getMedianWallTime(readings)
	lead := wallTime - now
	if lead <= MaxWallClockLead {
		c.steps.isAgreed = false
		return now
	}
	// A node that has stepped before its peers is clamped back, and must not pay for the step twice.
	cost := lead
	if own.Trust == TrustValid {
		cost = max(0, min(lead, wallTime-own.ClusterTime))
	}
	elapsed := c.readAt
	c.resolveStartTie(wallTime)
	if c.adoptAcceptedTime(wallTime, readings) || lead <= maxStep && c.steps.spendBudget(cost, elapsed) {
		return wallTime
	}
	c.requestSurvey()
	isAgreed := regions.confirmsWallTime(wallTime)
	c.steps.recordAgreement(isAgreed, lead, elapsed)
	if isAgreed && elapsed-c.steps.agreedSince >= stepAgreementDuration {
		return wallTime
	}
	return now
}

// adoptAcceptedTime reports whether an operator has accepted wallTime on a node of the region.
func (c *Cluster) adoptAcceptedTime(wallTime int64, readings []Reading) bool {
	for _, reading := range readings {
		if reading.AcceptedTime != 0 && getDistance(reading.AcceptedTime, wallTime) <= acceptanceWindow {
			c.AcceptTime(reading.AcceptedTime)
			return true
		}
	}
	return false
}

// spendBudget takes step from the budget, or returns false if the budget holds less.
func (s *stepState) spendBudget(step int64, elapsed time.Duration) bool {
	fullAt := max(s.budgetFullAt, elapsed) + time.Duration(step*StepBudgetDivisor)*time.Microsecond
	if (fullAt - elapsed).Microseconds() > maxStep*StepBudgetDivisor {
		return false
	}
	s.budgetFullAt = fullAt
	return true
}

// recordAgreement restarts the period of agreement unless the regions still agree on the same lead.
func (s *stepState) recordAgreement(isAgreed bool, lead int64, elapsed time.Duration) {
	if !s.isAgreed || getDistance(lead, s.agreedLead) > maxStep {
		s.agreedLead = lead
		s.agreedSince = elapsed
	}
	s.isAgreed = isAgreed
}
