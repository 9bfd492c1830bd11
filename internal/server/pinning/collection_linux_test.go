package pinning

import (
	"runtime"
	"runtime/debug"
	"testing"
	"time"

	"github.com/muralto/cutline/internal/platform/executor"
)

var garbage []byte

func TestCollectionIsNearBeforeTheRuntimeStartsIt(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(100))
	live := make([]byte, 256<<20)
	defer runtime.KeepAlive(live)
	runtime.GC()
	for range 128 {
		garbage = make([]byte, 1<<20)
	}
	if isCollectionNear() {
		t.Fatal("a collection is near after half of the headroom")
	}
	for range 96 {
		garbage = make([]byte, len(garbage))
	}
	if !isCollectionNear() {
		t.Fatal("no collection is near after 224 of 256 MiB of headroom")
	}
}

func TestLoopsPauseUntilMarkingEndsOrTimeout(t *testing.T) {
	var executors executor.Goroutines
	defer executors.Stop()
	loops := []executor.Loop{executors.NewLoop("paused")}
	observedCounts := make(chan uint64)
	observeCount := func() { observedCounts <- countCollections() }

	previousCount := countCollections()
	collectWithPausedLoops(loops, time.Hour, func() {
		loops[0].Post(observeCount)
		runtime.GC()
		if observedCount := <-observedCounts; observedCount == previousCount {
			t.Errorf("the loop ran a task before collection %d", previousCount+1)
		}
	})

	// Without the timeout, this call would never return.
	collectWithPausedLoops(loops, maxMarkingPause, func() {
		loops[0].Post(observeCount)
		<-observedCounts
	})
}
