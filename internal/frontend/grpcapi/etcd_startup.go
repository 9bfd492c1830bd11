package grpcapi

import (
	"context"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/muralto/cutline/internal/frontend/etcdapi"
)

// errNoEtcdConnection has the text after which clientv3 repeats even a write on its next endpoint.
var errNoEtcdConnection = status.Error(codes.Unavailable, "there is no connection available")

func (s *Server) isServingEtcd() bool { return s.store.Load() != nil && s.guard.HasRules() }

// refuseEarlyEtcdCall makes clientv3 skip a node that does not serve yet. That client keeps each endpoint that accepts
// connections in its rotation, and the port must be open for cutline init.
func (s *Server) refuseEarlyEtcdCall(ctx context.Context, request any, call *grpc.UnaryServerInfo, next grpc.UnaryHandler) (any, error) {
	if !s.isServingEtcd() && etcdapi.IsEtcdMethod(call.FullMethod) &&
		len(metadata.ValueFromIncomingContext(ctx, rpctypes.MetadataClientAPIVersionKey)) > 0 {
		return nil, errNoEtcdConnection
	}
	return next(ctx, request)
}
