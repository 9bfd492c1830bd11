package executor

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestEventLoopRunsTasksInOrderOfEachPoster(t *testing.T) {
	var factory Goroutines
	defer factory.Stop()
	loop := factory.NewExecutor("loop", 1)
	var pending sync.WaitGroup
	runCounts := make([]int, 4)
	for poster := range runCounts {
		pending.Go(func() {
			for expected := range 1000 {
				pending.Add(1)
				loop.Post(func() {
					if runCounts[poster] != expected {
						t.Errorf("task %d of poster %d ran after %d others", expected, poster, runCounts[poster])
					}
					runCounts[poster]++
					loop.Post(pending.Done)
				})
			}
		})
	}
	pending.Wait()
}

func TestStopWaitsForRunningTasksAndDiscardsQueuedOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const workerCount = 3
		var factory Goroutines
		workers, finished := factory.NewExecutor("workers", workerCount), make(chan struct{}, 10)
		for range cap(finished) {
			workers.Post(func() {
				time.Sleep(time.Second)
				finished <- struct{}{}
			})
		}
		synctest.Wait()
		factory.Stop()
		if len(finished) != workerCount {
			t.Fatalf("%d tasks finished, expected %d", len(finished), workerCount)
		}
	})
}

func TestRepeatWaitsAfterEachRunAndEndsWithStop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var factory Goroutines
		runCount := 0
		Repeat(factory.NewExecutor("loop", 1), time.Second, func() {
			runCount++
			time.Sleep(time.Second)
		})
		time.Sleep(6500 * time.Millisecond)
		factory.Stop()
		time.Sleep(time.Minute)
		if runCount != 3 {
			t.Fatalf("the task ran %d times, expected 3", runCount)
		}
	})
}
