package flow

import "time"

const (
	// A link is backlogged once it has at least minBacklogBytes of unacknowledged requests, and nothing that was
	// sent within its delay limit has been answered.
	minBacklogBytes = 256 << 10
	// A backlogged link takes one request per probeInterval, and at most probeBytesPerSecond. Without these
	// probes, a link whose last requests or replies were lost would stay backlogged forever.
	probeInterval       = 100 * time.Millisecond
	probeBytesPerSecond = 1 << 20
	// A link is late for writes after lateWriteFactor typical latencies, and at least after MinLateWriteAge.
	lateWriteFactor = 8
	MinLateWriteAge = 100 * time.Millisecond
)

// GetLateWriteAge returns the maxDelay of LinkCredits.IsLate for writes. latency is that of a round trip and an fsync.
func GetLateWriteAge(latency time.Duration) time.Duration {
	return max(lateWriteFactor*latency, MinLateWriteAge)
}

// LinkCredits bounds the requests that wait for one peer. A link delivers in order, so an answer
// acknowledges its own request and all earlier ones, and a slow cell behind a fast link holds no credit.
//
// Neither a timeout nor the silence of the peer returns a credit. The request may then still be in a queue of
// the link, and its retry would add to the backlog that caused the failure.
//
// The zero value has no request. It is not safe for concurrent use.
type LinkCredits struct {
	sentBytes    int64
	acknowledged LinkOffset
	nextProbeAt  time.Duration
}

// LinkOffset identifies a request within the traffic of its link.
type LinkOffset struct {
	sentBytes int64
	sentAt    time.Duration
}

// HasCredit reports whether a request may be sent on a link whose delay limit is maxDelay.
func (c *LinkCredits) HasCredit(now, maxDelay time.Duration) bool {
	isBacklogged := c.sentBytes-c.acknowledged.sentBytes >= minBacklogBytes && now-c.acknowledged.sentAt > maxDelay
	return !isBacklogged || now >= c.nextProbeAt
}

// IsLate reports whether a request should prefer another link, because nothing that was sent within maxDelay has
// been answered. It is false whenever a probe is due.
func (c *LinkCredits) IsLate(now, maxDelay time.Duration) bool {
	return c.sentBytes > c.acknowledged.sentBytes && now-c.acknowledged.sentAt > maxDelay && now < c.nextProbeAt
}

// GetAnsweredSendTime returns when the last answered request was sent, or the first one after an idle time.
func (c *LinkCredits) GetAnsweredSendTime() time.Duration { return c.acknowledged.sentAt }

// RecordRequest counts a request, and returns the argument of its RecordAnswer.
func (c *LinkCredits) RecordRequest(sizeBytes int, now time.Duration) LinkOffset {
	if c.sentBytes == c.acknowledged.sentBytes {
		// The time for which the link was idle is no delay.
		c.acknowledged.sentAt = now
	}
	c.sentBytes += int64(sizeBytes)
	c.nextProbeAt = now + max(probeInterval, time.Duration(sizeBytes)*time.Second/probeBytesPerSecond)
	return LinkOffset{sentBytes: c.sentBytes, sentAt: now}
}

// RecordAnswer returns the credits of the request at offset, and of all earlier ones.
func (c *LinkCredits) RecordAnswer(offset LinkOffset) {
	if offset.sentBytes > c.acknowledged.sentBytes {
		c.acknowledged = offset
	}
}
