package cell

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/muralto/cutline/internal/model/record"
)

func TestRowBufferKeepsRowsUntilReset(t *testing.T) {
	var buffer RowBuffer
	for round, rowCount := range []int{1, 700, 3, 1000} {
		buildRecord := func(index int) *record.Record {
			return &record.Record{Key: fmt.Append(nil, round, index), Value: bytes.Repeat([]byte{byte(index + round)}, index%90), Revision: int64(index)}
		}
		buffer.Reset()
		for index := range rowCount {
			buffer.AddRow(buildRecord(index))
		}
		if len(buffer.ListRows()) != rowCount {
			t.Fatalf("round %d has %d rows; expected %d", round, len(buffer.ListRows()), rowCount)
		}
		for index, row := range buffer.ListRows() {
			if expected := buildRecord(index); !bytes.Equal(row.Key, expected.Key) || !bytes.Equal(row.Value, expected.Value) || row.Revision != expected.Revision {
				t.Fatalf("row %d of round %d is %v; expected %v", index, round, row, expected)
			}
		}
	}
}
