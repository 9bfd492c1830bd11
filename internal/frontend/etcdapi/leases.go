package etcdapi

import (
	"context"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/lease"
)

const (
	millisecondsPerSecond = 1000
	// minLeaseSeconds is the TTL to which etcd, with its default timing, raises shorter ones.
	minLeaseSeconds = 2
)

// newCurrentHeader returns the header of a lease call that changes no key.
func (s *Service) newCurrentHeader(ctx context.Context) (*pb.ResponseHeader, error) {
	revision, err := s.awaitMemberRevision(ctx)
	if err != nil {
		return nil, rpctypes.ErrGRPCTimeout // The call may have had an effect, which this does not deny.
	}
	return s.newHeader(revision), nil
}

// LeaseGrant grants a lease in the region of this node, unless the request has an ID.
func (s *Service) LeaseGrant(ctx context.Context, request *pb.LeaseGrantRequest) (*pb.LeaseGrantResponse, error) {
	seconds := max(request.TTL, minLeaseSeconds)
	if seconds > int64(cutlinev1.MaxTTL/time.Second) {
		return nil, rpctypes.ErrGRPCLeaseTTLTooLarge
	}
	if err := s.checkGrantLeader(ctx, request.ID); err != nil {
		return nil, err
	}
	converted := &cutlinev1.GrantLeaseRequest{Id: request.ID, TtlMs: uint64(seconds) * millisecondsPerSecond}
	granted, err := s.leases.GrantLease(ctx, converted)
	if cutlinev1.FindError(err).GetCode() == cutlinev1.ErrorCode_ERROR_CODE_CONDITION_FAILED {
		return nil, rpctypes.ErrGRPCLeaseExist
	} else if err != nil {
		return nil, convertError(err)
	}
	header, err := s.newCurrentHeader(ctx)
	return &pb.LeaseGrantResponse{Header: header, ID: granted.Id, TTL: seconds}, err
}

func (s *Service) checkGrantLeader(ctx context.Context, id int64) error {
	if id == 0 {
		return s.checkRegionalLeader(ctx)
	}
	return s.checkLeader(ctx, lease.BuildKey(id))
}

// LeaseRevoke returns a header that covers the deletion of every key.
func (s *Service) LeaseRevoke(ctx context.Context, request *pb.LeaseRevokeRequest) (*pb.LeaseRevokeResponse, error) {
	if err := s.checkLeader(ctx, lease.BuildKey(request.ID)); err != nil {
		return nil, err
	}
	current, err := s.getCurrentRevision(ctx)
	if err != nil {
		return nil, err
	}
	options := &cutlinev1.WriteOptions{AfterRevision: current}
	revoked, err := s.leases.RevokeLease(ctx, &cutlinev1.RevokeLeaseRequest{Id: request.ID, Options: options})
	if err != nil {
		return nil, convertError(err)
	}
	if s.waitUntilPassed(ctx, revoked.Revision) != nil {
		return nil, rpctypes.ErrGRPCTimeout
	}
	return &pb.LeaseRevokeResponse{Header: s.newHeader(revoked.Revision)}, nil
}

// LeaseTimeToLive reports a TTL of -1 for a lease that has ended, as etcd does.
func (s *Service) LeaseTimeToLive(
	ctx context.Context, request *pb.LeaseTimeToLiveRequest,
) (*pb.LeaseTimeToLiveResponse, error) {
	if err := s.checkLeader(ctx, lease.BuildKey(request.ID)); err != nil {
		return nil, err
	}
	response := &pb.LeaseTimeToLiveResponse{ID: request.ID, TTL: -1}
	found, err := s.leases.GetLease(ctx, &cutlinev1.GetLeaseRequest{Id: request.ID, WithKeys: request.Keys})
	if err == nil {
		response.TTL = int64(found.RemainingMs / millisecondsPerSecond)
		response.GrantedTTL = int64(found.TtlMs / millisecondsPerSecond)
		response.Keys = found.Keys
	} else if !cutlinev1.FindError(err).IsLeaseNotFound() {
		return nil, convertError(err)
	}
	response.Header, err = s.newCurrentHeader(ctx)
	return response, err
}

// LeaseLeases lists the leases of all regions that the caller may renew.
func (s *Service) LeaseLeases(ctx context.Context, _ *pb.LeaseLeasesRequest) (*pb.LeaseLeasesResponse, error) {
	if err := s.checkRegionalLeader(ctx); err != nil {
		return nil, err
	}
	var listed []*pb.LeaseStatus
	for request := new(cutlinev1.ListLeasesRequest); ; {
		page, err := s.leases.ListLeases(ctx, request)
		if err != nil {
			return nil, convertError(err)
		}
		for _, found := range page.Leases {
			listed = append(listed, &pb.LeaseStatus{ID: found.Id})
		}
		if len(page.NextPageToken) == 0 {
			header, err := s.newCurrentHeader(ctx)
			return &pb.LeaseLeasesResponse{Header: header, Leases: listed}, err
		}
		request.PageToken = page.NextPageToken
	}
}
