package flow

import "time"

const (
	// One read in readsPerReroute may go to a second replica, and at most maxRerouteBurst at once.
	readsPerReroute = 20
	maxRerouteBurst = 256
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

// RerouteBudget limits the reads that go to a second replica. Under overload all reads are late, and
// repeating them all would lower the goodput. The zero value is full. It is not safe for concurrent use.
type RerouteBudget struct {
	// FloorPerSecond is allowed in addition to the share of the reads.
	FloorPerSecond float64

	// readCount counts the reads since updatedAt, at which spent was the used part of the burst.
	readCount int
	spent     float64
	updatedAt time.Duration
}

// RecordReads counts first attempts.
func (b *RerouteBudget) RecordReads(readCount int) { b.readCount += readCount }

// AdmitReads reports whether readCount reads may go to a second replica, and charges them if so.
func (b *RerouteBudget) AdmitReads(readCount int, now time.Duration) bool {
	earned := float64(b.readCount)/readsPerReroute + b.FloorPerSecond*(now-b.updatedAt).Seconds()
	b.spent = max(0, b.spent-earned)
	b.readCount = 0
	b.updatedAt = now
	if b.spent >= maxRerouteBurst {
		return false
	}
	b.spent += float64(readCount)
	return true
}
