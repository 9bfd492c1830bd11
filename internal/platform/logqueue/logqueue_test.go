package logqueue

import (
	"bytes"
	"fmt"
	"io"
	"testing"
	"time"
)

func TestBlockedDestinationGetsQueuedRecordsAndDropCount(t *testing.T) {
	const recordBytes, excessCount = 1024, 7
	reader, destination := io.Pipe()
	writer := NewWriter(destination)
	writer.SetDropReporter(func(droppedCount uint64) { _, _ = fmt.Fprintf(writer, "dropped %d\n", droppedCount) })
	var expected []byte
	for index := range maxQueueBytes/recordBytes + excessCount {
		_, _ = fmt.Fprintf(writer, "%0*d\n", recordBytes-1, index)
		expected = fmt.Appendf(expected, "%0*d\n", recordBytes-1, index)
	}
	expected = fmt.Appendf(expected[:maxQueueBytes], "dropped %d\n", excessCount)
	writer.WaitUntilDrained(time.Millisecond)
	go func() {
		writer.WaitUntilDrained(time.Minute)
		_ = destination.Close()
	}()
	actual, err := io.ReadAll(reader)
	if err != nil || !bytes.Equal(actual, expected) {
		t.Fatalf("the log has %d bytes and ends with %q, error %v; expected %d bytes",
			len(actual), actual[max(0, len(actual)-20):], err, len(expected))
	}
}

func TestClosedDestinationCountsEachRecordOnce(t *testing.T) {
	reader, destination := io.Pipe()
	_ = reader.Close()
	writer := NewWriter(destination)
	writer.SetDropReporter(func(uint64) { _, _ = io.WriteString(writer, "report\n") })
	for range 3 {
		_, _ = io.WriteString(writer, "record\n")
	}
	writer.WaitUntilDrained(time.Minute)
	if droppedCount := writer.GetDroppedCount(); droppedCount != 3 {
		t.Fatalf("%d records were dropped; expected 3", droppedCount)
	}
}
