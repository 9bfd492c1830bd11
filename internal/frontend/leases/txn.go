package leases

import (
	"slices"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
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
	// token holds the values of cutlinev1.FenceRevisionHeader and cutlinev1.FenceKeyHeader.
	token lease.Token
	// fenceHint is added to the error of a fenced write.
	fenceHint string
	done      func(*cutlinev1.Result)
}

// NeedsLeaseChecks reports whether operation must be run by ExecuteTxn.
func NeedsLeaseChecks(operation *cutlinev1.Operation) bool {
	if !operation.Type.IsTxn() {
		return false
	}
	request, _ := operation.DecodeTxn()
	return request.UsesLeases() && len(request.LeaseChecks) == 0
}

// listUses records the fence for homeKey, because the cell that owns that key decides the transaction.
func listUses(request *cutlinev1.TxnRequest, homeKey []byte) (uses []lease.Arguments) {
	if request.FenceLease != 0 {
		uses = append(uses, lease.Arguments{ID: request.FenceLease, Key: homeKey, IsFence: true})
	}
	for put := range request.ListPuts() {
		if put.Lease != 0 {
			uses = append(uses, lease.Arguments{ID: put.Lease, Key: put.Key})
		}
	}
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
	if failure := validateToken(request, token); failure != nil {
		done(&cutlinev1.Result{Error: failure})
		return
	}
	pending := &leasedTxn{
		service:   s,
		operation: operation,
		request:   request,
		uses:      listUses(request, request.SelectHomeKey(operation.End)),
		deadline:  s.config.GetElapsed() + cutlinev1.GetTimeout(operation.TimeoutMs),
		token:     token,
		done:      done,
	}
	pending.checkLeases(0)
}

// checkLeases is step 1 of package leasing for each use, and continues with the others.
func (t *leasedTxn) checkLeases(afterRevision int64) {
	t.checkCount++
	t.cluster = t.service.config.GetDirectory()
	operations := make([]*cutlinev1.Operation, len(t.uses))
	for index, use := range t.uses {
		use.Action = lease.ActionRecordKey
		use.RecoveryVersion = t.cluster.RecoveryVersion
		use.CellKeys = t.service.config.Gateway.FindCellRange(use.Key)
		attachment := t.service.newOperation(cutlinev1.OperationAttachToLease, lease.BuildKey(use.ID), &use, t.deadline)
		attachment.Principal = t.getRequiredOwner(&use)
		attachment.AfterRevision = afterRevision
		operations[index] = attachment
	}
	results := make([]*cutlinev1.Result, len(operations))
	storeResult := func(index int, result *cutlinev1.Result) { results[index] = result.Clone() }
	t.service.executeOperations(operations, storeResult, func() {
		if failure := t.setLeaseChecks(results); failure != nil {
			t.failTxn(convertCheckError(failure))
		} else if t.request.FenceLease != 0 && results[0].Error == nil {
			t.verifyToken(results[0])
		} else {
			t.sendTxn()
		}
	})
}

// setLeaseChecks takes the result of each use. The check of the fence comes first. An ended lease is no failure here:
// the put may be in the branch that does not run, and an earlier attempt of the request may have succeeded while the
// lease was live. Only the cell of the keys knows either.
func (t *leasedTxn) setLeaseChecks(results []*cutlinev1.Result) *cutlinev1.Error {
	var checks []*cutlinev1.LeaseCheck
	for index, result := range results {
		if result.Error != nil && !result.Error.IsLeaseNotFound() {
			return result.Error
		}
		use, liveRevision := &t.uses[index], result.Revision
		if result.Error != nil {
			liveRevision = 0
		}
		checkIndex := slices.IndexFunc(checks, func(known *cutlinev1.LeaseCheck) bool { return known.Lease == use.ID })
		if checkIndex < 0 {
			checkIndex = len(checks)
			checks = append(checks, &cutlinev1.LeaseCheck{
				Lease: use.ID, LiveRevision: liveRevision, RecoveryVersion: t.cluster.RecoveryVersion, IsKeyed: true,
			})
		}
		check := checks[checkIndex]
		check.LiveRevision = min(check.LiveRevision, liveRevision)
		if t.isAcquisition(use) {
			check.IsLock = true
		}
	}
	t.request.LeaseChecks = checks
	return nil
}

func (t *leasedTxn) isAcquisition(use *lease.Arguments) bool {
	return !use.IsFence && t.request.ComparesKey(use.Key)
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
		if isRejection(result.Error) {
			t.handleRejection(result.Error)
			return
		}
		if result.Error.GetCode() == cutlinev1.ErrorCode_ERROR_CODE_CONDITION_FAILED {
			result.Error.Message += t.fenceHint
		}
		t.done(result)
	})
}

// isRejection reports whether failure is that of a leasing.Rejection. No other OVERLOADED error has a revision.
func isRejection(failure *cutlinev1.Error) bool {
	return failure.GetCode() == cutlinev1.ErrorCode_ERROR_CODE_OVERLOADED && failure.Revision != 0
}

// handleRejection takes the steps for which a cell has asked, and then checks all leases again.
func (t *leasedTxn) handleRejection(rejection *cutlinev1.Error) {
	if t.checkCount >= maxCheckCount {
		t.failTxn(convertCheckError(rejection))
		return
	}
	if rejection.Reason != cutlinev1.ErrorReason_ERROR_REASON_OPEN_FENCE {
		t.checkLeases(rejection.Revision)
		return
	}
	// Across key groups, only the cell of the home key has that fence.
	steps := closingSteps{lease: rejection.Lease, key: t.request.SelectHomeKey(t.operation.End), rejectionRevision: rejection.Revision}
	t.service.closeFences(steps, t.deadline, func(revision int64, err error) {
		if err != nil {
			t.failTxn(convertCheckError(cutlinev1.ConvertError(err)))
		} else {
			t.checkLeases(revision)
		}
	})
}
