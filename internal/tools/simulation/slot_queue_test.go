package simulation

import (
	"slices"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// closedLoopLoad counts the results of callers that repeat an etcd transaction.
type closedLoopLoad struct {
	isStopped                                     bool
	callerCount, timelySuccessCount, failureCount int
}

// startEtcdCallers starts callers that each send the next transaction on key at the result or the timeout of the last one,
// or 20 ms after a failure.
func (s *scenario) startEtcdCallers(gateway *Node, key string, callerCount int, timeout time.Duration) *closedLoopLoad {
	load := &closedLoopLoad{callerCount: callerCount}
	var startTxn func()
	startTxn = func() {
		if load.isStopped {
			load.callerCount--
			return
		}
		transaction, isFinished := s.newEtcdTxn(key), false
		transaction.TimeoutMs = uint32(timeout.Milliseconds())
		finishTxn := func(isSuccess bool) {
			if isFinished {
				return
			}
			isFinished = true
			if isSuccess {
				load.timelySuccessCount++
				s.Scheduler.Schedule(0, startTxn)
			} else {
				load.failureCount++
				s.Scheduler.Schedule(20*time.Millisecond, startTxn)
			}
		}
		s.Scheduler.Schedule(timeout, func() { finishTxn(false) })
		gateway.running.Gateway.Execute([]*cutlinev1.Operation{transaction}, func(result *cutlinev1.Result) { finishTxn(result.Error == nil) })
	}
	// The offsets spread the retries of the gateway over its backoff.
	for index := range callerCount {
		s.Scheduler.Schedule(time.Duration(index)*500*time.Microsecond, startTxn)
	}
	return load
}

func (s *scenario) stopEtcdCallers(load *closedLoopLoad) {
	load.isStopped = true
	s.WaitUntil(2*cutlinev1.DefaultTimeout, "all callers have stopped", func() bool { return load.callerCount == 0 })
}

func TestLeasedPutDoesNotWaitForEtcdTransactions(t *testing.T) {
	runScenario(t, scenarioOptions{Config: Config{RegionCount: 3}}, func(s *scenario) {
		const maxDuration = 100 * time.Millisecond
		s.waitForHealth()
		// The cell of a lease can be in any region, so the lease is checked before the partition.
		store := s.newLeaseStore(s.ListReplicaNodes(s.cell.ID)[0])
		id, err := store.GrantLease(time.Hour)
		s.require(err == nil, "grant a lease: %v", err)
		put, err := store.checkLeaseOfPut(&cutlinev1.PutRequest{Key: []byte(formatKey(s.cell, "lock/00/leased")), Lease: id})
		s.require(err == nil, "check the lease: %v", err)
		// In the branch that is not taken, the put still needs the class, and leaves no row that the checker would have to explain.
		request, _ := put.DecodeTxn()
		deletion := &cutlinev1.TxnOperation{Kind: &cutlinev1.TxnOperation_Delete{Delete: &cutlinev1.TxnDelete{Key: put.Key}}}
		request.Success, request.Failure = []*cutlinev1.TxnOperation{deletion}, request.Success
		put.Value, err = request.MarshalVT()
		s.require(err == nil, "encode the transaction: %v", err)
		gateway, keys := s.splitInIsolatedRegion(1)
		gateway.running.Gateway.Execute(s.newEtcdTxns(slices.Repeat(keys, 200)), func(*cutlinev1.Result) {})
		s.Scheduler.RunFor(50 * time.Millisecond)
		startTime := s.GetTrueTime()
		_, err = store.executeUnrecorded(put)
		duration := time.Duration(s.GetTrueTime()-startTime) * time.Microsecond
		s.require(err == nil && duration < maxDuration, "the leased put ended after %v with the error %v", duration, err)
		s.Network.Heal()
		s.waitForHealth()
		s.require(store.RevokeLease(id) == nil, "the revocation has failed")
	})
}

// 100 waiters for a provisional slot are a backlog of 0.8 s.
func TestSlotKeepsItsRateAtTimeoutsBelowItsBacklog(t *testing.T) {
	runScenario(t, scenarioOptions{Config: Config{RegionCount: 3}}, func(s *scenario) {
		const minSuccessCount = 122 // Half of the revisions of the slot in 2 s.
		gateway, keys := s.splitInIsolatedRegion(1)
		load := s.startEtcdCallers(gateway, keys[0], 100, 500*time.Millisecond)
		s.Scheduler.RunFor(2 * time.Second)
		load.timelySuccessCount = 0
		s.Scheduler.RunFor(2 * time.Second)
		s.require(load.timelySuccessCount >= minSuccessCount, "only %d transactions have succeeded in time", load.timelySuccessCount)
		s.stopEtcdCallers(load)
		s.Network.Heal()
	})
}

// The waiters for the provisional slot are no backlog of 1 s in the slot that the root assigns.
func TestRecordingOfSplitRefusesNoEtcdTransaction(t *testing.T) {
	runScenario(t, scenarioOptions{Config: Config{RegionCount: 3}}, func(s *scenario) {
		gateway, keys := s.splitInIsolatedRegion(1)
		load := s.startEtcdCallers(gateway, keys[0], 300, cutlinev1.MaxTimeout)
		s.Scheduler.RunFor(200 * time.Millisecond)
		s.Network.Heal()
		cellCount := len(gateway.running.GetDirectory().Cells)
		s.WaitUntil(failoverTimeout, "the root has recorded the split", func() bool { return len(gateway.running.GetDirectory().Cells) > cellCount })
		s.Scheduler.RunFor(200 * time.Millisecond)
		s.stopEtcdCallers(load)
		s.require(load.failureCount == 0, "%d transactions have failed", load.failureCount)
	})
}
