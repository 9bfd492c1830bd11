package checker

import (
	"fmt"
	"math/rand/v2"
	"strings"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/keyspace"
)

const txnRegisterCount = 3

// GetTxnGroupDepth returns the group depth for prefix under which the keys of
// NewTxnWorkloadRequest(prefix+SEGMENT+"/") are a key group, and keys with fewer slashes are not.
func GetTxnGroupDepth(prefix string) uint32 { return uint32(strings.Count(prefix, "/") + 2) }

// NewTxnWorkloadRequest returns a random request on a few keys that start with prefix+"txn/":
// usually a transaction, or else a get or a put. knownRevision is that of a recent transaction.
// Each call of newValue must return another value.
func NewTxnWorkloadRequest(random *rand.Rand, prefix string, knownRevision int64, newValue func() []byte) *cutlinev1.Operation {
	prefix += "txn/"
	formatKey := func(index int) []byte { return fmt.Appendf(nil, "%s%d", prefix, index) }
	txn := new(cutlinev1.TxnRequest)
	switch percentile := random.IntN(100); {
	case percentile < 15:
		return &cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_GET, Key: formatKey(random.IntN(txnRegisterCount + 1))}
	case percentile < 20:
		return &cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_PUT, Key: formatKey(random.IntN(txnRegisterCount)), Value: newValue()}
	case percentile < 45:
		keys := keyspace.NewPrefixRange([]byte(prefix))
		txn.Success = []*cutlinev1.TxnOperation{{Kind: &cutlinev1.TxnOperation_Read{Read: &cutlinev1.TxnRead{Key: keys.Start, End: keys.End}}}}
	default:
		// The first write is a put, whose value identifies the transaction.
		indexes := random.Perm(txnRegisterCount)[:1+random.IntN(txnRegisterCount)]
		for _, index := range indexes {
			operation := &cutlinev1.TxnOperation{Kind: &cutlinev1.TxnOperation_Delete{Delete: &cutlinev1.TxnDelete{Key: formatKey(index)}}}
			if index == indexes[0] || random.IntN(3) > 0 {
				operation.Kind = &cutlinev1.TxnOperation_Put{Put: &cutlinev1.TxnPut{Key: formatKey(index), Value: newValue()}}
			}
			txn.Success = append(txn.Success, operation)
		}
		increment := &cutlinev1.TxnIncrement{Key: formatKey(txnRegisterCount), Delta: random.Int64N(1<<41) - 1<<40}
		txn.Success = append(txn.Success, &cutlinev1.TxnOperation{Kind: &cutlinev1.TxnOperation_Increment{Increment: increment}})
		if percentile < 55 {
			increment.Min = new(int64(0))
		} else if percentile < 70 {
			target := &cutlinev1.TxnCondition_Revision{Revision: knownRevision * int64(random.IntN(2))}
			txn.Conditions = []*cutlinev1.TxnCondition{{Key: formatKey(indexes[0]), Target: target}}
		}
	}
	return buildValidTxn(txn)
}

func buildValidTxn(txn *cutlinev1.TxnRequest) *cutlinev1.Operation {
	operation, err := txn.BuildOperation()
	if err != nil {
		panic(fmt.Sprintf("the generated transaction %v is invalid: %v", txn, err))
	}
	return operation
}

// AddTxnMinimumCounts also requires count successful transactions of each kind.
func AddTxnMinimumCounts(minimumCounts map[string]int, count int) map[string]int {
	minimumCounts["txn/ok"], minimumCounts["read_txn/ok"] = count, count
	return minimumCounts
}
