package client

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/platform/certificates"
)

// clusterBinding keeps a Client with one cluster, although the address of a dead node may pass to a node of another.
// A stream of operations is checked by its first response. A gRPC channel reconnects by itself, so each of its
// calls names the cluster, and the node checks that.
type clusterBinding struct {
	// id is nil until Config.ClusterID, the certificate or a node has named the cluster.
	id atomic.Pointer[string]
}

// newClusterBinding returns the binding that config and store, which may be nil, determine.
func newClusterBinding(config Config, store *certificates.Store) (*clusterBinding, error) {
	clusterID, err := store.SelectClusterID(config.ClusterID)
	if err != nil {
		return nil, newInvalidError("%v", err)
	}
	binding := new(clusterBinding)
	if clusterID != "" {
		binding.id.Store(&clusterID)
	} else if certificates.NeedsClusterID(config.Endpoints...) {
		return nil, newInvalidError("endpoints outside loopback need the ID of their cluster, unless the certificate names it: " +
			"set Config.ClusterID, --cluster-id or $CUTLINE_CLUSTER_ID to the ID that `cutline status` prints")
	}
	return binding, nil
}

// checkCluster fails unless the responses of the stream come from the cluster of the client, which adopts the first
// one if it has none. clusterID is that of the current response; only the first has one.
func (o streamOwner) checkCluster(clusterID string) error {
	if o.connection.isIdentified {
		return nil
	}
	if clusterID == "" {
		return errors.New("the node names no cluster, so its release precedes 0.3; upgrade the node")
	}
	binding := o.client.cluster
	binding.id.CompareAndSwap(nil, new(clusterID))
	if expectedID := *binding.id.Load(); clusterID != expectedID {
		return fmt.Errorf("the node belongs to cluster %q; expected %q", clusterID, expectedID)
	}
	o.connection.isIdentified = true
	return nil
}

// GetRequestMetadata implements credentials.PerRPCCredentials.
func (b *clusterBinding) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	headers := map[string]string{cutlinev1.ClientReleaseHeader: cutlinev1.Release}
	if id := b.id.Load(); id != nil {
		headers[cutlinev1.ClusterIDHeader] = *id
	}
	return headers, nil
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
