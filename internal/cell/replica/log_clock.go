package replica

import (
	"sync/atomic"
	"time"
)

const (
	// An entry that arrives late understates the time of its leader. Each entry therefore lowers a logClock by at most
	// the time since the last one divided by logClockDecayDivisor, and by at most maxLogClockDecay. That is as fast as a
	// region that is ahead slows down.
	logClockDecayDivisor = 10
	maxLogClockDecay     = 100 * time.Millisecond
)

// logClock continues the revisions of the log on the monotonic clock of this node. After the loss of the voters, it
// bounds the revisions of the entries that this replica has not received, whatever the cluster time of this node is.
type logClock struct {
	// offset is the revision minus the elapsed time, in microseconds, or 0 before the first entry.
	offset     atomic.Int64
	observedAt time.Duration
}

// observeRevision follows each applied entry.
func (c *logClock) observeRevision(revision int64, now time.Duration) {
	decay := min((now-c.observedAt)/logClockDecayDivisor, maxLogClockDecay)
	c.offset.Store(max(revision-now.Microseconds(), c.offset.Load()-decay.Microseconds()))
	c.observedAt = now
}

// getTime returns 0 before the first entry. It is safe for concurrent use.
func (c *logClock) getTime(now time.Duration) int64 {
	if offset := c.offset.Load(); offset != 0 {
		return offset + now.Microseconds()
	}
	return 0
}
