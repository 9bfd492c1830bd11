package gateway

import (
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/network/peer"
	"github.com/muralto/cutline/internal/platform/clock"
)

// TimeBounds holds the lowest and the highest cluster time that any node can have, according to the
// measurements of this node. Both are 0 while the clock of this node is not valid.
type TimeBounds struct {
	Earliest int64
	Latest   int64
	// UnprovenLead is the time after which some clock has certainly reached Latest.
	UnprovenLead time.Duration
	// UnprovenLag is the time by which all clocks may already have passed Earliest.
	UnprovenLag time.Duration
	// IsPartial is set until each node has been measured, or has failed to answer, and while a new, large offset
	// may still be corrected.
	IsPartial bool
}

// GetWidth returns the offset between the two extreme clocks.
func (b TimeBounds) GetWidth() time.Duration {
	return time.Duration(b.Latest-b.Earliest) * time.Microsecond
}

// GetTimeBounds returns the current bounds. From its first call on, this node measures the clocks
// of all nodes, and not only of those that it depends on.
func (g *Gateway) GetTimeBounds() TimeBounds {
	g.config.Endpoint.MeasureAllClocks()
	now := g.GetClusterTime()
	if now == 0 {
		return TimeBounds{}
	}
	spread, isComplete := g.config.Endpoint.GetFullClockSpread()
	possible := g.config.Endpoint.GetPossibleClockSpread()
	return TimeBounds{
		Earliest: now - possible.Lag.Microseconds(), Latest: now + possible.Lead.Microseconds(),
		UnprovenLead: max(possible.Lead-spread.Lead, 0), UnprovenLag: max(possible.Lag-spread.Lag, 0), IsPartial: !isComplete,
	}
}

// CanSurveyTimeBounds reports whether all nodes are upgraded to answer SurveyTimeBounds.
func (g *Gateway) CanSurveyTimeBounds() bool { return g.config.Endpoint.CanSurveyClocks() }

// SurveyTimeBounds asks all nodes, and passes the bounds of peer.ClockSurvey to done, which must not block.
func (g *Gateway) SurveyTimeBounds(done func(TimeBounds)) {
	g.config.Endpoint.MeasureAllClocks()
	g.config.Endpoint.SurveyClocks(func(survey peer.ClockSurvey) {
		now := g.GetClusterTime()
		if now == 0 || survey.Earliest == 0 {
			done(TimeBounds{})
			return
		}
		spread, _ := g.config.Endpoint.GetFullClockSpread()
		done(TimeBounds{
			Earliest: survey.Earliest, Latest: survey.Latest, IsPartial: survey.AwaitsCorrection,
			UnprovenLead: max(time.Duration(survey.Latest-now)*time.Microsecond-spread.Lead, 0),
		})
	})
}

// getMaxRevisionLead returns how far the after_revision of an operation may be ahead of cluster
// time before the operation waits.
//
// An advance, which reads and watches of a future revision send, waits until some clock has reached
// its revision. Otherwise any reader could make a cell assign revisions above TimeBounds.Latest, and
// the etcd header revisions of other cells would omit those writes. Once the cluster serves etcd calls,
// all other writes wait in the same way.
func (g *Gateway) getMaxRevisionLead(operationType cutlinev1.OperationType) int64 {
	if operationType == cutlinev1.OperationType_OPERATION_TYPE_ADVANCE {
		return g.config.Endpoint.GetClockSpread().Lead.Microseconds()
	}
	if g.config.Endpoint.NeedsRevisionOrder() {
		spread, _ := g.config.Endpoint.GetFullClockSpread()
		return min(spread.Lead.Microseconds(), clock.MaxRevisionLead)
	}
	return clock.MaxRevisionLead
}

// selectFutureTimeCode returns the code for a time of a caller that is more than maxLead ahead of cluster time. Cluster time is behind
// after a suspend until a peer answers, so that time is invalid only if it is also that far ahead of the wall clock.
func (g *Gateway) selectFutureTimeCode(requested, maxLead int64) cutlinev1.ErrorCode {
	if requested > g.config.Endpoint.GetWallTime()+maxLead {
		return cutlinev1.ErrorCode_ERROR_CODE_INVALID
	}
	return codeUnavailable
}
