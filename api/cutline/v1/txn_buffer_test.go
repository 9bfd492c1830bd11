package cutlinev1

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"
)

// Replicas of earlier releases use the generated decoder alone, so each input must give the same result or error.
func TestTxnBufferAgreesWithGeneratedDecoder(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var buffer TxnBuffer
	validCount := 0
	for range 5000 {
		encoded, _ := buildRandomTxn(random, 2*bufferedOperationCount).MarshalVT()
		for range min(len(encoded), random.IntN(3)) {
			encoded[random.IntN(len(encoded))] = byte(random.IntN(256))
		}
		operation := &Operation{Type: OperationType_OPERATION_TYPE_TXN, Value: encoded}
		expected, expectedAccesses, expectedErr := operation.DecodeCommittedTxn(nil, true)
		actual, actualAccesses, actualErr := operation.DecodeCommittedTxn(&buffer, true)
		hasEqualAccesses := slices.EqualFunc(expectedAccesses, actualAccesses, func(left, right TxnAccess) bool {
			return bytes.Equal(left.Key, right.Key) && left.IsWrite == right.IsWrite
		})
		if !proto.Equal(expected, actual) || !proto.Equal(expectedErr, actualErr) || !hasEqualAccesses {
			t.Fatalf("%x decodes to %v, %v; expected %v, %v", encoded, actual, actualErr, expected, expectedErr)
		}
		if actualErr == nil {
			validCount++
		}
	}
	if validCount < 1000 {
		t.Errorf("only %d transactions were valid; expected at least 1000", validCount)
	}
}

func buildRandomTxn(random *rand.Rand, maxOperationCount int) *TxnRequest {
	request := &TxnRequest{FenceLease: random.Int64N(2)}
	for range random.IntN(maxOperationCount + 1) {
		key := fmt.Append(nil, random.Uint32())
		kinds := []isTxnOperation_Kind{
			&TxnOperation_Put{Put: &TxnPut{Key: key, Value: key[:random.IntN(2)], ReturnPrevious: random.IntN(2) == 0}},
			&TxnOperation_Increment{Increment: &TxnIncrement{Key: key, Delta: random.Int64N(2)}},
			&TxnOperation_Increment{Increment: &TxnIncrement{Key: key, Min: new(int64)}},
			&TxnOperation_Read{Read: &TxnRead{Key: key}},
			&TxnOperation_Delete{Delete: &TxnDelete{Key: key}},
			&TxnOperation_Txn{Txn: buildRandomTxn(random, maxOperationCount/bufferedOperationCount)},
		}
		operation := &TxnOperation{Kind: kinds[random.IntN(len(kinds))]}
		switch random.IntN(5) {
		case 0:
			request.Conditions = append(request.Conditions, &TxnCondition{Key: key, Target: &TxnCondition_Version{}})
		case 1:
			request.Failure = append(request.Failure, operation)
		default:
			request.Success = append(request.Success, operation)
		}
	}
	return request
}
