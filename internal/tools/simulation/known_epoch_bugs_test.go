package simulation

import (
	"slices"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/lease"
)

// The cell of the key is cut off together with the earlier epoch of the lease, so it does not learn of the recovery.
func TestKnownBugEarlierEpochDeletesKeyOfLiveLeaseInIsolatedCell(t *testing.T) {
	options := newClockOptions(5)
	options.HasRecoveries = true
	runSeeds(t, options, func(s *scenario) {
		const ttl = 30 * time.Second
		s.MirrorPrefix("", "r01")
		s.StopLoad()
		isolated, holder := s.newRegionalLeaseStore(2), s.newLeaseStore(s.ListRegionNodes(1)...)
		id, key := isolated.requireLease(ttl), formatLeasedKey(s.cell, "host")
		isolated.requirePut(key, &cutlinev1.PutRequest{Lease: id})
		s.Scheduler.RunFor(time.Second)
		s.partitionNodes(slices.Concat(s.ListRegionNodes(4), isolated.nodes)...)
		s.RecoverGroups(newPrefixRecovery(string(lease.BuildKey(id))), holder.nodes...)
		renewLease := func() {
			s.WaitUntil(ttl/2, "the lease is renewed", func() bool { return holder.RenewLease(id) == nil })
		}
		for range 8 {
			renewLease()
			s.Scheduler.RunFor(ttl / 6)
		}
		s.Network.Heal()
		s.WaitUntil(ttl/2, "the key is absent", func() bool { return holder.isAbsent(key) })
		renewLease()
	})
}
