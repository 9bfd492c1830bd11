package simulation

import (
	"fmt"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/lease"
	"github.com/muralto/cutline/internal/tools/checker"
)

func buildAcquisition(key string, id int64) *cutlinev1.TxnRequest {
	return (&cutlinev1.PutRequest{Key: []byte(key), Lease: id, IfRevision: new(int64(0))}).BuildTxn()
}

func (s *scenario) buildTxnOperation(request *cutlinev1.TxnRequest) *cutlinev1.Operation {
	operation, failure := request.BuildOperation()
	s.require(failure == nil, "BuildOperation failed: %v", failure)
	return operation
}

func (s *scenario) declareKeyGroup(prefix string) {
	s.requireSuccess(Await(s.Cluster, func(done func(error)) { s.NewClient("scenario", s.Nodes...).SetGroupDepth(prefix, 1, done) }))
	s.Scheduler.RunFor(3 * time.Second)
}

func TestFailedTxnKeepsFenceOfHolderValid(t *testing.T) {
	runSeeds(t, newClockOptions(2), func(s *scenario) {
		store, lock := s.newLeaseStore(s.ListRegionNodes(0)...), formatLeasedKey(s.cell, "lock/")
		holder, other := store.requireLease(time.Hour), store.requireLease(time.Hour)
		s.declareKeyGroup(lock)
		s.requireSuccess(store.acquireLock(lock, holder))
		request := (&cutlinev1.PutRequest{Key: []byte(lock), Lease: other}).BuildTxn()
		increment := &cutlinev1.TxnIncrement{Key: []byte(lock + "count"), Delta: 1, Max: new(int64(0))}
		request.Success = append(request.Success, &cutlinev1.TxnOperation{Kind: &cutlinev1.TxnOperation_Increment{Increment: increment}})
		_, err := store.executeUnrecorded(s.buildTxnOperation(request))
		s.require(checker.ClassifyError(err) == checker.OutcomeConditionFailed, "the transaction has the error %v", err)
		store.requirePut(formatLeasedKey(s.cell, "fenced"), &cutlinev1.PutRequest{FenceLease: holder})
	})
}

func TestRetryAfterLossOfLockReturnsFirstResult(t *testing.T) {
	runSeeds(t, newClockOptions(2), func(s *scenario) {
		store, lock := s.newLeaseStore(s.ListRegionNodes(0)...), formatLeasedKey(s.cell, "lock/")
		holder, other := store.requireLease(time.Hour), store.requireLease(time.Hour)
		s.requireSuccess(store.acquireLock(lock, holder))
		store.requirePut(formatLeasedKey(s.cell, "fenced"), &cutlinev1.PutRequest{FenceLease: holder})
		operation := s.buildTxnOperation(buildAcquisition(formatLeasedKey(s.cell, "task"), holder))
		store.prepareOperation(operation)
		executeAttempt := func() int64 {
			var result *cutlinev1.Result
			store.startAttempt(operation.CloneVT(), 1, func(received *cutlinev1.Result) { result = received.Clone() })
			s.Scheduler.RunFor(time.Second)
			s.require(result != nil && result.Error == nil, "the attempt has the result %v", result)
			return result.Revision
		}
		expected := executeAttempt()
		store.deleteLockKey(lock)
		s.requireSuccess(store.acquireLock(lock, other))
		actual := executeAttempt()
		s.require(actual == expected, "the retry has revision %d; expected %d", actual, expected)
	})
}

func TestSecondAcquisitionNeedsNoCellOfFirstLock(t *testing.T) {
	runSeeds(t, newClockOptions(2), func(s *scenario) {
		store := s.newRegionalLeaseStore(0)
		holder, key := store.requireLease(time.Hour), formatLeasedKey(s.Initial.Cells[0], "second")
		s.requireSuccess(store.acquireToken(formatLeasedKey(s.cell, "lock"), holder))
		s.requireValidFence(store, holder)
		s.partitionNodes(s.ListRegionNodes(1)...)
		s.requireSuccess(store.acquireLock(key, holder))
		store.requirePut(key, &cutlinev1.PutRequest{Lease: store.requireLease(time.Hour)})
		s.Network.Heal()
		s.Scheduler.RunFor(2 * failoverTimeout)
		s.requireValidFence(store, holder)
	})
}

func TestAcquisitionWithSecondKeyHasOnlyValidFence(t *testing.T) {
	runSeeds(t, newClockOptions(2), func(s *scenario) {
		store, lock := s.newLeaseStore(s.ListRegionNodes(0)...), formatLeasedKey(s.cell, "lock/")
		holder, waiter := store.requireLease(time.Hour), store.requireLease(time.Hour)
		s.declareKeyGroup(lock)
		s.requireSuccess(store.acquireLock(lock, holder))
		for round := range 4 {
			delayed := store.delayFencedPut(formatLeasedKey(s.Initial.Cells[0], fmt.Sprint("fenced", round)), holder)
			store.deleteLockKey(lock)
			holder, waiter = waiter, holder
			request := buildAcquisition(lock, holder)
			request.Success = append(buildAcquisition(lock+"owner", holder).Success, request.Success...)
			s.requireSuccess(store.executeAcquisition(request, lock, holder))
			s.requireOnlyHolder(store, holder, waiter, delayed)
		}
	})
}

func TestEveryConditionalPutAcquiresLock(t *testing.T) {
	nestTxn := func(request *cutlinev1.TxnRequest) []*cutlinev1.TxnOperation {
		return []*cutlinev1.TxnOperation{{Kind: &cutlinev1.TxnOperation_Txn{Txn: request}}}
	}
	for name, buildRequest := range map[string]func(store *leaseStore, lock string, id int64) *cutlinev1.TxnRequest{
		"else branch": func(_ *leaseStore, lock string, id int64) *cutlinev1.TxnRequest {
			request := buildAcquisition(lock, id)
			request.Conditions[0].Comparison = cutlinev1.Comparison_COMPARISON_GREATER
			request.Success, request.Failure = nil, request.Success
			return request
		},
		"nested": func(_ *leaseStore, lock string, id int64) *cutlinev1.TxnRequest {
			return &cutlinev1.TxnRequest{Success: nestTxn(buildAcquisition(lock, id))}
		},
		"second choice": func(store *leaseStore, lock string, id int64) *cutlinev1.TxnRequest {
			store.requirePut(lock+"taken", &cutlinev1.PutRequest{TtlMs: 600_000})
			request := buildAcquisition(lock+"taken", id)
			request.Failure = nestTxn(buildAcquisition(lock, id))
			return request
		},
		"compare-and-swap": func(store *leaseStore, lock string, id int64) *cutlinev1.TxnRequest {
			store.requirePut(lock, &cutlinev1.PutRequest{TtlMs: 600_000})
			request := buildAcquisition(lock, id)
			request.Conditions[0].Comparison = cutlinev1.Comparison_COMPARISON_GREATER
			return request
		},
	} {
		t.Run(name, func(t *testing.T) {
			runSeeds(t, newClockOptions(2), func(s *scenario) {
				store, lock := s.newLeaseStore(s.ListRegionNodes(0)...), formatLeasedKey(s.cell, "lock/")
				holder, waiter := store.requireLease(time.Hour), store.requireLease(time.Hour)
				s.declareKeyGroup(lock)
				var delayed *cutlinev1.Operation
				for round := range 4 {
					s.requireSuccess(store.executeAcquisition(buildRequest(store, lock, holder), lock, holder))
					if delayed != nil {
						s.requireOnlyHolder(store, holder, waiter, delayed)
					}
					delayed = store.delayFencedPut(formatLeasedKey(s.Initial.Cells[0], fmt.Sprint("fenced", round)), holder)
					store.deleteLockKey(lock)
					holder, waiter = waiter, holder
				}
			})
		})
	}
}

func TestInterruptedOverwriteKeepsFenceOfHolderValid(t *testing.T) {
	runSeeds(t, newClockOptions(2), func(s *scenario) {
		store, lock := s.newRegionalLeaseStore(0), formatLeasedKey(s.Initial.Cells[0], "lock")
		holder, other := store.requireLease(time.Hour), store.requireLease(time.Hour)
		s.requireSuccess(store.acquireToken(lock, holder))
		key := formatLeasedKey(s.cell, "fenced")
		store.requirePut(key, &cutlinev1.PutRequest{FenceLease: holder})
		s.partitionNodes(s.ListRegionNodes(1)...)
		_, err := store.PutKey(&cutlinev1.PutRequest{Key: []byte(lock), Lease: other})
		s.require(err != nil, "the overwrite has succeeded during the partition")
		s.Network.Heal()
		s.Scheduler.RunFor(2 * failoverTimeout)
		s.requireSuccess(store.acquireLock(formatLeasedKey(s.cell, "task"), holder))
		store.requirePut(key, &cutlinev1.PutRequest{FenceLease: holder})

		delayed := store.delayFencedPut(formatLeasedKey(s.cell, "delayed"), holder)
		store.requirePut(lock, &cutlinev1.PutRequest{Lease: other})
		s.requireOnlyHolder(store, other, holder, delayed)
	})
}

// The write of the holder arrives at each step of the takeover in turn.
func TestWinnerOfCompareAndSwapHasValidFence(t *testing.T) {
	runSeeds(t, newClockOptions(2), func(s *scenario) {
		store, contenderStore := s.newLeaseStore(s.ListRegionNodes(0)...), s.newLeaseStore(s.ListRegionNodes(0)...)
		key, keptCount := formatLeasedKey(s.Initial.Cells[0], "fenced"), 0
		const roundCount = 12
		for round := range roundCount {
			lock := formatLeasedKey(s.cell, fmt.Sprint("lock", round))
			winner, loser := store.requireLease(time.Hour), store.requireLease(time.Hour)
			revision, err := store.PutKey(&cutlinev1.PutRequest{Key: []byte(lock), Lease: winner, IfRevision: new(int64(0))})
			s.requireSuccess(err)
			s.requireValidFence(store, winner)
			takeover := s.buildTxnOperation((&cutlinev1.PutRequest{Key: []byte(lock), Lease: loser, IfRevision: &revision}).BuildTxn())
			contenderStore.prepareOperation(takeover)
			isFinished := false
			contenderStore.startAttempt(takeover, 1, func(result *cutlinev1.Result) {
				isFinished = true
				store.tokens[loser] = lease.Token{Key: []byte(lock), Revision: result.Revision}
			})
			s.Scheduler.RunFor(time.Duration(round) * 30 * time.Millisecond)
			_, err = store.PutKey(&cutlinev1.PutRequest{Key: []byte(lock), Lease: winner, IfRevision: &revision})
			s.WaitUntil(RecoveryTimeout, "the takeover has ended", func() bool { return isFinished })
			if err == nil {
				keptCount++
			} else {
				winner, loser = loser, winner
				_, err = store.PutKey(&cutlinev1.PutRequest{Key: []byte(key), FenceLease: loser})
				s.require(checker.ClassifyError(err) == checker.OutcomeConditionFailed, "the former holder got the error %v", err)
			}
			s.WaitUntil(failoverTimeout, "the winner has written", func() bool {
				_, err = store.PutKey(&cutlinev1.PutRequest{Key: []byte(key), FenceLease: winner})
				s.require(checker.ClassifyError(err) != checker.OutcomeConditionFailed, "the winner of round %d is fenced", round)
				return err == nil
			})
		}
		s.require(keptCount > 1 && keptCount < roundCount, "the holder has won %d of %d rounds", keptCount, roundCount)
	})
}
