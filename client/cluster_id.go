package client

import (
	"context"
	"fmt"
	"sync/atomic"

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
		return fmt.Errorf("the node belongs to cluster %q; expected %q", clusterID, expected)
	}
	return nil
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
