package simulation

import (
	"slices"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/lease"
)

// The cell of the key is cut off together with the earlier epoch of the lease, so it does not learn of the recovery.
// That epoch deletes the key one TTL after its last renewal, so the new one must confirm no later renewal.
func TestRenewalAfterRecoveryIsUnconfirmedWhileCellOfKeyIsIsolated(t *testing.T) {
	options := newClockOptions(5)
	options.HasRecoveries = true
	runSeeds(t, options, func(s *scenario) {
		const ttl = 30 * time.Second
		s.MirrorPrefix("", "r01")
		s.StopLoad()
		isolated, holder := s.newRegionalLeaseStore(2), s.newLeaseStore(s.ListRegionNodes(1)...)
		id, key := isolated.requireLease(ttl), formatLeasedKey(s.cell, "host")
		isolated.requirePut(key, &cutlinev1.PutRequest{Lease: id})
		reachableID, reachableKey := isolated.requireLease(ttl), formatLeasedKey(s.Initial.Cells[s.config.CellsPerRegion], "host")
		isolated.requirePut(reachableKey, &cutlinev1.PutRequest{Lease: reachableID})
		s.Scheduler.RunFor(time.Second)
		s.partitionNodes(slices.Concat(s.ListRegionNodes(4), isolated.nodes)...)
		s.RecoverGroups(newPrefixRecovery(string(lease.BuildKey(id))), holder.nodes...)
		for end := s.Scheduler.GetTime() + 3*ttl/2; s.Scheduler.GetTime() < end; s.Scheduler.RunFor(time.Second) {
			s.WaitUntil(ttl/2, "the lease with a reachable key is renewed", func() bool { return holder.RenewLease(reachableID) == nil })
			err := holder.RenewLease(id)
			s.require(cutlinev1.FindError(err).GetCode() == cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN, "a renewal returned %v, expected OUTCOME_UNKNOWN", err)
		}
		s.Network.Heal()
		s.WaitUntil(ttl/2, "the lease is renewed", func() bool { return holder.RenewLease(id) == nil })
		s.requireSuccess(holder.GetKey(reachableKey))
	})
}
