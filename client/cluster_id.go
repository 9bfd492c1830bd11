package client

import (
	"context"
	"fmt"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// clusterBinding keeps a Client with one cluster, although the address of a dead node may pass to a node of another.
// A stream of operations is checked by its first response. A gRPC channel reconnects by itself, so each of its
// calls names the cluster, and the node checks that.
type clusterBinding struct {
	// id is nil until Config.ClusterID or a node has named the cluster.
	id atomic.Pointer[string]
}

// bindCluster adopts the first clusterID that is not empty, and fails for any other.
func (b *clusterBinding) bindCluster(clusterID string) error {
	if clusterID == "" || b.id.CompareAndSwap(nil, new(clusterID)) {
		return nil
	}
	if expected := *b.id.Load(); clusterID != expected {
		return &clusterMismatchError{actualID: clusterID, expectedID: expected}
	}
	return nil
}

type clusterMismatchError struct{ actualID, expectedID string }

func (e *clusterMismatchError) Error() string {
	return fmt.Sprintf("the node belongs to cluster %q; expected %q", e.actualID, e.expectedID)
}

// The values of connection.clusterCheck.
const (
	clusterUnchecked int32 = iota
	clusterQueried
	clusterAccepted
)

// checkCluster reports whether the responses of the stream may be handled. clusterID is that of the current one.
func (o streamOwner) checkCluster(clusterID string) (isAccepted bool, err error) {
	state := &o.connection.clusterCheck
	switch {
	case clusterID != "":
		err = o.client.cluster.bindCluster(clusterID)
		if err == nil {
			state.Store(clusterAccepted)
		}
		return err == nil, err
	case state.Load() == clusterAccepted:
		return true, nil
	case state.CompareAndSwap(clusterUnchecked, clusterQueried):
		go o.client.identifyNode(o.connection)
	}
	return false, nil
}

// identifyNode accepts or fails the connection to a node that names no cluster in its stream, like release 7bd288b.
// Until then the connection counts as unanswered, so it carries no request, and ends after connectTimeout.
func (c *Client) identifyNode(identified *connection) {
	var clusterID string
	channel, err := identified.getChannel()
	if err == nil {
		clusterID, err = fetchClusterID(channel)
	}
	if expectedID := c.cluster.id.Load(); err == nil && clusterID == "" && expectedID != nil {
		err = fmt.Errorf("the node has an earlier release, and names no cluster to this principal; expected %q", *expectedID)
	}
	if err == nil {
		err = c.cluster.bindCluster(clusterID)
	}
	if err != nil {
		c.handleStreamEnd(identified, err)
		return
	}
	c.mutex.Lock()
	defer c.unlockAndFlush()
	if !identified.isClosed {
		// The response to this ping replaces the first one, and so gives the round trip and the cluster time.
		identified.clusterCheck.Store(clusterAccepted)
		identified.openedAt = c.getElapsed()
		c.sendPing(identified, identified.openedAt)
	}
}

// fetchClusterID asks through LocateCells, which needs a grant for only one key. It returns "" if the caller has no
// grant, or the node lacks that method. It ends with channel at the latest.
func fetchClusterID(channel *grpc.ClientConn) (string, error) {
	ctx, bulk := context.Background(), cutlinev1.NewBulkClient(channel)
	isDenied := func(err error) bool {
		return cutlinev1.FindError(err).GetCode() == cutlinev1.ErrorCode_ERROR_CODE_PERMISSION_DENIED
	}
	located, err := bulk.LocateCells(ctx, &cutlinev1.LocateCellsRequest{Range: &cutlinev1.KeyRange{End: []byte{0}}})
	if isDenied(err) {
		var listed *cutlinev1.ListAccessResponse
		listed, err = cutlinev1.NewAccessClient(channel).ListAccess(ctx, new(cutlinev1.ListAccessRequest))
		// Each visible grant is one of the caller, or lies within one.
		if grants := listed.GetGrants(); len(grants) > 0 {
			keys := &cutlinev1.KeyRange{Prefix: grants[0].Prefix}
			located, err = bulk.LocateCells(ctx, &cutlinev1.LocateCellsRequest{Range: keys})
		}
	}
	if isDenied(err) || status.Code(err) == codes.Unimplemented {
		return "", nil
	}
	return located.GetClusterId(), err
}

// GetRequestMetadata implements credentials.PerRPCCredentials.
func (b *clusterBinding) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	if id := b.id.Load(); id != nil {
		return map[string]string{cutlinev1.ClusterIDHeader: *id}, nil
	}
	return nil, nil
}

// RequireTransportSecurity implements credentials.PerRPCCredentials.
func (*clusterBinding) RequireTransportSecurity() bool { return false }

// GetClusterID returns the ID of the cluster of c, or "" if no node has named it yet.
func (c *Client) GetClusterID() string {
	if id := c.cluster.id.Load(); id != nil {
		return *id
	}
	return ""
}
