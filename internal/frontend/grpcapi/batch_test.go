package grpcapi

import (
	"bytes"
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// A write of rows that ends at a cell boundary returns the next key, which makes its result large.
func TestOversizedBatchResponseDoesNotRefuseStoredRows(t *testing.T) {
	f := startServer(t, &fakeBackend{handleOperation: func(operation *cutlinev1.Operation, done func(*cutlinev1.Result)) {
		done(&cutlinev1.Result{Revision: 5, Counter: 1, NextKey: bytes.Repeat([]byte{'k'}, cutlinev1.MaxKeyBytes)})
	}})
	request := buildBatch(cutlinev1.OperationType_OPERATION_TYPE_WRITE_ROWS, 2000)
	for _, operation := range request.Operations {
		operation.Value = cutlinev1.AppendBatchRow(nil, operation.Key, nil, 0)
	}
	response, err := f.Batch(t.Context(), request)
	checkSuccess(t, err)
	shrunkCount := 0
	for index, result := range response.Results {
		if result.Error == nil {
			continue
		}
		if shrunkCount++; result.Error.Code != cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN {
			t.Fatalf("result %d of a write that took effect is %v; expected OUTCOME_UNKNOWN", index, result.Error.Code)
		}
	}
	if shrunkCount == 0 {
		t.Fatal("every result fitted into the response")
	}
}

func TestFullBatchReportsOutcomeOfRangeDeletion(t *testing.T) {
	const typeDeleteRange, typeList = cutlinev1.OperationType_OPERATION_TYPE_DELETE_RANGE, cutlinev1.OperationType_OPERATION_TYPE_LIST
	const getCount = 3000
	f := startServer(t, &fakeBackend{handleOperation: func(operation *cutlinev1.Operation, done func(*cutlinev1.Result)) {
		if operation.Type == typeGet {
			done(&cutlinev1.Result{Revision: 5, Row: &cutlinev1.Row{Value: make([]byte, 2000)}})
		} else {
			done(&cutlinev1.Result{Revision: 5, NextKey: bytes.Repeat([]byte{'k'}, cutlinev1.MaxKeyBytes)})
		}
	}})
	request := buildBatch(typeGet, getCount+2)
	request.Operations[getCount].Type = typeDeleteRange
	request.Operations[getCount+1].Type = typeList
	response, err := f.Batch(t.Context(), request)
	checkSuccess(t, err)
	if deletion := response.Results[getCount]; len(deletion.NextKey) != cutlinev1.MaxKeyBytes {
		t.Errorf("the deletion has no next_key, and the error %v", deletion.Error)
	}
	if failure := response.Results[getCount+1].Error; failure.GetCode() != cutlinev1.ErrorCode_ERROR_CODE_OVERLOADED {
		t.Errorf("the list has the error %v; expected OVERLOADED", failure)
	}
}

func TestBatchAbbreviatesErrorMessages(t *testing.T) {
	failure := cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_NOT_FOUND, "key %q does not exist", make([]byte, cutlinev1.MaxKeyBytes))
	f := startServer(t, &fakeBackend{handleOperation: func(_ *cutlinev1.Operation, done func(*cutlinev1.Result)) {
		done(&cutlinev1.Result{Error: failure})
	}})
	response, err := f.Batch(t.Context(), buildBatch(typeGet, 1))
	checkSuccess(t, err)
	if received := response.Results[0].Error; len(received.Message) > cutlinev1.MaxErrorMessageBytes || received.Code != failure.Code {
		t.Errorf("the error has the code %v and a message of %d bytes", received.Code, len(received.Message))
	}
}
