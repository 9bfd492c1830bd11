package proxy

import (
	"context"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
)

// leaseService implements Leases, except QueueForLock, which Proxy.HoldLock uses by itself.
type leaseService struct {
	cutlinev1.UnimplementedLeasesServer
	server *Server
}

func (s *leaseService) GrantLease(ctx context.Context, request *cutlinev1.GrantLeaseRequest) (*cutlinev1.Lease, error) {
	return s.server.relay.GrantLease(ctx, request)
}

func (s *leaseService) RenewLeases(ctx context.Context, request *cutlinev1.RenewLeasesRequest) (*cutlinev1.RenewLeasesResponse, error) {
	ids := make([]client.LeaseID, len(request.Ids))
	for index, id := range request.Ids {
		ids[index] = client.LeaseID(id)
	}
	renewals, err := s.server.store.RenewRestoredLeases(ctx, ids, request.RemainingMs)
	response := new(cutlinev1.RenewLeasesResponse)
	for _, renewal := range renewals {
		converted := &cutlinev1.LeaseRenewal{TtlMs: uint64(renewal.TTL.Milliseconds()), Error: cutlinev1.ConvertError(renewal.Err)}
		response.Renewals = append(response.Renewals, converted)
	}
	return response, err
}

func (s *leaseService) RevokeLease(ctx context.Context, request *cutlinev1.RevokeLeaseRequest) (*cutlinev1.WriteResponse, error) {
	revision, err := s.server.relay.RevokeLease(ctx, request)
	return &cutlinev1.WriteResponse{Revision: revision}, err
}

func (s *leaseService) GetLease(ctx context.Context, request *cutlinev1.GetLeaseRequest) (*cutlinev1.Lease, error) {
	return relayRead[cutlinev1.Lease](ctx, s.server, request)
}

func (s *leaseService) ListLeases(ctx context.Context, request *cutlinev1.ListLeasesRequest) (*cutlinev1.ListLeasesResponse, error) {
	return relayRead[cutlinev1.ListLeasesResponse](ctx, s.server, request)
}
