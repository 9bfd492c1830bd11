// Package timeslice bounds the time for which one thread of a node delays another.
//
// A node has more runnable threads than cores in about a quarter of the time. The kernel then
// queues a woken thread behind a running one, until that blocks or the next timer tick, up to
// 4 ms later, and even if another core becomes idle. A write passes ten such threads. So the
// threads ask for short time slices, and long tasks end them by yielding (journal/scheduling.md).
package timeslice

import (
	"sync/atomic"
	"time"
)

// Duration is the length of a time slice, and about the work between two calls of Yield.
const Duration = 100 * time.Microsecond

var isEnabled atomic.Bool

// Enable shortens the time slices of all present and future threads of the process, and gives
// Yield its effect.
func Enable() {
	shortenSlices()
	isEnabled.Store(true)
}

// Yield runs the threads that wait for the core of the caller. Without any it costs one system
// call. It affects no result, so deterministic code may call it.
func Yield() {
	if isEnabled.Load() {
		yieldCore()
	}
}

// YieldEvery yields in the last of every stepCount steps of a loop, which has reached index.
func YieldEvery(stepCount, index int) {
	if index%stepCount == stepCount-1 {
		Yield()
	}
}

// maxSpinDuration exceeds the time for which a running thread holds a cell or applies a batch of small entries.
const maxSpinDuration = 500 * time.Microsecond

// SpinUntil polls isReady for up to maxSpinDuration, and returns its last result. An event loop calls it before it
// blocks on another thread: a pinned loop can resume only after a third thread has passed it a Go processor, and all
// its requests wait meanwhile (journal/tail-causes.md). Without Enable it polls once.
func SpinUntil(isReady func() bool) bool {
	if isReady() {
		return true
	}
	if !isEnabled.Load() {
		return false
	}
	for start := time.Now(); time.Since(start) < maxSpinDuration; {
		if isReady() {
			return true
		}
		// The awaited thread may be waiting for this core.
		yieldCore()
	}
	return false
}
