package replica

import (
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/keyspace"
)

// A Reader evaluates the read of a locked key again, until the lock is released. That is linearizable, because each
// evaluation follows the confirmation. It polls, so that Apply need not know the reads of other loops.

const (
	// A read is repeated after minLockPollDelay, or after a quarter of its wait so far if that is longer.
	minLockPollDelay = 250 * time.Microsecond
	maxLockPollDelay = lockedReadTimeout / 4
	// After lockedReadTimeout the gateway continues the wait, with longer delays.
	lockedReadTimeout = 50 * time.Millisecond
	// A lock that involves another region lasts longer than lockedReadTimeout. Each attempt of the gateway has a new
	// first revision, so on a contended key it would wait for the next holder, until the deadline of the read.
	liveHolderTimeout = time.Second
	// maxLockedReadCount bounds the reads of one Reader that wait for locks.
	maxLockedReadCount = 4096
)

// waitForLock reports whether it has taken over read, which has found a lock. The caller holds the lock of the cell.
func (r *Reader) waitForLock(read confirmedRead) bool {
	if r.txns.lockedCount == maxLockedReadCount {
		return false
	}
	r.txns.lockedCount++
	target, clock := read.queue.target, r.manager.config.Clock
	firstRevision, startedAt := target.cell.GetRevision(), clock.GetElapsed()
	operation := read.Operation
	if operation.Type == cutlinev1.OperationType_OPERATION_TYPE_GET {
		operation = &cutlinev1.Operation{Type: operation.Type, Key: read.Key}
	}
	timeout := lockedReadTimeout
	// A READ_TXN passes no newer lock. The gateway repeats it through the log.
	if operation.Type != cutlinev1.OperationType_OPERATION_TYPE_READ_TXN && !target.mayWaitForTxnInDoubt(operation) {
		timeout = liveHolderTimeout
	}
	var repeatRead func()
	repeatRead = func() {
		target.cellMutex.RLock()
		defer target.cellMutex.RUnlock()
		var result *cutlinev1.Result
		switch {
		case target.isClosed.Load():
			result = &cutlinev1.Result{Error: target.newClosedError()}
		case read.isBounded && target.mayLackRecoveredSplit():
			result = &cutlinev1.Result{Error: target.newRecoveredSplitError()}
		default:
			result = target.cell.RepeatRead(operation, firstRevision, target.config.PageBytes, &r.results)
		}
		if waitTime := clock.GetElapsed() - startedAt; result.Error.IsKeyLocked() && waitTime < timeout {
			r.loop.PostAfter(min(max(minLockPollDelay, waitTime/4), maxLockPollDelay), repeatRead)
			return
		}
		r.txns.lockedCount--
		read.Done.FinishRead(result, read.claim)
	}
	r.loop.PostAfter(minLockPollDelay, repeatRead)
	return true
}

// mayWaitForTxnInDoubt reports whether the key of a get, or for any other read the cell, has a lock that is in doubt.
// Such a read must soon return its admission credit.
func (r *replica) mayWaitForTxnInDoubt(read *cutlinev1.Operation) bool {
	keys := r.cell.GetRange()
	if read.Type == cutlinev1.OperationType_OPERATION_TYPE_GET {
		keys = keyspace.NewKeyRange(read.Key)
	}
	oldest := r.cell.GetCommitState().FindOldestWriter(keys)
	return oldest != nil && r.isInDoubt(oldest)
}
