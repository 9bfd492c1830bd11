package grpcapi

import (
	"context"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// clusterService implements the Cluster service.
type clusterService struct {
	cutlinev1.UnimplementedClusterServer
	server  *Server
	backend ClusterBackend
}

func (c *clusterService) GetStatus(ctx context.Context, request *cutlinev1.GetStatusRequest) (*cutlinev1.Status, error) {
	return awaitRead(ctx, c.server, func(backend *storeBackend, done func(*cutlinev1.Status, error)) {
		if minVersion := request.MinDirectoryVersion; minVersion > 0 && backend.cells.GetRoutedDirectory().Version < minVersion {
			done(nil, cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE,
				"this node has not received directory version %d yet", minVersion))
			return
		}
		backend.keys.GetStatus(getTimeout(ctx), done)
	})
}

func (c *clusterService) DescribeNode(context.Context, *cutlinev1.DescribeNodeRequest) (*cutlinev1.DescribeNodeResponse, error) {
	return c.backend.DescribeNode(), nil
}

func (c *clusterService) Bootstrap(_ context.Context, request *cutlinev1.BootstrapRequest) (*cutlinev1.BootstrapResponse, error) {
	if err := c.backend.Bootstrap(request.Directory); err != nil {
		return nil, cutlinev1.ConvertError(err)
	}
	return &cutlinev1.BootstrapResponse{}, nil
}

func (c *clusterService) Join(ctx context.Context, request *cutlinev1.JoinRequest) (*cutlinev1.JoinResponse, error) {
	if request.Identity == nil {
		return nil, cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_INVALID, "the join request has no identity")
	}
	directory, err := c.backend.Join(ctx, request, c.server.getCaller(ctx).GetIssueTime())
	if err != nil {
		return nil, cutlinev1.ConvertError(err)
	}
	return &cutlinev1.JoinResponse{Directory: directory}, nil
}

func (c *clusterService) ExchangeAddresses(
	_ context.Context, request *cutlinev1.NodeAddresses,
) (*cutlinev1.NodeAddresses, error) {
	addresses, err := c.backend.ExchangeAddresses(request.Addresses)
	if err != nil {
		return nil, cutlinev1.ConvertError(err)
	}
	return &cutlinev1.NodeAddresses{Addresses: addresses}, nil
}

func (c *clusterService) FinalizeUpgrade(ctx context.Context, _ *cutlinev1.FinalizeUpgradeRequest) (*cutlinev1.UpgradeStatus, error) {
	return awaitChange(ctx, c.server, func(backend *storeBackend, done func(*cutlinev1.UpgradeStatus, error)) {
		backend.access.FinalizeUpgrade(c.server.getCaller(ctx).GetRights().GetPrincipalID(), getTimeout(ctx), done)
	})
}

func (c *clusterService) SetArchive(ctx context.Context, request *cutlinev1.SetArchiveRequest) (*cutlinev1.SetArchiveResponse, error) {
	return awaitChange(ctx, c.server, func(backend *storeBackend, done func(*cutlinev1.SetArchiveResponse, error)) {
		backend.access.SetArchive(c.server.getCaller(ctx).GetRights().GetPrincipalID(), request, getTimeout(ctx), done)
	})
}

func (c *clusterService) ListArchives(ctx context.Context, _ *cutlinev1.ListArchivesRequest) (*cutlinev1.ListArchivesResponse, error) {
	return awaitRead(ctx, c.server, func(backend *storeBackend, done func(*cutlinev1.ListArchivesResponse, error)) {
		backend.access.ListArchives(getTimeout(ctx), done)
	})
}
