package simulation

import (
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/lease"
)

// A renewal waits only for the cells of the ranges that the recovery has kept.
func TestKnownBugRenewalPrecedesRepeatedEndAfterLossOfAttachment(t *testing.T) {
	runSeeds(t, recoveryOptions, func(s *scenario) {
		s.MirrorPrefix("", "r01")
		s.StopLoad()
		isolated, holder := s.newRegionalLeaseStore(2), s.newLeaseStore(s.ListRegionNodes(1)...)
		id := isolated.requireLease(20 * time.Minute)
		s.Scheduler.RunFor(time.Second)
		s.partitionNodes(isolated.nodes...)
		isolated.requirePut(formatLeasedKey(s.cell, "ended"), &cutlinev1.PutRequest{Lease: id})
		s.requireSuccess(isolated.RevokeLease(id))
		s.RecoverGroups(newPrefixRecovery(string(lease.BuildKey(id))), holder.nodes...)
		s.WaitUntil(RecoveryTimeout, "a renewal is confirmed, as the known bug requires", func() bool { return holder.RenewLease(id) == nil })
		s.Network.Heal()
		s.WaitUntil(RecoveryTimeout, "the lease has ended", func() bool { return cutlinev1.FindError(holder.RenewLease(id)).IsLeaseNotFound() })
	})
}
