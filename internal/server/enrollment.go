package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/node"
)

const (
	joinInterval = 200 * time.Millisecond
	joinTimeout  = 4 * time.Second
	// maxDirectoryBytes bounds the directory in a response to Join.
	maxDirectoryBytes = 64 << 20
)

// enrollment takes an uninitialized node into a cluster, by Bootstrap or by
// joining, and serves the calls with which other nodes do the same.
type enrollment struct {
	*instance
	diskID      string
	initialized chan struct{}
	// mutex guards the disk until initialized is closed, and first.
	mutex sync.Mutex
	first *directory.Directory
}

func newEnrollment(owner *instance) *enrollment {
	e := &enrollment{instance: owner, diskID: owner.disk.GetID(), initialized: make(chan struct{})}
	if owner.disk.IsInitialized() {
		// node.Start reports a directory that does not decode.
		e.first, _ = directory.Decode(owner.disk.GetFirstDirectory())
		close(e.initialized)
	}
	return e
}

func (e *enrollment) getIdentity() *cutlinev1.NodeIdentity {
	identity := proto.CloneOf(e.identity)
	identity.DiskId = e.diskID
	return identity
}

// DescribeNode implements grpcapi.ClusterBackend.
func (e *enrollment) DescribeNode() *cutlinev1.DescribeNodeResponse {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	response := &cutlinev1.DescribeNodeResponse{Identity: e.getIdentity(), WallTime: time.Now().UnixMicro(), Release: cutlinev1.Release}
	if e.first != nil {
		response.ClusterId = e.first.ClusterID
		if e.first.Version == directory.InitialVersion {
			response.InitialDirectory = e.first.Encode()
		}
	}
	return response
}

// Bootstrap implements grpcapi.ClusterBackend.
func (e *enrollment) Bootstrap(encoded []byte) error {
	first, err := directory.Decode(encoded)
	if err != nil {
		return newInvalid("%v", err)
	}
	if err := e.checkClusterID(first); err != nil {
		return err
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	select {
	case <-e.initialized:
		if e.first == nil || e.first.ClusterID != first.ClusterID {
			return newInvalid("node %q already belongs to a cluster", e.identity.Name)
		}
		return nil
	default:
	}
	if err := node.CheckIdentity(first, e.diskID, e.identity); err != nil {
		return err
	}
	if err := e.disk.Initialize(first, node.Tuning{}); err != nil {
		return err
	}
	e.first = first
	close(e.initialized)
	return nil
}

func (e *enrollment) newNotServingError() error {
	return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE, "node %q is not serving a cluster", e.identity.Name)
}

// Join implements grpcapi.ClusterBackend.
func (e *enrollment) Join(
	ctx context.Context, request *cutlinev1.JoinRequest, certificateIssuedAt int64,
) ([]byte, error) {
	running := e.running.Load()
	if running == nil {
		return nil, e.newNotServingError()
	}
	if request.Identity == nil {
		return nil, newInvalid("identity is required")
	}
	if err := running.CheckSupersedingRecoveries(request.SupersedingRecoveryIds); err != nil {
		return nil, err
	}
	var joined *directory.Directory
	done := make(chan error, 1)
	running.Join(request.Identity, certificateIssuedAt, joinTimeout, func(current *directory.Directory, err error) {
		joined = current
		done <- err
	})
	select {
	case err := <-done:
		if err != nil {
			return nil, err
		}
		return joined.Encode(), nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// waitUntilInitialized asks the known endpoints in turn to add this node, until one
// does, Bootstrap is called or ctx ends.
func (e *enrollment) waitUntilInitialized(ctx context.Context) error {
	e.mutex.Lock()
	endpoints := slices.Concat(e.options.Join, e.disk.GetJoinEndpoints())
	clusterID, first := cmp.Or(e.options.ClusterID, e.disk.GetJoinClusterID()), e.first
	if !e.disk.IsInitialized() {
		e.options.Logger.Info("waiting for `cutline init`, or to join a cluster", "endpoint", e.identity.ClientAddress, "join_endpoint_count", len(endpoints))
	}
	e.mutex.Unlock()
	if err := e.checkClusterID(first); err != nil {
		return err
	}
	for attempt := 0; ; attempt++ {
		select {
		case <-e.initialized:
			return nil
		case <-ctx.Done():
			return nil
		case <-time.After(joinInterval):
		}
		if len(endpoints) == 0 {
			continue
		}
		if clusterID == "" {
			var err error
			clusterID, err = e.identifyCluster(ctx, endpoints)
			if err != nil {
				return err
			}
		}
		endpoint := endpoints[attempt%len(endpoints)]
		encoded, err := e.requestJoin(ctx, endpoint, clusterID)
		if err == nil {
			return e.Bootstrap(encoded)
		}
		refusal := cutlinev1.FindError(err)
		if refusal.GetCode() == cutlinev1.ErrorCode_ERROR_CODE_INVALID ||
			refusal.GetCode() == cutlinev1.ErrorCode_ERROR_CODE_PERMISSION_DENIED {
			return newInvalid("join through %s: %v", endpoint, refusal)
		}
		if attempt%50 == 49 {
			e.options.Logger.Warn("could not join a cluster yet", "endpoint", endpoint, "error", err)
		}
	}
}

func (e *enrollment) openChannel(endpoint string) (*grpc.ClientConn, error) {
	return grpc.NewClient("passthrough:///"+endpoint, e.guard.GetCertificates().NewDialOption(), grpc.WithNoProxy())
}

// requestJoin asks endpoint to add this node, if it belongs to the cluster with clusterID.
func (e *enrollment) requestJoin(ctx context.Context, endpoint, clusterID string) ([]byte, error) {
	e.mutex.Lock()
	request := &cutlinev1.JoinRequest{Identity: e.getIdentity(), SupersedingRecoveryIds: e.disk.GetSupersedingRecoveryIDs(clusterID)}
	e.mutex.Unlock()
	return e.sendJoin(ctx, endpoint, clusterID, request)
}

func (e *enrollment) sendJoin(ctx context.Context, endpoint, clusterID string, request *cutlinev1.JoinRequest) ([]byte, error) {
	// Another cluster may run a release that ignores the header.
	switch actualID, _ := e.queryCluster(ctx, endpoint); {
	case actualID == "" || clusterID == "":
		return nil, errors.New("the endpoint is unreachable, or names no cluster")
	case actualID != clusterID:
		return nil, fmt.Errorf("the node belongs to cluster %q; expected %q", actualID, clusterID)
	}
	connection, err := e.openChannel(endpoint)
	if err != nil {
		return nil, err
	}
	ctx = metadata.AppendToOutgoingContext(ctx, cutlinev1.ClusterIDHeader, clusterID)
	ctx, cancel := context.WithTimeout(ctx, joinTimeout+time.Second)
	defer cancel()
	response, err := cutlinev1.NewClusterClient(connection).Join(ctx, request, grpc.MaxCallRecvMsgSize(maxDirectoryBytes))
	return response.GetDirectory(), errors.Join(err, connection.Close())
}
