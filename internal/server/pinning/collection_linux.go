package pinning

import (
	"runtime/metrics"
	"sync"
	"time"

	"github.com/muralto/cutline/internal/platform/executor"
)

const (
	// A collection is near once earlyCollectionBytes of the heap's headroom remain, or earlyCollectionShare of it if
	// that is less. The runtime starts the collections of a node up to 90 MB before the goal, and never above 30%.
	earlyCollectionBytes = 160 << 20
	earlyCollectionShare = 0.35
	// After maxMarkingPause the loops resume, and share the CPUs with the rest of the marking.
	maxMarkingPause     = 40 * time.Millisecond
	markingPollInterval = 200 * time.Microsecond
)

func isCollectionNear() bool {
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/goal:bytes"}, {Name: "/memory/classes/heap/objects:bytes"},
	}
	metrics.Read(samples)
	goalBytes := float64(samples[1].Value.Uint64())
	headroomBytes := goalBytes - float64(samples[0].Value.Uint64())
	return goalBytes-float64(samples[2].Value.Uint64()) <= min(earlyCollectionBytes, earlyCollectionShare*headroomBytes)
}

// countCollections returns the number of collections that have finished their marking.
func countCollections() uint64 {
	samples := []metrics.Sample{{Name: "/gc/cycles/total:gc-cycles"}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()
}

// collectWithPausedLoops calls collect, and pauses loops until its marking ends, for at most about maxPause.
//
// A busy loop cannot keep up during the marking anyway. It spends a third of its time in write barriers, and waits
// behind the mark workers for its CPU and its Go processor. With all CPUs the marking takes a third of the time, and
// leaves a smaller backlog (journal/paused-marking.md).
func collectWithPausedLoops(loops []executor.Loop, maxPause time.Duration, collect func()) {
	resumed := make(chan struct{})
	for _, loop := range loops {
		loop.Post(func() { <-resumed })
	}
	previousCount := countCollections()
	// Both functions yield often, which is slow on the locked thread of the caller.
	var workers sync.WaitGroup
	workers.Go(func() {
		for start := time.Now(); countCollections() == previousCount && time.Since(start) < maxPause; {
			time.Sleep(markingPollInterval)
		}
		close(resumed)
	})
	workers.Go(collect)
	workers.Wait()
}
