package flow

import (
	"cmp"
	"slices"
	"time"
)

const (
	// minAppendLimitBytes is the default of the lowest limit. It keeps a link replicating if its delay has
	// another cause.
	minAppendLimitBytes = 128 << 10
	// The highest limit is appendLimitRange times the lowest. AppendRequired may then fill half of a lane.
	appendLimitRange = 64
	// An append in the region may take appendDelayFactor median round trips, and at least minAppendDelay.
	appendDelayFactor = 4
	minAppendDelay    = 50 * time.Millisecond
	// maxRequiredPeerDelay bounds the queue that required appends can sustain at a peer that lacks bandwidth.
	maxRequiredPeerDelay = 250 * time.Millisecond
	// RemoteAppendDelay is the time that an append to another region may take.
	RemoteAppendDelay = time.Second
)

// AppendClass is the priority of log entries on their way to one follower. Each class may have twice as
// many bytes in flight as the previous one, so it still has credit once that class has none.
type AppendClass uint8

const (
	// AppendCatchUp entries go to a lagging follower, and no commit waits for them.
	AppendCatchUp AppendClass = iota
	// AppendCurrent entries are new, and go to a follower that was sent all earlier ones.
	AppendCurrent
	// AppendRequired entries go to a follower without which the leader has no majority.
	AppendRequired
)

// GetAppendDelay returns the time that an append may take within a region. It follows the median round trip of that
// region, so only a link that is much slower than the others lacks credit. If all are slow, admission bounds the load.
//
// requiredPeerDelay is 0 unless commits wait for the peer, and then the delay of its answers to pings. Fewer
// entries on one link need not shorten that delay, so a lower result would shrink the credit to its minimum.
func GetAppendDelay(medianRoundTrip, requiredPeerDelay time.Duration) time.Duration {
	linkDelay := max(appendDelayFactor*medianRoundTrip, minAppendDelay)
	peerDelay := min(max(requiredPeerDelay-medianRoundTrip, 0), maxRequiredPeerDelay)
	return min(linkDelay+peerDelay, RemoteAppendDelay)
}

// AppendCredit bounds the bytes of log entries that are in flight to one peer, over all groups, to what the link
// delivers within a delay (journal/append-credit.md).
//
// The sender puts marks between its entries, and the peer returns each. A link delivers in order, so a mark that
// returns accounts for all bytes before it, whether they arrived or were lost. No timeout returns credit, because
// the bytes may then still be in a queue.
//
// It is not safe for concurrent use.
type AppendCredit struct {
	limitBytes, minLimitBytes int64
	// These are offsets within all bytes that were sent: their end, the last mark, and the last returned mark.
	sentOffset, markedOffset, returnedOffset int64
	// marks have not returned, and are in the order of their offsets.
	marks []creditMark
}

type creditMark struct {
	offset int64
	sentAt time.Duration
	// inFlightBytes were ahead of the mark at sentAt.
	inFlightBytes int64
}

// NewAppendCredit returns a credit with nothing in flight. It has the highest limit until a mark is late.
// minLimitBytes is the lowest limit; 0 selects the default.
func NewAppendCredit(minLimitBytes int64) AppendCredit {
	minLimitBytes = cmp.Or(minLimitBytes, minAppendLimitBytes)
	return AppendCredit{limitBytes: appendLimitRange * minLimitBytes, minLimitBytes: minLimitBytes}
}

// GetAvailableBytes returns the credit of class. One message of any size may be sent while it is positive.
func (c *AppendCredit) GetAvailableBytes(class AppendClass) int64 {
	return (c.limitBytes/2)<<class - (c.sentOffset - c.returnedOffset)
}

// RecordAppend counts byteCount bytes as sent, and reports whether a mark must follow them.
func (c *AppendCredit) RecordAppend(byteCount int) (needsMark bool) {
	c.sentOffset += int64(byteCount)
	// This is the lowest ceiling of any class, so a class without credit always has a mark in flight.
	return c.sentOffset-c.markedOffset >= c.minLimitBytes/2
}

// AddMark returns the offset for a mark after all sent bytes. It repeats the last mark if none were sent since.
// It lowers the limit if an earlier mark is older than maxDelay, because a stalled link returns none.
func (c *AppendCredit) AddMark(now, maxDelay time.Duration) int64 {
	if len(c.marks) > 0 && now-c.marks[0].sentAt > maxDelay {
		c.limitBytes = min(c.limitBytes, c.estimateLimit(c.marks[0], now, maxDelay))
	}
	if c.sentOffset > c.markedOffset {
		c.markedOffset = c.sentOffset
		mark := creditMark{offset: c.sentOffset, sentAt: now, inFlightBytes: c.sentOffset - c.returnedOffset}
		c.marks = append(c.marks, mark)
	}
	return c.markedOffset
}

// ReturnMark returns the credit of all bytes before offset, and adapts the limit to maxDelay. It ignores an offset
// that is not of a mark in flight.
func (c *AppendCredit) ReturnMark(offset int64, now, maxDelay time.Duration) {
	index := slices.IndexFunc(c.marks, func(mark creditMark) bool { return mark.offset == offset })
	if index < 0 {
		return
	}
	mark := c.marks[index]
	c.marks = slices.Delete(c.marks, 0, index+1)
	c.returnedOffset = offset
	if now-mark.sentAt > maxDelay {
		c.limitBytes = c.estimateLimit(mark, now, maxDelay)
	} else {
		// A link without a queue may be much faster than the few bytes ahead of the mark can show.
		c.limitBytes = max(c.limitBytes, c.estimateLimit(mark, now, maxDelay))
	}
}

// estimateLimit returns the bytes that the link delivers in maxDelay, if mark returns at now.
func (c *AppendCredit) estimateLimit(mark creditMark, now, maxDelay time.Duration) int64 {
	roundTrip := max(now-mark.sentAt, time.Microsecond)
	byteCount := mark.inFlightBytes * int64(maxDelay) / int64(roundTrip)
	return min(max(byteCount, c.minLimitBytes), appendLimitRange*c.minLimitBytes)
}
