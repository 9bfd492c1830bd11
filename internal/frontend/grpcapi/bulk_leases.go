package grpcapi

import (
	"cmp"
	"context"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/frontend/leases"
)

func (b *bulkService) GetKeyLease(ctx context.Context, request *cutlinev1.GetKeyLeaseRequest) (*cutlinev1.LeaseDefinition, error) {
	return awaitRead(ctx, b.server, func(backend *storeBackend, done func(*cutlinev1.LeaseDefinition, error)) {
		backend.cells.GetKeyLease(request, getTimeout(ctx), done)
	})
}

func (b *bulkService) RestoreLease(ctx context.Context, request *cutlinev1.RestoreLeaseRequest) (*cutlinev1.WriteResponse, error) {
	if failure := cutlinev1.CheckKnownFields(request, request.Options, request.Lease); failure != nil {
		return nil, failure
	}
	service := &leaseService{server: b.server}
	if refusal := service.scopeRequestID(ctx, request.Options); refusal != nil {
		return nil, refusal
	}
	return awaitChange(ctx, b.server, bindLeaseCall(ctx, service, (*leases.Service).RestoreLease, request))
}

func checkRestoreLease(call *checkedCall, request *cutlinev1.RestoreLeaseRequest) *cutlinev1.Error {
	return cmp.Or(call.CheckAnyWriteGrant(), call.CheckPrincipalUse(request.Lease.GetOwner()))
}
