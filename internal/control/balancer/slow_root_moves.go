package balancer

import (
	"time"

	"github.com/muralto/cutline/internal/model/directory"
)

const (
	minSlowMoveDelay = 10 * time.Second
	maxSlowMoveDelay = time.Hour
	// The delay returns to its minimum once no move has begun for slowMoveResetDelay after its end.
	slowMoveResetDelay = 10 * time.Minute
	// slowMoveBytesPerSecond bounds the average rate of the copies.
	slowMoveBytesPerSecond = 10 << 20
)

// slowMoveBackoff spaces the moves of root replicas off slow nodes. A replica may itself be what saturates its node,
// and would then move without end. Each node counts the moves in its directory, because a move of the leader passes
// the next decision to a node that had no replica before.
type slowMoveBackoff struct {
	// newestGeneration is the highest generation of a replica ID so far, or 0.
	newestGeneration uint32
	// movedAt is the elapsed time at which newestGeneration last rose. delay is 0 until then.
	movedAt, delay time.Duration
}

// observeMembership counts a new replica in membership as a move, whatever its cause.
func (b *slowMoveBackoff) observeMembership(membership directory.Membership, now time.Duration) {
	previousGeneration := b.newestGeneration
	for _, replica := range membership.ListReplicas() {
		b.newestGeneration = max(b.newestGeneration, replica.GetGeneration())
	}
	if previousGeneration == 0 || b.newestGeneration == previousGeneration {
		return
	}
	if now-b.movedAt > b.delay+slowMoveResetDelay {
		b.delay = 0
	}
	b.delay = min(max(2*b.delay, minSlowMoveDelay), maxSlowMoveDelay)
	b.movedAt = now
}

func (b *slowMoveBackoff) permitsMove(replicaBytes int64, now time.Duration) bool {
	copyDuration := time.Duration(replicaBytes/slowMoveBytesPerSecond) * time.Second
	return b.delay == 0 || now-b.movedAt >= b.delay+copyDuration
}
