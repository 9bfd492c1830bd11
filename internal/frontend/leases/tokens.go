package leases

import (
	"slices"
	"sync"
	"sync/atomic"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/lease"
)

// A fence is accepted only if a cell tracks the acquisition that its token names, so that the next holder fences it. The lease
// knows that for most tokens. For the others, the first write asks the cells of the lease.

const (
	ambiguousTokenHint = "; the lease has acquired several keys, or one twice, or is from before an upgrade, so its fence needs " +
		"the revision and the key of the acquisition, in FencingToken or the headers " + cutlinev1.FenceRevisionHeader + " and " + cutlinev1.FenceKeyHeader
	unknownTokenHint = "; the token names no lock that the lease is known to hold"
	chosenIDHint     = "; a lease whose ID the caller chose is never a valid fence"
)

func (t *leasedTxn) tracksLocks() bool {
	return t.hasTrackedLease || t.cluster.FeatureLevel >= directory.FeatureLevelExtendedState
}

// detectTracking sets hasTrackedLease, and reports whether that has changed tracksLocks. results are those of t.uses.
func (t *leasedTxn) detectTracking(results []*cutlinev1.Result) bool {
	if t.tracksLocks() {
		return false
	}
	for _, result := range results {
		t.hasTrackedLease = t.hasTrackedLease || lease.Decode(result.Row.GetValue()).TrackingRevision != 0
	}
	return t.hasTrackedLease
}

// classifyToken takes the lease of the fence, and counts the verification of this call even if the lease has not cached it.
func (t *leasedTxn) classifyToken(stored *lease.Lease) lease.TokenStatus {
	status := stored.ClassifyToken(t.token)
	if status != lease.TokenTracked && t.mayShareRevision(stored) {
		return lease.TokenAmbiguous
	}
	if status == lease.TokenUnverified && stored.AcceptsVerification(&t.uses[0]) {
		return lease.TokenCached
	}
	return status
}

// mayShareRevision reports whether the token has no key, and two cells can have given its revision to acquisitions of stored.
// The one that remains would then verify the token of the other.
func (t *leasedTxn) mayShareRevision(stored *lease.Lease) bool {
	ranges := stored.ListRanges()
	if t.token.Revision == 0 || t.token.HasKey() || len(ranges) == 0 ||
		stored.MayAcceptTokenWithoutRevision() && stored.HasKeptFirstLock(t.token.Revision) {
		return false
	}
	keys := keyspace.Range{Start: ranges[0].Start, End: ranges[len(ranges)-1].End}
	// The lease had a key below directory.FeatureLevelStrictApply, where revisions have no class.
	if stored.FirstKeyRevision <= t.fenceGrantRevision && t.token.Revision < stored.TrackingRevision {
		return len(t.cluster.ListCellsInside(keys)) > 0
	}
	return t.cluster.MayShareRevision(keys, t.token.Revision)
}

// needsVerification takes the results of t.uses, the first of which is that of the fence.
func (t *leasedTxn) needsVerification(results []*cutlinev1.Result) bool {
	if !t.tracksLocks() || t.request.FenceLease == 0 || results[0].Error != nil || t.isTokenUnknown {
		return false
	}
	stored := lease.Decode(results[0].Row.GetValue())
	return t.mayBeFence(&stored, results[0].Row) && t.classifyToken(&stored) == lease.TokenUnverified &&
		(t.token.Revision != 0 || t.hasKeptFirstLock(&stored))
}

// acceptToken reports whether a cell tracks the acquisition that the token names, and no other lease has had its keys.
func (t *leasedTxn) acceptToken(stored *lease.Lease) bool {
	status := t.classifyToken(stored)
	if status == lease.TokenCached && t.token.Revision != 0 {
		return true
	}
	if !t.hasKeptFirstLock(stored) {
		if status == lease.TokenAmbiguous && t.token.Revision != 0 {
			t.fenceHint = ambiguousTokenHint
		}
		return false
	}
	// A later acquisition does not change what the token names.
	t.isTokenTracked = t.isTokenTracked || !t.tracksLocks() || status == lease.TokenTracked || status == lease.TokenCached
	switch {
	case t.isTokenTracked:
	case status == lease.TokenAmbiguous:
		t.fenceHint = ambiguousTokenHint
	default:
		t.fenceHint = unknownTokenHint
	}
	return t.isTokenTracked
}

// verifyToken asks the cell of the key of the token, or else all cells of the lease in check concurrently, and then checks all leases again. It fails only if one is
// unavailable and no other has the lock, or during a takeover.
func (t *leasedTxn) verifyToken(check *cutlinev1.Result) {
	if t.checkCount >= maxCheckCount {
		t.failTxn(newContestedLockError(t.request.FenceLease))
		return
	}
	stored := lease.Decode(check.Row.GetValue())
	arguments := lease.Arguments{
		ID: t.request.FenceLease, Action: lease.ActionVerifyToken, TokenRevision: t.token.Revision, LockRevision: check.Revision,
		RecoveryVersion: t.cluster.GetLeaseRecoveryVersion(), HasLostLock: !stored.HasKeptFirstLock(t.token.Revision),
	}
	if stored.FirstKeyRevision != stored.TrackingRevision {
		arguments.TrackingRevision = stored.TrackingRevision
	}
	ranges := stored.ListRanges()
	if t.token.HasKey() {
		lockKey := keyspace.NewKeyRange(t.token.Key)
		if !slices.ContainsFunc(ranges, lockKey.Overlaps) {
			t.handleUnverifiedToken(nil)
			return
		}
		ranges = []keyspace.Range{lockKey}
	}
	parts := t.service.listParts(ranges)
	var once sync.Once
	var missCount atomic.Int64
	var failure atomic.Pointer[cutlinev1.Error]
	for _, part := range parts {
		t.verifyTokenInPart(arguments, part, func(result *cutlinev1.Result) {
			if result.Error != nil {
				failure.Store(result.Error)
			}
			if result.Counter == lease.LockContested {
				once.Do(t.handleContestedToken)
			} else if result.Counter >= lease.TokenVerified {
				once.Do(func() {
					t.uses[0].IsTokenVerified, t.uses[0].VerificationEpoch = true, stored.VerificationEpoch
					t.checkLeases(0)
				})
			} else if missCount.Add(1) == int64(len(parts)) {
				t.handleUnverifiedToken(failure.Load())
			}
		})
	}
}

// verifyTokenInPart follows the cells of part. It reads only immutable fields of t, because it may outlast the call.
func (t *leasedTxn) verifyTokenInPart(arguments lease.Arguments, part keyspace.Range, done func(*cutlinev1.Result)) {
	arguments.End = part.End
	operation := t.service.newOperation(cutlinev1.OperationReleaseKeys, part.Start, &arguments, t.deadline)
	t.service.executeOperation(operation, func(result *cutlinev1.Result) {
		if result.Counter == lease.TokenVerifiedWithReleasedKeys {
			// After a failure, the next revocation in that cell discards these keys too.
			t.service.revokeTokens(arguments.ID, part.Start, result.Revision, t.deadline, func(int64, error) {})
		}
		if result.Error == nil && len(result.NextKey) > 0 {
			t.verifyTokenInPart(arguments, keyspace.Range{Start: result.NextKey, End: part.End}, done)
		} else {
			done(result)
		}
	})
}

func (t *leasedTxn) handleContestedToken() {
	if t.hasRevokedOwnTokens {
		t.done(&cutlinev1.Result{Error: newOwnLockError(t.request.FenceLease)})
	} else {
		t.failTxn(newContestedLockError(t.request.FenceLease))
	}
}

// handleUnverifiedToken takes the failure of a cell, or nil if all have answered.
func (t *leasedTxn) handleUnverifiedToken(failure *cutlinev1.Error) {
	switch {
	case failure == nil:
		t.isTokenUnknown = true
		t.checkLeases(0)
	case cell.IsStaleLeaseCheck(failure) && t.checkCount < maxCheckCount:
		t.checkLeases(failure.Revision)
	default:
		t.failTxn(convertCheckError(failure))
	}
}

// markAcquisitions sets IsAcquisition in uses, which are those of request.
func markAcquisitions(request *cutlinev1.TxnRequest, uses []lease.Arguments) {
	for index := range uses {
		use := &uses[index]
		use.IsAcquisition = !use.IsFence && request.ComparesKey(use.Key)
	}
}

// recordUntrackedKey makes the next checks tell the lease with id of an untracked acquisition.
func (t *leasedTxn) recordUntrackedKey(id int64) {
	for index := range t.uses {
		if t.uses[index].ID == id {
			t.uses[index].HasUntrackedKey = true
		}
	}
}
