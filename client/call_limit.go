package client

import (
	"context"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// callLimit holds one value for each running call of a channel, except the reserved ones. gRPC queues all calls above
// the limit of the node alike, so a renewal would otherwise wait for feeds, or for writes to an unreachable cell.
type callLimit chan struct{}

// newCallLimitOptions returns the options that give one channel a callLimit.
func newCallLimitOptions() []grpc.DialOption {
	limit := make(callLimit, cutlinev1.MaxCallCount)
	return []grpc.DialOption{grpc.WithChainUnaryInterceptor(limit.interceptUnary), grpc.WithChainStreamInterceptor(limit.interceptStream)}
}

// isReservedCall reports whether a lease, a lock, a hold or the connection ends if the call waits.
func isReservedCall(ctx context.Context, method string) bool {
	switch method {
	case cutlinev1.Leases_RenewLeases_FullMethodName, cutlinev1.Store_RenewPin_FullMethodName,
		cutlinev1.Store_Stream_FullMethodName, grpc_health_v1.Health_Check_FullMethodName:
		return true
	case cutlinev1.Store_Get_FullMethodName:
		headers, _ := metadata.FromOutgoingContext(ctx)
		return len(headers.Get(cutlinev1.LockCheckHeader)) > 0
	}
	return false
}

// acquireSlot waits until the call may start. release is idempotent.
func (l callLimit) acquireSlot(ctx context.Context, method string) (release func(), err error) {
	if isReservedCall(ctx, method) {
		return func() {}, nil
	}
	select {
	case l <- struct{}{}:
		return sync.OnceFunc(func() { <-l }), nil
	case <-ctx.Done():
		return nil, status.FromContextError(ctx.Err()).Err()
	}
}

func (l callLimit) interceptUnary(
	ctx context.Context, method string, request, response any, channel *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption,
) error {
	release, err := l.acquireSlot(ctx, method)
	if err != nil {
		return err
	}
	defer release()
	return invoke(ctx, method, request, response, channel, options...)
}

func (l callLimit) interceptStream(
	ctx context.Context, description *grpc.StreamDesc, channel *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption,
) (grpc.ClientStream, error) {
	release, err := l.acquireSlot(ctx, method)
	if err != nil {
		return nil, err
	}
	stream, err := open(ctx, description, channel, method, append(options, grpc.OnFinish(func(error) { release() }))...)
	if err != nil {
		release()
	}
	return stream, err
}
