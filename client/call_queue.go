package client

import (
	"math"
	"slices"
	"time"

	"github.com/muralto/cutline/internal/platform/cpucache"
)

const (
	maxChunkLength   = 256
	prefetchDistance = 4
	// endOfTime is later than the sendBy of every call.
	endOfTime = time.Duration(math.MaxInt64)
)

// callQueue holds waiting calls in the order of their arrival. It finds the expired ones without reading any other
// call, because a stall can leave millions waiting, and each read would be a cache miss. The zero value is empty.
type callQueue struct {
	// No chunk is empty.
	chunks []callChunk
	count  int
}

type callChunk struct {
	entries []queueEntry
	// No entry has a sendBy below minSendBy.
	minSendBy time.Duration
}

type queueEntry struct {
	sendBy  time.Duration
	pending *call
}

func (q *callQueue) addCall(pending *call) {
	if q.count == 0 || len(q.chunks[len(q.chunks)-1].entries) == maxChunkLength {
		q.chunks = append(q.chunks, callChunk{minSendBy: endOfTime})
	}
	last := &q.chunks[len(q.chunks)-1]
	last.entries = append(last.entries, queueEntry{pending.sendBy, pending})
	last.minSendBy = min(last.minSendBy, pending.sendBy)
	q.count++
}

// takeOldestCall requires that q is not empty.
func (q *callQueue) takeOldestCall() *call {
	q.count--
	first := &q.chunks[0]
	taken := first.entries[0].pending
	first.entries[0] = queueEntry{}
	first.entries = first.entries[1:]
	if len(first.entries) > prefetchDistance {
		cpucache.PrefetchValueForWrite(first.entries[prefetchDistance].pending)
	}
	if len(first.entries) == 0 {
		q.chunks[0] = callChunk{}
		q.chunks = q.chunks[1:]
	}
	return taken
}

// removeCalls removes the calls whose sendBy is before limit, and passes the unfinished ones to failCall, which must not use q.
func (q *callQueue) removeCalls(limit time.Duration, failCall func(*call)) {
	for index := range q.chunks {
		chunk := &q.chunks[index]
		if chunk.minSendBy >= limit {
			continue
		}
		chunk.minSendBy = endOfTime
		chunk.entries = slices.DeleteFunc(chunk.entries, func(entry queueEntry) bool {
			if entry.sendBy >= limit {
				chunk.minSendBy = min(chunk.minSendBy, entry.sendBy)
				return false
			}
			q.count--
			if !entry.pending.isFinished() {
				failCall(entry.pending)
			}
			return true
		})
	}
	q.chunks = slices.DeleteFunc(q.chunks, func(chunk callChunk) bool { return len(chunk.entries) == 0 })
}
