package server

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/muralto/cutline/internal/node"
)

const (
	// By default the stored data may use this share of the memory. The rest is for
	// logs, queues and garbage.
	defaultMemoryPercent = 60
	// The default disk reserve is a tenth of the disk, up to this size.
	maxDefaultDiskReserveBytes = 2 << 30
	// The heap may grow by a quarter of its live size between collections, within these bounds.
	minGarbageBytes   = 128 << 20
	maxGarbageBytes   = 1280 << 20
	maxGarbagePercent = 400
)

func getBudgets(options Options) (node.Budgets, error) {
	memoryBytes, err := getMemoryBytes()
	if err != nil {
		return node.Budgets{}, fmt.Errorf("measure the memory: %w", err)
	}
	space, err := vfs.Default.GetDiskUsage(options.DataDirectory)
	if err != nil {
		return node.Budgets{}, fmt.Errorf("measure the disk: %w", err)
	}
	return node.Budgets{
		MemoryBytes:      cmp.Or(options.MemoryBudgetBytes, memoryBytes/100*defaultMemoryPercent),
		DiskReserveBytes: cmp.Or(options.DiskReserveBytes, int64(min(space.TotalBytes/10, maxDefaultDiskReserveBytes))),
	}, nil
}

// tuneGarbageCollector keeps the collector's headroom in proportion until ctx ends,
// unless GOGC is set. Most of a large heap is pointer-free table slabs, which are
// cheap to mark, so the default of doubling the heap would only waste memory.
func tuneGarbageCollector(ctx context.Context) {
	if os.Getenv("GOGC") != "" {
		return
	}
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	percent := 0
	for ctx.Err() == nil {
		metrics.Read(samples)
		liveBytes := max(1, samples[0].Value.Uint64())
		next := int(min(1+100*min(max(liveBytes/4, minGarbageBytes), maxGarbageBytes)/liveBytes, maxGarbagePercent))
		// SetGCPercent stops the world, so small changes are skipped.
		if next > percent*5/4 || next < percent*4/5 {
			percent = next
			debug.SetGCPercent(percent)
		}
		time.Sleep(time.Second)
	}
}
