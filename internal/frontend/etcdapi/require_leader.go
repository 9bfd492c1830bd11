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

// checkLeader fails if the caller of ctx requires a leader, and the node reaches none for the cell of key. As in
// etcd, only the start of a call is checked.
func (s *Service) checkLeader(ctx context.Context, key []byte) error {
	if requiresLeader(ctx) && !IsAdmitted(ctx) && !s.backend.MayReachLeader(key) {
		return rpctypes.ErrGRPCNoLeader
	}
	return nil
}

// checkRegionalLeader is checkLeader for the cell of the leases that the region of this node grants.
func (s *Service) checkRegionalLeader(ctx context.Context) error {
	if !requiresLeader(ctx) {
		return nil
	}
	member, err := s.describeMember()
	if err != nil {
		return err
	}
	for _, region := range member.Directory.ListLeaseRegions() {
		if region.Name == member.Directory.GetNode(member.ID).Region {
			return s.checkLeader(ctx, region.Number.BuildPrefix())
		}
	}
	return nil
}
