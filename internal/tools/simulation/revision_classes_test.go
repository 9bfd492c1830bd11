package simulation

import (
	"fmt"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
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
