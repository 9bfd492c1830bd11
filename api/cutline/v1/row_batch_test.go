package cutlinev1

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"
)

func encodeKeys(keys ...string) (batch []byte) {
	for _, key := range keys {
		batch = AppendBatchRow(batch, []byte(key), []byte("v"), 0)
	}
	return batch
}

func TestRowBatchIsStandardProtobuf(t *testing.T) {
	expected := &RowBatch{Rows: []*Row{{Key: []byte("a"), Value: make([]byte, 300), SourceRevision: 1 << 50}, {Key: []byte("b")}}}
	var batch []byte
	for _, row := range expected.Rows {
		batch = AppendBatchRow(batch, row.Key, row.Value, row.SourceRevision)
	}
	var decoded RowBatch
	if err := proto.Unmarshal(batch, &decoded); err != nil || !proto.Equal(&decoded, expected) {
		t.Fatalf("decoded %v, error %v; expected %v", &decoded, err, expected)
	}
}

func TestRowWriteValidation(t *testing.T) {
	var manyKeys []string
	for index := range MaxRowBatchRows + 1 {
		manyKeys = append(manyKeys, fmt.Sprintf("a%04d", index))
	}
	manyKeys[0] = "a"
	largestKey := []byte("a" + strings.Repeat("k", MaxKeyBytes-1))
	for _, test := range []struct {
		operation *Operation
		expected  string
	}{
		{&Operation{Value: encodeKeys(manyKeys[:MaxRowBatchRows]...), IfRevision: new(int64)}, ""},
		{&Operation{Key: largestKey, Value: AppendBatchRow(nil, largestKey, make([]byte, MaxValueBytes), 1<<62), AfterRevision: 1 << 62}, ""},
		{&Operation{}, "has 0 rows"},
		{&Operation{Value: encodeKeys(manyKeys...)}, "has 4097 rows"},
		{&Operation{Value: encodeKeys("b")}, "expected the key of the operation"},
		{&Operation{Value: encodeKeys("a", "c", "b")}, `row 2 has key "b"`},
		{&Operation{Value: encodeKeys("a", "a")}, `row 1 has key "a"`},
		{&Operation{Value: encodeKeys("a", "")}, "row 1: key has 0 bytes"},
		{&Operation{Value: encodeKeys("a", "b")[:12]}, "not valid protobuf"},
		{&Operation{Value: AppendBatchRow(nil, []byte("a"), make([]byte, MaxValueBytes+1), 0)}, "value has 1048577 bytes"},
		{&Operation{Value: make([]byte, MaxRowBatchBytes+1)}, "row batch has 1056769 bytes"},
		{&Operation{Value: AppendBatchRow(nil, []byte("a"), nil, 8), AfterRevision: 7}, "source_revision 8"},
		{&Operation{Value: AppendBatchRow(nil, []byte("a"), nil, -1)}, "source_revision -1"},
		{&Operation{Value: encodeKeys("a"), IfRevision: new(int64(3))}, "if_revision is 3"},
	} {
		if test.operation.Type = OperationType_OPERATION_TYPE_WRITE_ROWS; test.operation.Key == nil {
			test.operation.Key = []byte("a")
		}
		if err := test.operation.Validate(); (err == nil) != (test.expected == "") || !strings.Contains(err.GetMessage(), test.expected) {
			t.Errorf("error is %q; expected %q", err.GetMessage(), test.expected)
		}
	}
}

// FuzzRowReader requires that a valid batch has the rows that the generated decoder finds.
func FuzzRowReader(f *testing.F) {
	f.Add(AppendBatchRow(encodeKeys("a", "b"), []byte("c"), nil, 9))
	f.Fuzz(func(t *testing.T, batch []byte) {
		var expected RowBatch
		if ValidateRowBatch([]byte("a"), batch, 1<<62) != nil || proto.Unmarshal(batch, &expected) != nil {
			return
		}
		reader := NewRowReader(batch)
		for index, row := range expected.Rows {
			if !reader.ReadRow() || !bytes.Equal(reader.Row.Key, row.Key) || !bytes.Equal(reader.Row.Value, row.Value) || reader.Row.SourceRevision != row.SourceRevision {
				t.Fatalf("row %d is %v; expected %v", index, &reader.Row, row)
			}
		}
		if reader.ReadRow() {
			t.Fatalf("row %v follows the last one", &reader.Row)
		}
	})
}
