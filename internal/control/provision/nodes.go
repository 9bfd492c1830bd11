package provision

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/platform/certificates"
)

const (
	retryDelay       = 50 * time.Millisecond
	attemptTimeout   = 10 * time.Second
	maxResponseBytes = 64 << 20
	maxParallelCalls = 32
)

// node is a connection to one endpoint.
type node struct {
	endpoint   string
	connection *grpc.ClientConn
	cluster    cutlinev1.ClusterClient
	// timeout limits each retryCall, unless it is 0.
	timeout time.Duration
	// description is the last answer to DescribeNode.
	description *cutlinev1.DescribeNodeResponse
}

// connectNodes returns a lazy connection to each distinct endpoint.
func connectNodes(endpoints []string, files certificates.Files, timeout time.Duration) ([]*node, error) {
	if len(endpoints) == 0 {
		return nil, newInvalid("no endpoint was given")
	}
	store, err := certificates.Load(files)
	if err != nil {
		return nil, newInvalid("load the TLS files: %v", err)
	}
	var nodes []*node
	for _, endpoint := range slices.Compact(slices.Sorted(slices.Values(endpoints))) {
		connection, err := connectEndpoint(endpoint, store)
		if err != nil {
			closeNodes(nodes)
			return nil, newInvalid("invalid endpoint %q: %v", endpoint, err)
		}
		nodes = append(nodes, &node{endpoint: endpoint, connection: connection, cluster: cutlinev1.NewClusterClient(connection), timeout: timeout})
	}
	return nodes, nil
}

func connectEndpoint(endpoint string, store *certificates.Store) (*grpc.ClientConn, error) {
	if _, _, err := net.SplitHostPort(endpoint); err != nil {
		return nil, err
	}
	return grpc.NewClient("passthrough:///"+endpoint,
		store.NewDialOption(), grpc.WithNoProxy(),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(maxResponseBytes)),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: retryDelay, Multiplier: 1.2, MaxDelay: 10 * retryDelay},
			MinConnectTimeout: attemptTimeout,
		}))
}

func closeNodes(nodes []*node) {
	for _, closed := range nodes {
		_ = closed.connection.Close()
	}
}

// callNodes calls action for all nodes concurrently, and returns the first error.
func callNodes(ctx context.Context, nodes []*node, action func(context.Context, *node) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxParallelCalls)
	for _, called := range nodes {
		group.Go(func() error { return action(ctx, called) })
	}
	return group.Wait()
}

// permanentError marks an error that a retry cannot resolve.
type permanentError struct{ error }

// retryCall repeats attempt until it returns nil or a permanentError. If ctx ends
// first, it returns an UNAVAILABLE error with goal and the last failure.
func (n *node) retryCall(ctx context.Context, goal string, attempt func(context.Context) error) error {
	if n.timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeoutCause(ctx, n.timeout, fmt.Errorf("timeout after %v", n.timeout))
		defer cancel()
	}
	var lastErr error
	for {
		attemptCtx, cancel := context.WithTimeout(ctx, attemptTimeout)
		err := attempt(attemptCtx)
		cancel()
		if permanent, found := errors.AsType[permanentError](err); found || err == nil {
			return permanent.error
		}
		if denial := cutlinev1.FindError(err); denial.GetCode() == cutlinev1.ErrorCode_ERROR_CODE_PERMISSION_DENIED {
			return fmt.Errorf("%s at %s: %w", goal, n.endpoint, denial)
		}
		if lastErr == nil || ctx.Err() == nil {
			lastErr = err
		}
		select {
		case <-time.After(retryDelay):
		case <-ctx.Done():
			return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE,
				"%s at %s: %v; last failure: %v", goal, n.endpoint, context.Cause(ctx), lastErr)
		}
	}
}

func (n *node) fetchDescription(ctx context.Context) error {
	description, err := n.cluster.DescribeNode(ctx, &cutlinev1.DescribeNodeRequest{})
	if err == nil {
		n.description = description
	}
	return err
}

func (n *node) getName() string { return n.description.GetIdentity().GetName() }
