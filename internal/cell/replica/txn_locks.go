package replica

import (
	"slices"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell"
	"github.com/muralto/cutline/internal/twophase"
)

// A command that finds a locked key has no effect. Its leader keeps the attempt, and proposes it again once the lock is
// released. The limits below end the attempt within the time that Attempt.Done promises. Its gateway then repeats it.

const (
	// lockWaitTimeout bounds one wait of an attempt, and maxLockWaitCount the number of its waits.
	lockWaitTimeout  = 250 * time.Millisecond
	maxLockWaitCount = 4
)

// lockQueue holds the attempts that wait for locks, in the order in which they found them.
type lockQueue struct {
	// usage is separate from that of the writeQueue, so that keys in doubt do not keep other keys from being written.
	usage   queueUsage
	waiters []*lockWaiter
	// resolvedCount is cell.Cell.CountResolvedIntents at the last wakeLockWaiters.
	resolvedCount uint64
	reservations  []reservation
	// hasReleasedReservation is set if a reservation has ended since the last wakeLockWaiters.
	hasReleasedReservation bool
}

type lockWaiter struct {
	Attempt
	// lock has no holder if the attempt is a Prepare that waits for a reservation of its key.
	lock      twophase.Lock
	timeoutAt time.Duration
	isPrepare bool
	// mayHoldLocks is set for a step whose transaction may wait only for a younger holder, which Apply must check.
	mayHoldLocks bool
	// accesses caches listAccesses.
	accesses []cutlinev1.TxnAccess
}

// waitForLock takes over an attempt whose outcome, in the current HandleOutcome, is cell.Outcome.IsLocked.
func (r *replica) waitForLock(attempt Attempt) {
	if proposal, isTxn := attempt.Done.(*txnProposal); isTxn {
		proposal.releaseCost()
		attempt = proposal.attempt
	}
	lock := r.cell.GetBlockingLock()
	r.reserveWrittenKeys(attempt.Operation, lock)
	r.addLockWaiter(attempt, lock)
}

func (r *replica) addLockWaiter(attempt Attempt, lock twophase.Lock) {
	waiter := &lockWaiter{Attempt: attempt, lock: lock}
	if waiter.lockWaitCount == maxLockWaitCount {
		waiter.finishWithError(cell.NewLockedError(waiter.lock))
		return
	}
	waiter.lockWaitCount++
	waiter.timeoutAt = r.config.Clock.GetElapsed() + lockWaitTimeout
	waiter.mayHoldLocks = attempt.Operation.Type == cutlinev1.OperationDecide
	waiter.isPrepare = attempt.Operation.Type == cutlinev1.OperationPrepare
	if waiter.isPrepare {
		prepare, _ := twophase.DecodePrepare(attempt.Operation.Value) // Apply has decoded it.
		waiter.mayHoldLocks = !prepare.IsOnlyPrepare
	}
	if queue := &r.txns.locks; queue.usage.reserveAttempt(&waiter.Attempt, "writes of locked keys") {
		queue.waiters = append(queue.waiters, waiter)
	}
}

// observeResolvedIntents follows the apply of an entry while an attempt waits for a lock.
func (r *replica) observeResolvedIntents() {
	queue := &r.txns.locks
	// The entry may have put an older transaction before the reservation for which a Prepare waits.
	mayNeedAbort := func(waiter *lockWaiter) bool { return waiter.mayHoldLocks && waiter.lock.Holder == nil }
	if queue.resolvedCount != r.cell.CountResolvedIntents() || queue.hasReleasedReservation || slices.ContainsFunc(queue.waiters, mayNeedAbort) {
		r.wakeLockWaiters()
	}
}

// queueWaitersBehind follows the acceptance of resolve, and proposes the attempts that wait for its keys directly after
// it. If they waited for its apply, newer Prepares could take those keys each time.
func (r *replica) queueWaitersBehind(resolve *cutlinev1.Operation) {
	if len(r.txns.locks.waiters) == 0 {
		return
	}
	decoded, _ := twophase.DecodeResolve(resolve.Value) // A malformed one has no intent.
	if intent := r.cell.GetCommitState().FindIntent(decoded.Attempt, resolve.Key); intent != nil {
		r.proposeWaiters(func(waiter *lockWaiter) bool {
			return intent.LocksKey(waiter.lock.Key) && !r.isWaiterBlocked(waiter)
		})
	}
}

// wakeLockWaiters proposes the attempts whose locks are released.
func (r *replica) wakeLockWaiters() {
	commits := r.cell.GetCommitState()
	r.txns.locks.resolvedCount = r.cell.CountResolvedIntents()
	r.txns.locks.hasReleasedReservation = false
	r.proposeWaiters(func(waiter *lockWaiter) bool {
		if isBlocked := r.isWaiterBlocked(waiter); isBlocked || waiter.lock.Holder == nil {
			return !isBlocked
		}
		if holder := waiter.lock.Holder; commits.FindIntent(holder.Attempt, holder.Key) != nil {
			return false
		}
		next, hasNextHolder := commits.FindConflict(cutlinev1.TxnAccess{Key: waiter.lock.Key})
		if hasNextHolder {
			waiter.lock = next
		}
		return !hasNextHolder || waiter.mayHoldLocks
	})
}

// proposeWaiters proposes the waiters that match, but only one Prepare for each key among those that may wait for any
// holder. All others would find the lock of that one, so a queue of n would cost n² commands.
func (r *replica) proposeWaiters(matches func(*lockWaiter) bool) {
	queue := &r.txns.locks
	claimedKeys := make(map[string]bool)
	selected := queue.takeWaiters(func(waiter *lockWaiter) bool {
		if !matches(waiter) {
			return false
		}
		if waiter.mayHoldLocks || !waiter.isPrepare || waiter.lock.Holder == nil {
			return true
		}
		if claimedKeys[string(waiter.lock.Key)] {
			return false
		}
		claimedKeys[string(waiter.lock.Key)] = true
		return true
	})
	// The other commands release their keys at once, so they go first.
	for _, isPrepare := range [...]bool{false, true} {
		for _, waiter := range selected {
			if waiter.isPrepare == isPrepare {
				r.acceptWrite(&waiter.Attempt)
			}
		}
	}
}

// takeWaiters removes the waiters that match from q, and returns them.
func (q *lockQueue) takeWaiters(matches func(*lockWaiter) bool) (taken []*lockWaiter) {
	q.waiters = slices.DeleteFunc(q.waiters, func(waiter *lockWaiter) bool {
		isTaken := matches(waiter)
		if isTaken {
			q.usage.releaseAttempt(&waiter.Attempt)
			taken = append(taken, waiter)
		}
		return isTaken
	})
	return taken
}

// expireWaiters refuses the waiters whose timeout is at or before now.
func (q *lockQueue) expireWaiters(now time.Duration) {
	for _, waiter := range q.takeWaiters(func(waiter *lockWaiter) bool { return waiter.timeoutAt <= now }) {
		waiter.finishWithError(cell.NewLockedError(waiter.lock))
	}
}
