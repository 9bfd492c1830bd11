package executor

import (
	"time"
)

// Traffic is a class of sockets that has its own frame budget on each loop.
type Traffic uint8

// The classes of sockets.
const (
	ClientTraffic Traffic = iota
	PeerTraffic
	trafficCount
)

// journal/frame-budget.md has the measurements behind these values.
const (
	// A loop that works for more than maxBusyShare of its time allows each class of sockets maxSocketShare.
	maxBusyShare   = 0.85
	maxSocketShare = 1.0 / 3
	// A short interval costs clients less than the shorter turns save them. Their allowed share therefore starts at
	// minClientShare, and reaches maxSocketShare at fullShareInterval (journal/tail-causes.md).
	minClientShare    = 0.1
	fullShareInterval = 2300 * time.Microsecond
	// budgetPeriod separates the adjustments of the frame intervals.
	budgetPeriod = 10 * time.Millisecond
	// minFrameInterval is the lowest interval other than 0.
	minFrameInterval = 100 * time.Microsecond
	// MaxFrameInterval bounds the intervals of a frameBudget.
	MaxFrameInterval = 8 * time.Millisecond
	// maxFrameCost bounds the charge for one read or write. A longer one has lost its CPU meanwhile.
	maxFrameCost = 100 * time.Microsecond
)

// frameBudget derives the frame intervals of one loop from the use of its time. It reads no clock.
//
// Without an interval, a loop spends all its spare time on more and smaller frames. Each turn then reads and
// writes most sockets, and a request waits for several such turns. An interval grows while the loop is busier
// than maxBusyShare and its class of sockets exceeds its allowed share, and shrinks to 0 otherwise.
type frameBudget struct {
	periodStart time.Duration
	// idleTime and socketTimes cover the time since periodStart.
	idleTime    time.Duration
	socketTimes [trafficCount]time.Duration
	intervals   [trafficCount]time.Duration
}

func (b *frameBudget) chargeFrame(traffic Traffic, cost time.Duration) {
	b.socketTimes[traffic] += min(cost, maxFrameCost)
}

// recordWait accounts for a wait from start to end, and adjusts the intervals if a period has ended.
func (b *frameBudget) recordWait(start, end time.Duration) {
	b.idleTime += end - start
	elapsed := end - b.periodStart
	if elapsed < budgetPeriod {
		return
	}
	busyShare := 1 - float64(b.idleTime)/float64(elapsed)
	for traffic, socketTime := range b.socketTimes {
		socketShare := float64(socketTime) / float64(elapsed)
		factor := min(busyShare/maxBusyShare, socketShare/b.getAllowedShare(Traffic(traffic)))
		b.intervals[traffic] = scaleInterval(b.intervals[traffic], factor)
	}
	*b = frameBudget{periodStart: end, intervals: b.intervals}
}

func (b *frameBudget) getAllowedShare(traffic Traffic) float64 {
	if traffic != ClientTraffic {
		return maxSocketShare
	}
	fraction := min(1, float64(b.intervals[traffic])/float64(fullShareInterval))
	return minClientShare + fraction*(maxSocketShare-minClientShare)
}

func scaleInterval(interval time.Duration, factor float64) time.Duration {
	scaled := time.Duration(float64(max(interval, minFrameInterval)) * factor)
	if scaled <= minFrameInterval {
		return 0
	}
	return min(scaled, MaxFrameInterval)
}
