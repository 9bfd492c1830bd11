package simulation

import (
	"slices"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/lease"
	"github.com/muralto/cutline/internal/tools/checker"
)

// newRegionalLeaseStore returns once the leases of the region at regionIndex are in a cell of that region.
func (s *scenario) newRegionalLeaseStore(regionIndex int) *leaseStore {
	store := s.newLeaseStore(s.ListRegionNodes(regionIndex)...)
	leaseKey := lease.BuildKey(store.requireLease(time.Second))
	s.Scheduler.RunFor(40 * time.Second)
	leader := s.FindLeader(s.FindCell(leaseKey).ID)
	s.require(leader.RegionIndex == regionIndex, "%s leads the leases of region %d", leader.Identity.Name, regionIndex)
	return store
}

// loseWrites destroys and recovers region r02, whose mirrors in r01 lack the writes of sendWrites.
func (s *scenario) loseWrites(sendWrites func()) {
	s.Scheduler.RunFor(time.Second)
	s.blockLinks(s.ListRegionNodes(2), s.ListRegionNodes(1))
	sendWrites()
	for _, victim := range s.ListRegionNodes(2) {
		victim.Destroy()
	}
	s.RecoverGroups(newPrefixRecovery(""), s.ListRegionNodes(1)...)
	s.Scheduler.RunFor(failoverTimeout)
}

func TestKeyExpiresAfterItsDeletionIsLost(t *testing.T) {
	runSeeds(t, recoveryOptions, func(s *scenario) {
		s.MirrorPrefix("", "r01")
		store := s.newRegionalLeaseStore(0)
		id := store.requireLease(time.Hour)
		const keyCount = 300 // It exceeds one batch of the repair.
		for index := range keyCount {
			store.requirePut(formatLeasedKey(s.cell, index), &cutlinev1.PutRequest{Lease: id})
		}
		keptKey := formatLeasedKey(s.cell, "kept")
		store.requirePut(keptKey, &cutlinev1.PutRequest{Lease: store.requireLease(time.Hour)})
		s.loseWrites(func() { s.requireSuccess(store.RevokeLease(id)) })
		rows := store.listRows(formatLeasedKey(s.cell, ""))
		s.require(len(rows) == 1 && !store.isAbsent(keptKey), "%d keys remain, expected only %q", len(rows), keptKey)
	})
}

func TestKeyExpiresAfterItsGrantOrAttachmentIsLost(t *testing.T) {
	runSeeds(t, recoveryOptions, func(s *scenario) {
		s.MirrorPrefix("", "r01")
		store := s.newRegionalLeaseStore(2)
		keptID := store.requireLease(time.Hour)
		attachedKey := formatLeasedKey(s.Initial.Cells[0], "attached")
		grantedKey := formatLeasedKey(s.Initial.Cells[0], "granted")
		s.loseWrites(func() {
			store.requirePut(attachedKey, &cutlinev1.PutRequest{Lease: keptID})
			store.requirePut(grantedKey, &cutlinev1.PutRequest{Lease: store.requireLease(time.Hour)})
		})
		survivor := s.newLeaseStore(s.ListRegionNodes(0)...)
		s.require(survivor.isAbsent(grantedKey), "the key of the lost lease remains")
		s.requireSuccess(survivor.GetKey(attachedKey))
		s.requireSuccess(survivor.RevokeLease(keptID))
		s.require(survivor.isAbsent(attachedKey), "the key remains after the revocation of its lease")
	})
}

func TestFormerHolderStaysFencedAfterItsRevocationIsLost(t *testing.T) {
	runSeeds(t, recoveryOptions, func(s *scenario) {
		s.MirrorPrefix("", "r01")
		store := s.newRegionalLeaseStore(2)
		formerID := store.requireLease(time.Hour)
		store.requirePut(formatLeasedKey(s.Initial.Cells[0], "lock"), &cutlinev1.PutRequest{Lease: formerID})
		s.loseWrites(func() { s.requireSuccess(store.RevokeLease(formerID)) })
		survivor := s.newLeaseStore(s.ListRegionNodes(0)...)
		survivor.tokens = store.tokens
		key := []byte(formatLeasedKey(s.Initial.Cells[0], "fenced"))
		_, err := survivor.PutKey(&cutlinev1.PutRequest{Key: key, FenceLease: formerID})
		s.require(checker.ClassifyError(err) == checker.OutcomeConditionFailed, "the fenced put has the error %v", err)
	})
}

// requireUnrenewableLease tries to renew the lease with id each second, for duration. No attempt may succeed, and the last one
// must be refused.
func (s *scenario) requireUnrenewableLease(holder *leaseStore, id int64, duration time.Duration) {
	var err error
	for end := s.Scheduler.GetTime() + duration; s.Scheduler.GetTime() < end; s.Scheduler.RunFor(time.Second) {
		err = holder.RenewLease(id)
		s.require(err != nil, "a renewal of the recovered lease is confirmed")
	}
	s.require(checker.ClassifyError(err) == checker.OutcomeConditionFailed, "the last renewal has the error %v; expected a refusal", err)
}

// The recovery loses the first key of a lease and its revocation. The cell of that key is isolated, and so tells nothing.
func TestRevokedLeaseThatReturnsIsNeverRenewed(t *testing.T) {
	runSeeds(t, recoveryOptions, func(s *scenario) {
		s.MirrorPrefix("", "r01")
		s.StopLoad()
		isolated, holder := s.newRegionalLeaseStore(2), s.newLeaseStore(s.ListRegionNodes(1)...)
		id := isolated.requireLease(20 * time.Minute)
		s.Scheduler.RunFor(time.Second)
		s.partitionNodes(isolated.nodes...)
		isolated.requirePut(formatLeasedKey(s.cell, "ended"), &cutlinev1.PutRequest{Lease: id})
		s.requireSuccess(isolated.RevokeLease(id))
		recovery := newPrefixRecovery(string(lease.BuildKey(id)))
		for _, change := range []func(){
			func() { s.RecoverGroups(recovery, holder.nodes...) },
			func() { restartNodes(holder.nodes...) },
			func() {
				startLostVoters := cutPower(holder.nodes[1:])
				s.RecoverGroups(recovery, holder.nodes[0])
				startLostVoters()
			},
			s.Network.Heal,
		} {
			change()
			s.requireUnrenewableLease(holder, id, 4*failoverTimeout)
		}
	})
}

// The cell of one key is cut off together with the earlier epoch of the lease, which deletes that key after one TTL.
func TestRecoveredLeaseExpiresWithAllItsKeys(t *testing.T) {
	options := newClockOptions(5)
	options.HasRecoveries = true
	runSeeds(t, options, func(s *scenario) {
		const ttl = 30 * time.Second
		s.MirrorPrefix("", "r01")
		s.StopLoad()
		isolated, holder := s.newRegionalLeaseStore(2), s.newLeaseStore(s.ListRegionNodes(1)...)
		id, reachableCell := isolated.requireLease(ttl), s.Initial.Cells[s.config.CellsPerRegion]
		keys := []string{formatLeasedKey(s.cell, "host"), formatLeasedKey(reachableCell, "host")}
		for _, key := range keys {
			isolated.requirePut(key, &cutlinev1.PutRequest{Lease: id})
		}
		s.Scheduler.RunFor(time.Second)
		s.partitionNodes(slices.Concat(s.ListRegionNodes(4), isolated.nodes)...)
		s.RecoverGroups(newPrefixRecovery(string(lease.BuildKey(id))), holder.nodes...)
		s.requireUnrenewableLease(holder, id, ttl/3)
		s.requireSuccess(holder.GetKey(keys[1]))
		nextID := holder.requireLease(ttl)
		s.WaitUntil(2*ttl, "the lease has ended", func() bool {
			s.requireSuccess(holder.RenewLease(nextID))
			err := holder.RenewLease(id)
			s.require(err != nil, "a renewal of the recovered lease is confirmed")
			return cutlinev1.FindError(err).IsLeaseNotFound()
		})
		s.Network.Heal()
		s.WaitUntil(3*RecoveryTimeout, "its keys are deleted", func() bool { return holder.isAbsent(keys[0]) && holder.isAbsent(keys[1]) })
		s.requireLossOfLateWrites()
	})
}
