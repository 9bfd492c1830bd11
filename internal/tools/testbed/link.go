//go:build linux

package testbed

import (
	"math"
	"math/rand/v2"
	"time"
)

// jitterShare is the part of the median delay that varies. It is multiplied by a log-normal factor with sigma 1,
// so the p99 of the delay is 2.8 times the median, and the p99.9 is 5.2 times the median.
const jitterShare = 0.2

// Impairment is a fault of a link. The zero value is a healthy link.
type Impairment struct {
	// Delay is added to the delay of each packet.
	Delay time.Duration
	// LossShare is the probability that a packet is dropped, from 0 to 1.
	LossShare float64
}

// link decides when the packets from one host to another arrive. Times are durations since any fixed instant.
//
// Packets arrive in the order of sending, so a late packet also delays its successors. If each packet drew its own
// jitter, a busier link would therefore have a longer median delay. Instead, one draw applies for a round trip.
type link struct {
	// medianDelay is half of the median round trip.
	medianDelay time.Duration
	// delay applies to the packets that are sent before nextDrawAt.
	delay, nextDrawAt time.Duration
	lastArrivalAt     time.Duration
}

// schedulePacket returns the arrival time of a packet that is sent at now, unless the packet is lost.
func (l *link) schedulePacket(now time.Duration, impairment Impairment, random *rand.Rand) (arrivalAt time.Duration, isLost bool) {
	if impairment.LossShare > 0 && random.Float64() < impairment.LossShare {
		return 0, true
	}
	if now >= l.nextDrawAt {
		l.delay = time.Duration(float64(l.medianDelay) * (1 - jitterShare + jitterShare*math.Exp(random.NormFloat64())))
		l.nextDrawAt = now + 2*l.medianDelay
	}
	// Distinct arrival times keep the order of the packets in a heap.
	l.lastArrivalAt = max(l.lastArrivalAt+time.Nanosecond, now+l.delay+impairment.Delay)
	return l.lastArrivalAt, false
}
