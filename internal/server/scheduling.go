package server

import (
	"runtime"
	"sync"

	"github.com/muralto/cutline/internal/node"
)

// Go's scheduler has no priorities, and polls the network only while a processor is idle.
// A flush or a scan would therefore delay requests by whole 10 ms time slices. Instead the
// process has more processors than cores, and background workers run on threads to which
// the kernel gives a lower priority (journal/scheduling.md).

// niceValues is keyed by executor name. Flushes and feeds must keep up even at saturation.
var niceValues = map[string]int{node.FlushExecutor: 5, node.FeedExecutor: 5, node.ArchiveExecutor: 5, node.MergeExecutor: 10, node.ReadExecutor: 10}

// reserveProcessors adds the processors for background work, once, and returns the
// number of cores.
var reserveProcessors = sync.OnceValue(func() int {
	coreCount := runtime.GOMAXPROCS(0)
	runtime.GOMAXPROCS(coreCount + 1 + coreCount/2)
	return coreCount
})

func startWorker(executorName string) {
	if nice, isBackground := niceValues[executorName]; isBackground {
		// The thread ends with the goroutine, so no other goroutine inherits its priority.
		runtime.LockOSThread()
		lowerThreadPriority(nice)
	}
}
