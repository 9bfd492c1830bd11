package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/frontend/leases"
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

// newGrantRequest returns a grant with the request ID requestNumber.
func (s *scenario) newGrantRequest(requestNumber int) *cutlinev1.GrantLeaseRequest {
	return &cutlinev1.GrantLeaseRequest{TtlMs: 600_000, Options: &cutlinev1.WriteOptions{
		RequestId: fmt.Appendf(nil, "%016d", requestNumber), Deadline: s.GetTrueTime() + (30 * time.Second).Microseconds(),
	}}
}

// grantInBothRegions returns the leases of two attempts of the request with requestNumber.
func (s *scenario) grantInBothRegions(requestNumber int) (ids [2]int64) {
	request := s.newGrantRequest(requestNumber)
	for regionIndex := range ids {
		store := s.newLeaseStore(s.ListRegionNodes(regionIndex)...)
		granted, err := sendGrantAs(store, leases.Caller{LeaseRegion: "r00"}, request)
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
		request, caller := s.newGrantRequest(1), leases.Caller{LeaseRegion: "r00"}
		expected, err := sendGrantAs(first, caller, request)
		s.requireSuccess(err)
		actual, err := sendGrantAs(second, caller, request)
		s.require(err != nil, "the retry has returned lease %x during the partition", actual.GetId())
		s.Network.Heal()
		s.Scheduler.RunFor(2 * failoverTimeout)
		actual, err = sendGrantAs(second, caller, request)
		s.require(actual.GetId() == expected.Id, "the retry has returned lease %x and the error %v; expected %x", actual.GetId(), err, expected.Id)
	})
}

// A node cannot tell a retry from a first attempt, so neither may choose the region of the node.
func TestGrantWithoutRegionGrantsNoLease(t *testing.T) {
	runSeeds(t, newClockOptions(2), func(s *scenario) {
		stores := []*leaseStore{s.newRegionalLeaseStore(0), s.newRegionalLeaseStore(1)}
		listIDs := func() (ids []int64) {
			for request := new(cutlinev1.ListLeasesRequest); ; {
				page, err := callLeaseService(stores[0], (*leases.Service).ListLeases, request)
				s.requireSuccess(err)
				for _, listed := range page.Leases {
					ids = append(ids, listed.Id)
				}
				if len(page.NextPageToken) == 0 {
					return ids
				}
				request.PageToken = page.NextPageToken
			}
		}
		earlierIDs := listIDs()
		s.partitionNodes(stores[1].nodes...)
		request := s.newGrantRequest(1)
		for _, store := range stores {
			_, err := sendGrantAs(store, leases.Caller{}, request)
			s.require(cutlinev1.FindError(err).GetCode() == cutlinev1.ErrorCode_ERROR_CODE_INVALID,
				"a grant without headers has the error %v; expected INVALID", err)
		}
		granted, err := sendGrantAs(stores[1], leases.Caller{LeaseRegion: "r01"}, request)
		s.requireSuccess(err)
		s.Network.Heal()
		s.Scheduler.RunFor(2 * failoverTimeout)
		newIDs := slices.DeleteFunc(listIDs(), func(id int64) bool { return slices.Contains(earlierIDs, id) })
		s.require(slices.Equal(newIDs, []int64{granted.Id}), "the attempts have granted %x; expected only %x", newIDs, granted.Id)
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
				s.requireUnrenewableLease(survivor, id, time.Second)
				s.requireSuccess(survivor.GetKey(key))
				// The data cells of the lost region stay unavailable, so the barrier of the recovery must time out.
				s.WaitUntil(3*RecoveryTimeout, "the lease is revoked", func() bool { return survivor.RevokeLease(id) == nil })
				s.require(survivor.isAbsent(key), "the key remains after the revocation of its lease")
			})
		})
	}
}
