package grpcapi

import (
	"context"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

func (s *storeService) Txn(ctx context.Context, request *cutlinev1.TxnRequest) (*cutlinev1.TxnResponse, error) {
	if failure := cutlinev1.CheckKnownFields(request.Options); failure != nil {
		return nil, failure
	}
	operation, failure := request.BuildOperation()
	if failure != nil {
		return nil, failure
	}
	result, err := s.executeOperation(ctx, request.Options, operation)
	if err != nil {
		return nil, err
	}
	return result.DecodeTxn()
}
