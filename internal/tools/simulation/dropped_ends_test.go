package simulation

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell/replica"
	"github.com/muralto/cutline/internal/frontend/leases"
	"github.com/muralto/cutline/internal/leasing"
	"github.com/muralto/cutline/internal/model/lease"
	"github.com/muralto/cutline/internal/node"
)

// runConcurrently calls start for each index below count, 256 at a time, and returns once each has called done.
func (s *scenario) runConcurrently(count int, start func(index int, done func())) {
	const concurrency = 256
	startedCount, finishedCount := 0, 0
	var startNext func()
	startNext = func() {
		if startedCount++; startedCount <= count {
			start(startedCount-1, func() {
				finishedCount++
				startNext()
			})
		}
	}
	for range concurrency {
		startNext()
	}
	s.WaitUntil(5*time.Minute, "the calls have ended", func() bool { return finishedCount == count })
}

// grantLeasesWithKeys grants leaseCount leases through store, and gives each a key in s.cell.
func (s *scenario) grantLeasesWithKeys(store *leaseStore, leaseCount int, ttl time.Duration) (ids []int64) {
	var putKey func(id int64, done func())
	putKey = func(id int64, done func()) {
		put := &cutlinev1.PutRequest{Key: []byte(formatLeasedKey(s.cell, fmt.Sprint(id))), Lease: id}
		operation, _ := put.BuildTxn().BuildOperation()
		store.prepareOperation(operation)
		store.startAttempt(operation, 1, func(result *cutlinev1.Result) {
			if result.Error.GetCode() == cutlinev1.ErrorCode_ERROR_CODE_OVERLOADED {
				putKey(id, done)
				return
			}
			s.require(result.Error == nil, "the put has failed: %v", result.Error)
			done()
		})
	}
	s.runConcurrently(leaseCount, func(_ int, done func()) {
		Request(store.nodes[0], 2*attemptTimeout, func(running *node.Node, respond func(*cutlinev1.Lease, error)) {
			running.Leases.GrantLease(leases.Caller{}, &cutlinev1.GrantLeaseRequest{TtlMs: uint64(ttl.Milliseconds())}, attemptTimeout, respond)
		}, func(granted *cutlinev1.Lease, err error) {
			s.requireSuccess(err)
			ids = append(ids, granted.Id)
			putKey(granted.Id, done)
		})
	})
	return ids
}

func (s *scenario) revokeLeases(store *leaseStore, ids []int64) {
	s.runConcurrently(len(ids), func(index int, done func()) {
		Request(store.nodes[0], 2*attemptTimeout, func(running *node.Node, respond func(*cutlinev1.WriteResponse, error)) {
			running.Leases.RevokeLease(leases.Caller{}, &cutlinev1.RevokeLeaseRequest{Id: ids[index]}, attemptTimeout, respond)
		}, func(_ *cutlinev1.WriteResponse, err error) {
			s.requireSuccess(err)
			done()
		})
	})
}

// The data cell of the lost region stays unavailable, so each split, failover and recovery repeats the search.
func TestRenewalIsUnconfirmedAfterCellOfItsKeyHasDroppedItsEnd(t *testing.T) {
	options := recoveryOptions
	// A split by load would divide the ends among several cells.
	options.Tuning = node.Tuning{FlushBytes: 1 << 20, Splits: replica.SplitPolicy{MinWriteRate: math.MaxInt32}}
	runSeeds(t, options, func(s *scenario) {
		const ttl = 20 * time.Minute
		s.MirrorPrefix("", "r01")
		s.StopLoad()
		s.cell = s.Initial.Cells[0]
		lost, holder := s.newRegionalLeaseStore(2), s.newLeaseStore(s.ListRegionNodes(1)...)
		ids, otherKey := map[string]int64{"keyless": lost.requireLease(ttl)}, formatLeasedKey(s.Initial.Cells[s.config.CellsPerRegion], "other")
		// Only an age above the class of the dropped ends exempts a lease without a key.
		s.Scheduler.RunFor(270 * time.Second)
		for _, name := range []string{"ended", "rewritten", "deleted"} {
			ids[name] = lost.requireLease(ttl)
			lost.requirePut(formatLeasedKey(s.cell, name), &cutlinev1.PutRequest{Lease: ids[name]})
		}
		ids["ambiguous"], ids["attached late"] = lost.requireLease(ttl), lost.requireLease(ttl)
		lost.requirePut(otherKey, &cutlinev1.PutRequest{Lease: ids["ambiguous"]})
		s.Scheduler.RunFor(time.Second)
		s.blockLinks(lost.nodes, holder.nodes)
		lost.requirePut(formatLeasedKey(s.cell, "late"), &cutlinev1.PutRequest{Lease: ids["attached late"]})
		otherIDs := s.grantLeasesWithKeys(lost, leasing.MaxReleasedLeaseCount, ttl)
		// All lifetimes are then in the class from 67 s to 268 s.
		s.Scheduler.RunFor(70 * time.Second)
		s.requireSuccess(lost.RevokeLease(ids["ended"]))
		s.requireSuccess(lost.RevokeLease(ids["attached late"]))
		s.revokeLeases(lost, otherIDs)
		for _, victim := range lost.nodes {
			victim.Destroy()
		}
		s.RecoverGroups(newPrefixRecovery(string(lease.BuildKey(ids["ended"]))), holder.nodes...)
		checkRenewals := func() {
			for _, name := range []string{"ended", "attached late", "ambiguous"} {
				s.WaitUntil(RecoveryTimeout, "the lease is marked", func() bool {
					err := holder.RenewLease(ids[name])
					s.require(err != nil, "the renewal of the lease %q is confirmed", name)
					return strings.Contains(err.Error(), "may have lost keys")
				})
			}
			for _, name := range []string{"keyless", "rewritten", "deleted"} {
				s.WaitUntil(RecoveryTimeout, "the lease "+name+" is renewed", func() bool { return holder.RenewLease(ids[name]) == nil })
			}
			s.requireSuccess(holder.GetKey(otherKey))
		}
		checkRenewals()
		holder.requirePut(formatLeasedKey(s.cell, "keyless"), &cutlinev1.PutRequest{Lease: ids["keyless"]})
		holder.requirePut(formatLeasedKey(s.cell, "rewritten"), &cutlinev1.PutRequest{Lease: ids["rewritten"]})
		holder.requirePut(formatLeasedKey(s.cell, "deleted"), &cutlinev1.PutRequest{})
		splitKey := formatLeasedKey(s.cell, "f")
		for _, repeatSearch := range []func(){
			func() { s.splitAt(splitKey, holder.nodes...) },
			func() { restartNodes(holder.nodes...) },
			func() { s.mergeAt(splitKey, holder.nodes...) },
			func() { s.RecoverGroups(newPrefixRecovery(""), holder.nodes...) },
		} {
			repeatSearch()
			s.Scheduler.RunFor(2 * failoverTimeout)
			checkRenewals()
		}
	})
}

// No lease ends in the lost interval. The data cell of the lost region stays unavailable, so the restart repeats the search.
func TestKnownBugLeaseEndsAfterRecoveryCountAsLostEnds(t *testing.T) {
	options := recoveryOptions
	options.Tuning, options.seedCount = node.Tuning{FlushBytes: 1 << 20, Splits: replica.SplitPolicy{MinWriteRate: math.MaxInt32}}, 1
	runSeeds(t, options, func(s *scenario) {
		const ttl = 20 * time.Minute
		s.MirrorPrefix("", "r01")
		s.StopLoad()
		s.cell = s.Initial.Cells[0]
		holder := s.newRegionalLeaseStore(1)
		id, key := holder.requireLease(ttl), formatLeasedKey(s.Initial.Cells[s.config.CellsPerRegion], "live")
		holder.requirePut(key, &cutlinev1.PutRequest{Lease: id})
		s.Scheduler.RunFor(time.Second)
		cutPower(s.ListRegionNodes(2))
		startLostVoters := cutPower(holder.nodes[1:])
		for _, prefix := range []string{string(lease.BuildKey(id)), "r01"} {
			s.RecoverGroups(newPrefixRecovery(prefix), holder.nodes[0])
		}
		startLostVoters()
		s.Scheduler.RunFor(time.Minute)
		s.revokeLeases(holder, s.grantLeasesWithKeys(holder, leasing.MaxReleasedLeaseCount+1, ttl))
		restartNodes(holder.nodes...)
		s.WaitUntil(RecoveryTimeout, "the lease is marked", func() bool {
			err := holder.RenewLease(id)
			s.require(err != nil, "the renewal is confirmed, so the bug no longer shows")
			return strings.Contains(err.Error(), "may have lost keys")
		})
		s.requireSuccess(holder.GetKey(key))
		s.RecoverGroups(newPrefixRecovery(""), holder.nodes...)
	})
}

// The data cell of the lost region stays unavailable.
func TestLostEndIsRepeatedAfterLossOfAttachment(t *testing.T) {
	runSeeds(t, recoveryOptions, func(s *scenario) {
		s.MirrorPrefix("", "r01")
		s.StopLoad()
		lost, holder := s.newRegionalLeaseStore(2), s.newLeaseStore(s.ListRegionNodes(1)...)
		endedID, liveID := lost.requireLease(20*time.Minute), lost.requireLease(20*time.Minute)
		s.Scheduler.RunFor(time.Second)
		s.blockLinks(lost.nodes, holder.nodes)
		lost.requirePut(formatLeasedKey(s.Initial.Cells[0], "ended"), &cutlinev1.PutRequest{Lease: endedID})
		s.requireSuccess(lost.RevokeLease(endedID))
		for _, victim := range lost.nodes {
			victim.Destroy()
		}
		s.RecoverGroups(newPrefixRecovery(string(lease.BuildKey(endedID))), holder.nodes...)
		s.WaitUntil(RecoveryTimeout, "the lease has ended", func() bool {
			err := holder.RenewLease(endedID)
			s.require(err != nil, "the renewal of the lease of the deleted key is confirmed")
			return cutlinev1.FindError(err).IsLeaseNotFound()
		})
		s.WaitUntil(RecoveryTimeout, "the live lease is renewed", func() bool { return holder.RenewLease(liveID) == nil })
		s.RecoverGroups(newPrefixRecovery(""), holder.nodes...)
	})
}

// The cell of the keys is down until the barrier of the second recovery has timed out.
func TestLostEndIsRepeatedAfterSecondRecovery(t *testing.T) {
	options := newClockOptions(5)
	options.HasRecoveries = true
	runSeeds(t, options, func(s *scenario) {
		s.MirrorPrefix(string(lease.Keys.Start), "r01")
		s.StopLoad()
		lost, holder := s.newRegionalLeaseStore(4), s.newLeaseStore(s.ListRegionNodes(1)...)
		endedID, liveID := lost.requireLease(20*time.Minute), lost.requireLease(20*time.Minute)
		lost.requirePut(formatLeasedKey(s.cell, "ended"), &cutlinev1.PutRequest{Lease: endedID})
		lost.requirePut(formatLeasedKey(s.cell, "live"), &cutlinev1.PutRequest{Lease: liveID})
		s.Scheduler.RunFor(time.Second)
		s.blockLinks(lost.nodes, holder.nodes)
		s.requireSuccess(lost.RevokeLease(endedID))
		startLostRegion := cutPower(lost.nodes)
		s.Network.Heal()
		recovery := newPrefixRecovery(string(lease.BuildKey(endedID)))
		s.RecoverGroups(recovery, holder.nodes...)
		s.Scheduler.RunFor(2 * failoverTimeout)
		startLostVoters := cutPower(holder.nodes[1:])
		s.RecoverGroups(recovery, holder.nodes[0])
		startLostVoters()
		s.Scheduler.RunFor(100 * time.Second)
		startLostRegion()
		s.WaitUntil(RecoveryTimeout, "the lease has ended", func() bool {
			err := holder.RenewLease(endedID)
			s.require(err != nil, "the renewal of the lease of the deleted key is confirmed")
			return cutlinev1.FindError(err).IsLeaseNotFound()
		})
		s.WaitUntil(RecoveryTimeout, "the live lease is renewed", func() bool { return holder.RenewLease(liveID) == nil })
		s.requireSuccess(holder.GetKey(formatLeasedKey(s.cell, "live")))
	})
}

// A renewal waits for an unavailable cell only if the recovery has kept a range of its lease there.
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
