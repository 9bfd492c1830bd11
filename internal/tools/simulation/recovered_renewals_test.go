package simulation

import (
	"slices"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/lease"
)

// The cell of the key is cut off together with the earlier epoch of the lease, so it does not learn of the recovery.
// That epoch deletes the key one TTL after its last renewal, so the new one must confirm no later renewal, and
// must end the lease once it learns of the deletion.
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
		s.require(s.newLeaseStore(s.ListRegionNodes(4)...).isAbsent(key), "the earlier epoch has not deleted %q", key)
		s.Network.Heal()
		s.WaitUntil(ttl/2, "the lease has ended", func() bool {
			s.requireSuccess(holder.RenewLease(reachableID))
			err := holder.RenewLease(id)
			s.require(err != nil, "the renewal of the lease of the deleted key is confirmed")
			return cutlinev1.FindError(err).IsLeaseNotFound()
		})
		s.requireSuccess(holder.GetKey(reachableKey))
		s.requireLossOfLateWrites()
	})
}

// The new leaders have only the replicated state of the cell. With isKeyLate, the barrier times out before it reaches
// the cell of the key.
func TestRenewalAfterAnnouncedRecoveryNeedsNoOtherRegion(t *testing.T) {
	t.Parallel()
	for name, isKeyLate := range map[string]bool{"complete_barrier": false, "timed_out_barrier": true} {
		t.Run(name, func(t *testing.T) {
			options := newClockOptions(5)
			options.HasRecoveries = true
			runSeeds(t, options, func(s *scenario) {
				s.StopLoad()
				holder, keyNodes := s.newRegionalLeaseStore(2), s.ListRegionNodes(4)
				id := holder.requireLease(10 * time.Minute)
				holder.requirePut(formatLeasedKey(s.cell, "host"), &cutlinev1.PutRequest{Lease: id})
				s.Scheduler.RunFor(time.Second)
				isRenewed := func() bool { return holder.RenewLease(id) == nil }
				restartHolderNodes := func() {
					restartNodes(holder.nodes...)
					s.Scheduler.RunFor(2 * failoverTimeout)
				}
				if isKeyLate {
					s.partitionNodes(keyNodes...)
				}
				startLostNodes := cutPower(holder.nodes[1:])
				s.RecoverGroups(newPrefixRecovery(string(lease.BuildKey(id))), holder.nodes[0])
				startLostNodes()
				if isKeyLate {
					s.Scheduler.RunFor(100 * time.Second)
					restartHolderNodes()
					err := holder.RenewLease(id)
					s.require(cutlinev1.FindError(err).GetCode() == cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN, "a renewal returned %v, expected OUTCOME_UNKNOWN", err)
					s.Network.Heal()
				}
				s.WaitUntil(RecoveryTimeout, "the lease is renewed", isRenewed)
				s.Scheduler.RunFor(15 * time.Second)
				s.partitionNodes(keyNodes...)
				restartHolderNodes()
				s.WaitUntil(failoverTimeout, "the lease is renewed without the region of its key", isRenewed)
				s.Network.Heal()
			})
		})
	}
}
