package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
)

func (s *twoPhaseScenario) buildRequest(operations ...client.Op) *cutlinev1.Operation {
	request, err := client.Txn{Then: operations}.BuildOperation()
	s.requireSuccess(err)
	s.NewClient("scenario").prepareOperation(request)
	request.Deadline = s.GetTrueTime() + (55 * time.Second).Microseconds()
	return request
}

func TestTwoPhaseRetryReturnsResponseAlthoughItsRowsHaveGrown(t *testing.T) {
	runTwoPhaseScenario(t, func(s *twoPhaseScenario) {
		keys := []string{s.partKey + "1", s.partKey + "2", s.partKey + "3"}
		buildRequest := func() *cutlinev1.Operation {
			return s.buildRequest(client.OpIncrement(s.homeKey, 1), client.OpGet(keys[0]), client.OpGet(keys[1]), client.OpGet(keys[2]))
		}
		request := buildRequest()
		first := s.executeUnrecorded(s.coordinator, request, failoverTimeout)
		for _, key := range keys {
			put := buildKeyOperation(cutlinev1.OperationType_OPERATION_TYPE_PUT, key)
			put.Value = make([]byte, 1<<20)
			s.require(s.executeUnrecorded(s.partNodes[0], put, failoverTimeout).Error == nil, "the put of %q has failed", key)
		}
		retry := s.executeUnrecorded(s.coordinator, request, 10*time.Second)
		s.require(first.Error == nil && retry.Error == nil && retry.Revision == first.Revision, "the retry of %v ended with %v", first, retry)
		failure := s.executeUnrecorded(s.coordinator, buildRequest(), 10*time.Second).Error
		s.require(failure.GetCode() == cutlinev1.ErrorCode_ERROR_CODE_INVALID, "a new request ended with %v", failure)
	})
}

func TestTwoPhaseRetryAppliesNoPartAgainAfterRecoveryOfHome(t *testing.T) {
	runTwoPhaseScenario(t, func(s *twoPhaseScenario) {
		s.MirrorPrefix("r02", "r00")
		s.blockLinks(s.homeNodes, s.ListRegionNodes(0))
		request := s.buildRequest(client.OpIncrement(s.homeKey, 1), client.OpIncrement(s.partKey, 1))
		first := s.executeUnrecorded(s.partNodes[0], request, failoverTimeout)
		s.Scheduler.RunFor(time.Second)
		retry := s.executeUnrecorded(s.partNodes[1], request, failoverTimeout)
		s.require(first.Error == nil && retry.Revision == first.Revision, "the retry of %v ended with %v", first, retry)
		for _, victim := range s.homeNodes {
			victim.Destroy()
		}
		s.RecoverGroups(newPrefixRecovery("r02"), s.partNodes...)
		retry = s.executeUnrecorded(s.partNodes[0], request, 10*time.Second)
		s.require(s.GetTrueTime() < request.Deadline, "the retry has ended after its deadline")
		s.require(retry.Error.GetCode() == cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN, "the retry ended with %v", retry)
		part := s.executeUnrecorded(s.partNodes[0], buildKeyOperation(cutlinev1.OperationType_OPERATION_TYPE_GET, s.partKey), failoverTimeout)
		s.require(string(part.Row.GetValue()) == "1", "the key of the part is %v", part)
	})
}

// startClosedLoops runs callerCount callers until stop. It fails the test if a result of the operations of
// buildOperation has an error.
func (s *twoPhaseScenario) startClosedLoops(callerCount int, gateways []*Node, buildOperation func(caller int) *cutlinev1.Operation) (stop func()) {
	isStopped, runningCount := false, callerCount
	for caller := range callerCount {
		var sendNext func(*cutlinev1.Result)
		sendNext = func(previous *cutlinev1.Result) {
			s.require(previous.GetError() == nil, "a transaction has failed: %v", previous.GetError())
			if isStopped {
				runningCount--
			} else {
				startUnrecorded(gateways[caller%len(gateways)], buildOperation(caller), 10*time.Second, sendNext)
			}
		}
		s.Scheduler.Schedule(time.Duration(caller)*17*time.Millisecond, func() { sendNext(nil) })
	}
	s.Scheduler.RunFor(time.Second)
	return func() {
		isStopped = true
		s.WaitUntil(11*time.Second, "all callers have stopped", func() bool { return runningCount == 0 })
	}
}

func TestTwoPhaseCommitsWhileKeyGroupsChange(t *testing.T) {
	runTwoPhaseScenario(t, func(s *twoPhaseScenario) {
		const callerCount = 6
		commitCounts := make([]int, callerCount)
		formatKey := func(caller int, name string) string { return fmt.Sprintf("r01/~t/%d/%s", caller, name) }
		stop := s.startClosedLoops(callerCount, slices.Concat(s.homeNodes, s.ListRegionNodes(0)), func(caller int) *cutlinev1.Operation {
			commitCounts[caller]++
			return buildIncrements(formatKey(caller, "a"), formatKey(caller, "b"))
		})
		operator := s.NewClient("operator", s.partNodes...)
		for _, depth := range []uint32{3, 0, 3, 0, 3, 0} {
			s.requireSuccess(Await(s.Cluster, func(done func(error)) { operator.SetGroupDepth("r01/~t/", depth, done) }))
			s.Scheduler.RunFor(500 * time.Millisecond)
		}
		stop()
		for caller, expected := range commitCounts {
			s.homeKey, s.partKey = formatKey(caller, "a"), formatKey(caller, "b")
			s.requireCounters(fmt.Sprint(expected), failoverTimeout)
		}
	})
}

func TestTwoPhaseSharedLocksStarveNoWrite(t *testing.T) {
	for name, hasThirdGroup := range map[string]bool{"two groups": false, "three groups": true} {
		t.Run(name, func(t *testing.T) {
			runTwoPhaseScenario(t, func(s *twoPhaseScenario) {
				otherKey := s.partKey + "-other"
				stop := s.startClosedLoops(16, s.homeNodes, func(caller int) *cutlinev1.Operation {
					txn := client.Txn{Then: []client.Op{client.OpIncrement(fmt.Sprint(s.homeKey, caller), 1), client.OpGet(s.partKey)}}
					if hasThirdGroup {
						txn.Then = append(txn.Then, client.OpGet(otherKey))
					}
					operation, _ := txn.BuildOperation()
					return operation
				})
				for _, write := range []*cutlinev1.Operation{
					buildKeyOperation(cutlinev1.OperationType_OPERATION_TYPE_INCREMENT, s.partKey),
					buildIncrements(s.homeKey, s.partKey), buildIncrements(s.partKey, otherKey),
					{Type: cutlinev1.OperationType_OPERATION_TYPE_DELETE_RANGE, Key: []byte(s.partKey), End: []byte(s.partKey + "~")},
				} {
					result := s.executeUnrecorded(s.partNodes[0], write, 2*time.Second)
					s.require(result.Error == nil, "%v ended with %v", write, result.Error)
					s.Scheduler.RunFor(time.Second)
				}
				stop()
			})
		})
	}
}

func TestTwoPhaseReadersOfManyKeysStarveNoWrite(t *testing.T) {
	runTwoPhaseScenario(t, func(s *twoPhaseScenario) {
		const keyCount = 48
		formatKey := func(index int) string { return fmt.Sprint(s.partKey, "/", index) }
		operator := s.NewClient("operator", s.partNodes...)
		s.requireSuccess(Await(s.Cluster, func(done func(error)) { operator.SetGroupDepth(s.partKey+"/", 2, done) }))
		store := s.newLeaseStore(s.partNodes...)
		id := store.requireLease(time.Minute)
		var puts []client.Op
		for index := range keyCount {
			store.requirePut(formatKey(index), &cutlinev1.PutRequest{Lease: id})
			puts = append(puts, client.OpPut(formatKey(index), nil))
		}
		stop := s.startClosedLoops(keyCount, s.homeNodes, func(caller int) *cutlinev1.Operation {
			operation, _ := client.Txn{Then: []client.Op{
				client.OpIncrement(fmt.Sprint(s.homeKey, caller), 1), client.OpGet(formatKey(caller)),
			}}.BuildOperation()
			return operation
		})
		startedAt := s.Scheduler.GetTime()
		s.requireSuccess(store.RevokeLease(id))
		duration := s.Scheduler.GetTime() - startedAt
		s.require(duration < time.Second, "the revocation took %v", duration)
		for _, operations := range [][]client.Op{puts, append(puts, client.OpIncrement(s.homeKey, 1))} {
			s.Scheduler.RunFor(time.Second)
			result := s.executeUnrecorded(s.partNodes[0], s.buildRequest(operations...), 2*time.Second)
			s.require(result.Error == nil, "a transaction of %d operations ended with %v", len(operations), result.Error)
		}
		stop()
	})
}

func TestTwoPhaseWritesOfComparedKeyStarveNoTxnOfThreeGroups(t *testing.T) {
	runTwoPhaseScenario(t, func(s *twoPhaseScenario) {
		stopWrites := s.startClosedLoops(2, s.partNodes, func(int) *cutlinev1.Operation {
			return buildKeyOperation(cutlinev1.OperationType_OPERATION_TYPE_INCREMENT, s.partKey)
		})
		startedAt := make([]time.Duration, 32)
		stopTxns := s.startClosedLoops(len(startedAt), s.partNodes, func(caller int) *cutlinev1.Operation {
			now := s.Scheduler.GetTime()
			s.require(startedAt[caller] == 0 || now-startedAt[caller] < 4*time.Second, "a transaction took %v", now-startedAt[caller])
			startedAt[caller] = now
			operation, _ := client.Txn{Then: []client.Op{
				client.OpIncrement(fmt.Sprint(s.homeKey, "a", caller), 1), client.OpIncrement(fmt.Sprint(s.homeKey, "b", caller), 1),
				client.OpGet(s.partKey),
			}}.BuildOperation()
			return operation
		})
		s.Scheduler.RunFor(8 * time.Second)
		stopTxns()
		stopWrites()
	})
}

func TestTwoPhaseLocksPostponeNoExpiry(t *testing.T) {
	for name, isShared := range map[string]bool{"exclusive": false, "shared": true} {
		t.Run(name, func(t *testing.T) {
			runTwoPhaseScenario(t, func(s *twoPhaseScenario) {
				const ttl = 2 * time.Second
				store, deadline := s.newLeaseStore(s.partNodes...), s.Scheduler.GetTime()+ttl
				store.requirePut(s.partKey, &cutlinev1.PutRequest{Value: []byte("0"), TtlMs: uint64(ttl.Milliseconds())})
				stop := s.startClosedLoops(8, s.homeNodes, func(caller int) *cutlinev1.Operation {
					access := client.OpIncrement(s.partKey, 1)
					if isShared {
						access = client.OpGet(s.partKey)
					}
					operation, _ := client.Txn{Then: []client.Op{client.OpIncrement(fmt.Sprint(s.homeKey, caller), 1), access}}.BuildOperation()
					return operation
				})
				s.Scheduler.RunFor(deadline + time.Second - s.Scheduler.GetTime())
				result := s.executeUnrecorded(s.partNodes[0], buildKeyOperation(cutlinev1.OperationType_OPERATION_TYPE_GET, s.partKey), time.Second)
				s.require(result.Error == nil && result.Row.GetExpiresAt() == 0, "1 s after its deadline, the key is %v", result)
				stop()
			})
		})
	}
}

func TestTwoPhaseCommitsOnSlowDisks(t *testing.T) {
	runTwoPhaseScenario(t, func(s *twoPhaseScenario) {
		for _, member := range slices.Concat(s.partNodes, s.homeNodes) {
			member.SetDiskDelay(1700 * time.Millisecond)
		}
		for range 3 {
			result := s.executeUnrecorded(s.coordinator, buildIncrements(s.homeKey, s.partKey), 25*time.Second)
			s.require(result.Error == nil, "the transaction ended with %v", result.Error)
		}
		s.requireCounters("3", 10*time.Second)
		s.WaitUntil(20*time.Second, "no intent or decision remains", func() bool {
			return !slices.ContainsFunc(slices.Concat(s.homeNodes, s.partNodes), hasCommitState)
		})
		for _, member := range s.Nodes {
			member.SetDiskDelay(0)
		}
	})
}

// The older transaction locks the compared key first, and the younger one the written key. The increment then reserves
// the compared key before the younger one reaches it.
func TestTwoPhaseReservationCausesNoDeadlock(t *testing.T) {
	runTwoPhaseScenario(t, func(s *twoPhaseScenario) {
		buildTxn := func(name string) *cutlinev1.Operation {
			operation, _ := client.Txn{Then: []client.Op{
				client.OpIncrement(s.homeKey+name, 1), client.OpIncrement(s.homeKey+"-written", 1), client.OpGet(s.partKey),
			}}.BuildOperation()
			return operation
		}
		s.executeUnrecorded(s.partNodes[0], buildTxn("-first"), failoverTimeout)
		s.executeUnrecorded(s.homeNodes[0], buildTxn("-first"), failoverTimeout)
		s.Scheduler.RunFor(time.Second)
		var durations []time.Duration
		startedAt := s.Scheduler.GetTime()
		finish := func(result *cutlinev1.Result) {
			s.require(result.Error == nil, "a write ended with %v", result.Error)
			durations = append(durations, s.Scheduler.GetTime()-startedAt)
		}
		startUnrecorded(s.partNodes[0], buildTxn("-older"), failoverTimeout, finish)
		s.Scheduler.RunFor(10 * time.Millisecond)
		startUnrecorded(s.homeNodes[0], buildTxn("-younger"), failoverTimeout, finish)
		startUnrecorded(s.partNodes[0], buildKeyOperation(cutlinev1.OperationType_OPERATION_TYPE_INCREMENT, s.partKey), failoverTimeout, finish)
		s.WaitUntil(failoverTimeout, "all writes have ended", func() bool { return len(durations) == 3 })
		s.require(durations[2] < 900*time.Millisecond, "the writes took %v, so one has waited for a timeout", durations)
	})
}
