package provision

import (
	"context"
	"errors"
	"time"

	"github.com/muralto/cutline/internal/platform/certificates"
)

// FetchClusterID returns the cluster of the first of endpoints that names one within timeout. They must not use TLS.
func FetchClusterID(ctx context.Context, endpoints []string, timeout time.Duration) (clusterID string, err error) {
	nodes, err := connectNodes(endpoints, certificates.Files{}, timeout)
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
			err := asked.retryCall(ctx, "get the cluster ID", func(ctx context.Context) error {
				if err := asked.fetchDescription(ctx); err != nil || asked.description.GetClusterId() != "" {
					return err
				}
				return errors.New("the node does not belong to a cluster yet")
			})
			answers <- answer{asked.description.GetClusterId(), err}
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
