package simulation

import (
	"fmt"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/frontend/leases"
	"github.com/muralto/cutline/internal/model/directory"
)

func TestChangeOfDefaultRegionMovesNoLiveLease(t *testing.T) {
	runSeeds(t, newClockOptions(2), func(s *scenario) {
		store := s.newLeaseStore(s.ListRegionNodes(0)...)
		id := store.requireLease(time.Hour)
		s.requireSuccess(Await(s.Cluster, func(done func(error)) { store.SetRegion("", "r01", done) }))
		s.Scheduler.RunFor(40 * time.Second)
		s.partitionNodes(store.nodes...)
		s.requireSuccess(store.RenewLease(id))
	})
}

func TestKeyGroupsLetRegionsKeepTheirLeases(t *testing.T) {
	for _, depth := range []uint32{1, 2} {
		t.Run(fmt.Sprint("depth=", depth), func(t *testing.T) {
			runSeeds(t, newClockOptions(2), func(s *scenario) {
				operator := s.NewClient("operator", s.Nodes...)
				s.requireSuccess(Await(s.Cluster, func(done func(error)) { operator.SetGroupDepth("~", depth, done) }))
				store := s.newRegionalLeaseStore(1)
				// The boundaries of the leases prevent no later declaration either.
				s.requireSuccess(Await(s.Cluster, func(done func(error)) { operator.SetGroupDepth("~", 3-depth, done) }))
				s.partitionNodes(store.nodes...)
				s.requireSuccess(store.RenewLease(store.requireLease(time.Hour)))
			})
		})
	}
}

// grantInBothRegions returns the leases of two attempts of the request with requestNumber.
func (s *scenario) grantInBothRegions(requestNumber int) (ids [2]int64) {
	request := &cutlinev1.GrantLeaseRequest{TtlMs: 600_000, Options: &cutlinev1.WriteOptions{
		RequestId: fmt.Appendf(nil, "%016d", requestNumber), Deadline: s.GetTrueTime() + (30 * time.Second).Microseconds(),
	}}
	for regionIndex := range ids {
		store := s.newLeaseStore(s.ListRegionNodes(regionIndex)...)
		granted, err := callLeaseService(store, (*leases.Service).GrantLease, request)
		s.requireSuccess(err)
		ids[regionIndex] = granted.Id
	}
	return ids
}

func TestGrantRetryInOtherRegionReturnsFirstLease(t *testing.T) {
	runSeeds(t, newClockOptions(2), func(s *scenario) {
		sharedCellIDs := s.grantInBothRegions(1)
		s.newRegionalLeaseStore(1)
		for _, ids := range [][2]int64{sharedCellIDs, s.grantInBothRegions(2)} {
			s.require(ids[0] == ids[1], "two attempts of one request have returned the leases %x", ids)
		}
	})
}

func TestRequestIDWithAnotherDeadlineGrantsAnotherLeaseID(t *testing.T) {
	runSeeds(t, newClockOptions(2), func(s *scenario) {
		endedID := s.grantInBothRegions(1)[0]
		s.requireSuccess(s.newLeaseStore(s.Nodes...).RevokeLease(endedID))
		s.require(s.grantInBothRegions(1)[0] != endedID, "lease ID %x was granted again, which revalidates its tokens", endedID)
	})
}

func TestGrantRetryThatNamesItsRegionGrantsNoSecondLease(t *testing.T) {
	runSeeds(t, newClockOptions(2), func(s *scenario) {
		first, second := s.newRegionalLeaseStore(0), s.newRegionalLeaseStore(1)
		s.partitionNodes(second.nodes...)
		request := &cutlinev1.GrantLeaseRequest{TtlMs: 600_000, Options: &cutlinev1.WriteOptions{
			RequestId: fmt.Appendf(nil, "%016d", 1), Deadline: s.GetTrueTime() + (30 * time.Second).Microseconds(),
		}}
		retryGrant := func(
			service *leases.Service, _ leases.Caller, request *cutlinev1.GrantLeaseRequest, timeout time.Duration,
			done func(*cutlinev1.Lease, error),
		) {
			service.GrantLease(leases.Caller{LeaseRegion: "r00"}, request, timeout, done)
		}
		expected, err := callLeaseService(first, (*leases.Service).GrantLease, request)
		s.requireSuccess(err)
		actual, err := callLeaseService(second, retryGrant, request)
		s.require(err != nil, "the retry has returned lease %x during the partition", actual.GetId())
		s.Network.Heal()
		s.Scheduler.RunFor(2 * failoverTimeout)
		actual, err = callLeaseService(second, retryGrant, request)
		s.require(actual.GetId() == expected.Id, "the retry has returned lease %x and the error %v; expected %x", actual.GetId(), err, expected.Id)
	})
}

func TestGrantRetryAfterUpgradeReturnsFirstLease(t *testing.T) {
	for _, formerLevel := range []directory.FeatureLevel{directory.FeatureLevelLeases, directory.FeatureLevelStrictApply} {
		t.Run(fmt.Sprint("formerLevel=", formerLevel), func(t *testing.T) {
			options := newClockOptions(1)
			options.HasInitialFeatureLevel = true
			runSeeds(t, options, func(s *scenario) {
				s.upgradeAllNodes(formerLevel)
				store := s.newLeaseStore(s.Nodes...)
				request := &cutlinev1.GrantLeaseRequest{TtlMs: 600_000, Options: &cutlinev1.WriteOptions{
					RequestId: fmt.Appendf(nil, "%016d", 1), Deadline: s.GetTrueTime() + (55 * time.Second).Microseconds(),
				}}
				expected, err := callLeaseService(store, (*leases.Service).GrantLease, request)
				s.requireSuccess(err)
				s.upgradeAllNodes(directory.SupportedFeatureLevel)
				actual, err := callLeaseService(store, (*leases.Service).GrantLease, request)
				s.require(actual.GetId() == expected.Id, "the retry has returned lease %x and the error %v; expected %x", actual.GetId(), err, expected.Id)
			})
		})
	}
}

// Without a header, a node cannot tell a retry from a first attempt, which it must grant without the other regions (I8).
func TestKnownBugGrantRetryAcrossPartitionGrantsSecondLease(t *testing.T) {
	runSeeds(t, newClockOptions(2), func(s *scenario) {
		s.partitionNodes(s.newRegionalLeaseStore(1).nodes...)
		ids := s.grantInBothRegions(1)
		s.require(ids[0] != ids[1], "both attempts have returned the lease %x, so the bug is fixed", ids[0])
	})
}

func TestLeasesOfMirrorRegionSurviveItsLoss(t *testing.T) {
	for name, leaseRegion := range map[string]int{"swapped with the default region": 0, "never the default region": 1} {
		t.Run(name, func(t *testing.T) {
			runSeeds(t, recoveryOptions, func(s *scenario) {
				s.MirrorPrefix("", "r01")
				holder, survivor := s.newRegionalLeaseStore(leaseRegion), s.newLeaseStore(s.ListRegionNodes(2)...)
				id, key := holder.requireLease(time.Hour), formatLeasedKey(s.FindCell([]byte("r02")), "a")
				holder.requirePut(key, &cutlinev1.PutRequest{Lease: id})
				if leaseRegion == 0 {
					swap := &cutlinev1.SetRuleRequest{Region: new("r01"), Mirrors: &cutlinev1.RegionList{Regions: []string{"r00"}}}
					s.requireSuccess(Await(s.Cluster, func(done func(error)) { survivor.changeRule(swap, done) }))
				}
				s.Scheduler.RunFor(40 * time.Second)
				for _, victim := range holder.nodes {
					victim.Destroy()
				}
				s.RecoverGroups(newPrefixRecovery(cutlinev1.LeaseKeyPrefix), survivor.nodes...)
				s.Scheduler.RunFor(2 * failoverTimeout)
				s.requireSuccess(survivor.RenewLease(id))
				s.requireSuccess(survivor.GetKey(key))
			})
		})
	}
}
