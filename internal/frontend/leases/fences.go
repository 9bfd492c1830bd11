package leases

import (
	"bytes"
	"slices"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/lease"
)

// This file sends the steps that open and close a fence. Package leasing numbers them, and has the argument for each.

const chosenIDHint = "; a lease whose ID the caller chose is never a valid fence"

// validateToken takes the rest of the token of request.FenceLease.
func validateToken(request *cutlinev1.TxnRequest, token lease.Token) *cutlinev1.Error {
	if request.FenceLease == 0 {
		return nil
	}
	if token.Revision <= 0 || len(token.Key) == 0 {
		return newInvalidError("the fencing token of lease %s has the revision %d and the key %.100q; "+
			"set both to those of the acquisition, in FencingToken or in the headers %s and %s",
			cutlinev1.FormatLeaseID(request.FenceLease), token.Revision, token.Key,
			cutlinev1.FenceRevisionHeader, cutlinev1.FenceKeyHeader)
	}
	for put := range request.ListPuts() {
		if put.Lease != 0 && put.Lease != request.FenceLease && bytes.Equal(put.Key, token.Key) {
			return newInvalidError("a write with the fence of lease %s cannot attach its lock to another lease",
				cutlinev1.FormatLeaseID(request.FenceLease))
		}
	}
	return nil
}

// verifyToken is step 2, and then sends the transaction. check is the result of step 1 for the fence.
func (t *leasedTxn) verifyToken(check *cutlinev1.Result) {
	s, id, stored := t.service, t.request.FenceLease, lease.Decode(check.Row.GetValue())
	if stored.HasChosenID {
		t.fenceHint = chosenIDHint
	}
	lockKeys := keyspace.NewKeyRange(t.token.Key)
	if stored.HasChosenID || mayHaveLostLock(t.cluster, check.Row) || !slices.ContainsFunc(stored.ListRanges(), lockKeys.Overlaps) {
		t.sendWithInvalidToken()
		return
	}
	verified := verifiedToken{
		lease: id, key: string(t.token.Key), revision: t.token.Revision,
		leaseRevision: max(check.Row.GetCreateRevision(), stored.InvalidationRevision),
	}
	if s.tokens.hasToken(verified) {
		t.sendTxn()
		return
	}
	arguments := lease.Arguments{ID: id, Action: lease.ActionOpenFence, LockRevision: t.token.Revision}
	arguments.RecoveryVersion = t.cluster.RecoveryVersion
	operation := s.newOperation(cutlinev1.OperationReleaseKeys, t.token.Key, &arguments, t.deadline)
	s.executeOperation(operation, func(result *cutlinev1.Result) {
		switch {
		case isRejection(result.Error):
			t.handleRejection(result.Error)
		case result.Error != nil:
			t.failTxn(convertCheckError(result.Error))
		case result.Counter == lease.TokenContested:
			t.failTxn(cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE,
				"another write may be taking the lock of lease %s", cutlinev1.FormatLeaseID(id)))
		case result.Counter == lease.TokenInvalid:
			t.sendWithInvalidToken()
		default:
			t.sendWithValidToken(verified, result)
		}
	})
}

// sendWithInvalidToken lets the cell fail the write, because only that knows whether an earlier attempt has succeeded.
func (t *leasedTxn) sendWithInvalidToken() {
	t.request.LeaseChecks[0].LiveRevision = 0
	t.sendTxn()
}

// sendWithValidToken takes the result of step 2.
func (t *leasedTxn) sendWithValidToken(verified verifiedToken, result *cutlinev1.Result) {
	t.service.tokens.addToken(verified)
	if result.Counter == lease.TokenValidWithClosingFences {
		steps := closingSteps{lease: verified.lease, key: t.token.Key, rejectionRevision: result.Revision}
		// After a failure, the next closing of the lease in that cell includes these fences.
		t.service.closeFences(steps, t.deadline, func(int64, error) {})
	}
	t.sendTxn()
}

// closingSteps has the arguments of steps 5 to 7 for the fences of one lease in one cell.
type closingSteps struct {
	lease int64
	// key is in that cell, and the fences were closing at its revision rejectionRevision.
	key               []byte
	rejectionRevision int64
}

// closeFences runs steps. The lease stays live, and keeps its keys. Each step is idempotent, and the next attempt repeats
// all of them. done gets a revision above that of every write with those fences.
func (s *Service) closeFences(steps closingSteps, deadline time.Duration, done func(revision int64, err error)) {
	recoveryVersion := s.config.GetDirectory().RecoveryVersion
	invalidation := lease.Arguments{
		ID: steps.lease, Action: lease.ActionInvalidateTokens, Key: steps.key, LockRevision: steps.rejectionRevision, IsAdministrator: true,
	}
	operation := s.newOperation(cutlinev1.OperationAttachToLease, lease.BuildKey(steps.lease), &invalidation, deadline)
	s.executeOperation(operation, func(result *cutlinev1.Result) {
		if result.Error != nil && !result.Error.IsLeaseNotFound() {
			done(0, result.Error)
			return
		}
		var fencedKeys []keyspace.Range
		if stored := lease.Decode(result.Row.GetValue()); stored.IsFence {
			fencedKeys = stored.ListRanges()
		}
		revision := max(result.Revision, result.Error.GetRevision())
		r := &release{service: s, recoveryVersion: recoveryVersion, deadline: deadline, done: done, revision: revision}
		r.sendRound(fencedKeys, lease.Arguments{ID: steps.lease, EndRevision: revision, IsFence: true}, func() {
			closing := lease.Arguments{ID: steps.lease, Action: lease.ActionCloseFences, EndRevision: revision, LockRevision: steps.rejectionRevision}
			r.sendRound([]keyspace.Range{keyspace.NewKeyRange(steps.key)}, closing, r.finishRelease)
		})
	})
}
