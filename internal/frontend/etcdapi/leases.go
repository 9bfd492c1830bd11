package etcdapi

import (
	"context"
	"errors"
	"io"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

const (
	millisecondsPerSecond = 1000
	// minLeaseSeconds is the TTL to which etcd, with its default timing, raises shorter ones.
	minLeaseSeconds = 2
	// renewalTimeout bounds how long a lease in an unavailable cell delays the others of its stream.
	renewalTimeout = time.Second
	// maxRenewalBatch bounds the requests of one stream that are renewed together.
	maxRenewalBatch = 1024
)

// newCurrentHeader returns the header of a lease call that changes no key.
func (s *Service) newCurrentHeader(ctx context.Context) (*pb.ResponseHeader, error) {
	revision, err := s.awaitHeaderRevision(ctx, 0)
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

// LeaseRevoke returns a header that covers the deletion of every key.
func (s *Service) LeaseRevoke(ctx context.Context, request *pb.LeaseRevokeRequest) (*pb.LeaseRevokeResponse, error) {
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

// LeaseKeepAlive renews the leases whose requests have arrived during the previous renewal together.
func (s *Service) LeaseKeepAlive(stream pb.Lease_LeaseKeepAliveServer) error {
	ids := make(chan int64, maxRenewalBatch)
	var receiveErr error
	go func() {
		defer close(ids)
		receiveErr = receiveLeaseIDs(stream, ids)
	}()
	for {
		select {
		case <-s.stopping:
			return newResumableError(errors.New("the node is stopping"))
		case id, isOpen := <-ids:
			if !isOpen {
				return receiveErr
			}
			batch := []int64{id}
			for range len(ids) {
				batch = append(batch, <-ids)
			}
			if err := s.renewLeases(stream, batch); err != nil {
				return err
			}
		}
	}
}

func receiveLeaseIDs(stream pb.Lease_LeaseKeepAliveServer, ids chan<- int64) error {
	for {
		request, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		select {
		case ids <- request.ID:
		case <-stream.Context().Done():
			return stream.Context().Err()
		}
	}
}

// renewLeases answers each lease that was renewed or has ended. A response cannot carry any other
// failure, so the stream then ends, and the client repeats its renewals on a new one.
func (s *Service) renewLeases(stream pb.Lease_LeaseKeepAliveServer, ids []int64) error {
	ctx, cancel := context.WithTimeout(stream.Context(), renewalTimeout)
	defer cancel()
	response, err := s.leases.RenewLeases(ctx, &cutlinev1.RenewLeasesRequest{Ids: ids})
	if err != nil {
		return newResumableError(err)
	}
	header, err := s.newCurrentHeader(stream.Context())
	if err != nil {
		return err
	}
	var renewalErr error
	for index, renewal := range response.Renewals {
		switch failure := renewal.Error; {
		case failure.GetCode() == cutlinev1.ErrorCode_ERROR_CODE_PERMISSION_DENIED:
			renewalErr = rpctypes.ErrGRPCPermissionDenied
		case failure != nil && !failure.IsLeaseNotFound():
			renewalErr = newResumableError(failure)
		default:
			seconds := int64(renewal.TtlMs / millisecondsPerSecond)
			if err := stream.Send(
				&pb.LeaseKeepAliveResponse{Header: header, ID: ids[index], TTL: seconds},
			); err != nil {
				return err
			}
		}
	}
	return renewalErr
}
