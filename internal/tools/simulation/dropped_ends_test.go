package simulation

import (
	"fmt"
	"math"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell/replica"
	"github.com/muralto/cutline/internal/frontend/leases"
	"github.com/muralto/cutline/internal/leasing"
	"github.com/muralto/cutline/internal/model/lease"
	"github.com/muralto/cutline/internal/node"
)

// releaseLeases grants leaseCount leases through store, gives each a key in s.cell, and revokes them.
func (s *scenario) releaseLeases(store *leaseStore, leaseCount int) {
	const concurrency = 32
	startedCount, releasedCount := 0, 0
	var startLease func()
	revokeLease := func(id int64) {
		Request(store.nodes[0], 2*attemptTimeout, func(running *node.Node, respond func(*cutlinev1.WriteResponse, error)) {
			running.Leases.RevokeLease(leases.Caller{}, &cutlinev1.RevokeLeaseRequest{Id: id}, attemptTimeout, respond)
		}, func(_ *cutlinev1.WriteResponse, err error) {
			s.requireSuccess(err)
			releasedCount++
			startLease()
		})
	}
	var putKey func(id int64)
	putKey = func(id int64) {
		put := &cutlinev1.PutRequest{Key: []byte(formatLeasedKey(s.cell, fmt.Sprint(id))), Lease: id}
		operation, _ := put.BuildTxn().BuildOperation()
		store.prepareOperation(operation)
		store.startAttempt(operation, 1, func(result *cutlinev1.Result) {
			if result.Error.GetCode() == cutlinev1.ErrorCode_ERROR_CODE_OVERLOADED {
				putKey(id)
				return
			}
			s.require(result.Error == nil, "the put has failed: %v", result.Error)
			revokeLease(id)
		})
	}
	startLease = func() {
		if startedCount++; startedCount > leaseCount {
			return
		}
		Request(store.nodes[0], 2*attemptTimeout, func(running *node.Node, respond func(*cutlinev1.Lease, error)) {
			running.Leases.GrantLease(leases.Caller{}, &cutlinev1.GrantLeaseRequest{TtlMs: 60_000}, attemptTimeout, respond)
		}, func(granted *cutlinev1.Lease, err error) {
			s.requireSuccess(err)
			putKey(granted.Id)
		})
	}
	for range concurrency {
		startLease()
	}
	s.WaitUntil(5*time.Minute, "the leases are released", func() bool { return releasedCount == leaseCount })
}

func TestRecoveredLeaseEndsAfterCellOfItsKeyHasDroppedItsEnd(t *testing.T) {
	options := recoveryOptions
	// A split by load would divide the ends among several cells.
	options.Tuning = node.Tuning{FlushBytes: 1 << 20, Splits: replica.SplitPolicy{MinWriteRate: math.MaxInt32}}
	runSeeds(t, options, func(s *scenario) {
		const ttl = 20 * time.Minute
		s.MirrorPrefix("", "r01")
		s.StopLoad()
		isolated, holder := s.newRegionalLeaseStore(2), s.newLeaseStore(s.ListRegionNodes(1)...)
		endedID, liveID, liveKey := isolated.requireLease(ttl), isolated.requireLease(ttl), formatLeasedKey(s.cell, "live")
		isolated.requirePut(formatLeasedKey(s.cell, "ended"), &cutlinev1.PutRequest{Lease: endedID})
		isolated.requirePut(liveKey, &cutlinev1.PutRequest{Lease: liveID})
		s.Scheduler.RunFor(time.Second)
		s.partitionNodes(isolated.nodes...)
		s.requireSuccess(isolated.RevokeLease(endedID))
		s.releaseLeases(isolated, leasing.MaxReleasedLeaseCount)
		s.RecoverGroups(newPrefixRecovery(string(lease.BuildKey(endedID))), holder.nodes...)
		s.Network.Heal()
		s.WaitUntil(RecoveryTimeout, "the lease has ended", func() bool {
			err := holder.RenewLease(endedID)
			s.require(err != nil, "the renewal of the lease of the deleted key is confirmed")
			return cutlinev1.FindError(err).IsLeaseNotFound()
		})
		s.WaitUntil(RecoveryTimeout, "the live lease is renewed", func() bool { return holder.RenewLease(liveID) == nil })
		s.requireSuccess(holder.GetKey(liveKey))
	})
}

func TestRecoveredLeaseEndsAfterLossOfItsAttachmentAndDroppedEnd(t *testing.T) {
	options := recoveryOptions
	options.Tuning = node.Tuning{FlushBytes: 1 << 20, Splits: replica.SplitPolicy{MinWriteRate: math.MaxInt32}}
	runSeeds(t, options, func(s *scenario) {
		const ttl = 20 * time.Minute
		s.MirrorPrefix("", "r01")
		s.StopLoad()
		isolated, holder := s.newRegionalLeaseStore(2), s.newLeaseStore(s.ListRegionNodes(1)...)
		endedID, liveID, keylessID := isolated.requireLease(ttl), isolated.requireLease(ttl), isolated.requireLease(ttl)
		s.Scheduler.RunFor(time.Second)
		s.partitionNodes(isolated.nodes...)
		liveKey := formatLeasedKey(s.cell, "live")
		isolated.requirePut(formatLeasedKey(s.cell, "ended"), &cutlinev1.PutRequest{Lease: endedID})
		isolated.requirePut(liveKey, &cutlinev1.PutRequest{Lease: liveID})
		s.requireSuccess(isolated.RevokeLease(endedID))
		s.releaseLeases(isolated, leasing.MaxReleasedLeaseCount)
		s.RecoverGroups(newPrefixRecovery(string(lease.BuildKey(endedID))), holder.nodes...)
		s.Network.Heal()
		s.WaitUntil(RecoveryTimeout, "the lease has ended", func() bool {
			return cutlinev1.FindError(holder.RenewLease(endedID)).IsLeaseNotFound()
		})
		s.Scheduler.RunFor(10 * time.Second)
		s.requireSuccess(holder.RenewLease(liveID))
		s.requireSuccess(holder.RenewLease(keylessID))
		s.requireSuccess(holder.GetKey(liveKey))
	})
}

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
