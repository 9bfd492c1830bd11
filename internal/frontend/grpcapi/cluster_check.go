package grpcapi

import (
	"context"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// listClusterCheckOptions must precede the guard, because a denial by another cluster would end the caller's retries.
func (s *Server) listClusterCheckOptions() []grpc.ServerOption {
	checkUnary := func(ctx context.Context, request any, info *grpc.UnaryServerInfo, next grpc.UnaryHandler) (any, error) {
		if err := s.checkCluster(ctx, info.FullMethod); err != nil {
			return nil, err
		}
		return next(ctx, request)
	}
	checkStream := func(service any, stream grpc.ServerStream, info *grpc.StreamServerInfo, next grpc.StreamHandler) error {
		if err := s.checkCluster(stream.Context(), info.FullMethod); err != nil {
			return err
		}
		return next(service, stream)
	}
	return []grpc.ServerOption{grpc.ChainUnaryInterceptor(checkUnary), grpc.ChainStreamInterceptor(checkStream)}
}

// checkCluster implements cutlinev1.ClusterIDHeader for the call of ctx.
func (s *Server) checkCluster(ctx context.Context, method string) error {
	expectedIDs := metadata.ValueFromIncomingContext(ctx, cutlinev1.ClusterIDHeader)
	if len(expectedIDs) == 0 {
		return s.checkUnboundCall(ctx, method)
	}
	switch backend, err := s.getBackend(); {
	case err != nil:
		return err
	case expectedIDs[0] == "":
		return grpc.SetHeader(ctx, metadata.Pairs(cutlinev1.ClusterIDHeader, backend.clusterID))
	case expectedIDs[0] != backend.clusterID:
		return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE,
			"the node belongs to cluster %q; expected %.64q", backend.clusterID, expectedIDs[0])
	default:
		return nil
	}
}

// checkUnboundCall decides a call without the header. Methods that precede the ID, or answer nothing about keys, need none.
func (s *Server) checkUnboundCall(ctx context.Context, method string) error {
	if s.guard == nil || method == cutlinev1.Cluster_DescribeNode_FullMethodName ||
		method == cutlinev1.Cluster_Bootstrap_FullMethodName || strings.HasPrefix(method, "/grpc.") {
		return nil
	}
	source, isKnown := peer.FromContext(ctx)
	if !isKnown {
		return errNoCaller
	}
	if refusal := s.getCaller(ctx).CheckUnboundCall(source.Addr.String()); refusal != nil {
		return refusal
	}
	return nil
}
