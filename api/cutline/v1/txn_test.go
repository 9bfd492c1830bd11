package cutlinev1

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"
)

func newTxnPut(key string, valueBytes int) *TxnOperation {
	return &TxnOperation{Kind: &TxnOperation_Put{Put: &TxnPut{Key: []byte(key), Value: make([]byte, valueBytes)}}}
}

func newTxnPuts(count int) (operations []*TxnOperation) {
	for index := range count {
		operations = append(operations, newTxnPut(fmt.Sprint(index), 1))
	}
	return operations
}

func newTxnDelete(key, end string) *TxnOperation {
	return &TxnOperation{Kind: &TxnOperation_Delete{Delete: &TxnDelete{Key: []byte(key), End: []byte(end)}}}
}

func nestTxn(success, failure []*TxnOperation) *TxnOperation {
	return &TxnOperation{Kind: &TxnOperation_Txn{Txn: &TxnRequest{Success: success, Failure: failure}}}
}

func TestTxnValidation(t *testing.T) {
	for _, test := range []struct {
		success         []*TxnOperation
		expectedMessage string
	}{
		{newTxnPuts(MaxTxnOperations), ""},
		{[]*TxnOperation{newTxnDelete("a", "c"), newTxnDelete("b", ""), newTxnPut("c", MaxValueBytes)}, ""},
		{[]*TxnOperation{nestTxn(newTxnPuts(1), newTxnPuts(1))}, ""},
		{nil, "no condition and no operation"},
		{[]*TxnOperation{{}}, "operation 0 of the transaction is empty"},
		{newTxnPuts(MaxTxnOperations + 1), "129 operations in one branch; the limit is 128"},
		{[]*TxnOperation{nestTxn(newTxnPuts(64), newTxnPuts(64))}, "129 operations"},
		{[]*TxnOperation{newTxnPut("a", MaxValueBytes), newTxnPut("b", MaxValueBytes)}, "the limit is 2097152"},
		{[]*TxnOperation{newTxnPut("a", MaxValueBytes+1)}, "value has 1048577 bytes"},
		{[]*TxnOperation{newTxnPut("", 1)}, "key has 0 bytes"},
		{[]*TxnOperation{newTxnPut("a", 1), newTxnPut("a", 1)}, duplicateKeyMessage},
		{[]*TxnOperation{newTxnPut("b", 1), newTxnDelete("a", "c")}, duplicateKeyMessage},
		{[]*TxnOperation{nestTxn(newTxnPuts(1), nil), nestTxn(nil, []*TxnOperation{newTxnDelete("0", "")})}, duplicateKeyMessage},
	} {
		operation, err := (&TxnRequest{Success: test.success}).BuildOperation()
		if (err == nil) != (test.expectedMessage == "") || !strings.Contains(err.GetMessage(), test.expectedMessage) {
			t.Errorf("the error is %v; expected %q", err, test.expectedMessage)
		}
		if err != nil {
			continue
		}
		if err := operation.Validate(); err != nil || !operation.Type.IsWrite() {
			t.Errorf("the operation has type %v and the error %v", operation.Type, err)
		}
		if operation.Type = OperationType_OPERATION_TYPE_READ_TXN; operation.Validate() == nil {
			t.Error("a READ_TXN with writes is valid")
		}
	}
}

func TestCodecDoesNotDecodeDeepTxn(t *testing.T) {
	var message []byte
	for range 2000 {
		nested := protowire.AppendBytes([]byte{byte(nestedTxnTag)}, message)
		message = protowire.AppendBytes([]byte{byte(successTag)}, nested)
	}
	var request TxnRequest
	if err := (Codec{}).Unmarshal(mem.BufferSlice{mem.SliceBuffer(message)}, &request); err != nil || len(request.Success) != 0 {
		t.Fatalf("the error is %v, and the request has %d operations", err, len(request.Success))
	}
	if _, err := request.BuildOperation(); !strings.Contains(err.GetMessage(), "the limit is 128") {
		t.Errorf("the error is %v", err)
	}
}

func FuzzDecodeTxn(f *testing.F) {
	seed, _ := (&TxnRequest{
		Conditions: []*TxnCondition{{Key: []byte("a"), Target: &TxnCondition_Version{Version: 1}}},
		Success:    []*TxnOperation{newTxnDelete("a", "b"), nestTxn(newTxnPuts(2), newTxnPuts(1))},
	}).MarshalVT()
	f.Add(seed)
	f.Add(bytes.Repeat([]byte{byte(successTag), 0}, 200))
	f.Fuzz(func(t *testing.T, value []byte) {
		request, err := (&Operation{Type: OperationType_OPERATION_TYPE_TXN, Value: value}).DecodeTxn()
		if count := len(request.ListAccesses()); err == nil && (count == 0 || count > 3*MaxTxnOperations) {
			t.Fatalf("a valid transaction has %d accesses", count)
		}
	})
}
