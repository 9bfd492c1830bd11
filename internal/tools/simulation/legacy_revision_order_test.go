package simulation

import (
	"fmt"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
)

// runAtOldestPeerLevel runs a scenario in a cluster that may still have a node of v0.3.
func runAtOldestPeerLevel(t *testing.T, run func(s *scenario)) {
	runScenario(t, scenarioOptions{Config: Config{HasInitialFeatureLevel: true}}, func(s *scenario) {
		for _, member := range s.Nodes {
			restartWithLevel(member, directory.MinPeerFeatureLevel)
		}
		s.waitForEnabledLevel(s.Nodes, directory.MinPeerFeatureLevel)
		s.waitForHealth()
		run(s)
	})
}

// The cells of a lock receive concurrent puts with one after_revision, so each would assign the same revisions.
func TestNearbyCellsWriteLeasedKeysAtDistinctRevisionsDuringUpgrade(t *testing.T) {
	runAtOldestPeerLevel(t, func(s *scenario) {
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

// The etcd API of v0.3 would take the revision of such a transaction for one that no other cell has.
func TestEtcdTransactionOfOldestPeerIsRefused(t *testing.T) {
	runAtOldestPeerLevel(t, func(s *scenario) {
		deletion := &cutlinev1.TxnOperation_Delete{Delete: &cutlinev1.TxnDelete{Key: []byte(formatKey(s.cell, "absent"))}}
		operation, failure := (&cutlinev1.TxnRequest{Success: []*cutlinev1.TxnOperation{{Kind: deletion}}}).BuildOperation()
		s.require(failure == nil, "build the transaction: %v", failure)
		operation.Limit = 1
		_, err := s.newLeaseStore(s.Nodes...).executeUnrecorded(operation)
		s.require(cutlinev1.FindError(err).GetCode() == cutlinev1.ErrorCode_ERROR_CODE_INVALID, "the transaction ended with %v", err)
	})
}
