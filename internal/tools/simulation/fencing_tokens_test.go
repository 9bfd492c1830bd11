package simulation

import (
	"fmt"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/lease"
	"github.com/muralto/cutline/internal/tools/checker"
)

func (s *scenario) requireValidFence(store *leaseStore, id int64) {
	store.requirePut(formatLeasedKey(s.cell, "fenced"), &cutlinev1.PutRequest{FenceLease: id})
}

func (s *scenario) requireInvalidFence(store *leaseStore, id int64) {
	_, err := store.PutKey(&cutlinev1.PutRequest{Key: []byte(formatLeasedKey(s.cell, "fenced")), FenceLease: id})
	s.require(checker.ClassifyError(err) == checker.OutcomeConditionFailed,
		"the put with the fence %x and the token %+v has the error %v", id, store.tokens[id], err)
}

// passLockToNewLease deletes lock, and acquires it with another lease, whose fence must then be valid.
func (s *scenario) passLockToNewLease(store *leaseStore, lock string) (successor int64) {
	successor = store.requireLease(time.Hour)
	store.deleteLockKey(lock)
	s.requireSuccess(store.acquireLock(lock, successor))
	s.requireValidFence(store, successor)
	return successor
}

func buildJointAcquisition(id int64, locks ...string) *cutlinev1.TxnRequest {
	request := new(cutlinev1.TxnRequest)
	for _, lock := range locks {
		single := buildAcquisition(lock, id)
		request.Conditions, request.Success = append(request.Conditions, single.Conditions...), append(request.Success, single.Success...)
	}
	return request
}

func TestNextHolderOfSecondLockFencesFormerHolder(t *testing.T) {
	for _, isInSameCell := range []bool{true, false} {
		for _, writesBeforeLoss := range []bool{true, false} {
			t.Run(fmt.Sprintf("isInSameCell=%t,writesBeforeLoss=%t", isInSameCell, writesBeforeLoss), func(t *testing.T) {
				runSeeds(t, newClockOptions(2), func(s *scenario) {
					store, firstCell := s.newLeaseStore(s.ListRegionNodes(0)...), s.Initial.Cells[0]
					if isInSameCell {
						firstCell = s.cell
					}
					holder, lock := store.requireLease(time.Hour), formatLeasedKey(s.cell, "second")
					s.requireSuccess(store.acquireToken(formatLeasedKey(firstCell, "first"), holder))
					s.requireValidFence(store, holder)
					s.requireSuccess(store.acquireToken(lock, holder))
					if !writesBeforeLoss {
						s.passLockToNewLease(store, lock)
						s.requireInvalidFence(store, holder)
						return
					}
					s.requireValidFence(store, holder)
					delayed := store.delayFencedPut(formatLeasedKey(s.Initial.Cells[0], "delayed"), holder)
					s.requireOnlyHolder(store, s.passLockToNewLease(store, lock), holder, delayed)
					s.requireInvalidFence(store, holder)
				})
			})
		}
	}
}

func TestLocksOfOneTxnFenceTheirHolderAfterSplitAndRestart(t *testing.T) {
	runSeeds(t, newClockOptions(1), func(s *scenario) {
		store, lock := s.newLeaseStore(s.Nodes...), formatLeasedKey(s.cell, "lock/")
		holder := store.requireLease(time.Hour)
		s.declareKeyGroup(lock)
		s.requireSuccess(store.executeAcquisition(buildJointAcquisition(holder, lock+"a", lock+"b"), lock+"b", holder))
		s.requireValidFence(store, holder)
		s.splitAt(formatLeasedKey(s.cell, "child"), s.Nodes...)
		s.Scheduler.RunFor(failoverTimeout)
		restartNodes(s.Nodes...)
		s.waitForHealth()
		s.passLockToNewLease(store, lock+"b")
		s.requireInvalidFence(store, holder)
	})
}

func TestRemainingKeyOfLaterTxnDoesNotVerifyItsToken(t *testing.T) {
	runSeeds(t, newClockOptions(1), func(s *scenario) {
		store, lock := s.newLeaseStore(s.Nodes...), formatLeasedKey(s.cell, "lock/")
		holder, firstStore := store.requireLease(time.Hour), s.newLeaseStore(s.Nodes...)
		s.declareKeyGroup(lock)
		s.requireSuccess(firstStore.acquireToken(formatLeasedKey(s.cell, "first"), holder))
		s.requireSuccess(store.executeAcquisition(buildJointAcquisition(holder, lock+"a", lock+"b"), lock+"b", holder))
		s.passLockToNewLease(store, lock+"b")
		s.requireInvalidFence(store, holder)
		s.requireValidFence(firstStore, holder)
	})
}

func TestFirstAcquisitionAfterUnconditionalKeyIsLock(t *testing.T) {
	for _, failsFirst := range []bool{true, false} {
		t.Run(fmt.Sprint("failsFirst=", failsFirst), func(t *testing.T) {
			runSeeds(t, newClockOptions(1), func(s *scenario) {
				store, lock, member := s.newLeaseStore(s.Nodes...), formatLeasedKey(s.cell, "lock"), formatLeasedKey(s.cell, "member")
				holder := store.requireLease(time.Hour)
				store.requirePut(member, &cutlinev1.PutRequest{Lease: holder})
				if failsFirst {
					s.require(store.acquireLock(member, holder) != nil, "the acquisition of the existing key %q has succeeded", member)
				}
				s.requireSuccess(store.acquireToken(lock, holder))
				s.requireValidFence(store, holder)
				s.passLockToNewLease(store, lock)
				s.requireInvalidFence(store, holder)
			})
		})
	}
}

// updateLock puts lock, which the lease with id has, under a condition.
func (s *leaseStore) updateLock(lock string, id int64) error {
	request := buildAcquisition(lock, id)
	request.Conditions[0].Comparison = cutlinev1.Comparison_COMPARISON_GREATER
	token := s.tokens[id]
	defer func() { s.tokens[id] = token }()
	return s.executeAcquisition(request, lock, id)
}

func TestLossOfLockKeepsOtherTokenValid(t *testing.T) {
	for lostIndex := range 2 {
		t.Run(fmt.Sprint("lostIndex=", lostIndex), func(t *testing.T) {
			runSeeds(t, newClockOptions(1), func(s *scenario) {
				stores := []*leaseStore{s.newLeaseStore(s.Nodes...), s.newLeaseStore(s.Nodes...)}
				holder, locks := stores[0].requireLease(time.Hour), []string{formatLeasedKey(s.cell, "first"), formatLeasedKey(s.cell, "second")}
				for index, store := range stores {
					s.requireSuccess(store.acquireToken(locks[index], holder))
					s.requireValidFence(store, holder)
				}
				s.splitAt(formatLeasedKey(s.cell, "middle"), s.Nodes...)
				s.Scheduler.RunFor(failoverTimeout)
				restartNodes(s.Nodes...)
				s.waitForHealth()
				s.passLockToNewLease(stores[0], locks[lostIndex])
				s.requireInvalidFence(stores[lostIndex], holder)
				s.requireValidFence(stores[1-lostIndex], holder)
			})
		})
	}
}

func TestInterruptedOverwriteKeepsAllTokensValid(t *testing.T) {
	runSeeds(t, newClockOptions(2), func(s *scenario) {
		first, second := s.newRegionalLeaseStore(0), s.newRegionalLeaseStore(0)
		holder, other, lock := first.requireLease(time.Hour), first.requireLease(time.Hour), formatLeasedKey(s.Initial.Cells[0], "second")
		s.requireSuccess(first.acquireToken(formatLeasedKey(s.Initial.Cells[0], "first"), holder))
		s.requireSuccess(second.acquireToken(lock, holder))
		s.requireValidFence(first, holder)
		s.requireValidFence(second, holder)
		_, err := second.PutKey(&cutlinev1.PutRequest{Key: []byte(lock), Lease: other, FenceLease: holder})
		s.require(cutlinev1.ConvertError(err).GetCode() == cutlinev1.ErrorCode_ERROR_CODE_INVALID, "the put under its own fence has the error %v", err)
		s.Scheduler.RunFor(3 * time.Second)
		s.requireValidFence(second, holder)
		s.partitionNodes(s.ListRegionNodes(1)...)
		_, err = first.PutKey(&cutlinev1.PutRequest{Key: []byte(lock), Lease: other})
		s.require(err != nil, "the overwrite has succeeded during the partition")
		s.Network.Heal()
		s.Scheduler.RunFor(2 * failoverTimeout)
		s.requireValidFence(second, holder)
		s.requireValidFence(first, holder)
		first.requirePut(lock, &cutlinev1.PutRequest{Lease: other})
		s.requireInvalidFence(second, holder)
	})
}

func TestLeaseVerifiesUnlimitedReleasedLocks(t *testing.T) {
	options := newClockOptions(1)
	options.seedCount = 1
	runSeeds(t, options, func(s *scenario) {
		store, earlyStore, heldStore := s.newLeaseStore(s.Nodes...), s.newLeaseStore(s.Nodes...), s.newLeaseStore(s.Nodes...)
		holder := store.requireLease(time.Hour)
		for index := range 600 {
			lock := formatLeasedKey(s.cell, fmt.Sprint("job", index))
			s.requireSuccess(store.acquireToken(lock, holder))
			s.requireValidFence(store, holder)
			if index == 1 {
				heldStore.tokens[holder] = store.tokens[holder]
				continue
			}
			if index == 2 {
				earlyStore.tokens[holder] = store.tokens[holder]
			}
			store.deleteLockKey(lock)
		}
		// No other lease has acquired this key, so the refusal shows that the cell has discarded it.
		s.requireInvalidFence(earlyStore, holder)
		s.requireValidFence(heldStore, holder)
	})
}

// The takeover of a second lock starts at each step of the first write with its token.
func TestTakeoverDiscardsConcurrentVerification(t *testing.T) {
	runSeeds(t, newClockOptions(2), func(s *scenario) {
		store, remoteStore := s.newLeaseStore(s.ListRegionNodes(0)...), s.newLeaseStore(s.ListRegionNodes(1)...)
		for round := range 16 {
			lock := formatLeasedKey(s.cell, fmt.Sprint("second", round))
			holder, successor := store.requireLease(time.Hour), remoteStore.requireLease(time.Hour)
			s.requireSuccess(store.acquireToken(formatLeasedKey(s.cell, fmt.Sprint("first", round)), holder))
			s.requireSuccess(store.acquireToken(lock, holder))
			write := s.buildTxnOperation((&cutlinev1.PutRequest{Key: []byte(lock + "-result"), FenceLease: holder}).BuildTxn())
			store.prepareOperation(write)
			var result *cutlinev1.Result
			store.startAttempt(write, 1, func(received *cutlinev1.Result) { result = received.Clone() })
			s.Scheduler.RunFor(time.Duration(round) * 10 * time.Millisecond)
			revision, err := remoteStore.PutKey(&cutlinev1.PutRequest{Key: []byte(lock), Lease: successor})
			s.requireSuccess(err)
			s.WaitUntil(RecoveryTimeout, "the fenced write has ended", func() bool { return result != nil })
			s.require(result.Error != nil || result.Revision < revision, "the fenced write of round %d follows the takeover", round)
			s.requireInvalidFence(store, holder)
		}
	})
}

// A node that knows neither the split nor the takeover must refuse the token too.
func TestLockAtSameRevisionVerifiesNoTokenOfLostLock(t *testing.T) {
	for _, isUsedBeforeLoss := range []bool{false, true} {
		t.Run(fmt.Sprint("isUsedBeforeLoss=", isUsedBeforeLoss), func(t *testing.T) {
			runSeeds(t, scenarioOptions{Config: Config{NodesPerRegion: 6}}, func(s *scenario) {
				s.StopLoad()
				returning, others := s.Nodes[len(s.Nodes)-1], s.Nodes[:len(s.Nodes)-1]
				store, returningStore := s.newLeaseStore(others...), s.newLeaseStore(returning)
				returningStore.tokens = store.tokens
				holder, lock := store.requireLease(time.Hour), formatLeasedKey(s.cell, "lock/")
				keptLock, lostLock := lock+"group/a", lock+"group/b"
				s.declareKeyGroup(lock)
				s.requireSuccess(store.executeAcquisition(buildJointAcquisition(holder, keptLock, lostLock), lostLock, holder))
				lostToken := store.tokens[holder]
				if isUsedBeforeLoss {
					s.requireValidFence(returningStore, holder)
				}
				s.requireSuccess(Await(s.Cluster, func(done func(error)) { s.NewClient("scenario", s.Nodes...).SetGroupDepth(lock, 0, done) }))
				s.Scheduler.RunFor(3 * time.Second)
				s.partitionNodes(returning)
				s.Scheduler.RunFor(failoverTimeout)
				s.splitAt(lostLock, others...)
				s.Scheduler.RunFor(failoverTimeout)
				s.passLockToNewLease(store, lostLock)
				s.Heal()
				_, err := returningStore.PutKey(&cutlinev1.PutRequest{Key: []byte(formatLeasedKey(s.cell, "fenced")), FenceLease: holder})
				s.require(err != nil, "the returning node has accepted the token of the lost lock")
				s.Scheduler.RunFor(failoverTimeout)
				// The second iteration follows a cached verification of keptLock.
				for range 2 {
					for _, key := range []string{lostLock, keptLock + "-unattached", string(lease.BuildKey(holder))} {
						store.tokens[holder] = lease.Token{Key: []byte(key), Revision: lostToken.Revision}
						s.requireInvalidFence(returningStore, holder)
					}
					store.tokens[holder] = lease.Token{Key: []byte(keptLock), Revision: lostToken.Revision}
					s.requireValidFence(returningStore, holder)
				}
			})
		})
	}
}

func TestTokenWithoutKeyOrRevisionIsRefused(t *testing.T) {
	runSeeds(t, newClockOptions(1), func(s *scenario) {
		store, key := s.newLeaseStore(s.Nodes...), formatLeasedKey(s.cell, "fenced")
		holder := store.requireLease(time.Hour)
		s.requireSuccess(store.acquireToken(formatLeasedKey(s.cell, "lock"), holder))
		whole := store.tokens[holder]
		for _, store.tokens[holder] = range []lease.Token{{}, {Key: whole.Key}, {Revision: whole.Revision}, {Key: whole.Key, Revision: -1}} {
			_, err := store.PutKey(&cutlinev1.PutRequest{Key: []byte(key), FenceLease: holder})
			s.require(cutlinev1.ConvertError(err).GetCode() == cutlinev1.ErrorCode_ERROR_CODE_INVALID && store.isAbsent(key),
				"the put with the token %+v has the error %v", store.tokens[holder], err)
		}
	})
}

// The checker and the model cannot tell a reacquisition by the same lease from an update of the lock.
func TestReacquisitionBySameLeaseFencesEarlierToken(t *testing.T) {
	for name, operationType := range map[string]cutlinev1.OperationType{
		"deleted":     cutlinev1.OperationType_OPERATION_TYPE_DELETE,
		"overwritten": cutlinev1.OperationType_OPERATION_TYPE_PUT,
	} {
		t.Run(name, func(t *testing.T) {
			runSeeds(t, newClockOptions(2), func(s *scenario) {
				store, lock := s.newLeaseStore(s.Nodes...), formatLeasedKey(s.cell, "lock")
				holder := store.requireLease(time.Hour)
				s.requireSuccess(store.acquireToken(lock, holder))
				delayed := store.delayFencedPut(formatLeasedKey(s.Initial.Cells[0], "delayed"), holder)
				_, err := store.executeUnrecorded(&cutlinev1.Operation{Type: operationType, Key: []byte(lock)})
				s.requireSuccess(err)
				revision, err := store.PutKey(&cutlinev1.PutRequest{Key: []byte(lock), Lease: holder})
				s.requireSuccess(err)
				_, err = store.executeUnrecorded(delayed)
				s.require(err != nil && store.isAbsent(string(delayed.Key)), "the delayed write of the earlier tenure was applied")
				s.requireInvalidFence(store, holder)
				store.tokens[holder] = lease.Token{Key: []byte(lock), Revision: revision}
				s.requireValidFence(store, holder)
			})
		})
	}
}

// The key keeps its create revision, and has the first lease again.
func TestTokenStaysInvalidAfterOverwritesReturnItsKey(t *testing.T) {
	runSeeds(t, newClockOptions(1), func(s *scenario) {
		store, lock := s.newLeaseStore(s.Nodes...), formatLeasedKey(s.cell, "lock")
		holder := store.requireLease(time.Hour)
		s.requireSuccess(store.acquireToken(lock, holder))
		store.requirePut(lock, &cutlinev1.PutRequest{Lease: store.requireLease(time.Hour)})
		store.requirePut(lock, &cutlinev1.PutRequest{Lease: holder})
		s.requireSuccess(store.updateLock(lock, holder))
		s.requireInvalidFence(store, holder)
	})
}
