package grpcapi

import (
	"context"

	"google.golang.org/grpc/metadata"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/apimodel"
)

// storeService implements the Store service.
type storeService struct {
	cutlinev1.UnimplementedStoreServer
	server *Server
}

func (s *storeService) Get(ctx context.Context, request *cutlinev1.GetRequest) (*cutlinev1.GetResponse, error) {
	return awaitRead(ctx, s.server, func(backend *storeBackend, done func(*cutlinev1.GetResponse, error)) {
		if isLockCheck(ctx) {
			done = omitRowValue(done)
		}
		backend.keys.Get(request, getTimeout(ctx), done)
	})
}

func isLockCheck(ctx context.Context) bool {
	return len(metadata.ValueFromIncomingContext(ctx, cutlinev1.LockCheckHeader)) > 0
}

// omitRowValue keeps a lock check, which passes a deficit of the rate limit, from reading a value.
func omitRowValue(done func(*cutlinev1.GetResponse, error)) func(*cutlinev1.GetResponse, error) {
	return func(response *cutlinev1.GetResponse, err error) {
		if response.GetRow() != nil {
			response = response.CloneVT()
			response.Row.Value = nil
		}
		done(response, err)
	}
}

func (s *storeService) Put(ctx context.Context, request *cutlinev1.PutRequest) (*cutlinev1.WriteResponse, error) {
	if failure := cutlinev1.CheckKnownFields(request, request.Options); failure != nil {
		return nil, failure
	}
	if request.TtlMs != 0 || request.Lease != 0 || request.FenceLease != 0 {
		return s.putWithTxn(ctx, request)
	}
	result, err := s.executeOperation(ctx, request.Options, &cutlinev1.Operation{
		Type: cutlinev1.OperationType_OPERATION_TYPE_PUT, Key: request.Key, Value: request.Value, IfRevision: request.IfRevision})
	if err != nil {
		return nil, err
	}
	return &cutlinev1.WriteResponse{Revision: result.Revision}, nil
}

func (s *storeService) Delete(ctx context.Context, request *cutlinev1.DeleteRequest) (*cutlinev1.WriteResponse, error) {
	if failure := cutlinev1.CheckKnownFields(request, request.Options); failure != nil {
		return nil, failure
	}
	result, err := s.executeOperation(ctx, request.Options, &cutlinev1.Operation{
		Type: cutlinev1.OperationType_OPERATION_TYPE_DELETE, Key: request.Key, IfRevision: request.IfRevision})
	if err != nil {
		return nil, err
	}
	return &cutlinev1.WriteResponse{Revision: result.Revision}, nil
}

func (s *storeService) Increment(ctx context.Context, request *cutlinev1.IncrementRequest) (*cutlinev1.IncrementResponse, error) {
	if failure := cutlinev1.CheckKnownFields(request, request.Options); failure != nil {
		return nil, failure
	}
	result, err := s.executeOperation(ctx, request.Options, &cutlinev1.Operation{
		Type: cutlinev1.OperationType_OPERATION_TYPE_INCREMENT, Key: request.Key, Delta: request.Delta, Min: request.Min, Max: request.Max})
	if err != nil {
		return nil, err
	}
	return &cutlinev1.IncrementResponse{Value: result.Counter, Revision: result.Revision}, nil
}

func (s *storeService) List(ctx context.Context, request *cutlinev1.ListRequest) (*cutlinev1.ListResponse, error) {
	if err := validateRange(request.Range); err != nil {
		return nil, err
	}
	keys := apimodel.ConvertRange(request.Range)
	result, err := s.executeOperation(ctx, nil, &cutlinev1.Operation{
		Type: cutlinev1.OperationType_OPERATION_TYPE_LIST, Key: keys.Start, End: keys.End, Limit: request.Limit,
		MaxStalenessMs: request.MaxStalenessMs, MinRevision: request.MinRevision, AfterRevision: request.MinRevision,
	})
	if err != nil {
		return nil, err
	}
	return &cutlinev1.ListResponse{Rows: result.Rows, NextKey: result.NextKey, Revision: result.Revision}, nil
}

func validateRange(keys *cutlinev1.KeyRange) error {
	if failure := cutlinev1.ValidateBounds(keys.GetPrefix(), keys.GetStart(), keys.GetEnd()); failure != nil {
		return failure
	}
	return nil
}

// executeOperation runs the operation of a unary call. options may be nil.
func (s *storeService) executeOperation(ctx context.Context, options *cutlinev1.WriteOptions, operation *cutlinev1.Operation) (*cutlinev1.Result, error) {
	operation.AfterRevision, operation.RequestId, operation.Deadline = options.GetAfterRevision(), options.GetRequestId(), options.GetDeadline()
	operation.TimeoutMs = uint32(getTimeout(ctx).Milliseconds())
	await := awaitRead[*cutlinev1.Result]
	if operation.Type.IsWrite() {
		await = awaitChange
	}
	caller := s.server.getCaller(ctx)
	revocationCount := caller.GetRevocationCount()
	result, err := await(ctx, s.server, func(backend *storeBackend, done func(*cutlinev1.Result, error)) {
		s.startOperation(ctx, backend, operation, func(result *cutlinev1.Result) { done(result, nil) })
	})
	if err != nil {
		return nil, err
	}
	result = caller.RecheckResult(revocationCount, operation, result)
	if result.Error != nil {
		return nil, result.Error
	}
	return result, nil
}
