package leases

import (
	"slices"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/lease"
)

// maxCheckCount bounds how often one call checks its leases before it is refused.
const maxCheckCount = 8

// leasedTxn is a transaction that attaches keys to leases, or has a fence.
type leasedTxn struct {
	service   *Service
	operation *cutlinev1.Operation
	request   *cutlinev1.TxnRequest
	// uses holds the arguments of an attachment for each key with a lease, and for the fence.
	uses       []lease.Arguments
	deadline   time.Duration
	checkCount int
	isSent     bool
	// cluster is the directory from before the latest checks.
	cluster *directory.Directory
	// acquisitions are those of the latest checks.
	acquisitions []acquisition
	// token holds the values of cutlinev1.FenceRevisionHeader and cutlinev1.FenceKeyHeader.
	token lease.Token
	// fenceGrantRevision is the revision at which the lease of the fence was granted.
	fenceGrantRevision int64
	// fenceLockRevision is the lease.Lease.LockRevision of the fence at the check that has set hasCheckedFence.
	fenceLockRevision int64
	hasCheckedFence   bool
	// fenceHint is added to the error of a fenced write.
	fenceHint string
	// isTokenTracked is set once the token is known to name the first lock, and isTokenUnknown once no cell can verify it.
	isTokenTracked, isTokenUnknown bool
	// hasTrackedLease is set once a lease has shown directory.FeatureLevelExtendedState before the directory of this node.
	hasTrackedLease bool
	// hasRevokedOwnTokens is set once the transaction has tried to take a verified key from the lease of its fence.
	hasRevokedOwnTokens bool
	// lostLeaseIDs are the leases that the cell of their lock has not confirmed.
	lostLeaseIDs []int64
	done         func(*cutlinev1.Result)
}

// NeedsLeaseChecks reports whether operation must be run by ExecuteTxn.
func NeedsLeaseChecks(operation *cutlinev1.Operation) bool {
	if !operation.Type.IsTxn() {
		return false
	}
	request, _ := operation.DecodeTxn()
	return request.UsesLeases() && len(request.LeaseChecks) == 0
}

// listUses records the fence for routingKey, because the cell that owns that key applies the transaction.
func listUses(request *cutlinev1.TxnRequest, routingKey []byte) (uses []lease.Arguments) {
	if request.FenceLease != 0 {
		uses = append(uses, lease.Arguments{ID: request.FenceLease, Key: routingKey, IsFence: true})
	}
	for put := range request.ListPuts() {
		if put.Lease != 0 {
			uses = append(uses, lease.Arguments{ID: put.Lease, Key: put.Key})
		}
	}
	markAcquisitions(request, uses)
	return uses
}

// ExecuteTxn runs a transaction for which NeedsLeaseChecks holds, and whose principal is set. Each lease
// first records the keys, so that its release reaches their cells whenever the write arrives there.
// token is that of the fence, and is otherwise ignored.
func (s *Service) ExecuteTxn(operation *cutlinev1.Operation, token lease.Token, done func(*cutlinev1.Result)) {
	if failure := operation.Validate(); failure != nil {
		done(&cutlinev1.Result{Error: failure})
		return
	}
	request, _ := operation.DecodeTxn()
	pending := &leasedTxn{
		service:   s,
		operation: operation,
		request:   request,
		uses:      listUses(request, operation.Key),
		deadline:  s.config.GetElapsed() + cutlinev1.GetTimeout(operation.TimeoutMs),
		token:     token,
		done:      done,
	}
	pending.checkLeases(0)
}

func (t *leasedTxn) checkLeases(afterRevision int64) {
	t.checkCount++
	t.cluster = t.service.config.GetDirectory()
	operations := make([]*cutlinev1.Operation, len(t.uses))
	for index, use := range t.uses {
		use.RecoveryVersion = t.cluster.GetLeaseRecoveryVersion()
		use.CellKeys = t.service.config.Gateway.FindCellRange(use.Key)
		if use.IsFence && t.confirmsHolders() {
			use.Action = lease.ActionCheckFence
		}
		use.TracksLocks = t.tracksLocks() || use.HasUntrackedKey
		if !use.TracksLocks {
			use.IsAcquisition = false
		} else if use.IsFence {
			use.TokenRevision = t.token.ComputeCacheKey()
		}
		attachment := t.service.newOperation(cutlinev1.OperationAttachToLease, lease.BuildKey(use.ID), &use, t.deadline)
		attachment.Principal = t.getRequiredOwner(&use)
		attachment.AfterRevision = afterRevision
		operations[index] = attachment
	}
	results := make([]*cutlinev1.Result, len(operations))
	storeResult := func(index int, result *cutlinev1.Result) { results[index] = result.Clone() }
	t.service.executeOperations(operations, storeResult, func() {
		if t.request.FenceLease != 0 {
			t.fenceGrantRevision = results[0].Row.GetCreateRevision()
		}
		if t.detectTracking(results) {
			t.checkLeases(0)
		} else if id, lockKey := t.findUnconfirmedLease(results); id != 0 {
			t.confirmHolder(id, lockKey)
		} else if t.needsAdoption(results) {
			t.adoptLock(results[0].Row)
		} else if t.needsVerification(results) {
			t.verifyToken(results[0])
		} else if failure := t.setLeaseChecks(results); failure != nil {
			t.failTxn(failure)
		} else {
			t.acquisitions = t.listAcquisitions(results)
			t.markLocks(t.acquisitions)
		}
	})
}

// setLeaseChecks takes the result of each use. An ended lease is no failure here: the put may be in the
// branch that does not run, and an earlier attempt of the request may have succeeded while the lease was
// live. Only the cell of the keys knows either.
func (t *leasedTxn) setLeaseChecks(results []*cutlinev1.Result) *cutlinev1.Error {
	var checks []*cutlinev1.LeaseCheck
	for index, result := range results {
		if result.Error != nil && !result.Error.IsLeaseNotFound() {
			return convertCheckError(result.Error)
		}
		check := t.buildLeaseCheck(&t.uses[index], result)
		knownIndex := slices.IndexFunc(
			checks,
			func(known *cutlinev1.LeaseCheck) bool { return known.Lease == check.Lease },
		)
		if knownIndex < 0 {
			checks = append(checks, check)
		} else {
			checks[knownIndex].LiveRevision = min(checks[knownIndex].LiveRevision, check.LiveRevision)
		}
	}
	t.request.LeaseChecks = checks
	return nil
}

func (t *leasedTxn) buildLeaseCheck(use *lease.Arguments, result *cutlinev1.Result) *cutlinev1.LeaseCheck {
	check := &cutlinev1.LeaseCheck{Lease: use.ID, RecoveryVersion: t.cluster.GetLeaseRecoveryVersion()}
	if result.Error == nil && (!use.IsFence || t.acceptFence(result.Row)) {
		check.LiveRevision = result.Revision
	}
	t.hasCheckedFence = t.hasCheckedFence || use.IsFence
	return check
}

// acceptFence reports whether the live lease in row is a valid fence. A write from before the loss of the lock, or with
// the token of an acquisition before it, stays fenced after a reacquisition.
func (t *leasedTxn) acceptFence(row *cutlinev1.Row) bool {
	stored := lease.Decode(row.GetValue())
	if !t.hasCheckedFence {
		t.fenceLockRevision = stored.LockRevision
	}
	if stored.HasChosenID {
		t.fenceHint = chosenIDHint
	}
	return t.mayBeFence(&stored, row) && t.acceptToken(&stored)
}

// mayBeFence reports whether stored, the lease in row, can have a valid token.
func (t *leasedTxn) mayBeFence(stored *lease.Lease, row *cutlinev1.Row) bool {
	return !stored.HasChosenID && !mayHaveLostLock(t.cluster, row)
}

// hasKeptFirstLock reports whether stored has kept its first lock since the acquisition of the token, and since the first check.
func (t *leasedTxn) hasKeptFirstLock(stored *lease.Lease) bool {
	return stored.HasKeptFirstLock(t.token.Revision) && (!t.hasCheckedFence || stored.LockRevision == t.fenceLockRevision)
}

// convertCheckError returns the error of a transaction that was not sent. A revision in it would tell
// the client that its earlier attempts have had no effect either.
func convertCheckError(failure *cutlinev1.Error) *cutlinev1.Error {
	if failure.Code == cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN {
		return cutlinev1.Errorf(
			cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE,
			"the cell of a lease did not answer in time",
		)
	}
	failure.Revision = 0
	return failure
}

// failTxn ends a call that makes no further attempt. A write that has been sent is not reported as refused.
// A replica matches outcomes by request ID, so the stale check may have been that of a delayed, earlier copy,
// and the last copy may have taken effect. Only another attempt would have found its result (I9).
func (t *leasedTxn) failTxn(failure *cutlinev1.Error) {
	if t.isSent && t.operation.Type.IsWrite() {
		failure = cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN,
			"an attempt may have taken effect; checking its leases again failed: %s", failure.Message)
	}
	t.done(&cutlinev1.Result{Error: failure})
}

func (t *leasedTxn) sendTxn() {
	t.isSent = true
	attempt := t.operation.CloneVT()
	attempt.Value, _ = t.request.MarshalVT() // It has no failing path.
	attempt.TimeoutMs = t.service.getTimeoutMs(t.deadline)
	t.service.executeOperation(attempt, func(result *cutlinev1.Result) {
		untrackedID, formerAcquirer := cell.FindLeaseOfUntrackedKey(result.Error), cell.FindLeaseOfVerifiedKey(result.Error)
		switch formerHolder, lockKey := cell.FindFormerHolder(result.Error); {
		case formerHolder == 0 && untrackedID == 0 && formerAcquirer == 0 && !cell.IsStaleLeaseCheck(result.Error):
			if result.Error.GetCode() == cutlinev1.ErrorCode_ERROR_CODE_CONDITION_FAILED {
				result.Error.Message += t.fenceHint
			}
			t.restoreFences(result)
		case t.checkCount >= maxCheckCount:
			t.failTxn(convertCheckError(result.Error))
		case formerHolder != 0:
			t.takeLock(formerHolder, lockKey, result.Revision)
		case formerAcquirer != 0:
			t.hasRevokedOwnTokens = t.hasRevokedOwnTokens || formerAcquirer == t.request.FenceLease
			t.service.revokeTokens(formerAcquirer, t.operation.Key, result.Revision, t.deadline, t.buildRetry(result.Revision))
		default:
			t.recordUntrackedKey(untrackedID)
			t.checkLeases(result.Revision)
		}
	})
}
