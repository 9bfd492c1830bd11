package node

import (
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"github.com/muralto/cutline/internal/flow"
)

// taskQueue is an executor.Executor whose tasks the test runs, without their delays.
type taskQueue chan func()

func (q taskQueue) Post(task func())                       { q <- task }
func (q taskQueue) PostAfter(_ time.Duration, task func()) { q <- task }

func TestPenaltyEndsAfterPauseDuringLastStepOfCatchUp(t *testing.T) {
	tasks := make(taskQueue, 2)
	c := &catchUp{
		loop: tasks, logger: slog.New(slog.DiscardHandler),
		getElapsed:         func() time.Duration { return 0 },
		countStaleReplicas: func() int { return 0 },
	}
	var lastPenalty atomic.Uint32
	var hasPaused atomic.Bool
	pauseHandled := make(chan struct{})
	c.setPenalty = func(penalty flow.Penalty) {
		lastPenalty.Store(uint32(penalty))
		if penalty > 0 || hasPaused.Swap(true) {
			return
		}
		go func() {
			c.handlePause()
			close(pauseHandled)
		}()
		// A correct handlePause waits for the end of this step.
		select {
		case <-pauseHandled:
		case <-time.After(100 * time.Millisecond):
		}
	}
	c.handlePause()
	for len(tasks) > 0 {
		(<-tasks)()
		<-pauseHandled
	}
	if penalty := lastPenalty.Load(); penalty != 0 {
		t.Fatalf("the penalty is %d without a pending step, expected 0", penalty)
	}
}
