package grpcapi

import (
	"context"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
)

// AccessBackend serves the Access service, Bulk.UpdateRestore, and the upgrades and archives of Cluster. Its methods
// do not block, and call done once.
type AccessBackend interface {
	GetDirectory() *directory.Directory
	UpdateAccess(authorID uint32, request *cutlinev1.UpdateAccessRequest, timeout time.Duration, done func(*cutlinev1.UpdateAccessResponse, error))
	ConfirmNodeStopped(
		authorID uint32, request *cutlinev1.ConfirmNodeStoppedRequest, timeout time.Duration,
		done func(*cutlinev1.ConfirmNodeStoppedResponse, error),
	)
	UpdateRestore(
		authorID uint32, request *cutlinev1.UpdateRestoreRequest, timeout time.Duration,
		done func(*cutlinev1.RestoreStatus, error),
	)
	FinalizeUpgrade(authorID uint32, timeout time.Duration, done func(*cutlinev1.UpgradeStatus, error))
	SetArchive(authorID uint32, request *cutlinev1.SetArchiveRequest, timeout time.Duration, done func(*cutlinev1.SetArchiveResponse, error))
	ListArchives(timeout time.Duration, done func(*cutlinev1.ListArchivesResponse, error))
}

// accessService implements the Access service.
type accessService struct {
	cutlinev1.UnimplementedAccessServer
	server *Server
}

func (a *accessService) UpdateAccess(ctx context.Context, request *cutlinev1.UpdateAccessRequest) (*cutlinev1.UpdateAccessResponse, error) {
	if err := request.Validate(); err != nil {
		return nil, err
	}
	authorID := uint32(directory.AdminPrincipalID)
	if rights := a.server.getCaller(ctx).GetRights(); rights != nil {
		authorID = rights.GetPrincipalID()
	}
	return awaitChange(ctx, a.server, func(backend *storeBackend, done func(*cutlinev1.UpdateAccessResponse, error)) {
		backend.access.UpdateAccess(authorID, request, getTimeout(ctx), done)
	})
}

func (a *accessService) ConfirmNodeStopped(
	ctx context.Context, request *cutlinev1.ConfirmNodeStoppedRequest,
) (*cutlinev1.ConfirmNodeStoppedResponse, error) {
	return awaitChange(ctx, a.server, func(backend *storeBackend, done func(*cutlinev1.ConfirmNodeStoppedResponse, error)) {
		authorID := a.server.getCaller(ctx).GetRights().GetPrincipalID()
		backend.access.ConfirmNodeStopped(authorID, request, getTimeout(ctx), done)
	})
}

func (a *accessService) ListAccess(ctx context.Context, request *cutlinev1.ListAccessRequest) (*cutlinev1.ListAccessResponse, error) {
	backend, err := a.server.getBackend()
	if err != nil {
		return nil, err
	}
	return a.server.getCaller(ctx).GetRights().ListRules(&backend.access.GetDirectory().Access, request.Principal), nil
}
