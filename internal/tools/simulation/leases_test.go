package simulation

import (
	"fmt"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/lease"
	"github.com/muralto/cutline/internal/tools/checker"
)

func formatLeasedKey(owner directory.Cell, name any) string {
	return fmt.Sprint(GetKeyPrefix(owner), checker.LeaseKeyMarker, name)
}

func (s *leaseStore) requireLease(ttl time.Duration) int64 {
	id, err := s.GrantLease(ttl)
	s.cluster.requireSuccess(err)
	return id
}

func (s *leaseStore) requirePut(key string, request *cutlinev1.PutRequest) {
	request.Key = []byte(key)
	call := s.GetTimestamp()
	revision, err := s.PutKey(request)
	s.cluster.requireSuccess(err)
	history := &s.cluster.History
	history.Operations = append(history.Operations, checker.NewLeasePut(request, call, s.GetTimestamp(), revision, nil))
}

func (s *leaseStore) isAbsent(key string) bool {
	return checker.ClassifyError(s.GetKey(key)) == checker.OutcomeNotFound
}

// Each fault starts 3 s into a TTL of 20 s. maxDelay is how much it may add to the second that an expiry has.
func TestFaultsNeitherShortenNorRestartTTLs(t *testing.T) {
	const ttl = 20 * time.Second
	killLeader := func(s *scenario) { s.FindLeader(s.cell.ID).Kill() }
	for name, test := range map[string]struct {
		maxDelay    time.Duration
		injectFault func(s *scenario)
	}{
		"none":     {0, func(*scenario) {}},
		"failover": {0, killLeader},
		"split":    {0, func(s *scenario) { s.splitAt(formatLeasedKey(s.cell, "b"), s.Nodes...) }},
		"rolling restart": {0, func(s *scenario) {
			for _, member := range s.ListReplicaNodes(s.cell.ID) {
				restartNodes(member)
				s.Scheduler.RunFor(3 * time.Second)
			}
		}},
		"move": {0, func(s *scenario) {
			mover := s.NewClient("mover", s.Nodes...)
			s.requireSuccess(Await(s.Cluster, func(done func(error)) { mover.SetRegion("r01/", "r00", done) }))
		}},
		"outage": {33 * time.Second, func(s *scenario) { s.restartWithClockStep(30*time.Second, 0, s.Nodes...) }},
		"small clock step": {0, func(s *scenario) {
			stepClocks(900*time.Millisecond, s.Nodes...)
			s.Scheduler.RunFor(3 * time.Second)
			killLeader(s)
		}},
		"large clock step":    {time.Second, func(s *scenario) { stepClocks(time.Hour, s.Nodes...) }},
		"restart with a step": {3 * time.Second, func(s *scenario) { s.restartWithClockStep(0, time.Hour, s.Nodes...) }},
	} {
		t.Run(name, func(t *testing.T) {
			runSeeds(t, newClockOptions(2), func(s *scenario) {
				s.invariants.expectedLead = time.Hour
				store := s.newLeaseStore(s.ListRegionNodes(1)...)
				start := s.Scheduler.GetTime()
				keys := []string{
					formatLeasedKey(s.cell, "a"),
					formatLeasedKey(s.cell, "c"),
					formatLeasedKey(s.cell, "d"),
				}
				store.requirePut(keys[2], &cutlinev1.PutRequest{TtlMs: uint64(ttl.Milliseconds())})
				id := store.requireLease(ttl)
				store.requirePut(keys[0], &cutlinev1.PutRequest{Lease: id})
				store.requirePut(keys[1], &cutlinev1.PutRequest{Lease: id})
				s.Scheduler.RunFor(3 * time.Second)
				test.injectFault(s)
				// The reads take a few milliseconds.
				s.Scheduler.RunFor(max(0, start+ttl-50*time.Millisecond-s.Scheduler.GetTime()))
				rows := store.listRows(formatLeasedKey(s.cell, ""))
				s.require(len(rows) == len(keys), "only %v exist just before the deadline", rows)
				s.Scheduler.RunFor(start + ttl + time.Second + test.maxDelay - s.Scheduler.GetTime())
				rows = store.listRows(formatLeasedKey(s.cell, ""))
				s.require(len(rows) == 0, "%v remain %v after the deadline", rows, time.Second+test.maxDelay)
			})
		})
	}
}

func TestRenewedLeaseSurvivesFailoverAndIsolationOfItsRegion(t *testing.T) {
	runScenario(t, newClockOptions(2), func(s *scenario) {
		region := s.ListRegionNodes(1)
		store := s.newLeaseStore(region...)
		id := store.requireLease(3 * time.Second)
		key := formatLeasedKey(s.cell, "host")
		store.requirePut(key, &cutlinev1.PutRequest{Lease: id})
		renewFor := func(duration time.Duration) {
			for end := s.Scheduler.GetTime() + duration; s.Scheduler.GetTime() < end; {
				if store.RenewLease(id) == nil {
					s.Scheduler.RunFor(time.Second)
				}
			}
			s.require(len(store.listRows(key)) == 1, "the key of the renewed lease is deleted")
		}
		renewFor(40 * time.Second)
		leader := s.FindLeader(s.FindCell(lease.BuildKey(id)).ID)
		s.require(leader.RegionIndex == 1, "%s leads the lease of region r01", leader.Identity.Name)
		s.partitionNodes(region...)
		leader.PowerLoss()
		renewFor(10 * time.Second)
		s.Scheduler.RunFor(3 * time.Second)
		s.require(len(store.listRows(key)) == 0, "the lease has not expired in the isolated region")
	})
}

func TestLockOutlastsDelayedWritesOfItsHolder(t *testing.T) {
	runScenario(t, newClockOptions(2), func(s *scenario) {
		store := s.newLeaseStore(s.ListRegionNodes(0)...)
		id := store.requireLease(2 * time.Second)
		lock := formatLeasedKey(s.Initial.Cells[0], "lock")
		store.requirePut(lock, &cutlinev1.PutRequest{Lease: id})
		remoteKey := []byte(formatLeasedKey(s.cell, "remote"))
		var delayedPuts []*cutlinev1.Operation
		for _, put := range []*cutlinev1.PutRequest{{Key: remoteKey, FenceLease: id}, {Key: remoteKey, Lease: id}} {
			operation, err := store.checkLeaseOfPut(put)
			s.requireSuccess(err)
			delayedPuts = append(delayedPuts, operation)
		}
		remote := s.ListRegionNodes(1)
		s.partitionNodes(remote...)
		s.Scheduler.RunFor(6 * time.Second)
		s.require(checker.ClassifyError(store.RenewLease(id)) == checker.OutcomeNotFound, "the lease has not expired")
		s.require(!store.isAbsent(lock), "the lock is free while a cell would still accept its fence")

		s.Network.Heal()
		s.Scheduler.RunFor(failoverTimeout)
		s.require(store.isAbsent(lock), "the lock remains after the partition")
		s.splitAt(formatLeasedKey(s.cell, "child"), remote...)
		s.Scheduler.RunFor(failoverTimeout)
		restartNodes(remote...)
		s.waitForHealth()
		for _, operation := range delayedPuts {
			_, err := store.executeUnrecorded(operation)
			s.require(cutlinev1.FindError(err).GetReason() == cutlinev1.ErrorReason_ERROR_REASON_STALE_LEASE_CHECK, "a delayed put has the error %v", err)
		}
	})
}

// The first request of each process arrives before its clock is valid.
func TestRestartedNodeChoosesNewLeaseIDs(t *testing.T) {
	runSeeds(t, scenarioOptions{}, func(s *scenario) {
		restarted := s.Nodes[0]
		store := s.newLeaseStore(restarted)
		isGranted := map[int64]bool{}
		for range 3 {
			s.partitionNodes(restarted)
			restartNodes(restarted)
			s.stepUntil(failoverTimeout, "the node runs", func() bool { return restarted.GetRunning() != nil })
			s.Scheduler.Schedule(10*time.Millisecond, s.Network.Heal)
			id := store.requireLease(time.Minute)
			s.require(!isGranted[id], "lease ID %x was chosen twice", id)
			isGranted[id] = true
			s.requireSuccess(store.RevokeLease(id))
			s.waitForHealth()
		}
	})
}
