package leases

import (
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/lease"
)

// selectOwner returns the owner that requestedOwner stands for in a request of callerPrincipal, whose right to name
// it has been checked. Without TLS every caller is principal 0, and could not use the lease of any other.
func selectOwner(callerPrincipal, requestedOwner uint32) uint32 {
	if callerPrincipal == 0 || requestedOwner == 0 {
		return callerPrincipal
	}
	return requestedOwner
}

// getRequiredOwner returns the principal that must own the lease of use, an element of t.uses.
func (t *leasedTxn) getRequiredOwner(use *lease.Arguments) uint32 {
	for put := range t.request.ListPuts() {
		if !use.IsFence && put.Lease == use.ID {
			return selectOwner(t.operation.Principal, put.LeaseOwner)
		}
	}
	return t.operation.Principal
}

// RestoreLease implements the call of that name.
func (s *Service) RestoreLease(
	caller Caller, request *cutlinev1.RestoreLeaseRequest, timeout time.Duration, done func(*cutlinev1.WriteResponse, error),
) {
	if failure := cutlinev1.ValidateTTL(request.Lease.GetTtlMs(), cutlinev1.MinLeaseTTL); failure != nil {
		done(nil, failure)
		return
	}
	remainingTTL, failure := s.convertRemainingTTL(request.Lease.RemainingMs)
	if failure != nil {
		done(nil, failure)
		return
	}
	arguments := lease.Arguments{
		ID: request.Lease.Id, TTL: int64(request.Lease.TtlMs) * microsecondsPerMillisecond, IsRestored: true, RemainingTTL: remainingTTL,
	}
	deadline := s.config.GetElapsed() + timeout
	operation := s.newOperation(cutlinev1.OperationGrantLease, lease.BuildKey(arguments.ID), &arguments, deadline)
	setWriteOptions(operation, Caller{Principal: selectOwner(caller.Principal, request.Lease.Owner)}, request.Options)
	s.executeOperation(operation, func(result *cutlinev1.Result) {
		if result.Error != nil {
			done(nil, result.Error)
			return
		}
		done(&cutlinev1.WriteResponse{Revision: result.Revision}, nil)
	})
}

// convertRemainingTTL returns the lease.Arguments.RemainingTTL for the field remaining_ms of a request.
func (s *Service) convertRemainingTTL(remainingMs uint64) (int64, *cutlinev1.Error) {
	if remainingMs == 0 {
		return 0, nil
	}
	return int64(remainingMs) * microsecondsPerMillisecond, cutlinev1.ValidateTTL(remainingMs, cutlinev1.MinLeaseTTL)
}

// getRemainingTTL returns the lease.Arguments.RemainingTTL for the lease at index of request.
func (s *Service) getRemainingTTL(request *cutlinev1.RenewLeasesRequest, index int) (int64, *cutlinev1.Error) {
	switch len(request.RemainingMs) {
	case 0:
		return 0, nil
	case len(request.Ids):
		return s.convertRemainingTTL(request.RemainingMs[index])
	default:
		return 0, newInvalidError("the request has %d values of remaining_ms for %d lease IDs", len(request.RemainingMs), len(request.Ids))
	}
}
