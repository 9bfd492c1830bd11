package server

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"time"

	"github.com/muralto/cutline/internal/arena"
)

const (
	// The heap may grow by a quarter of the node's live memory between collections, within these bounds.
	minGarbageBytes = 128 << 20
	maxGarbageBytes = 1280 << 20
	// maxGarbagePercent bounds the growth after a sudden rise of the live heap, until the next tuning.
	maxGarbagePercent = 2000
	tuningInterval    = 250 * time.Millisecond
	// hugeHeapBytes covers the usual live heap and its garbage.
	hugeHeapBytes = 2 << 30
)

// reserveHugeHeap makes the kernel back the start of the heap with huge pages. The runtime has no
// setting for that, but it reuses its lowest addresses first, and they keep their advice. This
// saves TLB misses, and a killed node closes its sockets only after the kernel has freed its
// pages (journal/scheduling.md).
var reserveHugeHeap = sync.OnceFunc(func() {
	if memoryBytes, err := getMemoryBytes(); err == nil {
		arena.EnableHugePages(make([]byte, min(hugeHeapBytes, memoryBytes/4)))
		debug.FreeOSMemory()
	}
})

// tuneGarbageCollector keeps the collector's headroom in proportion until ctx ends,
// unless GOGC is set. Most memory is in arenas, which the runtime does not count.
func tuneGarbageCollector(ctx context.Context) {
	reserveHugeHeap()
	if os.Getenv("GOGC") != "" {
		return
	}
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	percent := 0
	for ctx.Err() == nil {
		metrics.Read(samples)
		liveBytes := max(1, int64(samples[0].Value.Uint64()))
		garbageBytes := min(max((liveBytes+arena.GetMappedBytes())/4, minGarbageBytes), maxGarbageBytes)
		// SetGCPercent stops the world, so small changes are skipped.
		if next := int(min(1+100*garbageBytes/liveBytes, maxGarbagePercent)); next > percent*11/10 || next < percent*9/10 {
			percent = next
			debug.SetGCPercent(percent)
		}
		time.Sleep(tuningInterval)
	}
}
