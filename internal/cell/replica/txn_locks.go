package replica

import (
	"slices"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell"
	"github.com/muralto/cutline/internal/twophase"
)

// A command that finds a locked key has no effect. Its leader keeps the attempt, and proposes it again once the lock is
// released. The limits below end the attempt within the time that Attempt.Done promises, and its gateway then repeats it.

const (
	// lockWaitTimeout bounds one wait of an attempt, and maxLockWaitCount the number of its waits.
	lockWaitTimeout  = 250 * time.Millisecond
	maxLockWaitCount = 4
)

// lockQueue holds the attempts that wait for locks, in the order in which they found them.
type lockQueue struct {
	// usage is separate from that of the writeQueue, so that keys in doubt do not keep other keys from being written.
	usage   queueUsage
	waiters []lockWaiter
	// resolvedCount is cell.Cell.CountResolvedIntents at the last wakeLockWaiters.
	resolvedCount uint64
}

type lockWaiter struct {
	Attempt
	lock      twophase.Lock
	timeoutAt time.Duration
	// isOnlyPrepare is twophase.Prepare.IsOnlyPrepare.
	isOnlyPrepare bool
}

// waitForLock takes over an attempt whose outcome, in the current HandleOutcome, is cell.Outcome.IsLocked.
func (r *replica) waitForLock(attempt Attempt) {
	if proposal, isTxn := attempt.Done.(*txnProposal); isTxn {
		proposal.releaseCost()
		attempt = proposal.attempt
	}
	waiter := lockWaiter{Attempt: attempt, lock: r.cell.GetBlockingLock()}
	if waiter.lockWaitCount == maxLockWaitCount {
		waiter.finishWithError(cell.NewLockedError(waiter.lock))
		return
	}
	waiter.lockWaitCount++
	waiter.timeoutAt = r.config.Clock.GetElapsed() + lockWaitTimeout
	if attempt.Operation.Type == cutlinev1.OperationPrepare {
		prepare, _ := twophase.DecodePrepare(attempt.Operation.Value) // Apply has decoded it.
		waiter.isOnlyPrepare = prepare.IsOnlyPrepare
	}
	if queue := &r.txns.locks; queue.usage.reserveAttempt(&waiter.Attempt, "writes of locked keys") {
		queue.waiters = append(queue.waiters, waiter)
	}
}

// observeResolvedIntents follows the apply of an entry while an attempt waits for a lock.
func (r *replica) observeResolvedIntents() {
	if r.txns.locks.resolvedCount != r.cell.CountResolvedIntents() {
		r.wakeLockWaiters()
	}
}

// wakeLockWaiters proposes the attempts whose locks are released, ahead of newer writes, and ends those that have timed
// out. Of the Prepares that may wait for any holder, it proposes one for each key. All others would only find the lock
// of that one, so a queue of n would cost n² commands.
func (r *replica) wakeLockWaiters() {
	queue, commits, now := &r.txns.locks, r.cell.GetCommitState(), r.config.Clock.GetElapsed()
	queue.resolvedCount = r.cell.CountResolvedIntents()
	claimedKeys := make(map[string]bool)
	mayProceed := func(waiter *lockWaiter) bool {
		key, holder := waiter.lock.Key, waiter.lock.Holder
		if commits.FindIntent(holder.Attempt, holder.Key) != nil {
			return false
		}
		if !waiter.isOnlyPrepare {
			return true
		}
		if claimedKeys[string(key)] {
			return false
		}
		claimedKeys[string(key)] = true
		_, hasNewHolder := commits.FindConflict(cutlinev1.TxnAccess{Key: key})
		return !hasNewHolder
	}
	var woken, expired []lockWaiter
	queue.waiters = slices.DeleteFunc(queue.waiters, func(waiter lockWaiter) bool {
		switch {
		case mayProceed(&waiter):
			woken = append(woken, waiter)
		case waiter.timeoutAt <= now:
			expired = append(expired, waiter)
		default:
			return false
		}
		return true
	})
	queue.failWaiters(expired)
	if len(woken) == 0 {
		return
	}
	newer := r.writes.unproposed
	r.writes.unproposed = nil
	for _, waiter := range woken {
		queue.usage.releaseAttempt(&waiter.Attempt)
		r.acceptWrite(&waiter.Attempt)
	}
	r.writes.unproposed = slices.Insert(newer, 0, r.writes.unproposed...)
}

// failWaiters refuses waiters, which are no longer in q.
func (q *lockQueue) failWaiters(waiters []lockWaiter) {
	for _, waiter := range waiters {
		q.usage.releaseAttempt(&waiter.Attempt)
		waiter.finishWithError(cell.NewLockedError(waiter.lock))
	}
}

// failAllWaiters empties q, because its replica proposes nothing more.
func (q *lockQueue) failAllWaiters() {
	waiters := q.waiters
	q.waiters = nil
	q.failWaiters(waiters)
}
