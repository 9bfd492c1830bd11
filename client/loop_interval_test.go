package client

import (
	"testing"
	"time"

	"github.com/muralto/cutline/internal/platform/executor"
)

// delayRecordingLoop keeps the tasks of PostAfter instead of running them.
type delayRecordingLoop struct {
	executor.Loop
	tasks chan func()
}

func (l delayRecordingLoop) PostAfter(_ time.Duration, task func()) { l.tasks <- task }

func TestIntervalTimerRunsOnLoop(t *testing.T) {
	loop := delayRecordingLoop{tasks: make(chan func(), 1)}
	c := newTestClient(t, Config{Endpoints: []string{startNode(t, &fakeNode{}).address}})
	carrier := &connection{transport: &loopTransport{loop: loop}}
	for round := range 2 {
		c.setConnectionTimer(carrier, &carrier.intervalTimer, time.Hour, 0, (*Client).requestSend)
		if len(loop.tasks) != 1 {
			t.Fatalf("round %d posted %d delayed tasks; expected 1", round, len(loop.tasks))
		}
		(<-loop.tasks)()
		if carrier.intervalTimer.isSet {
			t.Fatalf("the timer is set after the task of round %d", round)
		}
	}
}
