package pinning

import (
	"runtime"
	"runtime/metrics"
	"sync"
)

// earlyCollectionShare is a share of the heap's headroom. The runtime starts the collections of a node above 0.9.
const earlyCollectionShare = 0.85

func isCollectionNear() bool {
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/goal:bytes"}, {Name: "/memory/classes/heap/objects:bytes"},
	}
	metrics.Read(samples)
	liveBytes := float64(samples[0].Value.Uint64())
	headroomBytes := float64(samples[1].Value.Uint64()) - liveBytes
	return float64(samples[2].Value.Uint64())-liveBytes >= earlyCollectionShare*headroomBytes
}

// collectGarbage runs a collection with released threads. Confined, its workers would share one CPU with the WAL, and
// with the threads that resume each loop after a preemption (journal/tail-causes.md).
func (o *otherThreads) collectGarbage() {
	o.releaseThreads()
	// runtime.GC yields after each span that it sweeps, which is slow on the locked thread of the caller.
	var collector sync.WaitGroup
	collector.Go(runtime.GC)
	collector.Wait()
}
