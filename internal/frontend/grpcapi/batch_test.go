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
