package gateway

import (
	"slices"
	"time"

	"github.com/muralto/cutline/internal/consensus/multiraft"
	"github.com/muralto/cutline/internal/flow"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/cpucache"
)

// maxInFlightBytes bounds the calls of one loop that wait for one peer. Other regions have links of
// their own, so their calls never crowd out local ones.
const maxInFlightBytes = 64 << 20

// link holds the attempts that one FrontEnd has forwarded to one peer.
type link struct {
	node directory.NodeID
	// attempts[i] has request ID firstID+i, and is zero once it has ended. An ID is never used again,
	// so a late or repeated reply cannot end another attempt.
	attempts []forwardedAttempt
	firstID  uint64
	// The first endedCount attempts have ended, and the last unsentCount are in message.
	endedCount, unsentCount int
	message                 []byte
	inFlightBytes           int
	credits                 flow.LinkCredits
}

type forwardedAttempt struct {
	call   *call
	offset flow.LinkOffset
	// sentAt and timeoutAt are elapsed times.
	sentAt, timeoutAt time.Duration
	query             multiraft.TermQuery
}

// hasCredit reports whether the link may take c.
func (l *link) hasCredit(c *call, now time.Duration) bool {
	maxDelay := maxRegionalLinkDelay
	if c.route.remoteNodes != nil {
		maxDelay = maxRemoteLinkDelay
	}
	return l.inFlightBytes+c.getSizeBytes() <= maxInFlightBytes && l.credits.HasCredit(now, maxDelay)
}

func (l *link) getNextID() uint64 { return l.firstID + uint64(len(l.attempts)) }

// addAttempt records an attempt that has been appended to message.
func (l *link) addAttempt(attempt forwardedAttempt) {
	sizeBytes := attempt.call.getSizeBytes()
	attempt.offset = l.credits.RecordRequest(sizeBytes, attempt.sentAt)
	l.inFlightBytes += sizeBytes
	l.attempts = append(l.attempts, attempt)
	l.unsentCount++
}

// findCall returns the call of the attempt with id, or nil if that has ended.
func (l *link) findCall(id uint64) *call {
	if offset := id - l.firstID; offset < uint64(len(l.attempts)) {
		return l.attempts[offset].call
	}
	return nil
}

// prefetchCalls loads the first callCount results of getCall, which may be nil, and their operations into the CPU cache.
func prefetchCalls(callCount int, getCall func(index int) *call) {
	var batch cpucache.Batch
	calls := make([]*call, 0, replyBatchSize)
	for index := range callCount {
		if c := getCall(index); c != nil {
			c.Prefetch(&batch)
			calls = append(calls, c)
		}
	}
	batch.PrefetchRanges()
	for _, c := range calls {
		cpucache.AddValue(&batch, c.operation)
	}
	batch.PrefetchRanges()
}

// takeAnswered ends the attempt with id. Its call is nil unless it was waiting for a reply.
func (l *link) takeAnswered(id uint64) forwardedAttempt {
	index := id - l.firstID
	if index >= uint64(len(l.attempts)-l.unsentCount) || l.attempts[index].call == nil {
		return forwardedAttempt{}
	}
	l.credits.RecordAnswer(l.attempts[index].offset)
	return l.removeAttempt(int(index))
}

// takeCalls ends the attempts in [start, end) that match, and returns their calls.
func (l *link) takeCalls(start, end int, matches func(*forwardedAttempt) bool) (calls []*call) {
	for index := start; index < end; index++ {
		if attempt := &l.attempts[index]; attempt.call != nil && matches(attempt) {
			calls = append(calls, l.removeAttempt(index).call)
		}
	}
	l.dropEnded()
	return calls
}

func (l *link) removeAttempt(index int) forwardedAttempt {
	removed := l.attempts[index]
	l.attempts[index] = forwardedAttempt{}
	l.inFlightBytes -= removed.call.getSizeBytes()
	return removed
}

// dropEnded drops the attempts before the oldest waiting one, once they are half of all.
func (l *link) dropEnded() {
	for l.endedCount < len(l.attempts) && l.attempts[l.endedCount].call == nil {
		l.endedCount++
	}
	if 2*l.endedCount >= len(l.attempts) {
		l.attempts = slices.Delete(l.attempts, 0, l.endedCount)
		l.firstID += uint64(l.endedCount)
		l.endedCount = 0
	}
	if len(l.attempts) == 0 && cap(l.attempts) > maxSpareCount {
		l.attempts = nil
	}
}
