package grpcapi

import (
	"cmp"
	"context"
	"slices"
	"strconv"
	"time"

	"google.golang.org/grpc/metadata"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/frontend/access"
	"github.com/muralto/cutline/internal/frontend/leases"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/lease"
)

// minContinuationTimeout is the remaining time of a call from which the node continues a revocation, instead of the caller.
const minContinuationTimeout = 5 * time.Second

// leaseService implements the Leases service.
type leaseService struct {
	cutlinev1.UnimplementedLeasesServer
	server     *Server
	lockQueues lockQueueSet
}

// leaseMethod is a method of leases.Service.
type leaseMethod[Request, Response any] func(*leases.Service, leases.Caller, Request, time.Duration, func(Response, error))

func (s *leaseService) describeCaller(ctx context.Context) leases.Caller {
	rights := s.server.getCaller(ctx).GetRights()
	return leases.Caller{
		Principal:       rights.GetPrincipalID(),
		IsAdministrator: rights.HasRange(access.Admin, keyspace.Range{}),
		LeaseRegion:     cmp.Or(metadata.ValueFromIncomingContext(ctx, cutlinev1.LeaseRegionHeader)...),
	}
}

func bindLeaseCall[Request, Response any](
	ctx context.Context, s *leaseService, method leaseMethod[Request, Response], request Request,
) backendCall[Response] {
	return func(backend *storeBackend, done func(Response, error)) {
		method(backend.leases, s.describeCaller(ctx), request, getTimeout(ctx), done)
	}
}

func (s *leaseService) scopeRequestID(ctx context.Context, options *cutlinev1.WriteOptions) *cutlinev1.Error {
	caller := s.server.getCaller(ctx)
	if caller == nil {
		return nil
	}
	rights := caller.GetRights()
	rights.ScopeRequestID(options.GetRequestId())
	return caller.CheckRetryDeadline(rights, options.GetDeadline())
}

func (s *leaseService) GrantLease(ctx context.Context, request *cutlinev1.GrantLeaseRequest) (*cutlinev1.Lease, error) {
	if failure := cutlinev1.CheckKnownFields(request, request.Options); failure != nil {
		return nil, failure
	}
	if refusal := s.scopeRequestID(ctx, request.Options); refusal != nil {
		return nil, refusal
	}
	return awaitChange(ctx, s.server, bindLeaseCall(ctx, s, (*leases.Service).GrantLease, request))
}

func (s *leaseService) RenewLeases(
	ctx context.Context, request *cutlinev1.RenewLeasesRequest,
) (*cutlinev1.RenewLeasesResponse, error) {
	if caller := s.server.getCaller(ctx); caller.GetRights().HasRateLimit() && len(request.Ids) > 1 {
		caller.ChargeUnits(min(len(request.Ids), cutlinev1.MaxBatchOperations) - 1)
	}
	return awaitChange(ctx, s.server, bindLeaseCall(ctx, s, (*leases.Service).RenewLeases, request))
}

func (s *leaseService) RevokeLease(
	ctx context.Context, request *cutlinev1.RevokeLeaseRequest,
) (*cutlinev1.WriteResponse, error) {
	if failure := cutlinev1.CheckKnownFields(request, request.Options); failure != nil {
		return nil, failure
	}
	endRevision, failure := parseRevisionHeader(ctx, cutlinev1.LeaseEndRevisionHeader)
	if failure != nil {
		return nil, failure
	}
	// A continuation ends no lease, and deletes only keys that the cluster would delete by itself.
	if endRevision == 0 {
		if err := s.checkDeletions(ctx, request.Id); err != nil {
			return nil, err
		}
	}
	if refusal := s.scopeRequestID(ctx, request.Options); refusal != nil {
		return nil, refusal
	}
	for {
		caller := s.describeCaller(ctx)
		caller.LeaseEndRevision = endRevision
		response, err := awaitChange(ctx, s.server, func(backend *storeBackend, done func(*cutlinev1.WriteResponse, error)) {
			backend.leases.RevokeLease(caller, request, getTimeout(ctx), done)
		})
		endRevision = cutlinev1.FindError(err).GetLeaseEndRevision()
		if endRevision == 0 || getTimeout(ctx) < minContinuationTimeout {
			return response, err
		}
	}
}

// checkDeletions requires a write grant for each key of a lease. Only the owner attaches keys, and needs
// that grant to do so, but it may have lost the grant since.
func (s *leaseService) checkDeletions(ctx context.Context, id int64) error {
	rights := s.server.getCaller(ctx).GetRights()
	if rights.HasRange(access.Write, keyspace.Range{}) {
		return nil
	}
	checkKey := func(key []byte) *cutlinev1.Error {
		if rights.HasKey(access.Write, key) {
			return nil
		}
		return rights.NewDenial("has no write grant for all keys of lease %s", cutlinev1.FormatLeaseID(id))
	}
	caller := s.describeCaller(ctx)
	caller.SkipsRange = func(keys keyspace.Range) bool { return rights.HasRange(access.Write, keys) }
	_, err := awaitRead(ctx, s.server, func(backend *storeBackend, done func(*cutlinev1.Lease, error)) {
		backend.leases.VisitLeaseKeys(caller, id, getTimeout(ctx), checkKey, done)
	})
	if cutlinev1.FindError(err).IsLeaseNotFound() {
		return nil // The retry of a revocation must reach its stored result.
	}
	return err
}

func (s *leaseService) GetLease(ctx context.Context, request *cutlinev1.GetLeaseRequest) (*cutlinev1.Lease, error) {
	found, err := awaitRead(ctx, s.server, bindLeaseCall(ctx, s, (*leases.Service).GetLease, request))
	rights := s.server.getCaller(ctx).GetRights()
	for _, key := range found.GetKeys() {
		if !rights.HasKey(access.Read, key) {
			return nil, rights.NewDenial(
				"has no read grant for all keys of lease %s",
				cutlinev1.FormatLeaseID(request.Id),
			)
		}
	}
	return found, err
}

func (s *leaseService) ListLeases(
	ctx context.Context, request *cutlinev1.ListLeasesRequest,
) (*cutlinev1.ListLeasesResponse, error) {
	return awaitRead(ctx, s.server, bindLeaseCall(ctx, s, (*leases.Service).ListLeases, request))
}

// startOperation runs one operation of the caller of ctx. done owns the result.
func (s *storeService) startOperation(
	ctx context.Context, backend *storeBackend, operation *cutlinev1.Operation, done func(*cutlinev1.Result),
) {
	operations := []*cutlinev1.Operation{operation}
	if failure := checkTokenHeaders(ctx, operation); failure != nil {
		done(&cutlinev1.Result{Error: failure})
		return
	}
	if !leases.NeedsLeaseChecks(operation) {
		backend.keys.Execute(operations, func(result *cutlinev1.Result) { done(result.Clone()) })
		return
	}
	if caller := s.server.getCaller(ctx); caller != nil && len(caller.AdmitOperations(operations, done)) == 0 {
		return
	}
	if token, failure := parseTokenHeaders(ctx); failure != nil {
		done(&cutlinev1.Result{Error: failure})
	} else {
		backend.leases.ExecuteTxn(operation, token, done)
	}
}

// checkTokenHeaders refuses a write without a fence in a call that has a header of a fencing token.
func checkTokenHeaders(ctx context.Context, operation *cutlinev1.Operation) *cutlinev1.Error {
	if !operation.Type.IsWrite() {
		return nil
	}
	failure := RefuseTokenHeaders(ctx)
	if failure != nil && operation.Type.IsTxn() {
		if request, _ := operation.DecodeTxn(); request.GetFenceLease() != 0 {
			return nil
		}
	}
	return failure
}

// RefuseTokenHeaders fails if the call of ctx has a header of a fencing token.
func RefuseTokenHeaders(ctx context.Context) *cutlinev1.Error {
	for _, header := range [...]string{cutlinev1.FenceKeyHeader, cutlinev1.FenceRevisionHeader} {
		if len(metadata.ValueFromIncomingContext(ctx, header)) > 0 {
			return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_INVALID,
				"the call has the header %s, but no fence_lease; a fenced write needs Store.Put or Store.Txn with that field", header)
		}
	}
	return nil
}

// parseTokenHeaders refuses several tokens, of which only one would be checked.
func parseTokenHeaders(ctx context.Context) (token lease.Token, failure *cutlinev1.Error) {
	for _, header := range [...]string{cutlinev1.FenceKeyHeader, cutlinev1.FenceRevisionHeader} {
		if values := slices.Compact(metadata.ValueFromIncomingContext(ctx, header)); len(values) > 1 {
			return token, cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_INVALID, "the header %s has different values; a write has one token", header)
		}
	}
	if keys := metadata.ValueFromIncomingContext(ctx, cutlinev1.FenceKeyHeader); len(keys) > 0 {
		token.Key = []byte(keys[len(keys)-1])
	}
	if len(token.Key) > cutlinev1.MaxKeyBytes {
		const format = "the header %s has %d bytes; the limit is %d"
		return token, cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_INVALID, format, cutlinev1.FenceKeyHeader, len(token.Key), cutlinev1.MaxKeyBytes)
	}
	token.Revision, failure = parseRevisionHeader(ctx, cutlinev1.FenceRevisionHeader)
	return token, failure
}

// parseRevisionHeader returns the last value of header, or 0.
func parseRevisionHeader(ctx context.Context, header string) (int64, *cutlinev1.Error) {
	values := metadata.ValueFromIncomingContext(ctx, header)
	if len(values) == 0 {
		return 0, nil
	}
	text := values[len(values)-1]
	revision, err := strconv.ParseInt(text, 10, 64)
	if err != nil {
		const format = "the header %s is %.100q; expected a decimal revision"
		return 0, cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_INVALID, format, header, text)
	}
	return revision, nil
}

// putWithTxn executes a put with a TTL, a lease or a fence.
func (s *storeService) putWithTxn(
	ctx context.Context,
	request *cutlinev1.PutRequest,
) (*cutlinev1.WriteResponse, error) {
	response, err := s.Txn(ctx, request.BuildTxn())
	if err != nil {
		return nil, err
	}
	if !response.Succeeded {
		return nil, cutlinev1.NewRevisionMismatchError(request.Key, request.GetIfRevision(), response.Revision)
	}
	return &cutlinev1.WriteResponse{Revision: response.Revision}, nil
}
