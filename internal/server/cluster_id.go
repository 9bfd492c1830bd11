package server

import (
	"context"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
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

// findCommonCluster returns the cluster of the endpoints that name one, or "". A list of endpoints outlives their
// nodes, and a join to a cluster that has reused one address would retire the node with this name there.
func (e *enrollment) findCommonCluster(ctx context.Context, endpoints []string) (string, error) {
	clusterIDs := make([]string, len(endpoints))
	var queries sync.WaitGroup
	for index, endpoint := range endpoints {
		queries.Go(func() { clusterIDs[index] = e.queryClusterID(ctx, endpoint) })
	}
	queries.Wait()
	firstIndex := 0
	for index, clusterID := range clusterIDs {
		if clusterIDs[firstIndex] == "" {
			firstIndex = index
		} else if clusterID != "" && clusterID != clusterIDs[firstIndex] {
			return "", newInvalid("the join endpoint %s belongs to cluster %q, and %s to %q; correct join, or set cluster-id",
				endpoints[firstIndex], clusterIDs[firstIndex], endpoints[index], clusterID)
		}
	}
	return clusterIDs[firstIndex], nil
}

// queryClusterID returns "" if endpoint does not answer, or serves no cluster.
func (e *enrollment) queryClusterID(ctx context.Context, endpoint string) string {
	connection, err := e.openChannel(endpoint)
	if err != nil {
		return ""
	}
	defer func() { _ = connection.Close() }() // It fails only if it is called twice.
	ctx, cancel := context.WithTimeout(ctx, clusterQueryTimeout)
	defer cancel()
	ctx = metadata.AppendToOutgoingContext(ctx, cutlinev1.ClusterIDHeader, "")
	var header metadata.MD
	// A request without an identity fails, and only the response headers matter.
	_, _ = cutlinev1.NewClusterClient(connection).Join(ctx, new(cutlinev1.JoinRequest), grpc.Header(&header))
	return strings.Join(header.Get(cutlinev1.ClusterIDHeader), "")
}
