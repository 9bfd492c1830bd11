package flow

import "time"

const (
	// A node admits 16 MiB of large writes. The initial windows of a dozen clients fit that budget, and the
	// largest window of one leaves a quarter of it to others.
	initialWindowBytes = 1 << 20
	maxWindowBytes     = 12 << 20
	minWindowBytes     = 64 << 10
	// windowIncrementBytes is the growth in each round trip after the first congestion.
	windowIncrementBytes = 128 << 10
	// maxWriteDelay is how much longer than the fastest one a write may take before it signals congestion. It
	// exceeds a round trip between regions, and is below the delay at which a node refuses background work.
	maxWriteDelay = 400 * time.Millisecond
)

// WriteWindow is the congestion window of the bulk writes that a client sends to one node. It doubles in
// each round trip until the first congestion, then grows linearly, and halves on congestion. A fixed window
// would be sent again and again to a throttled node, which refuses a write only after receiving it.
//
// It is not safe for concurrent use. All times are those of one monotonic clock.
type WriteWindow struct {
	limitBytes, inFlightBytes int
	// minLatency is 0 until a write has finished, and decreasedAt until the first congestion.
	minLatency, decreasedAt time.Duration
}

// NewWriteWindow returns a window with nothing in flight.
func NewWriteWindow() WriteWindow { return WriteWindow{limitBytes: initialWindowBytes} }

// StartWrite reports whether a write of byteCount bytes may be sent now, and then counts it. One write
// of any size is always allowed.
func (w *WriteWindow) StartWrite(byteCount int) bool {
	if w.inFlightBytes > 0 && w.inFlightBytes+byteCount > w.limitBytes {
		return false
	}
	w.inFlightBytes += byteCount
	return true
}

// FinishWrite ends a write that started at startedAt. hasRefusal states that the node has refused some
// write as overloaded since then.
func (w *WriteWindow) FinishWrite(byteCount int, startedAt, now time.Duration, hasRefusal bool) {
	latency := now - startedAt
	if w.minLatency == 0 || latency < w.minLatency {
		w.minLatency = latency
	}
	isCongested := hasRefusal || latency > w.minLatency+maxWriteDelay
	switch {
	case startedAt < w.decreasedAt:
		// The write was sent with the previous limit, so it says nothing about the current one.
	case isCongested:
		w.limitBytes = max(w.limitBytes/2, minWindowBytes)
		w.decreasedAt = now
	case 2*w.inFlightBytes < w.limitBytes:
		// A limit that grew while unused would allow a burst that no write has tested.
	case w.decreasedAt == 0:
		w.limitBytes += byteCount
	default:
		share := min(1, float64(byteCount)/float64(w.limitBytes))
		w.limitBytes += int(share * windowIncrementBytes)
	}
	w.limitBytes = min(w.limitBytes, maxWindowBytes)
	w.inFlightBytes -= byteCount
}
