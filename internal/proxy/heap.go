package proxy

import (
	"context"
	"runtime"
	"runtime/debug"
	runtimemetrics "runtime/metrics"
	"time"
)

const (
	heapInterval = time.Second
	// The process is busy if it allocates minBusyBytes in one heapInterval, as about 2,000 calls do.
	minBusyBytes = 8 << 20
	// It returns its memory after idleIntervalCount intervals in which it was not busy.
	idleIntervalCount = 5
	// ballastBytes is the additional garbage that a busy process may have.
	ballastBytes = 32 << 20
)

// AdaptHeap adapts the garbage collector of the process to the load of a proxy, until ctx ends (journal/proxy.md).
//
// The live heap is a few MiB, so a busy proxy would collect dozens of times a second, and scan every stack each time. An
// unused allocation therefore raises the live heap while it is busy. A higher GOGC would also multiply a large heap. After a
// burst, the runtime would keep the garbage until its periodic collection, two minutes later.
func AdaptHeap(ctx context.Context) {
	samples := []runtimemetrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
	var ballast []byte
	var previousBytes uint64
	idleCount := 0
	for ticks := time.Tick(heapInterval); ; runtime.KeepAlive(ballast) {
		runtimemetrics.Read(samples)
		allocatedBytes := samples[0].Value.Uint64()
		isBusy := previousBytes != 0 && allocatedBytes-previousBytes >= minBusyBytes
		previousBytes = allocatedBytes
		if idleCount++; isBusy {
			idleCount = 0
		}
		switch {
		case isBusy && ballast == nil:
			ballast = make([]byte, ballastBytes)
		case idleCount == idleIntervalCount && ballast != nil:
			ballast = nil
			runtime.GC() // A sync.Pool keeps its buffers through one collection.
			debug.FreeOSMemory()
		}
		select {
		case <-ticks:
		case <-ctx.Done():
			return
		}
	}
}
