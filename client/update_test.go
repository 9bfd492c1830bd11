package client

import (
	"errors"
	"sync/atomic"
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

func TestUpdateRepeatsInvalidRunWhoseReadsHaveChanged(t *testing.T) {
	errRejected := errors.New("the function has rejected the rows")
	for name, makeInvalid := range map[string]func(*Tx){
		"two writes of a key": func(tx *Tx) { tx.Increment("c", 1); tx.Increment("c", 1) },
		"read of empty key":   func(tx *Tx) { _, _ = tx.Get("") },
		"write of empty key":  func(tx *Tx) { tx.Put("", nil) },
	} {
		t.Run(name, func(t *testing.T) {
			var validationCount atomic.Int64
			c := connectClient(t, startNode(t, &fakeNode{handleOperation: func(operation *cutlinev1.Operation) *cutlinev1.Result {
				row := &cutlinev1.Row{Revision: 1}
				if operation.Type != cutlinev1.OperationType_OPERATION_TYPE_GET {
					// Only the reads of the first run have changed.
					row.Value, _ = (&cutlinev1.TxnResponse{Succeeded: validationCount.Add(1) > 1}).MarshalVT()
				}
				return &cutlinev1.Result{Revision: 2, Row: row}
			}}))
			runCount := 0
			err := c.Update(t.Context(), func(tx *Tx) error {
				_, _ = tx.Get("a")
				_, _ = tx.Get("b")
				if runCount++; runCount > 1 {
					return errRejected
				}
				makeInvalid(tx)
				return nil
			})
			if !errors.Is(err, errRejected) || runCount != 2 {
				t.Errorf("Update returned %v after %d runs; expected the error of the second run", err, runCount)
			}
		})
	}
}
