package provision

import (
	"cmp"
	"context"
	"errors"
	"time"

	"google.golang.org/grpc"
	healthv1 "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/platform/certificates"
)

// getStatedClusterID returns the cluster that the certificate in files names, or "".
func getStatedClusterID(files certificates.Files) (string, error) {
	store, err := certificates.Load(files)
	if err != nil {
		return "", newInvalid("load the TLS files: %v", err)
	}
	return store.SelectClusterID("")
}

// FetchClusterID returns the cluster that the certificate in files names, or else that of the first of endpoints that
// names one within timeout.
func FetchClusterID(ctx context.Context, endpoints []string, files certificates.Files, timeout time.Duration) (string, error) {
	if statedID, err := getStatedClusterID(files); err != nil || statedID != "" {
		return statedID, err
	}
	nodes, err := connectNodes(endpoints, files, timeout)
	if err != nil {
		return "", err
	}
	defer closeNodes(nodes)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type answer struct {
		clusterID string
		err       error
	}
	answers := make(chan answer, len(nodes))
	for _, asked := range nodes {
		go func() {
			var clusterID string
			err := asked.retryCall(ctx, "get the cluster ID", func(ctx context.Context) (err error) {
				clusterID, err = asked.fetchClusterID(ctx)
				return err
			})
			answers <- answer{clusterID, err}
		}()
	}
	var last answer
	for range nodes {
		last = <-answers
		if last.err == nil {
			break
		}
	}
	return last.clusterID, last.err
}

// fetchClusterID needs no grant.
func (n *node) fetchClusterID(ctx context.Context) (string, error) {
	var header metadata.MD
	ctx = metadata.AppendToOutgoingContext(ctx, cutlinev1.ClusterIDHeader, "")
	_, err := healthv1.NewHealthClient(n.connection).Check(ctx, new(healthv1.HealthCheckRequest), grpc.Header(&header))
	if clusterIDs := header.Get(cutlinev1.ClusterIDHeader); len(clusterIDs) > 0 {
		return clusterIDs[0], nil
	}
	return "", cmp.Or(err, errors.New("the node names no cluster"))
}
