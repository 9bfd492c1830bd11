package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell/replica"
	"github.com/muralto/cutline/internal/model/directory"
)

// The cells of a lock receive concurrent puts with one after_revision, so each would assign the same revisions.
func TestNearbyCellsWriteLeasedKeysAtDistinctRevisions(t *testing.T) {
	runScenario(t, scenarioOptions{}, func(s *scenario) {
		const cellCount, putsPerCell = 4, 20
		gateway := s.Nodes[0]
		for index := 1; index < cellCount; index++ {
			s.splitAt(formatKey(s.cell, fmt.Sprint("lock/", index)), gateway)
		}
		s.waitForHealth()
		s.Scheduler.RunFor(3 * time.Second)
		store := s.newLeaseStore(gateway)
		id, err := store.GrantLease(time.Hour)
		s.require(err == nil, "grant a lease: %v", err)
		var puts []*cutlinev1.Operation
		for index := range cellCount * putsPerCell {
			key := formatKey(s.cell, fmt.Sprintf("lock/%d/%d", index%cellCount, index))
			put, err := store.checkLeaseOfPut(&cutlinev1.PutRequest{Key: []byte(key), Lease: id})
			s.require(err == nil, "check the lease of %q: %v", key, err)
			puts = append(puts, put)
		}
		var revisions []int64
		for _, put := range puts {
			put.AfterRevision = gateway.running.Gateway.GetClusterTime() + (50 * time.Millisecond).Microseconds()
		}
		gateway.running.Gateway.Execute(puts, func(result *cutlinev1.Result) {
			if result.Error == nil {
				revisions = append(revisions, result.Revision)
			}
		})
		s.WaitUntil(failoverTimeout, "all puts have succeeded", func() bool { return len(revisions) == len(puts) })
		isUsed := map[int64]bool{}
		for _, revision := range revisions {
			s.require(!isUsed[revision], "two leased puts have revision %d", revision)
			isUsed[revision] = true
		}
		s.require(store.RevokeLease(id) == nil, "the revocation has failed")
	})
}

// newEtcdTxn returns a deletion of key that is marked as the etcd API marks its transactions. It takes a revision,
// and leaves no row that the checker would have to explain.
func (s *scenario) newEtcdTxn(key string) *cutlinev1.Operation {
	deletion := &cutlinev1.TxnOperation{Kind: &cutlinev1.TxnOperation_Delete{Delete: &cutlinev1.TxnDelete{Key: []byte(key)}}}
	operation, failure := (&cutlinev1.TxnRequest{Success: []*cutlinev1.TxnOperation{deletion}}).BuildOperation()
	s.require(failure == nil, "build the transaction of %q: %v", key, failure)
	replica.RequestRevisionClass(operation)
	return operation
}

// requireDistinctRevisions executes transactions concurrently with one after_revision, and returns the number of failures.
func (s *scenario) requireDistinctRevisions(gateway *Node, transactions []*cutlinev1.Operation) (failureCount int) {
	for _, transaction := range transactions {
		transaction.AfterRevision = gateway.running.Gateway.GetClusterTime() + (50 * time.Millisecond).Microseconds()
	}
	resultCount, revisions := 0, map[int64]bool{}
	gateway.running.Gateway.Execute(transactions, func(result *cutlinev1.Result) {
		if resultCount++; result.Error != nil {
			failureCount++
		} else {
			revisions[result.Revision] = true
		}
	})
	s.WaitUntil(2*cutlinev1.DefaultTimeout, "all transactions have ended", func() bool { return resultCount == len(transactions) })
	s.require(len(revisions) == resultCount-failureCount, "%d transactions have %d revisions", resultCount-failureCount, len(revisions))
	return failureCount
}

func TestEtcdTransactionsOfDistantCellsHaveDistinctRevisions(t *testing.T) {
	runScenario(t, scenarioOptions{}, func(s *scenario) {
		const cellCount, transactionsPerCell = directory.RevisionClassCount + 2, 20
		gateway := s.Nodes[0]
		var transactions []*cutlinev1.Operation
		for index := range cellCount {
			key := formatKey(s.cell, fmt.Sprintf("lock/%02d", index))
			s.splitAt(key, gateway)
			for range transactionsPerCell {
				transactions = append(transactions, s.newEtcdTxn(key))
			}
		}
		s.waitForHealth()
		s.Scheduler.RunFor(3 * time.Second)
		failureCount := s.requireDistinctRevisions(gateway, transactions)
		s.require(failureCount == 0, "%d transactions have failed", failureCount)
	})
}

// splitInIsolatedRegion creates childCount cells that the root cannot record. It returns a node of their region, and a key of each.
func (s *scenario) splitInIsolatedRegion(childCount int) (gateway *Node, keys []string) {
	s.waitForHealth()
	s.Scheduler.RunFor(3 * time.Second)
	gateway = s.ListReplicaNodes(s.cell.ID)[0]
	s.partitionNodes(s.ListRegionNodes(gateway.RegionIndex)...)
	for index := range childCount {
		key := formatKey(s.cell, fmt.Sprintf("lock/%02d", index))
		s.splitAt(key, gateway)
		s.waitForPut(failoverTimeout, key+"/native", gateway)
		keys = append(keys, key)
	}
	return gateway, keys
}

func (s *scenario) newEtcdTxns(keys []string) (transactions []*cutlinev1.Operation) {
	for _, key := range keys {
		transactions = append(transactions, s.newEtcdTxn(key))
	}
	return transactions
}

func TestEtcdTransactionsOfUnrecordedCellsHaveDistinctRevisions(t *testing.T) {
	runScenario(t, scenarioOptions{Config: Config{RegionCount: 3}}, func(s *scenario) {
		gateway, keys := s.splitInIsolatedRegion(4)
		keys = slices.Repeat(append(keys, formatKey(s.cell, "a")), 10)
		failureCount := s.requireDistinctRevisions(gateway, s.newEtcdTxns(keys))
		s.require(failureCount == 0, "%d transactions of unrecorded cells have failed", failureCount)
		s.Network.Heal()
		s.waitForHealth()
		failureCount = s.requireDistinctRevisions(gateway, s.newEtcdTxns(keys))
		s.require(failureCount == 0, "%d transactions have failed after the partition", failureCount)
	})
}

// A provisional slot has the period of a late cell, 8,192 µs.
func TestEtcdTransactionsWaitInTurnForTheirSlot(t *testing.T) {
	runScenario(t, scenarioOptions{Config: Config{RegionCount: 3}}, func(s *scenario) {
		const transactionCount, maxLead, maxDuration = 100, 10 * time.Millisecond, time.Second
		gateway, keys := s.splitInIsolatedRegion(1)
		resultCount, startTime := 0, s.GetTrueTime()
		gateway.running.Gateway.Execute(s.newEtcdTxns(slices.Repeat(keys, transactionCount)), func(result *cutlinev1.Result) {
			resultCount++
			lead := time.Duration(result.Revision-gateway.running.Gateway.GetClusterTime()) * time.Microsecond
			if duration := time.Duration(s.GetTrueTime()-startTime) * time.Microsecond; result.Error != nil || lead > maxLead || duration > maxDuration {
				t.Errorf("a transaction ended after %v with the lead %v and the error %v", duration, lead, result.Error)
			}
		})
		s.WaitUntil(2*cutlinev1.DefaultTimeout, "all transactions have ended", func() bool { return resultCount == transactionCount })
		s.Network.Heal()
	})
}

// Three nodes have 48 provisional slots, and a cell holds one until the deadline of its transaction.
func TestKnownBugUnrecordedCellsExhaustProvisionalSlots(t *testing.T) {
	runScenario(t, scenarioOptions{Config: Config{RegionCount: 3}}, func(s *scenario) {
		gateway, keys := s.splitInIsolatedRegion(49)
		failureCount := s.requireDistinctRevisions(gateway, s.newEtcdTxns(keys))
		s.require(failureCount > 0, "all %d transactions have succeeded, so the bug is fixed", len(keys))
		s.Network.Heal()
		s.waitForHealth()
		failureCount = s.requireDistinctRevisions(gateway, s.newEtcdTxns(keys))
		s.require(failureCount == 0, "%d transactions have failed after the partition", failureCount)
	})
}

// The previous values exceed the first cost limit, so the leader proposes the transaction again.
func TestEtcdTransactionKeepsItsSlotAtRaisedCostLimit(t *testing.T) {
	const valueBytes = 512 << 10
	c := startLimitedCluster(t, 3, 1, Hardware{})
	c.Scheduler.RunFor(5 * time.Second)
	key, store := []byte(GetKeyPrefix(c.Initial.Cells[0])+"key"), c.newLeaseStore(c.Nodes...)
	slot := c.Initial.ListRevisionSlots()[0]
	for range 4 {
		store.requirePut(string(key), &cutlinev1.PutRequest{Value: make([]byte, valueBytes)})
		deletion := &cutlinev1.TxnOperation_Delete{Delete: &cutlinev1.TxnDelete{Key: key, ReturnPrevious: true}}
		operation, failure := (&cutlinev1.TxnRequest{Success: []*cutlinev1.TxnOperation{{Kind: deletion}}}).BuildOperation()
		if failure != nil {
			t.Fatal(failure)
		}
		replica.RequestRevisionClass(operation)
		result, err := store.executeUnrecorded(operation)
		c.requireSuccess(err)
		if slot.AlignRevision(result.Revision) != result.Revision {
			t.Errorf("revision %d is not in the slot %d", result.Revision, slot)
		}
	}
}
