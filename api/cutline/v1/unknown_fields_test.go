package cutlinev1

import (
	"strings"
	"testing"
)

func TestWritesWithUnknownFieldsAreRefused(t *testing.T) {
	const field15 = "\x78\x01"
	var buffer OperationBuffer
	if err := buffer.Decode([]byte("\x10\x03" + field15 + "\x1a\x01k")); err != nil {
		t.Fatal(err)
	}
	rows := &Operation{Type: OperationType_OPERATION_TYPE_WRITE_ROWS, Key: []byte("k")}
	rows.Value = []byte("\x0a\x05\x0a\x01k" + field15)
	for name, failure := range map[string]*Error{
		"Operation":  buffer.Operation.Validate(),
		"Row":        rows.Validate(),
		"PutRequest": CheckKnownFields((*WriteOptions)(nil), &PutRequest{unknownFields: []byte(field15)}),
	} {
		if !strings.Contains(failure.GetMessage(), "field 15 of "+name) {
			t.Errorf("an unknown field of %s has the error %v", name, failure)
		}
	}
}

func FuzzCheckTxnFields(f *testing.F) {
	f.Add([]byte("\x12\x05\x12\x03\x0a\x01k"))
	f.Fuzz(func(t *testing.T, message []byte) {
		if CheckTxnFields(message) == nil && CheckTxnFields([]byte(string(message)+"\x78\x01")) == nil {
			t.Fatalf("an unknown field after %q is accepted", message)
		}
	})
}
