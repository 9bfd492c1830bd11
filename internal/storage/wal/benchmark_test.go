package wal

import (
	"fmt"
	"testing"

	"github.com/muralto/cutline/internal/platform/executor"
)

// BenchmarkAppend measures the latency of a batch that an event loop appends to an idle log with recycled segments.
func BenchmarkAppend(b *testing.B) {
	for _, payloadBytes := range []int{256, 64 << 10, 1 << 20} {
		b.Run(fmt.Sprint("bytes=", payloadBytes), func(b *testing.B) { measureAppends(b, payloadBytes) })
	}
}

func measureAppends(b *testing.B, payloadBytes int) {
	var executors executor.Goroutines
	log, _ := createRealLog(b, &executors, 0)
	loop := executors.NewLoop("loop")
	records := []Record{{IsBase: true, Payload: make([]byte, 1<<20)}}
	appendAndWait := newSynchronousAppend(log, loop, records)
	for range 3 * defaultSegmentBytes >> 20 {
		appendAndWait()
	}
	records[0].Payload = make([]byte, payloadBytes)
	b.SetBytes(int64(payloadBytes))
	b.ReportAllocs()
	for b.Loop() {
		appendAndWait()
	}
	executors.Stop()
	if err := log.Close(); err != nil {
		b.Fatal(err)
	}
}
