package etcdapi

import (
	"cmp"
	"context"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell"
	"github.com/muralto/cutline/internal/cell/replica"
	"github.com/muralto/cutline/internal/model/keyspace"
)

// Put needs a transaction only for its options.
func (s *Service) Put(ctx context.Context, request *pb.PutRequest) (*pb.PutResponse, error) {
	if request.PrevKv || request.IgnoreValue || request.IgnoreLease || request.Lease != 0 {
		response, err := s.executeAlone(ctx, &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: request}})
		return response.GetResponsePut(), err
	}
	if err := validatePut(request); err != nil {
		return nil, err
	}
	put := &cutlinev1.Operation{
		Type: cutlinev1.OperationType_OPERATION_TYPE_PUT, Key: request.Key, Value: request.Value,
	}
	result, err := s.executeWrite(ctx, put)
	if err != nil {
		return nil, convertError(err)
	}
	return &pb.PutResponse{Header: s.newHeader(result.Revision)}, nil
}

// DeleteRange deletes keys of one key group at one revision.
func (s *Service) DeleteRange(ctx context.Context, request *pb.DeleteRangeRequest) (*pb.DeleteRangeResponse, error) {
	response, err := s.executeAlone(ctx, &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: request}})
	if request.PrevKv && strings.HasPrefix(cutlinev1.FindError(err).GetMessage(), cell.OversizedResponseMessage) {
		return s.deleteLargeRange(markAdmitted(ctx), request)
	}
	return response.GetResponseDeleteRange(), err
}

func (s *Service) executeAlone(ctx context.Context, operation *pb.RequestOp) (*pb.ResponseOp, error) {
	response, err := s.Txn(ctx, &pb.TxnRequest{Success: []*pb.RequestOp{operation}})
	if err != nil {
		return nil, err
	}
	return response.Responses[0], nil
}

// Txn executes request as a transaction of one key group, unless it joins the queue of a lock or only reads history.
func (s *Service) Txn(ctx context.Context, request *pb.TxnRequest) (*pb.TxnResponse, error) {
	if join := parseQueueJoin(request); join != nil {
		return s.joinQueue(ctx, join)
	}
	// A caller that cannot read the prefix cannot acquire the lock.
	if join := parseWriterJoin(request); join != nil && s.backend.CheckRead(ctx, join.queue) == nil {
		return s.joinQueue(ctx, join)
	}
	if isHistoricalTxn(request) {
		return s.executeHistoricalTxn(ctx, request)
	}
	return s.executeTxn(ctx, request)
}

func (s *Service) executeTxn(ctx context.Context, request *pb.TxnRequest) (*pb.TxnResponse, error) {
	var converter txnConverter
	converted := converter.convertRequest(request, nil)
	switch {
	case converter.err != nil:
		return nil, converter.err
	case converted.SizeVT() > cutlinev1.MaxTxnBytes:
		return nil, rpctypes.ErrGRPCRequestTooLarge
	case !converter.hasKeys:
		if err := s.backend.CheckAnyGrant(ctx); err != nil {
			return nil, convertError(err)
		}
		revision, err := s.awaitHeaderRevision(ctx, 0)
		if err != nil {
			return nil, err
		}
		return convertResponse(request, buildEmptyResponse(converted), &txnHeaders{final: s.newHeader(revision)}), nil
	}
	operation, failure := converted.BuildOperation()
	if failure != nil && strings.HasPrefix(failure.Message, cutlinev1.DuplicateKeyMessage) {
		return nil, rpctypes.ErrGRPCDuplicateKey
	} else if failure != nil {
		return nil, failure
	}
	var result *cutlinev1.Result
	var err error
	if operation.Type.IsWrite() {
		// kube-apiserver resumes a watch above the revision of one event, so two objects must not share it.
		replica.RequestRevisionClass(operation)
		result, err = s.executeWrite(ctx, operation)
	} else if err = s.checkLeader(ctx, operation.Key); err == nil {
		result, err = s.executeRead(ctx, operation, keyspace.NewKeyRange(operation.Key))
	}
	if err != nil {
		return nil, convertError(err)
	}
	response, err := result.DecodeTxn()
	if err != nil {
		return nil, err
	}
	headers := &txnHeaders{current: s.newHeader(response.Revision), final: s.newHeader(response.Revision)}
	return convertResponse(request, response, headers), nil
}

// txnHeaders gives each operation the revision of the state that it has seen.
type txnHeaders struct {
	// current is shared by the operations before the first write, and is final from that write on.
	current, final *pb.ResponseHeader
}

// recordWrite precedes the conversion of an operation that has changed a key.
func (h *txnHeaders) recordWrite() {
	if h.current != h.final {
		h.current.Revision = h.final.Revision - 1
		h.current = h.final
	}
}

// buildEmptyResponse returns the response of a request that holds only nested transactions.
func buildEmptyResponse(request *cutlinev1.TxnRequest) *cutlinev1.TxnResponse {
	response := &cutlinev1.TxnResponse{Succeeded: true}
	for _, operation := range request.Success {
		response.Results = append(response.Results, &cutlinev1.TxnResult{Txn: buildEmptyResponse(operation.GetTxn())})
	}
	return response
}

func validatePut(request *pb.PutRequest) error {
	switch err := validateKeys(request.Key, nil); {
	case err != nil:
		return err
	case request.IgnoreValue && len(request.Value) != 0:
		return rpctypes.ErrGRPCValueProvided
	case request.IgnoreLease && request.Lease != 0:
		return rpctypes.ErrGRPCLeaseProvided
	case len(request.Value) > cutlinev1.MaxValueBytes:
		return rpctypes.ErrGRPCRequestTooLarge
	}
	return nil
}

// txnConverter converts a request, and keeps its first error.
type txnConverter struct {
	err            error
	hasKeys        bool
	conditionCount int
}

// addKeys checks a key or a range of the transaction. err is the result of its other checks.
func (c *txnConverter) addKeys(key, rangeEnd []byte, err error) {
	if err == nil && isUnboundedEnd(rangeEnd) {
		err = status.Errorf(codes.InvalidArgument, "transaction spans key groups: the range from %q has no end", key)
	}
	c.hasKeys, c.err = true, cmp.Or(c.err, err)
}

// convertRequest counts the operations of a nested request towards outerCount.
func (c *txnConverter) convertRequest(request *pb.TxnRequest, outerCount *int) *cutlinev1.TxnRequest {
	converted := new(cutlinev1.TxnRequest)
	if c.conditionCount += len(request.Compare); c.conditionCount > cutlinev1.MaxTxnOperations {
		c.err = cmp.Or(c.err, rpctypes.ErrGRPCTooManyOps)
	}
	for index := 0; index < len(request.Compare) && c.err == nil; index++ {
		converted.Conditions = append(converted.Conditions, c.convertCompare(request.Compare[index]))
	}
	converted.Success = c.convertBranch(request.Success, cmp.Or(outerCount, new(int)))
	converted.Failure = c.convertBranch(request.Failure, cmp.Or(outerCount, new(int)))
	return converted
}

var comparisons = map[pb.Compare_CompareResult]cutlinev1.Comparison{
	pb.Compare_EQUAL: cutlinev1.Comparison_COMPARISON_EQUAL, pb.Compare_NOT_EQUAL: cutlinev1.Comparison_COMPARISON_NOT_EQUAL,
	pb.Compare_GREATER: cutlinev1.Comparison_COMPARISON_GREATER, pb.Compare_LESS: cutlinev1.Comparison_COMPARISON_LESS,
}

func (c *txnConverter) convertCompare(compare *pb.Compare) *cutlinev1.TxnCondition {
	c.addKeys(compare.Key, compare.RangeEnd, validateKeys(compare.Key, compare.RangeEnd))
	comparison, isKnown := comparisons[compare.Result]
	condition := &cutlinev1.TxnCondition{Key: compare.Key, End: compare.RangeEnd, Comparison: comparison}
	switch compare.Target {
	case pb.Compare_VALUE:
		condition.Target = &cutlinev1.TxnCondition_Value{Value: compare.GetValue()}
	case pb.Compare_MOD:
		condition.Target = &cutlinev1.TxnCondition_Revision{Revision: compare.GetModRevision()}
	case pb.Compare_CREATE:
		condition.Target = &cutlinev1.TxnCondition_CreateRevision{CreateRevision: compare.GetCreateRevision()}
	case pb.Compare_VERSION:
		condition.Target = &cutlinev1.TxnCondition_Version{Version: compare.GetVersion()}
	case pb.Compare_LEASE:
		condition.Target = &cutlinev1.TxnCondition_Lease{Lease: compare.GetLease()}
	}
	if !isKnown || condition.Target == nil {
		c.err = cmp.Or(c.err, status.Errorf(codes.InvalidArgument, "compare has the unknown result %d or target %d", compare.Result, compare.Target))
	}
	return condition
}

func (c *txnConverter) convertBranch(branch []*pb.RequestOp, count *int) (converted []*cutlinev1.TxnOperation) {
	if *count += len(branch); *count > cutlinev1.MaxTxnOperations {
		c.err = cmp.Or(c.err, rpctypes.ErrGRPCTooManyOps)
	}
	for index := 0; index < len(branch) && c.err == nil; index++ {
		operation := new(cutlinev1.TxnOperation)
		switch kind := branch[index].Request.(type) {
		case *pb.RequestOp_RequestRange:
			operation.Kind = &cutlinev1.TxnOperation_Read{Read: c.convertRead(kind.RequestRange)}
		case *pb.RequestOp_RequestPut:
			put := kind.RequestPut
			c.addKeys(put.Key, nil, validatePut(put))
			operation.Kind = &cutlinev1.TxnOperation_Put{Put: &cutlinev1.TxnPut{
				Key: put.Key, Value: put.Value, ReturnPrevious: put.PrevKv, KeepValue: put.IgnoreValue,
				Lease: put.Lease, KeepExpiry: put.IgnoreLease, MustExist: put.IgnoreLease,
			}}
		case *pb.RequestOp_RequestDeleteRange:
			deletion := kind.RequestDeleteRange
			c.addKeys(deletion.Key, deletion.RangeEnd, validateKeys(deletion.Key, deletion.RangeEnd))
			operation.Kind = &cutlinev1.TxnOperation_Delete{Delete: &cutlinev1.TxnDelete{Key: deletion.Key, End: deletion.RangeEnd, ReturnPrevious: deletion.PrevKv}}
		case *pb.RequestOp_RequestTxn:
			operation.Kind = &cutlinev1.TxnOperation_Txn{Txn: c.convertRequest(kind.RequestTxn, count)}
		default:
			c.err = rpctypes.ErrGRPCKeyNotFound // etcd returns this for an empty operation.
		}
		converted = append(converted, operation)
	}
	return converted
}

// convertRead leaves filters and sorting to convertResponse.
func (c *txnConverter) convertRead(request *pb.RangeRequest) *cutlinev1.TxnRead {
	err := validateRange(request)
	if err == nil && request.Revision > 0 {
		err = newUnsupportedError("a transaction that reads the past revision %d can hold only ranges with a revision", request.Revision)
	}
	c.addKeys(request.Key, request.RangeEnd, err)
	read := &cutlinev1.TxnRead{Key: request.Key, End: request.RangeEnd, KeysOnly: !needsValues(request), CountOnly: request.CountOnly}
	if request.Limit > 0 && isKeyOrder(request) && !hasFilters(request) {
		read.Limit = uint32(min(request.Limit, cutlinev1.MaxTxnRows) + 1)
	}
	return read
}

func convertResponse(request *pb.TxnRequest, response *cutlinev1.TxnResponse, headers *txnHeaders) *pb.TxnResponse {
	converted, branch := &pb.TxnResponse{Header: headers.final, Succeeded: response.Succeeded}, request.Failure
	if response.Succeeded {
		branch = request.Success
	}
	for index, result := range response.Results {
		operation := new(pb.ResponseOp)
		switch kind := branch[index].Request.(type) {
		case *pb.RequestOp_RequestRange:
			rows := rangeResult{request: kind.RequestRange}
			for _, row := range result.Rows {
				rows.addRow(row.Key, row, false)
			}
			rows.rowCount = int64(result.Count)
			operation.Response = &pb.ResponseOp_ResponseRange{ResponseRange: rows.buildResponse(headers.current)}
		case *pb.RequestOp_RequestPut:
			headers.recordWrite()
			put := &pb.PutResponse{Header: headers.current}
			if len(result.Rows) > 0 {
				put.PrevKv = convertRow(result.Rows[0].Key, result.Rows[0])
			}
			operation.Response = &pb.ResponseOp_ResponsePut{ResponsePut: put}
		case *pb.RequestOp_RequestDeleteRange:
			if result.Count > 0 {
				headers.recordWrite()
			}
			deletion := &pb.DeleteRangeResponse{Header: headers.current, Deleted: int64(result.Count), PrevKvs: convertRows(result.Rows)}
			operation.Response = &pb.ResponseOp_ResponseDeleteRange{ResponseDeleteRange: deletion}
		case *pb.RequestOp_RequestTxn:
			operation.Response = &pb.ResponseOp_ResponseTxn{ResponseTxn: convertResponse(kind.RequestTxn, result.Txn, headers)}
		}
		converted.Responses = append(converted.Responses, operation)
	}
	return converted
}
