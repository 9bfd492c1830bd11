package grpcapi

import (
	"context"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

func (p *placementService) DecommissionNode(ctx context.Context, request *cutlinev1.DecommissionNodeRequest) (*cutlinev1.DecommissionNodeResponse, error) {
	return awaitChange(ctx, p.server, func(backend *storeBackend, done func(*cutlinev1.DecommissionNodeResponse, error)) {
		backend.placement.DecommissionNode(request, getTimeout(ctx), done)
	})
}

func (p *placementService) CheckStop(ctx context.Context, request *cutlinev1.CheckStopRequest) (*cutlinev1.CheckStopResponse, error) {
	return awaitRead(ctx, p.server, func(backend *storeBackend, done func(*cutlinev1.CheckStopResponse, error)) {
		backend.placement.CheckStop(request.Names, getTimeout(ctx), done)
	})
}
