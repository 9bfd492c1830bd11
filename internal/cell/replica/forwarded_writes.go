package replica

import (
	"bytes"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/cpucache"
)

// A follower commits an entry about one round trip before the leader's reply to a forwarded write arrives
// (journal/follower-commit.md). So a Writer tells the local follower which writes its loop has forwarded, and the follower
// returns their outcomes as it applies them. The leader replies in any case, and the first answer ends the attempt. A
// follower may therefore forget a write at any time.

const (
	// maxAwaitedWrites bounds the forwarded writes of one cell that its follower looks for, and so the time of a search.
	maxAwaitedWrites = 1024
	// awaitedSweepInterval is the time between two searches for writes that their leader has refused.
	awaitedSweepInterval = time.Second
	// endedTag replaces the tag of a write that is no longer awaited.
	endedTag = 0
)

// ForwardID names a forwarded attempt within its client loop.
type ForwardID struct {
	Node      directory.NodeID
	RequestID uint64
}

// forwardedWrite is a write whose attempt waits for the leader of target.
type forwardedWrite struct {
	awaitedWrite
	target *replica
}

// ForwardedOutcome is the final outcome of a put, delete or increment that was forwarded with ID.
type ForwardedOutcome struct {
	ID      ForwardID
	Outcome cell.Outcome
}

// forwardedWrites holds the forwarded writes of one follower. They are applied in nearly the order of their arrival, so a
// linear search of one byte for each costs fewer cache misses than a map (journal/follower-commit.md).
type forwardedWrites struct {
	// tags[i] is derived from awaited[i].request, or is endedTag. endedCount counts the latter.
	tags       []byte
	awaited    []awaitedWrite
	endedCount int
	// leader is the node that leads the cell, or 0.
	leader directory.NodeID
	// applied holds the outcomes since the last returnOutcomes. Another goroutine may apply the entries of a follower,
	// and must not use the buffers of the loop.
	applied []appliedWrite
	// The next sweep is due at the elapsed time nextSweepAt. It drops the first sweptCount of awaited.
	nextSweepAt time.Duration
	sweptCount  int
}

// awaitedWrite has the size of a cache line.
type awaitedWrite struct {
	request cell.RequestKey
	id      ForwardID
	channel *writeChannel
}

type appliedWrite struct {
	ForwardedOutcome
	channel *writeChannel
}

func computeTag(request *cell.RequestKey) byte { return max(request.HashID(), endedTag+1) }

// AwaitForwardedWrite follows the forwarding of operation, a write, to the leader of a cell. If the local replica applies
// that write before the reply arrives, w passes on its outcome with id. operation is not retained.
func (w *Writer) AwaitForwardedWrite(cellID directory.GroupID, operation *cutlinev1.Operation, id ForwardID) {
	target := w.manager.registry.Load().byID[cellID]
	if target == nil || !cell.IsSingleKeyWrite(operation.Type) {
		return
	}
	channel := w.getChannel(target.loop)
	forwarded := forwardedWrite{awaitedWrite{request: cell.GetRequestKey(operation), id: id, channel: channel}, target}
	channel.unsubmittedForwards = append(channel.unsubmittedForwards, forwarded)
}

func (c *writeChannel) submitForwards() {
	c.forwards.AddItems(c.unsubmittedForwards, maxQueuedWrites)
	clear(c.unsubmittedForwards)
	c.unsubmittedForwards = c.unsubmittedForwards[:0]
}

func (*eventLoop) acceptForwards(writes []forwardedWrite) {
	for index := range writes {
		for _, upcoming := range selectAhead(writes, index, prefetchDistance) {
			cpucache.PrefetchPrefix(&upcoming.target.forwarded, cpucache.LineBytes)
		}
		writes[index].target.forwarded.addWrite(&writes[index].awaitedWrite)
	}
}

// setLeader follows each change of the leader or the term. It drops all writes, because a forced recovery applies entries
// that are not committed, in a new term and without a leader.
func (f *forwardedWrites) setLeader(leader directory.NodeID) {
	*f = forwardedWrites{leader: leader, applied: f.applied}
}

func (f *forwardedWrites) addWrite(write *awaitedWrite) {
	if write.id.Node != f.leader {
		return
	}
	if len(f.tags) == cap(f.tags) && 2*f.endedCount >= len(f.tags) || len(f.tags) == maxAwaitedWrites && f.endedCount > 0 {
		f.dropEnded()
	}
	if len(f.tags) < maxAwaitedWrites {
		f.tags = append(f.tags, computeTag(&write.request))
		f.awaited = append(f.awaited, *write)
		cpucache.PrefetchSpareCapacity(f.awaited, cpucache.LineBytes)
	}
}

func (f *forwardedWrites) dropEnded() {
	keptCount := 0
	f.sweptCount -= bytes.Count(f.tags[:f.sweptCount], []byte{endedTag})
	for index, tag := range f.tags {
		if tag != endedTag {
			f.tags[keptCount] = tag
			f.awaited[keptCount] = f.awaited[index]
			keptCount++
		}
	}
	f.tags = f.tags[:keptCount]
	f.awaited = f.awaited[:keptCount]
	f.endedCount = 0
}

func (f *forwardedWrites) hasAwaitedWrites() bool { return len(f.tags) > f.endedCount }

// recordOutcome runs during the apply of each command.
func (f *forwardedWrites) recordOutcome(request *cell.RequestKey, outcome cell.Outcome) {
	tag := computeTag(request)
	for index := 0; ; index++ {
		offset := bytes.IndexByte(f.tags[index:], tag)
		if offset < 0 {
			return
		}
		index += offset
		if write := &f.awaited[index]; write.request == *request {
			f.tags[index] = endedTag
			f.endedCount++
			cpucache.PrefetchSlice(f.awaited[index+1:], 2*cpucache.LineBytes)
			// The leader may repeat a command that has met a lock, and only it knows whether a refusal is that of this attempt.
			if outcome.IsFinalForSingleKey() {
				f.applied = append(f.applied, appliedWrite{ForwardedOutcome{ID: write.id, Outcome: outcome}, write.channel})
			}
			return
		}
	}
}

// returnOutcomes runs on the loop, after the apply of each entry.
func (f *forwardedWrites) returnOutcomes() {
	for index := range f.applied {
		applied := &f.applied[index]
		applied.channel.scheduleReturn()
		applied.channel.unreturnedOutcomes = append(applied.channel.unreturnedOutcomes, applied.ForwardedOutcome)
	}
	f.applied = f.applied[:0]
}

// expireWrites drops the writes that have waited since before the previous sweep, and the memory of a cell without any.
func (f *forwardedWrites) expireWrites(now time.Duration) {
	if now < f.nextSweepAt {
		return
	}
	clear(f.tags[:f.sweptCount])
	f.dropEnded()
	f.sweptCount = len(f.tags)
	f.nextSweepAt = now + awaitedSweepInterval
	if len(f.tags) == 0 {
		f.tags = nil
		f.awaited = nil
	}
}
