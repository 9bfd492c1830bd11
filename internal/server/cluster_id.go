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
	clusterID, _ := fetchClusterID(ctx, connection)
	return clusterID
}

// fetchClusterID returns "" if the node at connection serves no cluster, or hides its ID from this caller.
func fetchClusterID(ctx context.Context, connection *grpc.ClientConn) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, clusterQueryTimeout)
	defer cancel()
	service := cutlinev1.NewClusterClient(connection)
	var header metadata.MD
	// A request without an identity fails, and only the response headers matter.
	joinContext := metadata.AppendToOutgoingContext(ctx, cutlinev1.ClusterIDHeader, "")
	_, _ = service.Join(joinContext, new(cutlinev1.JoinRequest), grpc.Header(&header))
	if clusterID := strings.Join(header.Get(cutlinev1.ClusterIDHeader), ""); clusterID != "" {
		return clusterID, nil
	}
	// Release 7bd288b sends no such header.
	response, err := service.DescribeNode(ctx, new(cutlinev1.DescribeNodeRequest), grpc.MaxCallRecvMsgSize(maxDirectoryBytes))
	if cutlinev1.FindError(err).GetCode() == cutlinev1.ErrorCode_ERROR_CODE_PERMISSION_DENIED {
		return "", nil
	}
	return response.GetClusterId(), err
}

// checkEndpointCluster fails if the node at connection does not name the cluster expectedID.
// It must precede a join, because release 7bd288b ignores the cluster that the request names.
func checkEndpointCluster(ctx context.Context, connection *grpc.ClientConn, expectedID string) error {
	actualID, err := fetchClusterID(ctx, connection)
	switch {
	case err != nil:
		return err
	case actualID == "":
		return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE,
			"the node serves no cluster, or has an earlier release that names none to a joining node; expected %q", expectedID)
	case actualID != expectedID:
		return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE,
			"the node belongs to cluster %q; expected %q", actualID, expectedID)
	default:
		return nil
	}
}
