package replica

import (
	"iter"
	"maps"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/twophase"
)

const (
	// cleanupDelay is the age at which a leader takes over an intent or a decision from its coordinator. It affects no
	// safety property.
	cleanupDelay = time.Second
	// InDoubtAge is the age from which an intent counts as in doubt, because its leader has asked the home in vain.
	InDoubtAge = 3 * time.Second
	// maxCleanupCount bounds the intents, and the decisions, for which one leader has operations in progress.
	maxCleanupCount = 512
	// A cell refuses new transactions while its intents and decisions exceed maxCommitStateBytes, and those of a principal
	// whose intents exceed maxPrincipalIntentBytes.
	maxCommitStateBytes     = 64 << 20
	maxPrincipalIntentBytes = maxCommitStateBytes / 4
)

// TxnCleanup connects the leaders of a node to its gateway. Without it, only coordinators remove intents and decisions.
// The functions must not block, and call done on any goroutine, whether or not they have succeeded.
type TxnCleanup struct {
	// SettleIntent asks the home for the verdict of intent, and resolves intent. For a namespace, it executes the steps.
	SettleIntent func(intent *twophase.Intent, done func())
	// CompleteDecision resolves the parts of decision, and then removes decision.
	CompleteDecision func(decision *twophase.Decision, done func())
}

// cleanupSchedule tracks the cleanup of the intents, or of the decisions, of one cell by their revisions.
type cleanupSchedule struct {
	isRunning map[int64]bool
	// nextRevision rotates through them, so that those of an unreachable cell starve no other.
	nextRevision int64
}

// startCleanups passes the next items with a revision through lastRevision to start.
func startCleanups[Item any](
	r *replica, schedule *cleanupSchedule, scan func(int64) iter.Seq2[int64, Item], lastRevision int64,
	start func(Item, func()),
) {
	if schedule.isRunning == nil {
		schedule.isRunning = make(map[int64]bool)
	}
	for revision, item := range scan(schedule.nextRevision) {
		if revision > lastRevision {
			break
		}
		if len(schedule.isRunning) == maxCleanupCount {
			schedule.nextRevision = revision
			return
		}
		if !schedule.isRunning[revision] {
			schedule.isRunning[revision] = true
			start(item, func() { r.loop.executor.Post(func() { delete(schedule.isRunning, revision) }) })
		}
	}
	schedule.nextRevision = 0
}

// hasTxnWork reports whether the replica needs tickTxns.
func (r *replica) hasTxnWork() bool {
	hasTimers := len(r.txns.locks.waiters) > 0 || len(r.txns.locks.reservations) > 0 || len(r.txns.deferredCleanups) > 0
	return hasTimers || !r.cell.GetCommitState().IsEmpty() && r.group.IsLeader()
}

// tickTxns ends the waits that have timed out, and continues the transactions whose coordinator may have failed.
func (r *replica) tickTxns() {
	if !r.hasTxnWork() {
		return
	}
	now := r.config.Clock.GetElapsed()
	r.updateReservations(now)
	r.wakeLockWaiters()
	r.txns.locks.expireWaiters(now)
	maps.DeleteFunc(r.txns.deferredCleanups, func(_ twophase.AttemptID, dueAt time.Duration) bool { return dueAt <= now })
	cleanup := r.config.TxnCleanup
	clusterTime, isValid := r.config.Clock.GetClusterTime()
	if !isValid || !r.group.IsLeader() || cleanup.SettleIntent == nil {
		return
	}
	// The revision trails the time by a commit, during which the coordinator has not had its result either.
	commits, lastRevision := r.cell.GetCommitState(), min(clusterTime, r.cell.GetRevision())-cleanupDelay.Microseconds()
	startCleanups(r, &r.txns.intentCleanup, r.scanAbandonedIntents, lastRevision, cleanup.SettleIntent)
	startCleanups(r, &r.txns.decisionCleanup, commits.ScanDecisions, lastRevision, cleanup.CompleteDecision)
}

// deferCleanup leaves the intent of prepare to its coordinator for the timeout of that step, if it has one. The
// coordinator sets it once a cell of the transaction has been slower than cleanupDelay.
func (r *replica) deferCleanup(prepare *cutlinev1.Operation) {
	if prepare.TimeoutMs != 0 {
		r.deferAttempt(prepare, cutlinev1.GetTimeout(prepare.TimeoutMs))
	}
}

// deferAttempt leaves the attempt of step to its coordinator for at least delay.
func (r *replica) deferAttempt(step *cutlinev1.Operation, delay time.Duration) {
	if r.txns.deferredCleanups == nil {
		r.txns.deferredCleanups = make(map[twophase.AttemptID]time.Duration)
	}
	var attempt twophase.AttemptID
	copy(attempt[:], step.RequestId)
	r.txns.deferredCleanups[attempt] = max(r.txns.deferredCleanups[attempt], r.config.Clock.GetElapsed()+delay)
}

// checkSettle refuses to abort an attempt whose coordinator still waits for this cell.
func (r *replica) checkSettle(step *cutlinev1.Operation) *cutlinev1.Error {
	settle, _ := twophase.DecodeSettle(step.Value) // Apply refuses a malformed one.
	if _, isDeferred := r.txns.deferredCleanups[settle.Attempt]; isDeferred && r.cell.GetCommitState().FindDecision(settle.Attempt) == nil {
		return newUnavailableError("cell %d has yet to decide the transaction", r.id)
	}
	return nil
}

// scanAbandonedIntents is twophase.State.ScanIntents without the intents whose cleanup is deferred.
func (r *replica) scanAbandonedIntents(firstRevision int64) iter.Seq2[int64, *twophase.Intent] {
	return func(yield func(int64, *twophase.Intent) bool) {
		for revision, intent := range r.cell.GetCommitState().ScanIntents(firstRevision) {
			if _, isDeferred := r.txns.deferredCleanups[intent.Attempt]; !isDeferred && !yield(revision, intent) {
				return
			}
		}
	}
}

// checkCommitStep is checkWrite for the steps of a transaction across key groups. A Prepare pays for the later steps,
// which must succeed for its locks to be released.
func (r *replica) checkCommitStep(step *cutlinev1.Operation) *cutlinev1.Error {
	if step.Type == cutlinev1.OperationSettle {
		return r.checkSettle(step)
	}
	if step.Type.IsCleanupStep() {
		return nil
	}
	commits := r.cell.GetCommitState()
	if stateBytes := commits.GetMemoryBytes(); stateBytes > maxCommitStateBytes {
		const format = "cell %d holds %d bytes of unresolved transactions; the limit is %d"
		return newOverloadedError(format, r.id, stateBytes, maxCommitStateBytes)
	}
	intentBytes := commits.GetIntentBytes(step.Principal)
	if step.Type == cutlinev1.OperationPrepare && intentBytes > maxPrincipalIntentBytes {
		const format = "cell %d holds %d bytes of unresolved transactions of the caller; the limit is %d"
		return newOverloadedError(format, r.id, intentBytes, maxPrincipalIntentBytes)
	}
	part := cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_TXN, Value: twophase.GetPart(step)}
	if err := r.checkSpace(&part); err != nil {
		return err
	}
	if err := r.checkLeaseEpochs(&part); err != nil {
		return err
	}
	return r.checkFlushBacklog(step)
}

// InDoubtSummary describes the intents that are older than InDoubtAge.
type InDoubtSummary struct {
	IntentCount int
	// Oldest is nil if IntentCount is 0.
	Oldest *twophase.Intent
}

// SummarizeInDoubt covers the cells that this node leads.
func (m *Manager) SummarizeInDoubt() (summary InDoubtSummary) {
	clusterTime, isValid := m.config.Clock.GetClusterTime()
	for _, hosted := range m.registry.Load().sorted {
		if !isValid || !hosted.group.IsLeader() {
			continue
		}
		hosted.cellMutex.RLock()
		for revision, intent := range hosted.cell.GetCommitState().ScanIntents(0) {
			if revision > clusterTime-InDoubtAge.Microseconds() {
				break
			}
			if intent.IsNamespaceWrite() {
				continue
			}
			summary.IntentCount++
			if summary.Oldest == nil || revision < summary.Oldest.Revision {
				summary.Oldest = intent
			}
		}
		hosted.cellMutex.RUnlock()
	}
	return summary
}

// GetCommitStateBytes returns the size of the intents and decisions of all replicas.
func (m *Manager) GetCommitStateBytes() (sizeBytes int64) {
	for _, hosted := range m.registry.Load().sorted {
		hosted.cellMutex.RLock()
		sizeBytes += hosted.cell.GetCommitState().GetMemoryBytes()
		hosted.cellMutex.RUnlock()
	}
	return sizeBytes
}
