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

// releaseLeases grants leaseCount leases through store, gives each a key in s.cell, and revokes them.
func (s *scenario) releaseLeases(store *leaseStore, leaseCount int) {
	const concurrency = 256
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
		for _, name := range []string{"ended", "ambiguous", "rewritten", "deleted"} {
			ids[name] = lost.requireLease(ttl)
			lost.requirePut(formatLeasedKey(s.cell, name), &cutlinev1.PutRequest{Lease: ids[name]})
		}
		lost.requirePut(otherKey, &cutlinev1.PutRequest{Lease: ids["ambiguous"]})
		lost.requirePut(formatLeasedKey(s.cell, "ambiguous"), &cutlinev1.PutRequest{})
		s.Scheduler.RunFor(time.Second)
		s.blockLinks(lost.nodes, holder.nodes)
		s.requireSuccess(lost.RevokeLease(ids["ended"]))
		s.releaseLeases(lost, leasing.MaxReleasedLeaseCount)
		for _, victim := range lost.nodes {
			victim.Destroy()
		}
		s.RecoverGroups(newPrefixRecovery(string(lease.BuildKey(ids["ended"]))), holder.nodes...)
		checkRenewals := func() {
			for _, name := range []string{"ended", "ambiguous"} {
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
