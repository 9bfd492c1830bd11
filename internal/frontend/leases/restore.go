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
	arguments := lease.Arguments{
		ID: request.Lease.Id, TTL: int64(request.Lease.TtlMs) * microsecondsPerMillisecond, IsRestored: true,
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
