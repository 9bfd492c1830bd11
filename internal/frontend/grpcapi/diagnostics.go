package grpcapi

import (
	"context"
	"slices"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/frontend/access"
	"github.com/muralto/cutline/internal/model/keyspace"
)

// DiagnosticsBackend serves the Diagnostics service. Its methods do not block, and call done once.
type DiagnosticsBackend interface {
	ListAuditRecords(*cutlinev1.ListAuditRecordsRequest, time.Duration, func(*cutlinev1.ListAuditRecordsResponse, error))
	GetTopLoad(*cutlinev1.GetTopLoadRequest, time.Duration, func(*cutlinev1.GetTopLoadResponse, error))
	ListSlowRequests(*cutlinev1.ListSlowRequestsRequest, time.Duration, func(*cutlinev1.ListSlowRequestsResponse, error))
}

// diagnosticsService implements the Diagnostics service.
type diagnosticsService struct {
	cutlinev1.UnimplementedDiagnosticsServer
	server *Server
}

func (d *diagnosticsService) ListAuditRecords(
	ctx context.Context, request *cutlinev1.ListAuditRecordsRequest,
) (*cutlinev1.ListAuditRecordsResponse, error) {
	return awaitRead(ctx, d.server, func(backend *storeBackend, done func(*cutlinev1.ListAuditRecordsResponse, error)) {
		backend.diagnostics.ListAuditRecords(request, getTimeout(ctx), done)
	})
}

func (d *diagnosticsService) GetTopLoad(
	ctx context.Context, request *cutlinev1.GetTopLoadRequest,
) (*cutlinev1.GetTopLoadResponse, error) {
	return awaitQuery(ctx, d.server, func(backend *storeBackend, done func(*cutlinev1.GetTopLoadResponse, error)) {
		backend.diagnostics.GetTopLoad(request, getTimeout(ctx), done)
	})
}

func (d *diagnosticsService) ListSlowRequests(
	ctx context.Context, request *cutlinev1.ListSlowRequestsRequest,
) (*cutlinev1.ListSlowRequestsResponse, error) {
	return awaitQuery(ctx, d.server, func(backend *storeBackend, done func(*cutlinev1.ListSlowRequestsResponse, error)) {
		backend.diagnostics.ListSlowRequests(request, getTimeout(ctx), done)
	})
}

// readableAuditKinds are the kinds whose current settings a reader of all keys can list.
var readableAuditKinds = []string{
	"rule", "pin", "schedule", "namespace", "cell", "node", "address", "recovery", "restore", "retention", "cluster",
}

// checkListAuditRecords judges the request by its filters. A result is never narrowed, since it would look complete.
func checkListAuditRecords(call *checkedCall, request *cutlinev1.ListAuditRecordsRequest) *cutlinev1.Error {
	isReadableKind := slices.Contains(readableAuditKinds, cutlinev1.GetAuditKind(request.Action))
	switch {
	case isAdministrator(call.Rights), isReadableKind && call.HasRange(access.Read, keyspace.Range{}):
		return nil
	case request.Principal != "" && request.Principal == call.GetName():
		return call.CheckAnyGrant()
	default:
		return call.NewDenial("has no admin grant for all keys; it may select its own records (--principal), " +
			"or with a read grant for all keys those of one action (--action) other than grant, limit, principal and archive")
	}
}

// operationQuery is a GetTopLoadRequest or a ListSlowRequestsRequest.
type operationQuery interface {
	GetFilter() *cutlinev1.OperationFilter
}

// checkOperationQuery requires more than a read grant for the prefix, because the result names its other readers.
func checkOperationQuery(call *checkedCall, request operationQuery) *cutlinev1.Error {
	prefix := request.GetFilter().GetPrefix()
	if call.HasRange(access.Read, keyspace.Range{}) || call.HasRange(access.Admin, keyspace.NewPrefixRange(prefix)) {
		return nil
	}
	return call.NewDenial("has neither a read grant for all keys nor an admin grant for the prefix %.100q", prefix)
}
