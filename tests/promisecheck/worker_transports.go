package main

import (
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/metadata"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
)

type sendFunction = func(context.Context, *Operation) error

func isEtcdRefusal(err error) bool {
	converted := rpctypes.Error(err)
	return errors.Is(converted, rpctypes.ErrNoLeader) || errors.Is(converted, rpctypes.ErrTooManyRequests)
}

// chooseTransport replaces the blocking Go client for about half of the operations on one key.
func (w *Worker) chooseTransport(operation *Operation, blocking sendFunction) sendFunction {
	if !slices.Contains([]string{"get", "put", "conditional-put", "delete", "increment"}, operation.Kind) {
		return blocking
	}
	operation.Transport = chooseElement(w.random, []string{"", "", "", "", "submit", "submit-borrowing", "unary", "batch"})
	switch operation.Transport {
	case "":
		return blocking
	case "submit", "submit-borrowing":
		return w.submitOperation
	}
	return w.sendDuplicates
}

func (w *Worker) buildRequest(operation *Operation) *cutlinev1.Operation {
	request := &cutlinev1.Operation{
		Id:   uint64(operation.ID),
		Type: cutlinev1.OperationType_OPERATION_TYPE_GET,
		Key:  []byte(operation.Group),
	}
	if len(operation.Writes) == 0 {
		return request
	}
	w.attachCause(operation)
	request.AfterRevision = operation.AfterRevision
	if len(operation.Conditions) > 0 {
		request.IfRevision = new(operation.Conditions[0].Revision)
	}
	switch write := operation.Writes[0]; write.Type {
	case writePut:
		request.Type, request.Value = cutlinev1.OperationType_OPERATION_TYPE_PUT, padValue(write.Value)
	case writeDelete:
		request.Type = cutlinev1.OperationType_OPERATION_TYPE_DELETE
	case writeIncrement:
		request.Type, request.Delta = cutlinev1.OperationType_OPERATION_TYPE_INCREMENT, write.Delta
		request.Min, request.Max = new(-write.Bound), new(write.Bound)
	}
	return request
}

func storeResult(operation *Operation, result *cutlinev1.Result) error {
	switch row := result.Row; {
	case result.Error != nil:
		return client.ConvertError(result.Error)
	case len(operation.Writes) > 0:
		operation.Revision, operation.Writes[0].Counter = result.Revision, result.Counter
	default:
		operation.Reads = []Row{
			{
				Key:            operation.Group,
				Value:          unpadValue(row.GetValue()),
				Revision:       row.GetRevision(),
				CreateRevision: row.GetCreateRevision(),
				Version:        row.GetVersion(),
			},
		}
		operation.Revision = result.Revision
	}
	return nil
}

func (w *Worker) submitOperation(ctx context.Context, operation *Operation) error {
	submit := w.store.Submit
	if operation.Transport == "submit-borrowing" {
		submit = w.store.SubmitBorrowing
	}
	deadline, _ := ctx.Deadline()
	results := make(chan *cutlinev1.Result, 2)
	var callCount atomic.Int32
	request := w.buildRequest(operation)
	submit(request, max(time.Until(deadline), time.Millisecond), func(result *cutlinev1.Result) {
		if count := callCount.Add(1); count > 1 || result.Id != request.Id {
			w.recorder.addViolation("api", "call %d of the callback of operation %d has result {%v}", count, request.Id, result)
		}
		results <- result.CloneVT()
	})
	result := <-results
	clear(request.Value) // The caller may reuse it now.
	return storeResult(operation, result)
}

// sendAttempt returns an OUTCOME_UNKNOWN result for an error without the Error detail.
func (w *Worker) sendAttempt(
	ctx context.Context, node *Node, transport string, request *cutlinev1.Operation,
) *cutlinev1.Result {
	// With -restore, a late attempt can reach the new cluster, which must refuse it.
	ctx = metadata.AppendToOutgoingContext(ctx, "cutline-cluster-id", w.Cluster.store.GetClusterID())
	stub, result := cutlinev1.NewStoreClient(node.connection), &cutlinev1.Result{}
	options := &cutlinev1.WriteOptions{
		AfterRevision: request.AfterRevision,
		RequestId:     request.RequestId,
		Deadline:      request.Deadline,
	}
	var err error
	switch {
	case transport == "batch":
		var response *cutlinev1.BatchResponse
		if response, err = stub.Batch(ctx, &cutlinev1.BatchRequest{Operations: []*cutlinev1.Operation{request}}); err == nil {
			result = response.Results[0]
		}
	case request.Type == cutlinev1.OperationType_OPERATION_TYPE_GET:
		var response *cutlinev1.GetResponse
		response, err = stub.Get(ctx, &cutlinev1.GetRequest{Key: request.Key})
		result.Row, result.Revision = response.GetRow(), response.GetRevision()
	case request.Type == cutlinev1.OperationType_OPERATION_TYPE_PUT:
		var response *cutlinev1.WriteResponse
		response, err = stub.Put(ctx,
			&cutlinev1.PutRequest{Key: request.Key, Value: request.Value, IfRevision: request.IfRevision, Options: options})
		result.Revision = response.GetRevision()
	case request.Type == cutlinev1.OperationType_OPERATION_TYPE_DELETE:
		var response *cutlinev1.WriteResponse
		response, err = stub.Delete(ctx,
			&cutlinev1.DeleteRequest{Key: request.Key, IfRevision: request.IfRevision, Options: options})
		result.Revision = response.GetRevision()
	default:
		var response *cutlinev1.IncrementResponse
		response, err = stub.Increment(
			ctx,
			&cutlinev1.IncrementRequest{
				Key:     request.Key,
				Delta:   request.Delta,
				Min:     request.Min,
				Max:     request.Max,
				Options: options,
			},
		)
		result.Revision, result.Counter = response.GetRevision(), response.GetValue()
	}
	if err != nil {
		if result.Error = cutlinev1.FindError(err); result.Error == nil {
			result.Error = &cutlinev1.Error{Code: cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN, Message: err.Error()}
		}
	}
	return result
}

func isRefusal(result *cutlinev1.Result) bool {
	return errors.Is(client.ConvertError(result.Error), client.ErrRefused)
}

func isDefinite(result *cutlinev1.Result) bool {
	code := result.Error.GetCode()
	return !isRefusal(result) && code != cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN &&
		code != cutlinev1.ErrorCode_ERROR_CODE_INTERNAL
}

func describeResult(result *cutlinev1.Result) string {
	if result.Error != nil {
		return fmt.Sprint(result.Error.Code, " at ", result.Error.Revision)
	}
	return fmt.Sprint("revision ", result.Revision, ", counter ", result.Counter)
}

// sendDuplicates sends one request ID to up to three nodes at once, and sometimes again up to 28 s
// after a definite result. All definite results must be equal.
func (w *Worker) sendDuplicates(ctx context.Context, operation *Operation) error {
	request := w.buildRequest(operation)
	if len(operation.Writes) == 0 {
		err := storeResult(operation, w.sendAttempt(ctx, w.node, operation.Transport, request))
		return err
	}
	request.RequestId, request.Deadline = make([]byte, 16), time.Now().Add(25*time.Second).UnixMicro()
	_, _ = cryptorand.Read(request.RequestId)
	nodes := []*Node{w.node, chooseElement(w.random, w.listRegionNodes(w.node.region)), chooseElement(w.random, w.nodes)}
	nodes = nodes[:1+w.random.IntN(3)]
	results := make([]*cutlinev1.Result, len(nodes))
	var attempts sync.WaitGroup
	for index, node := range nodes {
		attempts.Go(func() { results[index] = w.sendAttempt(ctx, node, operation.Transport, request) })
	}
	attempts.Wait()
	index := slices.IndexFunc(results, isDefinite)
	if index < 0 {
		if slices.ContainsFunc(results, func(result *cutlinev1.Result) bool { return !isRefusal(result) }) {
			return client.ErrOutcomeUnknown
		}
		return client.ErrRefused
	}
	compareResult := func(result *cutlinev1.Result) {
		if isDefinite(result) && describeResult(result) != describeResult(results[index]) {
			w.recorder.addViolation("retries", "attempts of operation %d on key %q have the results {%v} and {%v}",
				request.Id, request.Key, results[index], result)
		}
	}
	for _, result := range results {
		compareResult(result)
	}
	if node, transport := chooseElement(w.random, w.nodes), operation.Transport; w.random.IntN(3) == 0 {
		time.AfterFunc(time.Duration(w.random.IntN(28000))*time.Millisecond, func() {
			lateContext, cancel := context.WithTimeout(context.Background(), 2*time.Second)
			defer cancel()
			// After its deadline, the attempt only must not take effect again.
			if result := w.sendAttempt(
				lateContext,
				node,
				transport,
				request,
			); time.Now().Add(time.Second).UnixMicro() < request.Deadline &&
				!w.settings.usesRecovery {
				compareResult(result)
			}
		})
	}
	return storeResult(operation, results[index])
}
