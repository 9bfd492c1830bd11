package proxy

import (
	"cmp"
	"context"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/apimodel"
	"github.com/muralto/cutline/internal/frontend/grpcapi"
	"github.com/muralto/cutline/internal/frontend/stream"
)

// storeService implements Store, except Stream. The calls of this file become operations, which the client batches.
type storeService struct {
	cutlinev1.UnimplementedStoreServer
	server *Server
}

func (s *storeService) Get(ctx context.Context, request *cutlinev1.GetRequest) (*cutlinev1.GetResponse, error) {
	return s.server.relay.Get(ctx, request)
}

func (s *storeService) Put(ctx context.Context, request *cutlinev1.PutRequest) (*cutlinev1.WriteResponse, error) {
	if request.TtlMs != 0 || request.Lease != 0 || request.FenceLease != 0 {
		return s.putWithTxn(ctx, request)
	}
	result, err := s.executeWrite(ctx, request, &cutlinev1.Operation{
		Type: cutlinev1.OperationType_OPERATION_TYPE_PUT, Key: request.Key, Value: request.Value, IfRevision: request.IfRevision,
	})
	return &cutlinev1.WriteResponse{Revision: result.GetRevision()}, err
}

func (s *storeService) putWithTxn(ctx context.Context, request *cutlinev1.PutRequest) (*cutlinev1.WriteResponse, error) {
	if failure := cutlinev1.CheckKnownFields(request); failure != nil {
		return nil, failure
	}
	response, err := s.Txn(ctx, request.BuildTxn())
	if err == nil && !response.Succeeded {
		err = cutlinev1.NewRevisionMismatchError(request.Key, request.GetIfRevision(), response.Revision)
	}
	return &cutlinev1.WriteResponse{Revision: response.GetRevision()}, err
}

func (s *storeService) Delete(ctx context.Context, request *cutlinev1.DeleteRequest) (*cutlinev1.WriteResponse, error) {
	result, err := s.executeWrite(ctx, request, &cutlinev1.Operation{
		Type: cutlinev1.OperationType_OPERATION_TYPE_DELETE, Key: request.Key, IfRevision: request.IfRevision,
	})
	return &cutlinev1.WriteResponse{Revision: result.GetRevision()}, err
}

func (s *storeService) Increment(ctx context.Context, request *cutlinev1.IncrementRequest) (*cutlinev1.IncrementResponse, error) {
	result, err := s.executeWrite(ctx, request, &cutlinev1.Operation{
		Type: cutlinev1.OperationType_OPERATION_TYPE_INCREMENT, Key: request.Key, Delta: request.Delta, Min: request.Min, Max: request.Max,
	})
	return &cutlinev1.IncrementResponse{Value: result.GetCounter(), Revision: result.GetRevision()}, err
}

type writeRequest interface {
	proto.Message
	GetOptions() *cutlinev1.WriteOptions
}

// executeWrite runs operation with the options of request. An operation has no fence and no unknown field, so a request
// with either would take effect without its condition.
func (s *storeService) executeWrite(ctx context.Context, request writeRequest, operation *cutlinev1.Operation) (*cutlinev1.Result, error) {
	options := request.GetOptions()
	if failure := cmp.Or(cutlinev1.CheckKnownFields(request, options), grpcapi.RefuseTokenHeaders(ctx)); failure != nil {
		return nil, failure
	}
	operation.AfterRevision, operation.RequestId, operation.Deadline = options.GetAfterRevision(), options.GetRequestId(), options.GetDeadline()
	return s.server.relay.ExecuteOperation(ctx, operation)
}

func (s *storeService) Txn(ctx context.Context, request *cutlinev1.TxnRequest) (*cutlinev1.TxnResponse, error) {
	if failure := cutlinev1.CheckKnownFields(request.Options); failure != nil {
		return nil, failure
	}
	if failure := grpcapi.RefuseTokenHeaders(ctx); failure != nil && request.FenceLease == 0 {
		if operation, _ := request.BuildOperation(); operation.GetType().IsWrite() {
			return nil, failure
		}
	}
	return s.server.relay.Txn(ctx, request)
}

func (s *storeService) List(ctx context.Context, request *cutlinev1.ListRequest) (*cutlinev1.ListResponse, error) {
	if failure := cutlinev1.ValidateFieldSizes(request); failure != nil {
		return nil, failure
	}
	keys := apimodel.ConvertRange(request.Range)
	result, err := s.server.relay.ExecuteOperation(ctx, &cutlinev1.Operation{
		Type: cutlinev1.OperationType_OPERATION_TYPE_LIST, Key: keys.Start, End: keys.End, Limit: request.Limit,
		MaxStalenessMs: request.MaxStalenessMs, MinRevision: request.MinRevision,
	})
	return &cutlinev1.ListResponse{Rows: result.GetRows(), NextKey: result.GetNextKey(), Revision: result.GetRevision()}, err
}

func (s *storeService) Batch(ctx context.Context, request *cutlinev1.BatchRequest) (*cutlinev1.BatchResponse, error) {
	if failure := stream.ValidateBatch(len(request.Operations), request.SizeVT()); failure != nil {
		return nil, failure
	}
	for _, operation := range request.Operations {
		if operation.Type.IsWrite() {
			if failure := grpcapi.RefuseTokenHeaders(ctx); failure != nil {
				return nil, failure
			}
			break
		}
	}
	clusterTime, err := s.server.relay.GetClusterTime(ctx)
	response := &cutlinev1.BatchResponse{ClusterTime: clusterTime}
	if err != nil || len(request.Operations) == 0 {
		return response, err
	}
	return response, s.server.batchSlots.runInSlot(ctx, func() error {
		response.Results = s.executeOperations(ctx, request.Operations)
		return nil
	})
}

// executeOperations waits for all results even if ctx is canceled, so that its slot covers the memory of operations.
func (s *storeService) executeOperations(ctx context.Context, operations []*cutlinev1.Operation) []*cutlinev1.Result {
	collected := grpcapi.NewBatchResults(len(operations))
	var mutex sync.Mutex
	var unfinished sync.WaitGroup
	unfinished.Add(len(operations))
	callTimeout, maxTimeout := s.server.store.GetTimeout(), cutlinev1.MaxTimeout
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		callTimeout = max(time.Until(deadline), time.Nanosecond)
		maxTimeout = callTimeout
	}
	for index, operation := range operations {
		timeout := callTimeout
		if operation.TimeoutMs != 0 {
			timeout = min(cutlinev1.GetTimeout(operation.TimeoutMs), maxTimeout)
		}
		s.server.store.SubmitBorrowing(operation, timeout, func(result *cutlinev1.Result) {
			defer unfinished.Done()
			mutex.Lock()
			defer mutex.Unlock()
			collected.SetResult(uint64(index), stream.LimitMessage(result.Clone()), operation.Type.IsWrite())
		})
	}
	unfinished.Wait()
	return collected.Results
}
