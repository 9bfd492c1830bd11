package replica

import (
	"maps"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell"
	"github.com/muralto/cutline/internal/model/directory"
)

// A follower commits an entry about one round trip before the leader's reply to a forwarded write arrives
// (journal/follower-commit.md). So a Writer tells the local follower which writes its loop has forwarded, and the follower
// returns their outcomes as it applies them. The leader replies in any case, and the first answer ends the attempt. A
// follower may therefore forget a write at any time.

const (
	// maxAwaitedWrites bounds the forwarded writes of one cell that its follower looks for.
	maxAwaitedWrites = maxWaitingAttempts
	// awaitedSweepInterval is the time between two searches for writes that their leader has refused.
	awaitedSweepInterval = time.Second
)

// ForwardID names a forwarded attempt within its client loop.
type ForwardID struct {
	Node      directory.NodeID
	RequestID uint64
}

// forwardedWrite is a write whose attempt waits for the leader of target.
type forwardedWrite struct {
	request cell.RequestKey
	id      ForwardID
	channel *writeChannel
	target  *replica
}

// forwardedOutcome is the outcome of a forwardedWrite on its way to the Writer.
type forwardedOutcome struct {
	id      ForwardID
	outcome cell.Outcome
}

// forwardedWrites holds the forwarded writes of one follower.
type forwardedWrites struct {
	// awaited is indexed by cell.RequestKey.GetHash.
	awaited map[uint64]awaitedWrite
	// applied holds the outcomes since the last returnOutcomes. Another goroutine may apply the entries of a follower,
	// and must not use the buffers of the loop.
	applied []appliedWrite
	// The next sweep is due at the elapsed time nextSweepAt, and sweepCount others have preceded it.
	nextSweepAt time.Duration
	sweepCount  uint32
	// peakCount is the highest length that awaited has had.
	peakCount int
}

type awaitedWrite struct {
	request    cell.RequestKey
	id         ForwardID
	channel    *writeChannel
	sweepCount uint32
}

type appliedWrite struct {
	forwardedOutcome
	channel *writeChannel
}

// AwaitForwardedWrite follows the forwarding of operation, a write, to the leader of a cell. If the local replica applies
// that write before the reply arrives, w finishes the attempt with id. operation is not retained.
func (w *Writer) AwaitForwardedWrite(cellID directory.GroupID, operation *cutlinev1.Operation, id ForwardID) {
	target := w.manager.registry.Load().byID[cellID]
	if target == nil || !cell.IsSingleKeyWrite(operation.Type) {
		return
	}
	channel := w.getChannel(target.loop)
	forwarded := forwardedWrite{request: cell.GetRequestKey(operation), id: id, channel: channel, target: target}
	channel.unsubmittedForwards = append(channel.unsubmittedForwards, forwarded)
}

func (c *writeChannel) submitForwards() {
	c.forwards.AddItems(c.unsubmittedForwards, maxQueuedWrites)
	clear(c.unsubmittedForwards)
	c.unsubmittedForwards = c.unsubmittedForwards[:0]
}

func (*eventLoop) acceptForwards(writes []forwardedWrite) {
	for index := range writes {
		// Only a replica with a leader applies nothing but committed entries.
		if write := &writes[index]; write.target.group.GetLeader() == write.id.Node {
			write.target.forwarded.addWrite(write)
		}
	}
}

func (f *forwardedWrites) addWrite(write *forwardedWrite) {
	if len(f.awaited) >= maxAwaitedWrites {
		return
	}
	if f.awaited == nil {
		f.awaited = make(map[uint64]awaitedWrite)
	}
	added := awaitedWrite{request: write.request, id: write.id, channel: write.channel, sweepCount: f.sweepCount}
	f.awaited[write.request.GetHash()] = added
	f.peakCount = max(f.peakCount, len(f.awaited))
}

// recordOutcome runs during the apply of each command.
func (f *forwardedWrites) recordOutcome(request *cell.RequestKey, outcome cell.Outcome) {
	hash := request.GetHash()
	write, isAwaited := f.awaited[hash]
	if !isAwaited || write.request != *request {
		return
	}
	delete(f.awaited, hash)
	// The leader may repeat a command that has met a lock, and only it knows whether a refusal is that of this attempt.
	if outcome.IsFinalForSingleKey() {
		f.applied = append(f.applied, appliedWrite{forwardedOutcome{id: write.id, outcome: outcome}, write.channel})
	}
}

// returnOutcomes runs on the loop, after the apply of each entry.
func (f *forwardedWrites) returnOutcomes() {
	for index := range f.applied {
		applied := &f.applied[index]
		applied.channel.scheduleReturn()
		applied.channel.unreturnedOutcomes = append(applied.channel.unreturnedOutcomes, applied.forwardedOutcome)
	}
	f.applied = f.applied[:0]
}

// expireWrites drops the writes that have waited since before the previous sweep, and the memory of an earlier peak.
func (f *forwardedWrites) expireWrites(now time.Duration) {
	if now < f.nextSweepAt {
		return
	}
	f.nextSweepAt = now + awaitedSweepInterval
	maps.DeleteFunc(f.awaited, func(_ uint64, write awaitedWrite) bool { return write.sweepCount != f.sweepCount })
	f.sweepCount++
	if f.peakCount > maxRetainedWaiters && len(f.awaited) < f.peakCount/8 {
		f.awaited = maps.Collect(maps.All(f.awaited))
		f.applied = nil
		f.peakCount = len(f.awaited)
	}
}

func (w *Writer) deliverOutcomes(outcomes []forwardedOutcome) {
	for _, returned := range outcomes {
		if attempt := w.takeForwarded(returned.id); attempt.Done != nil {
			attempt.Done.FinishAttempt(returned.outcome.BuildResult(attempt.Operation, &w.results))
		}
	}
}
