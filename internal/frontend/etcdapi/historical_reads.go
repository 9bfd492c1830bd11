package etcdapi

import (
	"context"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// This file serves the requests whose rows come from history, instead of the response of a transaction.

// isHistoricalTxn reports whether request holds only ranges with a revision, as the reads of concurrency.STM do.
// Their results are immutable, so they need no key group.
func isHistoricalTxn(request *pb.TxnRequest) bool {
	needsCurrentState := func(operation *pb.RequestOp) bool { return operation.GetRequestRange().GetRevision() <= 0 }
	return len(request.Compare)+len(request.Failure) == 0 && len(request.Success) > 0 &&
		!slices.ContainsFunc(request.Success, needsCurrentState)
}

func (s *Service) executeHistoricalTxn(ctx context.Context, request *pb.TxnRequest) (*pb.TxnResponse, error) {
	if len(request.Success) > cutlinev1.MaxTxnOperations {
		return nil, rpctypes.ErrGRPCTooManyOps
	}
	response := &pb.TxnResponse{Succeeded: true}
	var heldBytes int64
	defer s.releaseRows(&heldBytes)
	for _, operation := range request.Success {
		rows, err := s.collectRange(ctx, operation.GetRequestRange(), &heldBytes)
		if err != nil {
			return nil, err
		}
		ctx = markAdmitted(ctx)
		response.Header = rows.Header
		response.Responses = append(response.Responses, &pb.ResponseOp{Response: &pb.ResponseOp_ResponseRange{ResponseRange: rows}})
	}
	return response, nil
}

// deleteLargeRange serves a request with prev_kv whose rows exceed the response of a transaction.
func (s *Service) deleteLargeRange(ctx context.Context, request *pb.DeleteRangeRequest) (*pb.DeleteRangeResponse, error) {
	read := &pb.RangeRequest{Key: request.Key, RangeEnd: request.RangeEnd}
	// This refuses a range above maxRangeBytes while the call has no effect yet.
	if _, err := s.Range(ctx, read); err != nil {
		return nil, err
	}
	response, err := s.DeleteRange(ctx, &pb.DeleteRangeRequest{Key: request.Key, RangeEnd: request.RangeEnd})
	if err != nil {
		return nil, err
	}
	read.Revision = response.Header.Revision
	if response.Deleted > 0 {
		read.Revision--
	}
	previous, err := s.Range(ctx, read)
	if err != nil {
		return nil, rpctypes.ErrGRPCTimeout // The keys are deleted, which this does not deny.
	}
	response.PrevKvs = previous.Kvs
	return response, nil
}
