package wal

import (
	"fmt"
	"testing"

	"github.com/muralto/cutline/internal/platform/executor"
)

// BenchmarkAppend measures the latency of a batch on an idle log with recycled segments.
func BenchmarkAppend(b *testing.B) {
	for _, payloadBytes := range []int{256, 64 << 10, 1 << 20} {
		b.Run(fmt.Sprint("bytes=", payloadBytes), func(b *testing.B) {
			var executors executor.Goroutines
			log, _ := createRealLog(b, &executors, 0)
			durable := make(chan struct{}, 1)
			done := func() { durable <- struct{}{} }
			appendAndWait := func(records []Record) {
				log.Append(records, done)
				<-durable
			}
			for range 3 * defaultSegmentBytes >> 20 {
				appendAndWait([]Record{{IsBase: true, Payload: make([]byte, 1<<20)}})
			}
			records := []Record{{IsBase: true, Payload: make([]byte, payloadBytes)}}
			b.SetBytes(int64(payloadBytes))
			b.ReportAllocs()
			for b.Loop() {
				appendAndWait(records)
			}
			executors.Stop()
			if err := log.Close(); err != nil {
				b.Fatal(err)
			}
		})
	}
}
