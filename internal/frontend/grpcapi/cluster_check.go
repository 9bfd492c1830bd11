package grpcapi

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// listClusterCheckOptions must precede the guard, because a denial by another cluster would end the caller's retries.
func (s *Server) listClusterCheckOptions() []grpc.ServerOption {
	checkUnary := func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, next grpc.UnaryHandler) (any, error) {
		if err := s.checkCluster(ctx); err != nil {
			return nil, err
		}
		return next(ctx, request)
	}
	checkStream := func(service any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, next grpc.StreamHandler) error {
		if err := s.checkCluster(stream.Context()); err != nil {
			return err
		}
		return next(service, stream)
	}
	return []grpc.ServerOption{grpc.ChainUnaryInterceptor(checkUnary), grpc.ChainStreamInterceptor(checkStream)}
}

// checkCluster implements cutlinev1.ClusterIDHeader for the call of ctx.
func (s *Server) checkCluster(ctx context.Context) error {
	expectedIDs := metadata.ValueFromIncomingContext(ctx, cutlinev1.ClusterIDHeader)
	if len(expectedIDs) == 0 {
		return nil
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
