package client

import (
	"errors"
	"sync/atomic"
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

func TestDeleteRangeDeniesNoEffectThatItHad(t *testing.T) {
	for _, code := range []cutlinev1.ErrorCode{
		cutlinev1.ErrorCode_ERROR_CODE_NO_SPACE, cutlinev1.ErrorCode_ERROR_CODE_PERMISSION_DENIED,
	} {
		for _, expectedCount := range []int64{0, 3} {
			node := startNode(t, &fakeNode{handleOperation: func(operation *cutlinev1.Operation) *cutlinev1.Result {
				if string(operation.Key) == "a" {
					return &cutlinev1.Result{Revision: 1, Counter: expectedCount, NextKey: []byte("m")}
				}
				return &cutlinev1.Result{Error: cutlinev1.Errorf(code, "the second step fails")}
			}})
			store, err := New(Config{Endpoints: []string{node.address}, Timeout: longTimeout})
			if err != nil {
				t.Fatal(err)
			}
			t.Cleanup(func() { _ = store.Close() })
			deletedCount, err := store.DeleteRange(t.Context(), Between("a", "z"), nil)
			hasEffect := expectedCount > 0
			isTrueClass := errors.Is(err, ErrOutcomeUnknown) == hasEffect && errors.Is(err, errorClasses[code]) != hasEffect
			if deletedCount != expectedCount || !isTrueClass {
				t.Errorf("after %d keys and %v, the count is %d and the error %v", expectedCount, code, deletedCount, err)
			}
		}
	}
}

func TestDeleteRangeRepeatsOnlyOverloadedStepsThatRanConcurrently(t *testing.T) {
	deletion := rangeDeletion{window: 1}
	for _, nextKey := range []string{"c", "b"} {
		result := &cutlinev1.Result{Counter: fullDeletionStepKeyCount, NextKey: []byte(nextKey)}
		deletion.finishStep(deletionStep{window: deletion.window, result: result})
	}
	if string(deletion.start) != "c" || deletion.window != 3 {
		t.Fatalf("after two full steps whose results were reordered, the deletion is %+v", deletion)
	}
	overload := ConvertError(cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_OVERLOADED, "the rate limit is exceeded"))
	for _, expected := range []error{nil, overload} {
		deletion.finishStep(deletionStep{window: deletion.window, err: overload})
		if !errors.Is(deletion.err, expected) || deletion.window != 1 {
			t.Fatalf("the deletion is %+v; expected the error %v", deletion, expected)
		}
	}
}

func TestDeleteRangeSendsItsConcurrentStepsAsBackgroundWork(t *testing.T) {
	var foregroundCount, backgroundCount atomic.Int64
	node := startNode(t, &fakeNode{handleOperation: func(operation *cutlinev1.Operation) *cutlinev1.Result {
		if operation.IsBackgroundWrite() {
			backgroundCount.Add(1)
		} else if foregroundCount.Add(1) == 1 {
			return &cutlinev1.Result{Revision: 1, Counter: fullDeletionStepKeyCount, NextKey: []byte("m")}
		}
		return &cutlinev1.Result{Revision: 2, Counter: 1}
	}})
	store, err := New(Config{Endpoints: []string{node.address}, Timeout: longTimeout})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = store.Close() })
	deletedCount, err := store.DeleteRange(t.Context(), Between("a", "z"), nil)
	if err != nil || deletedCount != fullDeletionStepKeyCount+2 || backgroundCount.Load() != 1 {
		t.Fatalf("the count is %d and the error %v, after %d background steps", deletedCount, err, backgroundCount.Load())
	}
}
