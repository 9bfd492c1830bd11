package etcdapi

import (
	"context"
	"errors"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/muralto/cutline/internal/cell/namespace"
)

// Range reads keys at one revision.
func (s *Service) Range(ctx context.Context, request *pb.RangeRequest) (*pb.RangeResponse, error) {
	response, header, err := s.executeOperation(ctx, &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: request}})
	if err != nil {
		return nil, err
	}
	response.GetResponseRange().Header = header
	return response.GetResponseRange(), nil
}

// Put writes one key.
func (s *Service) Put(ctx context.Context, request *pb.PutRequest) (*pb.PutResponse, error) {
	response, header, err := s.executeOperation(ctx, &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: request}})
	if err != nil {
		return nil, err
	}
	response.GetResponsePut().Header = header
	return response.GetResponsePut(), nil
}

// DeleteRange deletes any number of keys at one revision.
func (s *Service) DeleteRange(ctx context.Context, request *pb.DeleteRangeRequest) (*pb.DeleteRangeResponse, error) {
	response, header, err := s.executeOperation(ctx, &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: request}})
	if err != nil {
		return nil, err
	}
	response.GetResponseDeleteRange().Header = header
	return response.GetResponseDeleteRange(), nil
}

func (s *Service) executeOperation(ctx context.Context, operation *pb.RequestOp) (*pb.ResponseOp, *pb.ResponseHeader, error) {
	response, err := s.Txn(ctx, &pb.TxnRequest{Success: []*pb.RequestOp{operation}})
	if err != nil {
		return nil, nil, err
	}
	return response.Responses[0], response.Header, nil
}

// Txn executes request in one command of the namespace's cell. Rows that do not fit into its result are read afterwards, from
// the snapshots of their operations.
func (s *Service) Txn(ctx context.Context, request *pb.TxnRequest) (*pb.TxnResponse, error) {
	started, executed, err := s.startTxn(ctx, request)
	if err != nil {
		return nil, err
	}
	defer started.releaseHeldBytes()
	limitSnapshots(executed)
	response, err := started.buildTxnResponse(request, executed)
	switch {
	case err == nil:
		response.Header = started.newHeader(executed.Revision)
		return response, nil
	case isWrite(request):
		// Any other error would state that the transaction had no effect.
		return nil, rpctypes.ErrGRPCTimeout
	case errors.Is(err, rpctypes.ErrGRPCCompacted) && ctx.Err() == nil:
		// The pages took so long that their snapshot was purged. A new attempt fails only if it names a compacted revision.
		started.releaseHeldBytes()
		return s.Txn(ctx, request)
	}
	return nil, err
}

// limitSnapshots keeps the further pages of executed within its revision. The operations of a write read at their positions
// in the next revision. If that write has changed no key, another one takes that revision.
func limitSnapshots(executed *namespace.Response) {
	for index := range executed.Results {
		if remainder := executed.Results[index].Page.Remainder; remainder != nil && remainder.Snapshot.Revision > executed.Revision {
			remainder.Snapshot.Index = 0
		}
	}
}

func isWrite(request *pb.TxnRequest) bool {
	return (&namespace.Request{Kind: namespace.KindTxn, Txn: request}).ChangesKeys()
}

func (s *Service) startTxn(ctx context.Context, request *pb.TxnRequest) (*call, *namespace.Response, error) {
	if err := validateTxn(request); err != nil {
		return nil, nil, err
	}
	level := readLevel
	if isWrite(request) {
		level = writeLevel
	}
	return s.executeOnce(ctx, level, request, &namespace.Request{Kind: namespace.KindTxn, Txn: request})
}

// buildTxnResponse removes the outcomes and the results of request from the start of those of executed.
func (c *call) buildTxnResponse(request *pb.TxnRequest, executed *namespace.Response) (*pb.TxnResponse, error) {
	response := &pb.TxnResponse{Header: new(pb.ResponseHeader), Succeeded: executed.Outcomes[0]}
	executed.Outcomes = executed.Outcomes[1:]
	for _, operation := range namespace.SelectBranch(request, response.Succeeded) {
		built, err := c.buildOperationResponse(operation, executed)
		if err != nil {
			return nil, err
		}
		response.Responses = append(response.Responses, built)
	}
	return response, nil
}

func (c *call) buildOperationResponse(operation *pb.RequestOp, executed *namespace.Response) (*pb.ResponseOp, error) {
	if nested := operation.GetRequestTxn(); nested != nil {
		response, err := c.buildTxnResponse(nested, executed)
		return &pb.ResponseOp{Response: &pb.ResponseOp_ResponseTxn{ResponseTxn: response}}, err
	}
	result := &executed.Results[0]
	executed.Results = executed.Results[1:]
	request := operation.GetRequestRange()
	if request == nil {
		request = allRows
	}
	rows, err := c.collectRange(request, &result.Page)
	if err != nil {
		return nil, err
	}
	rows.Header = &pb.ResponseHeader{Revision: result.Revision}
	switch operation.Request.(type) {
	case *pb.RequestOp_RequestPut:
		response := &pb.PutResponse{Header: rows.Header}
		if len(rows.Kvs) > 0 {
			response.PrevKv = rows.Kvs[0]
		}
		return &pb.ResponseOp{Response: &pb.ResponseOp_ResponsePut{ResponsePut: response}}, nil
	case *pb.RequestOp_RequestDeleteRange:
		response := &pb.DeleteRangeResponse{Header: rows.Header, Deleted: result.DeletedCount, PrevKvs: rows.Kvs}
		if result.DeletedCount == namespace.UnknownCount {
			response.Deleted = rows.Count
		}
		return &pb.ResponseOp{Response: &pb.ResponseOp_ResponseDeleteRange{ResponseDeleteRange: response}}, nil
	default:
		return &pb.ResponseOp{Response: &pb.ResponseOp_ResponseRange{ResponseRange: rows}}, nil
	}
}

// Compact raises the floor of the namespace. Its memory is freed in further steps, which only a physical compaction awaits.
func (s *Service) Compact(ctx context.Context, request *pb.CompactionRequest) (*pb.CompactionResponse, error) {
	started, response, err := s.executeOnce(ctx, writeLevel, request, &namespace.Request{Kind: namespace.KindCompact, Revision: request.Revision})
	if err != nil {
		return nil, err
	}
	if response.HasMore && request.Physical {
		if !started.executeSteps() {
			return nil, rpctypes.ErrGRPCTimeout
		}
	} else if response.HasMore {
		started.startSteps()
	}
	return &pb.CompactionResponse{Header: started.newHeader(response.Revision)}, nil
}
