package flow

import "time"

const (
	// One request in requestsPerHedge may go to a second node, after a burst of hedgeBurst.
	requestsPerHedge = 20
	hedgeBurst       = 256
	// The unused share of about the last hedgeSavingPeriod adds to that burst. A stall finds the requests of a few
	// latencies in flight, however high the rate is.
	hedgeSavingPeriod = 2 * time.Second
	// A read is late after lateReadFactor times its usual duration.
	lateReadFactor = 8
	// MinLateReadAge is the least result of GetLateReadAge.
	MinLateReadAge = 50 * time.Millisecond
)

// GetLateReadAge returns the age at which a read goes to a second replica, in a region with medianRoundTrip.
// leaderRoundTrip is that in the NodeReport of the leader. Every replica would wait that long for it.
func GetLateReadAge(medianRoundTrip, leaderRoundTrip time.Duration) time.Duration {
	// A forwarded read takes two round trips.
	return max(MinLateReadAge, 2*lateReadFactor*medianRoundTrip, 2*2*leaderRoundTrip)
}

// HedgeBudget limits the requests that go to a second node because the first is late. Under overload all requests are
// late, and repeating them all would lower the goodput. The zero value allows a burst. It is not safe for concurrent use.
type HedgeBudget struct {
	// FloorPerSecond is allowed in addition to the share of the requests.
	FloorPerSecond float64

	// requestCount counts the requests since updatedAt. spent was then the used part of the burst, or minus the savings.
	requestCount int
	spent        float64
	updatedAt    time.Duration
}

// RecordRequest counts a first attempt.
func (b *HedgeBudget) RecordRequest() { b.requestCount++ }

// AdmitHedge reports whether a request may go to a second node, and charges it if so.
func (b *HedgeBudget) AdmitHedge(now time.Duration) bool {
	elapsed := (now - b.updatedAt).Seconds()
	if b.spent > 0 {
		b.spent = max(0, b.spent-b.FloorPerSecond*elapsed)
	}
	b.spent -= float64(b.requestCount) / requestsPerHedge
	if b.spent < 0 {
		b.spent /= 1 + elapsed/hedgeSavingPeriod.Seconds()
	}
	b.requestCount = 0
	b.updatedAt = now
	if b.spent >= hedgeBurst {
		return false
	}
	b.spent++
	return true
}
