package server

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/certificates"
)

// clusterQueryTimeout covers a TLS handshake and a call to another region.
const clusterQueryTimeout = 2 * time.Second

// checkClusterID fails if first, which may be nil, is the directory of another cluster than Options.ClusterID.
func (e *enrollment) checkClusterID(first *directory.Directory) error {
	if expected := e.options.ClusterID; first != nil && expected != "" && first.ClusterID != expected {
		return newInvalid("node %q would belong to cluster %q, but its cluster-id is %q",
			e.identity.Name, first.ClusterID, expected)
	}
	return nil
}

// identifyCluster returns the cluster that a node without an ID may join, or "" while no endpoint serves one. A list of
// endpoints outlives their nodes, and a join to a cluster that has reused one address would retire the node with this
// name there.
func (e *enrollment) identifyCluster(ctx context.Context, endpoints []string) (clusterID string, err error) {
	clusterIDs, isFounder := make([]string, len(endpoints)), make([]bool, len(endpoints))
	var queries sync.WaitGroup
	for index, endpoint := range endpoints {
		queries.Go(func() { clusterIDs[index], isFounder[index] = e.queryCluster(ctx, endpoint) })
	}
	queries.Wait()
	firstIndex := slices.IndexFunc(clusterIDs, func(clusterID string) bool { return clusterID != "" })
	if firstIndex < 0 {
		return "", nil
	}
	clusterID = clusterIDs[firstIndex]
	for index, otherID := range clusterIDs {
		if otherID != "" && otherID != clusterID {
			return "", newInvalid("the join endpoint %s belongs to cluster %q, and %s to %q; correct join, or set cluster-id",
				endpoints[firstIndex], clusterID, endpoints[index], otherID)
		}
	}
	if certificates.NeedsClusterID(endpoints...) && !slices.Contains(isFounder, true) {
		return "", newInvalid("a join outside loopback needs cluster-id; the join endpoint %s belongs to cluster %q",
			endpoints[firstIndex], clusterID)
	}
	return clusterID, nil
}

// queryCluster returns "" if endpoint does not answer, or serves no cluster. isFounder is set if `init` has
// created that cluster with the disk of this node, which may not have received the directory yet.
func (e *enrollment) queryCluster(ctx context.Context, endpoint string) (clusterID string, isFounder bool) {
	connection, err := e.openChannel(endpoint)
	if err != nil {
		return "", false
	}
	defer func() { _ = connection.Close() }() // It fails only if it is called twice.
	ctx, cancel := context.WithTimeout(ctx, clusterQueryTimeout)
	defer cancel()
	// Under TLS, a node whose name is not in the cluster is denied, and gets only the header.
	var header metadata.MD
	ctx = metadata.AppendToOutgoingContext(ctx, cutlinev1.ClusterIDHeader, "")
	description, err := cutlinev1.NewClusterClient(connection).DescribeNode(ctx, new(cutlinev1.DescribeNodeRequest),
		grpc.Header(&header), grpc.MaxCallRecvMsgSize(maxDirectoryBytes))
	if cutlinev1.FindError(err).GetCode() == cutlinev1.ErrorCode_ERROR_CODE_PERMISSION_DENIED {
		return strings.Join(header.Get(cutlinev1.ClusterIDHeader), ""), false
	}
	initial, err := directory.Decode(description.GetInitialDirectory())
	return description.GetClusterId(), err == nil && initial.FindNodeByDisk(e.diskID) != nil
}
