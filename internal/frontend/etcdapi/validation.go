package etcdapi

import (
	"bytes"
	"cmp"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"github.com/muralto/cutline/internal/cell/namespace"
)

// maxTxnOperations is etcd's default limit of the comparisons, and of the operations of a branch.
const maxTxnOperations = 128

// maxNestedOperations bounds the operations of all branches and levels of a transaction, which one command applies.
const maxNestedOperations = namespace.MaxAtomicKeyCount

// countOperations does not count the nested transactions themselves.
func countOperations(request *pb.TxnRequest) (operationCount int) {
	for _, branch := range [...][]*pb.RequestOp{request.Success, request.Failure} {
		for _, operation := range branch {
			if nested := operation.GetRequestTxn(); nested != nil {
				operationCount += countOperations(nested)
			} else {
				operationCount++
			}
		}
	}
	return operationCount
}

// validateTxn returns the error with which etcd refuses request before its log.
func validateTxn(request *pb.TxnRequest) error {
	if err := validateOperations(request, maxTxnOperations); err != nil {
		return err
	}
	if countOperations(request) > maxNestedOperations {
		return rpctypes.ErrGRPCTooManyOps
	}
	for _, branch := range [...][]*pb.RequestOp{request.Success, request.Failure} {
		if len(branch) > 1 || len(branch) == 1 && branch[0].GetRequestTxn() != nil {
			if _, isValid := collectWrites(branch); !isValid {
				return rpctypes.ErrGRPCDuplicateKey
			}
		}
	}
	if proto.Size(request) > namespace.MaxRequestBytes {
		return rpctypes.ErrGRPCRequestTooLarge
	}
	return nil
}

// validateOperations leaves to each nested transaction what the longest list of request leaves of maxCount.
func validateOperations(request *pb.TxnRequest, maxCount int) error {
	count := max(len(request.Compare), len(request.Success), len(request.Failure))
	if count > maxCount {
		return rpctypes.ErrGRPCTooManyOps
	}
	if slices.ContainsFunc(request.Compare, func(comparison *pb.Compare) bool { return len(comparison.Key) == 0 }) {
		return rpctypes.ErrGRPCEmptyKey
	}
	for _, branch := range [...][]*pb.RequestOp{request.Success, request.Failure} {
		for _, operation := range branch {
			if err := validateOperation(operation, maxCount-count); err != nil {
				return err
			}
		}
	}
	return nil
}

func validateOperation(operation *pb.RequestOp, maxCount int) error {
	switch kind := operation.Request.(type) {
	case *pb.RequestOp_RequestRange:
		return cmp.Or(validateKey(kind.RequestRange.Key), validateOrder(kind.RequestRange))
	case *pb.RequestOp_RequestPut:
		return cmp.Or(validateKey(kind.RequestPut.Key), validatePutOptions(kind.RequestPut))
	case *pb.RequestOp_RequestDeleteRange:
		return validateKey(kind.RequestDeleteRange.Key)
	case *pb.RequestOp_RequestTxn:
		return validateOperations(kind.RequestTxn, maxCount)
	default:
		return rpctypes.ErrGRPCKeyNotFound
	}
}

func validateKey(key []byte) error {
	if len(key) == 0 {
		return rpctypes.ErrGRPCEmptyKey
	}
	return nil
}

func validateOrder(request *pb.RangeRequest) error {
	if request.SortOrder < pb.RangeRequest_NONE || request.SortOrder > pb.RangeRequest_DESCEND || rowOrders[request.SortTarget] == nil {
		return rpctypes.ErrGRPCInvalidSortOption
	}
	return nil
}

func validatePutOptions(request *pb.PutRequest) error {
	switch {
	case request.IgnoreValue && len(request.Value) != 0:
		return rpctypes.ErrGRPCValueProvided
	case request.IgnoreLease && request.Lease != 0:
		return rpctypes.ErrGRPCLeaseProvided
	}
	return nil
}

// writeSet holds what a branch may write.
type writeSet struct {
	puts      map[string]bool
	deletions []*pb.DeleteRangeRequest
}

// isWritten takes each range_end literally, as etcd's check does, so a deletion without an end covers no key.
func (w *writeSet) isWritten(key string) bool {
	return w.puts[key] || slices.ContainsFunc(w.deletions, func(deletion *pb.DeleteRangeRequest) bool {
		if len(deletion.RangeEnd) == 0 {
			return key == string(deletion.Key)
		}
		return bytes.Compare(deletion.Key, []byte(key)) <= 0 && key < string(deletion.RangeEnd)
	})
}

// collectWrites returns false if etcd refuses branch because a put repeats the key of another write. etcd compares
// a put of a nested transaction with the deletions of branch and of earlier transactions, and a put of branch with all writes.
func collectWrites(branch []*pb.RequestOp) (writes writeSet, isValid bool) {
	writes.puts = map[string]bool{}
	for _, operation := range branch {
		if deletion := operation.GetRequestDeleteRange(); deletion != nil {
			writes.deletions = append(writes.deletions, deletion)
		}
	}
	for _, operation := range branch {
		if nested := operation.GetRequestTxn(); nested != nil && !writes.addNestedWrites(nested) {
			return writes, false
		}
	}
	for _, operation := range branch {
		if put := operation.GetRequestPut(); put != nil {
			if writes.isWritten(string(put.Key)) {
				return writes, false
			}
			writes.puts[string(put.Key)] = true
		}
	}
	return writes, true
}

// addNestedWrites lets both branches of nested write the same key, because only one of them runs.
func (w *writeSet) addNestedWrites(nested *pb.TxnRequest) (isValid bool) {
	success, isSuccessValid := collectWrites(nested.Success)
	failure, isFailureValid := collectWrites(nested.Failure)
	for key := range failure.puts {
		success.puts[key] = true
	}
	for key := range success.puts {
		if w.isWritten(key) {
			return false
		}
		w.puts[key] = true
	}
	w.deletions = append(append(w.deletions, success.deletions...), failure.deletions...)
	return isSuccessValid && isFailureValid
}
