package grpcapi

import (
	"context"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// PlacementBackend serves the Placement service. Its methods do not block, and call done once.
type PlacementBackend interface {
	DecommissionNode(
		authorID uint32, request *cutlinev1.DecommissionNodeRequest, timeout time.Duration,
		done func(*cutlinev1.DecommissionNodeResponse, error),
	)
	CheckStop(names []string, timeout time.Duration, done func(*cutlinev1.CheckStopResponse, error))
	RecoverAs(
		authorID uint32, request *cutlinev1.RecoverRequest, timeout time.Duration,
		done func(*cutlinev1.RecoverResponse, error),
	)
	SetRuleAs(authorID uint32, request *cutlinev1.SetRuleRequest, timeout time.Duration, done func(*cutlinev1.Rule, error))
	RequestSplit(authorID uint32, key []byte, timeout time.Duration, done func(*cutlinev1.SplitCellResponse, error))
	RequestMerge(authorID uint32, key []byte, timeout time.Duration, done func(*cutlinev1.MergeCellResponse, error))
	ListRules(timeout time.Duration, done func(*cutlinev1.ListRulesResponse, error))
	GetSettings(timeout time.Duration, done func(*cutlinev1.GetSettingsResponse, error))
	DeleteRuleAs(authorID uint32, prefix []byte, timeout time.Duration, done func(*cutlinev1.DeleteRuleResponse, error))
}

// placementService implements the Placement service.
type placementService struct {
	cutlinev1.UnimplementedPlacementServer
	server *Server
}

func (p *placementService) SetRule(ctx context.Context, request *cutlinev1.SetRuleRequest) (*cutlinev1.Rule, error) {
	return awaitChange(ctx, p.server, func(backend *storeBackend, done func(*cutlinev1.Rule, error)) {
		backend.placement.SetRuleAs(p.server.getCaller(ctx).GetRights().GetPrincipalID(), request, getTimeout(ctx), done)
	})
}

func (p *placementService) SplitCell(ctx context.Context, request *cutlinev1.SplitCellRequest) (*cutlinev1.SplitCellResponse, error) {
	return awaitChange(ctx, p.server, func(backend *storeBackend, done func(*cutlinev1.SplitCellResponse, error)) {
		authorID := p.server.getCaller(ctx).GetRights().GetPrincipalID()
		backend.placement.RequestSplit(authorID, request.Key, getTimeout(ctx), done)
	})
}

func (p *placementService) MergeCell(
	ctx context.Context, request *cutlinev1.MergeCellRequest,
) (*cutlinev1.MergeCellResponse, error) {
	return awaitChange(ctx, p.server, func(backend *storeBackend, done func(*cutlinev1.MergeCellResponse, error)) {
		authorID := p.server.getCaller(ctx).GetRights().GetPrincipalID()
		backend.placement.RequestMerge(authorID, request.Key, getTimeout(ctx), done)
	})
}

func (p *placementService) ListRules(ctx context.Context, _ *cutlinev1.ListRulesRequest) (*cutlinev1.ListRulesResponse, error) {
	return awaitRead(ctx, p.server, func(backend *storeBackend, done func(*cutlinev1.ListRulesResponse, error)) {
		backend.placement.ListRules(getTimeout(ctx), done)
	})
}

func (p *placementService) DeleteRule(ctx context.Context, request *cutlinev1.DeleteRuleRequest) (*cutlinev1.DeleteRuleResponse, error) {
	return awaitChange(ctx, p.server, func(backend *storeBackend, done func(*cutlinev1.DeleteRuleResponse, error)) {
		backend.placement.DeleteRuleAs(p.server.getCaller(ctx).GetRights().GetPrincipalID(), request.Prefix, getTimeout(ctx), done)
	})
}

func (p *placementService) DecommissionNode(ctx context.Context, request *cutlinev1.DecommissionNodeRequest) (*cutlinev1.DecommissionNodeResponse, error) {
	return awaitChange(ctx, p.server, func(backend *storeBackend, done func(*cutlinev1.DecommissionNodeResponse, error)) {
		authorID := p.server.getCaller(ctx).GetRights().GetPrincipalID()
		backend.placement.DecommissionNode(authorID, request, getTimeout(ctx), done)
	})
}

func (p *placementService) CheckStop(ctx context.Context, request *cutlinev1.CheckStopRequest) (*cutlinev1.CheckStopResponse, error) {
	return awaitRead(ctx, p.server, func(backend *storeBackend, done func(*cutlinev1.CheckStopResponse, error)) {
		backend.placement.CheckStop(request.Names, getTimeout(ctx), done)
	})
}

func (p *placementService) Recover(
	ctx context.Context, request *cutlinev1.RecoverRequest,
) (*cutlinev1.RecoverResponse, error) {
	return awaitChange(ctx, p.server, func(backend *storeBackend, done func(*cutlinev1.RecoverResponse, error)) {
		authorID := p.server.getCaller(ctx).GetRights().GetPrincipalID()
		backend.placement.RecoverAs(authorID, request, getTimeout(ctx), done)
	})
}
