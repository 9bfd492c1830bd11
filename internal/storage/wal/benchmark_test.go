package wal

import (
	"fmt"
	"testing"

	"github.com/muralto/cutline/internal/platform/executor"
)

// BenchmarkAppend measures the latency of a batch that an event loop appends to an idle log with recycled segments.
func BenchmarkAppend(b *testing.B) {
	for _, payloadBytes := range []int{256, 64 << 10, 1 << 20} {
		for _, writer := range []string{"loop", "thread"} {
			b.Run(fmt.Sprintf("bytes=%d/writer=%s", payloadBytes, writer), func(b *testing.B) {
				measureAppends(b, payloadBytes, writer == "thread")
			})
		}
	}
}

func measureAppends(b *testing.B, payloadBytes int, usesThread bool) {
	var executors executor.Goroutines
	log, _ := createRealLog(b, &executors, 0)
	var loop executor.Executor = executors.NewLoop("loop")
	if usesThread {
		// Only an *executor.EventLoop gets a ring.
		loop = struct{ executor.Executor }{loop}
	}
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
