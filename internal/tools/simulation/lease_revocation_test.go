package simulation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/frontend/leases"
)

// revokeBriefly makes one attempt that has time for only a few batches of a remote cell.
func (s *leaseStore) revokeBriefly(id, endRevision int64) (*cutlinev1.WriteResponse, error) {
	revokeLease := func(
		service *leases.Service, _ leases.Caller, request *cutlinev1.RevokeLeaseRequest, _ time.Duration,
		done func(*cutlinev1.WriteResponse, error),
	) {
		service.RevokeLease(leases.Caller{LeaseEndRevision: endRevision}, request, 300*time.Millisecond, done)
	}
	return callLeaseService(s, revokeLease, &cutlinev1.RevokeLeaseRequest{Id: id})
}

func TestRevocationOfLargeRemoteLeaseContinuesUntilLastKey(t *testing.T) {
	const txnCount, keysPerTxn = 64, cutlinev1.MaxTxnOperations
	runSeeds(t, newClockOptions(2), func(s *scenario) {
		store, prefix := s.newRegionalLeaseStore(0), formatLeasedKey(s.cell, "large/")
		id := store.requireLease(time.Hour)
		depth := uint32(strings.Count(prefix, "/") + 1)
		s.requireSuccess(Await(s.Cluster, func(done func(error)) { store.SetGroupDepth(prefix, depth, done) }))
		s.Scheduler.RunFor(3 * time.Second)
		for txnIndex := range txnCount {
			request := new(cutlinev1.TxnRequest)
			for keyIndex := range keysPerTxn {
				put := &cutlinev1.PutRequest{Key: fmt.Appendf(nil, "%s%02d/%03d", prefix, txnIndex, keyIndex), Lease: id}
				request.Success = append(request.Success, put.BuildTxn().Success...)
			}
			_, err := store.executeUnrecorded(s.buildTxnOperation(request))
			s.requireSuccess(err)
		}
		_, err := store.revokeBriefly(id, 0)
		endRevision := cutlinev1.FindError(err).GetLeaseEndRevision()
		s.require(endRevision != 0, "the first attempt has the error %v; expected a report of progress", err)
		for err != nil {
			s.require(cutlinev1.FindError(err).GetLeaseEndRevision() == endRevision, "an attempt has no progress: %v", err)
			_, err = store.revokeBriefly(id, endRevision)
		}
		s.require(len(store.listRows(prefix)) == 0, "keys remain after the revocation")

		s.Scheduler.RunFor(failoverTimeout)
		_, err = callLeaseService(store, (*leases.Service).GrantLease, &cutlinev1.GrantLeaseRequest{Id: id, TtlMs: 600_000})
		s.requireSuccess(err)
		_, err = store.revokeBriefly(id, endRevision)
		s.requireSuccess(err)
		s.requireSuccess(store.RenewLease(id))
	})
}

func TestRevocationReportsNoProgressForUnreachableCell(t *testing.T) {
	runSeeds(t, newClockOptions(2), func(s *scenario) {
		store := s.newRegionalLeaseStore(0)
		id := store.requireLease(time.Hour)
		store.requirePut(formatLeasedKey(s.cell, "remote"), &cutlinev1.PutRequest{Lease: id})
		s.partitionNodes(s.ListRegionNodes(1)...)
		_, err := store.revokeBriefly(id, 0)
		s.require(err != nil && cutlinev1.FindError(err).GetLeaseEndRevision() == 0, "the revocation has the error %v", err)
	})
}
