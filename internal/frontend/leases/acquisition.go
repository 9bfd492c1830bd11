package leases

import (
	"bytes"
	"slices"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/lease"
)

// keySearchTimeout bounds the wait of an acquisition for the other cells of its lease.
const keySearchTimeout = time.Second

// errKeyFound ends a search for the keys of a lease.
var errKeyFound = new(cutlinev1.Error)

// acquisition is a put that creates key if it is absent. It acquires a lock if that is the first key of its lease, or
// the lock that the lease has lost.
type acquisition struct {
	key   []byte
	check *cutlinev1.LeaseCheck
	// stored is the lease at its check.
	stored lease.Lease
}

// createsKeyIfAbsent reports whether request requires that the key of use is absent, and attaches no other key to
// its lease.
func createsKeyIfAbsent(request *cutlinev1.TxnRequest, use *lease.Arguments) bool {
	for put := range request.ListPuts() {
		if put.Lease == use.ID && !bytes.Equal(put.Key, use.Key) {
			return false
		}
	}
	return slices.ContainsFunc(request.Conditions, func(condition *cutlinev1.TxnCondition) bool {
		return bytes.Equal(condition.Key, use.Key) && isAbsenceCondition(condition)
	})
}

func isAbsenceCondition(condition *cutlinev1.TxnCondition) bool {
	switch condition.Target.(type) {
	case *cutlinev1.TxnCondition_Revision, *cutlinev1.TxnCondition_CreateRevision, *cutlinev1.TxnCondition_Version:
		isZero := condition.GetRevision() == 0 && condition.GetCreateRevision() == 0 && condition.GetVersion() == 0
		return isZero && !condition.Comparison.Accepts(1)
	default:
		return false
	}
}

// listAcquisitions follows setLeaseChecks, and takes the same results.
func (t *leasedTxn) listAcquisitions(results []*cutlinev1.Result) (acquisitions []acquisition) {
	if t.cluster.FeatureLevel < directory.FeatureLevelStrictApply {
		return nil
	}
	for _, check := range t.request.LeaseChecks {
		index := slices.IndexFunc(t.uses, func(use lease.Arguments) bool { return use.ID == check.Lease && !use.IsFence })
		if index >= 0 && check.LiveRevision != 0 && createsKeyIfAbsent(t.request, &t.uses[index]) {
			stored := lease.Decode(results[index].Row.GetValue())
			acquisitions = append(acquisitions, acquisition{key: t.uses[index].Key, check: check, stored: stored})
		}
	}
	return acquisitions
}

// markLocks sets LeaseCheck.IsLock for each of pending, and then sends the transaction.
func (t *leasedTxn) markLocks(pending []acquisition) {
	if len(pending) == 0 {
		t.sendTxn()
		return
	}
	key, check, stored := pending[0].key, pending[0].check, &pending[0].stored
	markNext := func(isLock bool) {
		check.IsLock = isLock
		t.markLocks(pending[1:])
	}
	switch ranges := stored.ListRanges(); {
	case bytes.Equal(stored.LockKey, key):
		markNext(true)
	case stored.HasLostLock && stored.IsFence:
		t.failTxn(newInvalidError("lease %s has lost another lock, so it would be no valid fence for key %q; grant a new lease",
			cutlinev1.FormatLeaseID(check.Lease), key))
	case len(ranges) == 1 && ranges[0].Equal(keyspace.NewKeyRange(key)):
		markNext(true)
	case stored.HasAttachedKey || stored.LockRevision != 0 || stored.IsRestored:
		markNext(false)
	default:
		// The ranges also hold the keys of puts that have failed.
		t.service.findAttachedKey(check.Lease, ranges, t.deadline, func(isFound bool) { markNext(!isFound) })
	}
}

// findAttachedKey searches ranges for a key of the lease with id, and records a success in the lease, so that it is
// the last search. After a failure, isFound is false: a key that is tracked needlessly never leaves two valid fences.
func (s *Service) findAttachedKey(id int64, ranges []keyspace.Range, deadline time.Duration, done func(isFound bool)) {
	now := s.config.GetElapsed()
	deadline = now + min(keySearchTimeout, (deadline-now)/2)
	isFound := false
	endSearch := func([]byte) *cutlinev1.Error {
		isFound = true
		return errKeyFound
	}
	s.visitRanges(id, ranges, deadline, endSearch, func(error) {
		if !isFound {
			done(false)
			return
		}
		arguments := lease.Arguments{ID: id, Action: lease.ActionConfirmKey, IsAdministrator: true}
		confirmation := s.newOperation(cutlinev1.OperationAttachToLease, lease.BuildKey(id), &arguments, deadline)
		s.executeOperation(confirmation, func(*cutlinev1.Result) { done(true) })
	})
}

// restoreFences returns result once each lease that has reacquired its lock is a valid fence again.
func (t *leasedTxn) restoreFences(result *cutlinev1.Result) {
	var operations []*cutlinev1.Operation
	for _, acquired := range t.acquisitions {
		if result.Error != nil || !acquired.check.IsLock || !acquired.stored.HasLostLock {
			continue
		}
		id := acquired.check.Lease
		if response, err := result.DecodeTxn(); err == nil && hasExecutedPut(t.request, response, id) {
			arguments := lease.Arguments{
				ID: id, Key: acquired.key, Action: lease.ActionRestoreFence, LockRevision: result.Revision, IsAdministrator: true,
			}
			operation := t.service.newOperation(cutlinev1.OperationAttachToLease, lease.BuildKey(id), &arguments, t.deadline)
			operations = append(operations, operation)
		}
	}
	if len(operations) == 0 {
		t.done(result)
		return
	}
	result = result.Clone()
	failures := make([]*cutlinev1.Error, len(operations))
	storeFailure := func(index int, restored *cutlinev1.Result) { failures[index] = restored.Error.CloneVT() }
	t.service.executeOperations(operations, storeFailure, func() {
		for _, failure := range failures {
			if failure != nil && !failure.IsLeaseNotFound() {
				t.failTxn(failure)
				return
			}
		}
		t.done(result)
	})
}

// hasExecutedPut reports whether the branches that have produced response attach a key to the lease with id.
func hasExecutedPut(request *cutlinev1.TxnRequest, response *cutlinev1.TxnResponse, id int64) bool {
	branch := request.GetFailure()
	if response.GetSucceeded() {
		branch = request.GetSuccess()
	}
	for index, operation := range branch[:min(len(branch), len(response.GetResults()))] {
		if operation.GetPut().GetLease() == id || hasExecutedPut(operation.GetTxn(), response.Results[index].Txn, id) {
			return true
		}
	}
	return false
}
