package cell

import (
	"bytes"
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/record"
)

func TestExpiredRequestChangesNoOtherRevision(t *testing.T) {
	for _, valueBytes := range []int{1, minCompressibleEntryBytes} {
		h := newNamespaceHarness(t, 0)
		var puts []*cutlinev1.Operation
		for _, key := range []string{"a", "b", "c"} {
			puts = append(puts, &cutlinev1.Operation{
				Type: cutlinev1.OperationType_OPERATION_TYPE_PUT, Key: []byte(key), Value: make([]byte, valueBytes),
				RequestId: bytes.Repeat([]byte(key), cutlinev1.RequestIDBytes), Deadline: h.now + second,
			})
		}
		failed := []directory.FailedRequest{{ID: puts[1].RequestId, Deadline: puts[1].Deadline}, {ID: puts[2].RequestId, Deadline: 1}}
		h.operation = puts[0]
		h.applyEntry(ExpireRequests([][]byte{CompressEntry(encodeEntry(h.now, puts...))}, failed)[0])
		for key, expected := range map[string]int64{"a": h.now, "b": 0, "c": h.now + 2} {
			var row record.Record
			if h.cell.FindRecord([]byte(key), &row); row.Revision != expected {
				t.Errorf("key %q with %d bytes has revision %d; expected %d", key, valueBytes, row.Revision, expected)
			}
		}
	}
}
