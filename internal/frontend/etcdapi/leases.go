package etcdapi

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/muralto/cutline/internal/cell/namespace"
)

const (
	// minLeaseSeconds is the TTL to which etcd, with its default timing, raises shorter ones.
	minLeaseSeconds = 2
	// renewalTimeout bounds the first attempt of a renewal, and so the time until a client leaves a node that
	// cannot reach the cell. One that is merely slow gets a second attempt with the default timeout.
	renewalTimeout = time.Second
	// maxRequestBatch bounds the requests of one stream that share one request to the cell.
	maxRequestBatch = 1024
)

// LeaseGrant chooses a random ID, unless request has one.
func (s *Service) LeaseGrant(ctx context.Context, request *pb.LeaseGrantRequest) (*pb.LeaseGrantResponse, error) {
	granted := namespace.Lease{ID: cmp.Or(request.ID, 1+rand.Int64N(math.MaxInt64)), TTL: max(request.TTL, minLeaseSeconds)}
	if granted.TTL > namespace.MaxLeaseSeconds {
		return nil, rpctypes.ErrGRPCLeaseTTLTooLarge
	}
	started, response, err := s.executeOnce(ctx, writeLevel, request, &namespace.Request{Kind: namespace.KindGrantLease, Leases: []namespace.Lease{granted}})
	if err != nil {
		return nil, err
	}
	return &pb.LeaseGrantResponse{Header: started.newHeader(response.Revision), ID: granted.ID, TTL: granted.TTL}, nil
}

// LeaseRevoke deletes a lease and its keys at one revision.
func (s *Service) LeaseRevoke(ctx context.Context, request *pb.LeaseRevokeRequest) (*pb.LeaseRevokeResponse, error) {
	revocation := &namespace.Request{Kind: namespace.KindRevokeLease, Leases: []namespace.Lease{{ID: request.ID}}}
	started, response, err := s.executeOnce(ctx, writeLevel, request, revocation)
	if err != nil {
		return nil, err
	}
	return &pb.LeaseRevokeResponse{Header: started.newHeader(response.Revision)}, nil
}

// LeaseTimeToLive reports a TTL of -1 for a lease that has ended, as etcd does.
func (s *Service) LeaseTimeToLive(ctx context.Context, request *pb.LeaseTimeToLiveRequest) (*pb.LeaseTimeToLiveResponse, error) {
	read := &namespace.Request{Kind: namespace.KindReadLease, Leases: []namespace.Lease{{ID: request.ID}}}
	if request.Keys {
		read.Scan.RowLimit = namespace.NoRowLimit
	}
	var keys [][]byte
	var firstRevision int64
	started, last, err := s.readLeasePages(ctx, request, read, func(page *namespace.Response) {
		firstRevision = cmp.Or(firstRevision, page.Revision)
		keys = append(keys, page.Keys...)
	})
	if err == nil && last.Revision != firstRevision {
		keys, err = started.correctAttachedKeys(request.ID, keys, firstRevision, last.Revision)
	}
	if err != nil {
		return nil, err
	}
	response := &pb.LeaseTimeToLiveResponse{Header: started.newHeader(last.Revision), ID: request.ID, TTL: -1}
	found := last.Leases[0]
	if found.TTL == 0 {
		return response, nil
	}
	member, err := s.backend.DescribeMember()
	if err != nil {
		return nil, convertError(err)
	}
	remainingSeconds := (found.Deadline - member.ClusterTime) / time.Second.Microseconds()
	response.TTL = min(max(remainingSeconds, 0), found.TTL)
	response.GrantedTTL = found.TTL
	response.Keys = keys
	return response, nil
}

// correctAttachedKeys returns the keys of the lease with id at lastRevision. keys are from pages of the revisions from
// firstRevision through lastRevision, because attachments have no history.
func (c *call) correctAttachedKeys(id int64, keys [][]byte, firstRevision, lastRevision int64) ([][]byte, error) {
	defer c.releaseHeldBytes()
	isAttached := map[string]bool{}
	for start := (namespace.Position{Revision: firstRevision + 1}); start.Revision <= lastRevision; {
		page, err := c.readEventPage(new(eventQuery), start)
		if errors.Is(err, rpctypes.ErrGRPCCompacted) {
			return nil, newResumableError(errors.New("a compaction has interrupted the read of the keys of the lease"))
		} else if err != nil {
			return nil, err
		}
		addedBytes := 0
		for _, event := range page.DecodeEvents() {
			if event.Kv.ModRevision <= lastRevision {
				isAttached[string(event.Kv.Key)] = event.Kv.Lease == id
				addedBytes += len(event.Kv.Key)
			}
		}
		if err := c.setHeldBytes(c.heldBytes + int64(addedBytes)); err != nil {
			return nil, err
		}
		start = page.NextEvent
	}
	keys = slices.DeleteFunc(keys, func(key []byte) bool {
		_, isChanged := isAttached[string(key)]
		return isChanged
	})
	for key, hasLease := range isAttached {
		if hasLease {
			keys = append(keys, []byte(key))
		}
	}
	slices.SortFunc(keys, bytes.Compare)
	return keys, c.checkAccess(readLevel)
}

// LeaseLeases lists the leases by their deadlines, as etcd does.
func (s *Service) LeaseLeases(ctx context.Context, request *pb.LeaseLeasesRequest) (*pb.LeaseLeasesResponse, error) {
	var leases []namespace.Lease
	read := &namespace.Request{Kind: namespace.KindListLeases}
	started, last, err := s.readLeasePages(ctx, request, read, func(page *namespace.Response) { leases = append(leases, page.Leases...) })
	if err != nil {
		return nil, err
	}
	slices.SortStableFunc(leases, func(left, right namespace.Lease) int { return cmp.Compare(left.Deadline, right.Deadline) })
	response := &pb.LeaseLeasesResponse{Header: started.newHeader(last.Revision)}
	for _, lease := range leases {
		response.Leases = append(response.Leases, &pb.LeaseStatus{ID: lease.ID})
	}
	return response, nil
}

// readLeasePages passes each page of read to handlePage, and returns the last.
func (s *Service) readLeasePages(
	ctx context.Context, request proto.Message, read *namespace.Request, handlePage func(*namespace.Response),
) (*call, *namespace.Response, error) {
	started, page, err := s.executeOnce(ctx, readLevel, request, read)
	if err != nil {
		return nil, nil, err
	}
	defer started.releaseHeldBytes()
	readPage := started.continueRequest
	if read.Kind == namespace.KindListLeases {
		readPage = started.continueFromSnapshot // No event records a grant, or the end of a lease without keys.
	}
	for handlePage(page); len(page.NextKey) > 0; handlePage(page) {
		if err := started.setHeldBytes(started.heldBytes + namespace.PageBytes); err != nil {
			return nil, nil, err
		}
		read.Scan.Keys.Start = page.NextKey
		if page, err = readPage(read); err != nil {
			return nil, nil, err
		}
	}
	return started, page, nil
}

// LeaseKeepAlive answers each request once its lease is renewed or has ended. A response cannot carry a failure, so a
// failure ends the stream, and the client repeats its renewals on another node.
func (s *Service) LeaseKeepAlive(stream pb.Lease_LeaseKeepAliveServer) error {
	return s.runStream(stream.Context(), func() error { return s.serveKeepAliveStream(stream) })
}

func (s *Service) serveKeepAliveStream(stream pb.Lease_LeaseKeepAliveServer) (err error) {
	ctx := stream.Context()
	var started *call
	// isolated is nil until the stream has selected its namespace.
	var isolated <-chan struct{}
	stopChecks := func() {}
	defer func() { stopChecks() }()
	startCall := func() (err error) {
		if started, err = s.startStream(ctx, writeLevel); err == nil {
			var monitored context.Context
			monitored, stopChecks = started.cancelOnIsolation(ctx)
			isolated = monitored.Done()
		}
		return err
	}
	if requiresLeader(ctx) {
		if err := startCall(); err != nil {
			return err
		}
	}
	requests := startReceiver(ctx, stream.Recv)
	for {
		select {
		case <-isolated:
			return cmp.Or[error](status.FromContextError(ctx.Err()).Err(), rpctypes.ErrGRPCNoLeader)
		case <-s.stopping.Done():
			return errStopping
		case <-ctx.Done():
			return status.FromContextError(ctx.Err()).Err()
		case first := <-requests:
			batch, receiveErr := drainRequests(first, requests)
			if started == nil && len(batch) > 0 {
				err = startCall()
			}
			if err == nil && len(batch) > 0 {
				err = started.renewLeases(batch, stream.Send)
			}
			if err != nil || errors.Is(receiveErr, io.EOF) {
				return err
			}
			if receiveErr != nil {
				return receiveErr
			}
		}
	}
}

func (c *call) renewLeases(requests []*pb.LeaseKeepAliveRequest, send func(*pb.LeaseKeepAliveResponse) error) error {
	if err := c.checkAccess(writeLevel); err != nil {
		return err
	}
	renewal := &namespace.Request{Kind: namespace.KindRenewLeases}
	for _, request := range requests {
		renewal.Leases = append(renewal.Leases, namespace.Lease{ID: request.ID})
	}
	ctx, cancel := context.WithTimeout(c.ctx, renewalTimeout)
	defer cancel()
	response, _, err := c.sendRequest(ctx, renewal)
	// clientv3 gives up the leases of a client that requires a leader after ErrNoLeader, so an election must not cause it.
	isElection := errors.Is(err, rpctypes.ErrGRPCNoLeader) && c.service.backend.MayReachLeader(c.target.Prefix)
	if isElection {
		return newResumableError(err)
	}
	if errors.Is(err, rpctypes.ErrGRPCTimeout) {
		response, _, err = c.sendRequest(c.ctx, renewal)
	}
	// A renewal is safe to repeat, so its unknown outcome need not hide the isolation.
	if errors.Is(err, rpctypes.ErrGRPCTimeout) && !c.service.backend.MayReachLeader(c.target.Prefix) {
		return rpctypes.ErrGRPCNoLeader
	}
	if err != nil {
		return err
	}
	header := c.newHeader(response.Revision)
	for _, renewed := range response.Leases {
		if err := send(&pb.LeaseKeepAliveResponse{Header: header, ID: renewed.ID, TTL: renewed.TTL}); err != nil {
			return err
		}
	}
	return nil
}
