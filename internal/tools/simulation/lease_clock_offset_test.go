package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/frontend/leases"
	"github.com/muralto/cutline/internal/model/lease"
	"github.com/muralto/cutline/internal/node"
	"github.com/muralto/cutline/internal/tools/checker"
)

// acquireLockAtOffset advances region 1 by offset, and returns a lock in region 0 with a fenced write in region 1.
func (s *scenario) acquireLockAtOffset(store *leaseStore, offset, ttl time.Duration) (id int64, lock string) {
	s.moveRegionTime(offset, s.ListRegionNodes(1))
	s.Scheduler.RunFor(time.Second)
	id, lock = store.requireLease(ttl), formatLeasedKey(s.Initial.Cells[0], "lock")
	store.requirePut(lock, &cutlinev1.PutRequest{Lease: id})
	store.requirePut(formatLeasedKey(s.cell, "remote"), &cutlinev1.PutRequest{Lease: id, FenceLease: id})
	return id, lock
}

// The deletion of the lock waits for the revision of the fence round in the region that is ahead.
func TestLockExpiresAfterWriteToRegionThatIsAhead(t *testing.T) {
	const ttl = 10 * time.Second
	for _, offset := range []time.Duration{3500 * time.Millisecond, 4700 * time.Millisecond} {
		for leaseRegion := range 2 {
			t.Run(fmt.Sprint(offset, ",lease_region=", leaseRegion), func(t *testing.T) {
				runSeeds(t, newClockOptions(2), func(s *scenario) {
					store := s.newRegionalLeaseStore(leaseRegion)
					_, lock := s.acquireLockAtOffset(store, offset, ttl)
					s.requireSuccess(store.GetKey(lock))
					s.Scheduler.RunFor(ttl + 2*offset)
					s.require(store.isAbsent(lock), "the lock remains %v after the deadline of its lease", 2*offset)
				})
			})
		}
	}
}

func (s *scenario) revokeWithTimeout(gateway *Node, request *cutlinev1.RevokeLeaseRequest, timeout time.Duration) error {
	return Await(s.Cluster, func(done func(error)) {
		Request(gateway, 2*timeout, func(running *node.Node, respond func(*cutlinev1.WriteResponse, error)) {
			running.Leases.RevokeLease(leases.Caller{}, request, timeout, respond)
		}, func(_ *cutlinev1.WriteResponse, err error) { done(err) })
	})
}

// Each call repeats the fence round, and so starts the wait anew. The leader of the lease completes the release.
func TestKnownBugShortRevocationsFailWhileRegionIsAhead(t *testing.T) {
	runSeeds(t, newClockOptions(2), func(s *scenario) {
		const offset = 4700 * time.Millisecond
		store := s.newRegionalLeaseStore(0)
		id, lock := s.acquireLockAtOffset(store, offset, time.Hour)
		request := &cutlinev1.RevokeLeaseRequest{Id: id, Options: &cutlinev1.WriteOptions{
			RequestId: []byte("0123456789abcdef"), Deadline: s.GetTrueTime() + (20 * time.Second).Microseconds(),
		}}
		for range 2 {
			err := s.revokeWithTimeout(store.nodes[0], request, 3*time.Second)
			isUnknown := cutlinev1.FindError(err).GetCode() == cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN
			s.require(isUnknown && strings.Contains(err.Error(), "is ahead of cluster time"), "the revocation has the error %v", err)
		}
		s.Scheduler.RunFor(offset + time.Second)
		s.require(store.isAbsent(lock), "the lock remains after the revocations")
	})
}

// The region of the lease is ahead, and each attempt of the repair learns of its absence at a new revision.
func TestKeyExpiresAfterItsDeletionIsLostWhileLeaseIsAhead(t *testing.T) {
	for _, offset := range []time.Duration{3500 * time.Millisecond, 4700 * time.Millisecond} {
		t.Run(offset.String(), func(t *testing.T) {
			runSeeds(t, recoveryOptions, func(s *scenario) {
				s.MirrorPrefix("", "r01")
				store, key := s.newRegionalLeaseStore(0), formatLeasedKey(s.cell, "key")
				id := store.requireLease(time.Hour)
				store.requirePut(key, &cutlinev1.PutRequest{Lease: id})
				s.moveRegionTime(offset, s.ListRegionNodes(0))
				s.Scheduler.RunFor(5 * time.Second)
				s.loseWrites(func() {
					s.requireSuccess(s.revokeWithTimeout(store.nodes[0], &cutlinev1.RevokeLeaseRequest{Id: id}, 10*time.Second))
				})
				s.Scheduler.RunFor(10 * time.Second)
				s.require(s.newLeaseStore(s.ListRegionNodes(1)...).isAbsent(key), "key %q remains after the recovery", key)
			})
		})
	}
}

// acquireWithDefaultTimeout puts lock if it is absent, in the attempts that the Go client makes within its default timeout.
func (s *scenario) acquireWithDefaultTimeout(store *leaseStore, id int64, lock string) (token lease.Token, err error) {
	put := &cutlinev1.PutRequest{Key: []byte(lock), Lease: id, IfRevision: new(int64(0))}
	operation, failure := put.BuildTxn().BuildOperation()
	s.require(failure == nil, "the put is invalid: %v", failure)
	store.prepareOperation(operation)
	operation.Deadline = s.GetTrueTime() + cutlinev1.DefaultTimeout.Microseconds()
	for _, timeoutMs := range []uint32{1000, 1000, 2000, 2000, 3500} {
		attempt := operation.CloneVT()
		attempt.TimeoutMs = timeoutMs
		var result *cutlinev1.Result
		store.await(func(done func()) {
			Request(store.nodes[0], cutlinev1.DefaultTimeout, func(running *node.Node, respond func(*cutlinev1.Result, error)) {
				running.Leases.ExecuteTxn(attempt, lease.Token{}, func(received *cutlinev1.Result) { respond(received.Clone(), nil) })
			}, func(received *cutlinev1.Result, receivedErr error) {
				result, err = received, receivedErr
				done()
			})
		})
		s.requireSuccess(err)
		if result.Error == nil {
			response, decodeErr := result.DecodeTxn()
			s.require(response.GetSucceeded(), "the acquisition of %q has the response {%v} and the error %v", lock, response, decodeErr)
			return lease.Token{Key: put.Key, Revision: result.Revision}, nil
		}
		err = result.Error
	}
	return lease.Token{}, err
}

// Each attempt closes the fences of the former holder with a new fence round, and so starts the wait anew.
func TestKnownBugDeletedLockIsNotAcquiredWhileRegionIsAhead(t *testing.T) {
	// The offset 0 is the control.
	for _, offset := range []time.Duration{0, 4700 * time.Millisecond} {
		t.Run(offset.String(), func(t *testing.T) {
			runSeeds(t, newClockOptions(2), func(s *scenario) {
				store := s.newRegionalLeaseStore(0)
				s.moveRegionTime(offset, s.ListRegionNodes(1))
				s.Scheduler.RunFor(failoverTimeout)
				id, lock := store.requireLease(time.Hour), formatLeasedKey(s.Initial.Cells[0], "lock")
				store.requirePut(lock, &cutlinev1.PutRequest{Lease: id, IfRevision: new(int64(0))})
				store.requirePut(formatLeasedKey(s.cell, "remote"), &cutlinev1.PutRequest{FenceLease: id})
				store.deleteLockKey(lock)
				_, err := s.acquireWithDefaultTimeout(store, store.requireLease(time.Hour), lock)
				if offset == 0 {
					s.requireSuccess(err)
					return
				}
				isUnknown := cutlinev1.FindError(err).GetCode() == cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN
				s.require(isUnknown && strings.Contains(err.Error(), "is ahead of cluster time"), "the acquisition has the error %v", err)
				s.require(store.isAbsent(lock), "the lock exists after the failed acquisition")
			})
		})
	}
}

// The lease attaches its first key at a revision within the lost interval, although the recovery is complete.
func TestKnownBugLockAfterRecoveryOfRegionThatWasAheadHasInvalidToken(t *testing.T) {
	// The offset 0 is the control.
	for _, offset := range []time.Duration{0, 4700 * time.Millisecond} {
		t.Run(offset.String(), func(t *testing.T) {
			runSeeds(t, recoveryOptions, func(s *scenario) {
				s.MirrorPrefix("", "r01")
				store := s.newRegionalLeaseStore(0)
				s.moveRegionTime(offset, s.ListRegionNodes(2))
				// The recovery moves the revisions with this offset to another region.
				s.invariants.leadingRegion = ""
				s.Scheduler.RunFor(failoverTimeout)
				for _, victim := range s.ListRegionNodes(2) {
					victim.Destroy()
				}
				s.RecoverGroups(newPrefixRecovery(""), s.ListRegionNodes(1)...)
				id := store.requireLease(time.Hour)
				token, err := s.acquireWithDefaultTimeout(store, id, formatLeasedKey(s.cell, "lock"))
				s.requireSuccess(err)
				expected := checker.OutcomeConditionFailed
				if offset == 0 {
					expected = checker.OutcomeOK
				}
				put := &cutlinev1.PutRequest{Key: []byte(formatLeasedKey(s.Initial.Cells[0], "fenced")), FenceLease: id}
				for range 2 {
					s.Scheduler.RunFor(10 * time.Second)
					s.requireSuccess(store.RenewLease(id))
					s.requireSuccess(store.GetKey(string(token.Key)))
					_, err = store.PutFencedKey(put, string(token.Key), token.Revision)
					s.require(checker.ClassifyError(err) == expected, "the fenced put has the error %v; expected the outcome %v", err, expected)
				}
			})
		})
	}
}
