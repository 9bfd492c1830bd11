package grpcapi

import (
	"cmp"
	"context"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/apimodel"
)

// bulkService implements the Bulk service.
type bulkService struct {
	cutlinev1.UnimplementedBulkServer
	server *Server
}

func (b *bulkService) WriteRows(ctx context.Context, request *cutlinev1.WriteRowsRequest) (*cutlinev1.WriteRowsResponse, error) {
	if failure := cutlinev1.CheckKnownFields(request, request.Options, request.Batch); failure != nil {
		return nil, failure
	}
	operation := &cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_WRITE_ROWS}
	if request.KeepExisting {
		operation.IfRevision = new(int64)
	}
	options := &cutlinev1.WriteOptions{
		AfterRevision: request.Options.GetAfterRevision(), RequestId: request.Options.GetRequestId(), Deadline: request.Options.GetDeadline(),
	}
	for index, row := range request.Batch.GetRows() {
		if failure := cutlinev1.CheckKnownFields(row); failure != nil {
			return nil, failure
		}
		if index == 0 {
			operation.Key = row.Key
		}
		operation.Value = cutlinev1.AppendBatchRow(operation.Value, row.Key, row.Value, row.SourceRevision)
		if row.SourceRevision > 0 {
			options.AfterRevision = max(options.AfterRevision, row.SourceRevision)
		}
	}
	result, err := (&storeService{server: b.server}).executeOperation(ctx, options, operation)
	if err != nil {
		return nil, err
	}
	return &cutlinev1.WriteRowsResponse{Revision: result.Revision, RowCount: uint32(result.Counter), NextKey: result.NextKey}, nil
}

func (b *bulkService) ListBoundaries(ctx context.Context, request *cutlinev1.ListBoundariesRequest) (*cutlinev1.ListBoundariesResponse, error) {
	if err := cmp.Or(refuseOutdatedClient(ctx), validateRange(request.Range)); err != nil {
		return nil, err
	}
	if err := b.server.refuseLossyBackup(ctx, apimodel.ConvertRange(request.Range)); err != nil {
		return nil, err
	}
	return awaitRead(ctx, b.server, func(backend *storeBackend, done func(*cutlinev1.ListBoundariesResponse, error)) {
		done(&cutlinev1.ListBoundariesResponse{Keys: backend.listBoundaries(apimodel.ConvertRange(request.Range))}, nil)
	})
}

func (b *bulkService) ListRoutes(
	ctx context.Context, request *cutlinev1.ListRoutesRequest,
) (*cutlinev1.ListRoutesResponse, error) {
	return awaitRead(ctx, b.server, func(backend *storeBackend, done func(*cutlinev1.ListRoutesResponse, error)) {
		done(backend.listRoutes(int(request.MaxNodeCount)), nil)
	})
}

func (b *bulkService) LocateCells(
	ctx context.Context, request *cutlinev1.LocateCellsRequest,
) (*cutlinev1.LocateCellsResponse, error) {
	if err := validateRange(request.Range); err != nil {
		return nil, err
	}
	return awaitRead(ctx, b.server, func(backend *storeBackend, done func(*cutlinev1.LocateCellsResponse, error)) {
		done(backend.cells.LocateCells(apimodel.ConvertRange(request.Range), request.Replica), nil)
	})
}

func (b *bulkService) GetSettings(
	ctx context.Context, _ *cutlinev1.GetSettingsRequest,
) (*cutlinev1.GetSettingsResponse, error) {
	return awaitRead(ctx, b.server, func(backend *storeBackend, done func(*cutlinev1.GetSettingsResponse, error)) {
		backend.placement.GetSettings(getTimeout(ctx), done)
	})
}

func (b *bulkService) GetRestore(context.Context, *cutlinev1.GetRestoreRequest) (*cutlinev1.RestoreStatus, error) {
	backend, err := b.server.getBackend()
	if err != nil {
		return nil, err
	}
	return apimodel.BuildRestoreStatus(backend.access.GetDirectory()), nil
}

func (b *bulkService) UpdateRestore(ctx context.Context, request *cutlinev1.UpdateRestoreRequest) (*cutlinev1.RestoreStatus, error) {
	if failure := cutlinev1.CheckKnownFields(request); failure != nil {
		return nil, failure
	}
	return awaitChange(ctx, b.server, func(backend *storeBackend, done func(*cutlinev1.RestoreStatus, error)) {
		authorID := b.server.getCaller(ctx).GetRights().GetPrincipalID()
		backend.access.UpdateRestore(authorID, request, getTimeout(ctx), done)
	})
}
