package replica

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell"
	"github.com/muralto/cutline/internal/consensus/multiraft"
	"github.com/muralto/cutline/internal/platform/cpucache"
)

const (
	// targetEntryBytes is the size at which further writes go into another entry.
	targetEntryBytes = 2 << 20
	// A cell with maxUncommittedEntries collects further writes until one of them commits. Entries thus grow
	// with the load and with the commit latency, and a light load waits for nothing (journal/write-batching.md).
	maxUncommittedEntries = 2
	// Waiting for more than fullEntryWrites saves little CPU, so such an entry has a larger window.
	fullEntryWrites           = 16
	maxUncommittedFullEntries = 8

	proposalTimeout = 1500 * time.Millisecond
	timeoutCause    = "it was not applied in time"
	// advanceInterval is the longest time for which a leader proposes nothing.
	advanceInterval = time.Second

	maxRetainedWaiters = 256
	// maxFullCellResultBytes bounds the retry results of a cell whose nodes lack space. A delete stores its result
	// even if it frees nothing. One that frees a row is exempt.
	maxFullCellResultBytes = 16 << 20
)

// writeQueue holds the writes of a cell from their arrival to their result.
type writeQueue struct {
	usage queueUsage
	// unproposed waits for the next Flush.
	unproposed []Attempt
	restores   restoreQueue
	// waiters[finishedCount:] are the proposed attempts, in the order of the log.
	waiters         []waiter
	finishedCount   int
	overdue         overdueWrites
	admittedDeletes admittedDeletes
	// advanceAt is the elapsed time at which an advance entry is due.
	advanceAt time.Duration
	pace      advancePace
	pacing    entryPacing
	hotness   hotness
	// lastEntryTime is the cluster time of the last entry that this replica has built, or 0.
	lastEntryTime int64
}

// waiter is a proposed attempt.
type waiter struct {
	Attempt
	request   cell.RequestKey
	timeoutAt time.Duration
	// entryTime identifies the entry of the attempt.
	entryTime int64
}

func (r *replica) acceptWrite(attempt *Attempt) {
	if attempt.Operation.Type == cutlinev1.OperationResolve {
		attempt.isUnconfirmedResolve = r.isSoleVoter()
	}
	if r.attachRetry(attempt) {
		return
	}
	if err := r.checkWrite(attempt.Operation); err != nil {
		attempt.finishWithError(err)
		return
	}
	if attempt.Operation.Type == cutlinev1.OperationPrepare {
		if r.yieldToReservation(attempt) {
			return
		}
		r.deferCleanup(attempt.Operation)
	}
	if attempt.Operation.Type.HasCostLimit() && !r.admitTxn(attempt) {
		return
	}
	if !r.writes.usage.reserveAttempt(attempt, "writes") {
		return
	}
	if attempt.Operation.GetAbsentSince() != 0 {
		r.queueRestoringWrite(attempt)
		return
	}
	r.writes.unproposed = append(r.writes.unproposed, *attempt)
	cpucache.PrefetchSpareCapacity(r.writes.unproposed, cpucache.LineBytes)
	r.group.RequestFlush()
	if attempt.Operation.Type == cutlinev1.OperationResolve {
		r.queueWaitersBehind(attempt.Operation)
	}
}

// checkWrite applies the checks that must not be part of Apply, because their
// results differ between replicas.
func (r *replica) checkWrite(operation *cutlinev1.Operation) *cutlinev1.Error {
	if !r.group.IsLeader() {
		return r.convertGroupError(multiraft.ErrNotLeader)
	}
	if r.cell.IsFrozen() {
		return r.newFrozenError()
	}
	if r.isSoleVoter() && !r.isNeededByReads(operation) {
		// It would fail the advances of its entry too.
		return r.convertGroupError(multiraft.ErrSoleVoter)
	}
	if err := r.checkWriteTimes(operation); err != nil {
		return err
	}
	if IsNodeAdvance(operation) || operation.Type == cell.CommandSetKeyGroups {
		return nil
	}
	if err := r.checkRecoveredKeys(); err != nil {
		return err
	}
	if operation.Type.IsCommitStep() {
		return r.checkCommitStep(operation)
	}
	if err := r.checkSpace(operation); err != nil {
		return err
	}
	if err := r.checkLeaseEpochs(operation); err != nil {
		return err
	}
	return r.checkFlushBacklog(operation)
}

// IsNodeAdvance reports whether operation is an advance without a principal. Reads and feeds wait for those,
// so they are exempt from the limits of writes.
func IsNodeAdvance(operation *cutlinev1.Operation) bool {
	return operation.Type == cutlinev1.OperationType_OPERATION_TYPE_ADVANCE && operation.Principal == 0
}

// checkSpace returns an error if the cell lacks the memory or the disk space for operation.
func (r *replica) checkSpace(operation *cutlinev1.Operation) *cutlinev1.Error {
	if operation.Type == cell.CommandExpire {
		return nil
	}
	if operation.Type.IsRenewal() {
		return r.checkRenewal(operation.Key)
	}
	if err := r.checkDiskShare(operation); err != nil {
		return err
	}
	shortage := r.checkGrowth()
	switch err := cmp.Or(shortage, r.checkQuota(operation)); {
	case err != nil && operation.CanGrow() && !r.fitsWithoutGrowth(operation):
		return cloneError(err)
	case shortage == nil:
		// A quota refuses only growth. Retry results do not count against it.
		return nil
	case operation.Type.HasLeaseArguments() && operation.Type != cutlinev1.OperationEndLease:
		return nil
	}
	if resultBytes := r.cell.GetMemoryBytes() - r.cell.GetTableBytes(); resultBytes > maxFullCellResultBytes && !r.admitFreeingDelete(operation) {
		return newOverloadedError("cell %d has no space, and holds %d bytes of retry results until their deadlines; the limit is %d",
			r.id, resultBytes, maxFullCellResultBytes)
	}
	return nil
}

func (r *replica) isAdvanceDue() bool {
	return r.group.IsLeader() && r.config.Clock.GetElapsed() >= r.writes.advanceAt
}

// getEntryWindow returns the number of uncommitted entries at which the unproposed writes wait for a commit.
func (q *writeQueue) getEntryWindow() int {
	if limit := &q.hotness.limit; limit.IsActive() {
		return limit.GetEntryCount()
	}
	if len(q.unproposed) >= fullEntryWrites {
		return maxUncommittedFullEntries
	}
	return maxUncommittedEntries
}

// proposeWrites proposes the writes that have arrived, or else an advance entry if
// one is due.
func (r *replica) proposeWrites() {
	if r.writes.restores != (restoreQueue{}) && !r.checkRestoringWrites() {
		return
	}
	remaining := r.writes.unproposed
	if len(remaining) == 0 && !r.isAdvanceDue() {
		return
	}
	// The group counts an entry only once it has collected it, after this call.
	for uncommittedCount := r.group.CountUncommittedEntries() + 1; ; uncommittedCount++ {
		proposedCount, err := r.proposeEntry(remaining)
		if err != nil {
			r.writes.usage.failAttempts(remaining, err)
			break
		}
		if remaining = remaining[proposedCount:]; len(remaining) == 0 {
			break
		}
		if r.holdHotWrites(remaining, uncommittedCount) {
			return
		}
	}
	clear(r.writes.unproposed)
	r.writes.unproposed = r.writes.unproposed[:0]
}

// proposeEntry proposes one entry with a prefix of attempts, and returns its length.
func (r *replica) proposeEntry(attempts []Attempt) (proposedCount int, refusal *cutlinev1.Error) {
	entryTime, isValid := r.config.Clock.GetClusterTime()
	if !isValid {
		return 0, r.newInvalidClockError()
	}
	if r.awaitsEarlierEntries() {
		return 0, newUnavailableError("the new leader of cell %d has not yet applied the entries of its predecessor", r.id)
	}
	r.writes.lastEntryTime = entryTime
	entry := r.appendEntrySteps(cell.AppendEntryHeader(r.loop.entryBuffer[:0], entryTime), entryTime)
	entry = r.appendCommitReport(entry, entryTime, attempts)
	highestAfterRevision := r.expiry.timing.highestAfterRevision
	maxEntryBytes := targetEntryBytes
	if limit := &r.writes.hotness.limit; limit.IsActive() {
		maxEntryBytes = min(len(entry)+limit.GetEntryBytes(), targetEntryBytes)
	}
	for ; proposedCount < len(attempts) && len(entry) < maxEntryBytes; proposedCount++ {
		prefetchFollowing(attempts, proposedCount)
		cpucache.PrefetchSpareCapacity(entry, maxPrefetchedValueBytes)
		highestAfterRevision = max(highestAfterRevision, attempts[proposedCount].Operation.AfterRevision)
		commandStart := len(entry)
		if attempt := &attempts[proposedCount]; attempt.Operation.Type.HasCostLimit() {
			entry = r.appendTxn(entry, attempt, entryTime)
		} else {
			entry = cell.AppendCommand(entry, attempt.Operation)
		}
		cell.EnableFingerprint(entry[commandStart:])
		cell.EnableCheckedRules(entry[commandStart:])
		cell.EnableCorrectedRules(entry[commandStart:])
		cell.EnableRestoredBy(entry[commandStart:], attempts[proposedCount].Operation)
	}
	r.loop.entryBuffer = entry
	entry = r.compressRowBatches(entry, attempts[:proposedCount])
	if err := r.proposeAttempts(entry, attempts[:proposedCount]); err != nil {
		return 0, r.convertGroupError(err)
	}
	now := r.config.Clock.GetElapsed()
	r.expiry.timing.highestAfterRevision = highestAfterRevision
	r.observeProposedEntry(entryTime)
	// Idle cells advance in the same second of cluster time, so they share messages, fsyncs and cuts.
	r.writes.advanceAt = now + r.getAdvanceDelay(entryTime, now)
	if proposedCount > 0 {
		r.loop.lastWriteAt = now
	}
	r.writes.addProposal(attempts[:proposedCount], entryTime, now+proposalTimeout)
	return proposedCount, nil
}

func (q *writeQueue) addProposal(attempts []Attempt, entryTime int64, timeoutAt time.Duration) {
	if q.finishedCount >= len(q.waiters)/2 {
		q.waiters, q.finishedCount = slices.Delete(q.waiters, 0, q.finishedCount), 0
	}
	for _, attempt := range attempts {
		request := cell.GetRequestKey(attempt.Operation)
		q.waiters = append(q.waiters, waiter{Attempt: attempt, request: request, timeoutAt: timeoutAt, entryTime: entryTime})
	}
}

// getOldestWaiter returns nil if no proposed attempt is waiting.
func (q *writeQueue) getOldestWaiter() *waiter {
	if q.finishedCount == len(q.waiters) {
		return nil
	}
	return &q.waiters[q.finishedCount]
}

// HandleOutcome implements cell.Observer. The proposals of one term are applied in order,
// so only the oldest can be answered. The outcome is committed, and therefore valid for any
// attempt of request, whichever entry carried it, unless it is an excess or isRefusalOfOtherEntry holds.
func (r *replica) HandleOutcome(request *cell.RequestKey, outcome cell.Outcome) {
	if r.forwarded.hasAwaitedWrites() {
		r.forwarded.recordOutcome(request, outcome)
	}
	if (len(r.txns.proposed) > 0 || outcome.IsOverCostLimit()) && !r.settleTxn(request, outcome) {
		return
	}
	if len(r.writes.overdue.byRequest) > 0 {
		r.finishOverdueWrite(request, outcome)
	}
	if oldest := r.writes.getOldestWaiter(); oldest != nil && oldest.request == *request {
		// The excess of another proposal must not refuse this attempt, whose command may still take effect.
		proposal, isTxn := oldest.Done.(*txnProposal)
		if outcome.IsOverCostLimit() && (!isTxn || proposal.excess.Cost == 0) {
			return
		}
		if r.isRefusalOfOtherEntry(outcome, oldest.entryTime) {
			return
		}
		attempt := oldest.Attempt
		r.writes.removeOldestWaiter()
		r.writes.usage.releaseAttempt(&attempt)
		if outcome.IsLocked() {
			r.waitForLock(attempt)
			return
		}
		if len(r.txns.locks.reservations) > 0 && !outcome.IsOverCostLimit() {
			r.txns.locks.releaseReservations(attempt.Operation)
		}
		attempt.finishWithResult(r.cell.BuildResult(outcome, attempt.Operation, &r.loop.results))
	}
}

// isRefusalOfOtherEntry reports whether outcome refuses a key as not owned, in an entry other than that with entryTime.
// The cell may resume or absorb the key between the two entries, so the write may still take effect in the later one.
func (r *replica) isRefusalOfOtherEntry(outcome cell.Outcome, entryTime int64) bool {
	return outcome.IsNotOwned() && r.cell.GetLastEntryTime() != entryTime
}

func (q *writeQueue) removeOldestWaiter() {
	q.waiters[q.finishedCount] = waiter{}
	q.finishedCount++
}

// finishAsUnknown fails a proposed attempt. cause completes the error message.
func (w *waiter) finishAsUnknown(cause string) {
	w.finishWithError(&cutlinev1.Error{
		Code:    cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN,
		Message: fmt.Sprintf("the write was proposed to cell %d, but %s", w.Cell, cause),
	})
}

// expireProposals fails the attempts whose timeout is at or before now. Their writes become overdue.
func (q *writeQueue) expireProposals(now time.Duration) {
	for oldest := q.getOldestWaiter(); oldest != nil && oldest.timeoutAt <= now; oldest = q.getOldestWaiter() {
		expired := *oldest
		q.removeOldestWaiter()
		q.keepCredit(&expired)
		expired.finishAsUnknown(timeoutCause)
	}
	q.overdue.expireRetries(now)
	q.admittedDeletes.dropExpired(now)
	if q.getOldestWaiter() == nil && cap(q.waiters) > maxRetainedWaiters {
		q.waiters = nil
		q.finishedCount = 0
	}
}

// abandonProposals fails all proposed attempts and returns their credits, because this replica may
// never apply their entries.
func (q *writeQueue) abandonProposals(cause string) {
	q.abandonOverdueWrites(cause)
	for oldest := q.getOldestWaiter(); oldest != nil; oldest = q.getOldestWaiter() {
		abandoned := *oldest
		q.removeOldestWaiter()
		q.usage.releaseAttempt(&abandoned.Attempt)
		abandoned.finishAsUnknown(cause)
	}
}
