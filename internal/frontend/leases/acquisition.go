package leases

import (
	"bytes"
	"slices"
	"sync/atomic"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/apimodel"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/lease"
)

// errKeyFound ends a search for the keys of a lease.
var errKeyFound = new(cutlinev1.Error)

// acquisition holds the conditional puts of one lease. One of them acquires a lock if the lease has none, or if that is
// the lock that the lease has lost. Unless lease.Lease.HasOnlyTrackedAcquisition is set, any key of the lease counts as its lock.
type acquisition struct {
	keys  [][]byte
	check *cutlinev1.LeaseCheck
	// stored is the lease at its check.
	stored lease.Lease
}

// listAcquisitions follows setLeaseChecks, and takes the same results.
func (t *leasedTxn) listAcquisitions(results []*cutlinev1.Result) (acquisitions []acquisition) {
	if t.cluster.FeatureLevel < directory.FeatureLevelStrictApply {
		return nil
	}
	for _, check := range t.request.LeaseChecks {
		check.AcceptsAnyCondition = t.confirmsHolders()
		keys := apimodel.ListAcquiredKeys(t.request, check)
		if len(keys) > 0 && check.LiveRevision != 0 {
			index := slices.IndexFunc(t.uses, func(use lease.Arguments) bool {
				return use.ID == check.Lease && !use.IsFence && bytes.Equal(use.Key, keys[0])
			})
			stored := lease.Decode(results[index].Row.GetValue())
			check.TracksAllKeys = t.tracksLocks()
			check.RejectsUntrackedKey = check.TracksAllKeys && stored.MayAcceptTokenWithoutRevision()
			acquisitions = append(acquisitions, acquisition{keys: keys, check: check, stored: stored})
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
	keys, check, stored := pending[0].keys, pending[0].check, &pending[0].stored
	markNext := func(isLock bool) {
		check.IsLock = isLock
		t.markLocks(pending[1:])
	}
	switch ranges := stored.ListRanges(); {
	case slices.ContainsFunc(keys, func(key []byte) bool { return bytes.Equal(stored.LockKey, key) }):
		markNext(true)
	case stored.HasLostLock && stored.IsFence:
		// Only the cell knows whether the put runs, and whether an earlier attempt has succeeded.
		check.HasLostOtherLock = true
		markNext(false)
	case stored.HasOneAcquiredKey() || len(ranges) == 1 && ranges[0].Equal(keyspace.NewKeyRange(keys[0])):
		markNext(true)
	case stored.HasAttachedKey || stored.LockRevision != 0 || stored.IsRestored:
		markNext(false)
	default:
		// The ranges also hold the keys of puts that have failed.
		search := lease.Arguments{ID: check.Lease, TracksLocks: stored.HasOnlyTrackedAcquisition}
		t.service.findAttachedKey(search, ranges, t.deadline, func(isFound bool, err error) {
			if err != nil {
				t.failTxn(convertCheckError(cutlinev1.ConvertError(err)))
			} else {
				markNext(!isFound)
			}
		})
	}
}

// findAttachedKey searches the nonempty ranges for a key that search selects, and records a success in the lease, so that it is
// the last search. It reads all cells concurrently, and fails only if one is unavailable and no other has a key.
func (s *Service) findAttachedKey(search lease.Arguments, ranges []keyspace.Range, deadline time.Duration, done func(isFound bool, err error)) {
	id, parts := search.ID, s.listParts(ranges)
	var isFound atomic.Bool
	var missCount atomic.Int64
	var failure atomic.Pointer[cutlinev1.Error]
	for _, part := range parts {
		hasKey := false
		endSearch := func([]byte) *cutlinev1.Error {
			hasKey = true
			return errKeyFound
		}
		s.visitRanges(search, []keyspace.Range{part}, deadline, endSearch, func(err error) {
			if hasKey {
				if !isFound.Swap(true) {
					arguments := lease.Arguments{ID: id, Action: lease.ActionConfirmKey, IsAdministrator: true}
					confirmation := s.newOperation(cutlinev1.OperationAttachToLease, lease.BuildKey(id), &arguments, deadline)
					s.executeOperation(confirmation, func(*cutlinev1.Result) { done(true, nil) })
				}
				return
			}
			if err != nil {
				failure.Store(cutlinev1.ConvertError(err).CloneVT())
			}
			switch {
			case missCount.Add(1) < int64(len(parts)):
			case failure.Load() != nil:
				done(false, failure.Load())
			default:
				done(false, nil)
			}
		})
	}
}

// restoreFences returns result once each lease that has reacquired its lock is a valid fence again. From
// directory.FeatureLevelCheckedState on, its next fenced write does that.
func (t *leasedTxn) restoreFences(result *cutlinev1.Result) {
	var operations []*cutlinev1.Operation
	for _, acquired := range t.acquisitions {
		if t.confirmsHolders() || result.Error != nil || !acquired.check.IsLock || !acquired.stored.HasLostLock {
			continue
		}
		id := acquired.check.Lease
		if response, err := result.DecodeTxn(); err == nil && hasExecutedPut(t.request, response, id, acquired.keys[0]) {
			arguments := lease.Arguments{
				ID: id, Key: acquired.keys[0], Action: lease.ActionRestoreFence, LockRevision: result.Revision, IsAdministrator: true,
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

// hasExecutedPut reports whether the branches that have produced response attach key to the lease with id.
func hasExecutedPut(request *cutlinev1.TxnRequest, response *cutlinev1.TxnResponse, id int64, key []byte) bool {
	branch := request.GetFailure()
	if response.GetSucceeded() {
		branch = request.GetSuccess()
	}
	for index, operation := range branch[:min(len(branch), len(response.GetResults()))] {
		put := operation.GetPut()
		if put.GetLease() == id && bytes.Equal(put.Key, key) || hasExecutedPut(operation.GetTxn(), response.Results[index].Txn, id, key) {
			return true
		}
	}
	return false
}
