package etcdapi

import (
	"context"
	"slices"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/metadata"
)

// requiresLeader reports whether the caller of ctx has asked for ErrNoLeader instead of waiting for an
// unreachable cell. clientv3 passes that error to the application, and resumes a watch after any other UNAVAILABLE.
func requiresLeader(ctx context.Context) bool {
	values := metadata.ValueFromIncomingContext(ctx, rpctypes.MetadataRequireLeaderKey)
	return slices.Contains(values, rpctypes.MetadataHasLeader)
}
