package cell

import (
	"errors"
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/platform/codec"
)

func TestUnknownTxnFieldIsRefusedStopsApplyAndReplaysAsReleased(t *testing.T) {
	// The values are the results of the released command.
	for suffix, isCommitted := range map[string]bool{
		"\x0a\x0b\x0a\x05t/1/b\x38\x00\x78\x01": true,  // A condition has field 15.
		"\x0a\x0b\x0a\x05t/1/b\x38\x00\x18\x09": false, // A condition has comparison 9.
		"\x12\x02\x32\x00":                      false, // An operation has kind 6.
	} {
		h := newTxnHarness(t)
		operation := h.buildOperation(newPutOp("t/1/a"))
		operation.Value = append(operation.Value, suffix...)
		if operation.Validate().GetCode() != invalid {
			t.Errorf("the transaction with %q is valid", suffix)
		}
		if result := h.executeTxn(operation); (len(h.versions) == 1) != isCommitted {
			t.Errorf("the released command with %q has the result %v", suffix, result)
		}
		revision := h.cell.GetRevision()
		err := h.cell.Apply(AppendBoundedTxn(encodeEntry(1, operation), operation, NoCostLimit), h)
		if !errors.Is(err, codec.ErrNewerFormat) || h.cell.GetRevision() != revision {
			t.Errorf("the bounded command with %q has the error %v, or has changed the cell", suffix, err)
		}
	}
}

func TestUnknownRowFieldStopsApplyAndReplaysAsReleased(t *testing.T) {
	h := newTxnHarness(t)
	operation := h.buildOperation(newPutOp("t/1/a"))
	operation.Type = cutlinev1.OperationType_OPERATION_TYPE_WRITE_ROWS
	operation.Value = []byte("\x0a\x09\x0a\x05t/1/a\x78\x01") // The row has field 15.
	h.operation = operation
	strict := encodeEntry(1, operation)
	EnableFingerprint(strict[len(AppendEntryHeader(nil, 1)):])
	if err := h.cell.Apply(strict, h); !errors.Is(err, codec.ErrNewerFormat) || len(h.versions) != 0 {
		t.Errorf("the strict command has the error %v, and %d versions", err, len(h.versions))
	}
	if err := h.cell.Apply(encodeEntry(1, operation), h); err != nil || len(h.versions) != 1 {
		t.Errorf("the released command has the error %v, and %d versions", err, len(h.versions))
	}
}
