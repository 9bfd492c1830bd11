package environment

import (
	"time"

	"github.com/muralto/cutline/internal/network/transport"
	"github.com/muralto/cutline/internal/platform/executor"
)

// loop implements executor.Loop. As in a real loop, a turn runs the tasks that were queued when it
// started, and then the deferred ones. Each task keeps its own latency and CPU cost.
type loop struct {
	executor.TurnEnd
	executor.NetworkSpacing
	*taskQueue
	// remainingCount is the number of tasks that the current turn has yet to finish.
	remainingCount int
}

// NewLoop implements executor.Factory.
func (p *Process) NewLoop(name string) executor.Loop {
	created := &loop{taskQueue: p.newTaskQueue(name, 1)}
	created.invoke = created.runInTurn
	if name == transport.LivenessLoopName {
		p.livenessLoop = created
	}
	return created
}

func (l *loop) runInTurn(task func()) {
	if l.remainingCount == 0 {
		l.remainingCount = 1 + len(l.tasks) - l.head
	}
	task()
	l.remainingCount--
	if l.remainingCount == 0 {
		l.FinishTurn()
	}
}

// timer implements executor.Timer.
type timer struct {
	loop  *loop
	task  func()
	isSet bool
	// resetCount tells the pending run from those that it has replaced.
	resetCount uint64
}

func (l *loop) NewTimer(task func()) executor.Timer { return &timer{loop: l, task: task} }

func (t *timer) Reset(delay time.Duration) {
	t.isSet = true
	t.resetCount++
	resetCount := t.resetCount
	t.loop.PostAfter(delay, func() {
		if t.isSet && t.resetCount == resetCount {
			t.isSet = false
			t.task()
		}
	})
}

func (t *timer) Stop() { t.isSet = false }

func (t *timer) IsSet() bool { return t.isSet }

// GetFrameInterval implements executor.Loop.
func (l *loop) GetFrameInterval(traffic executor.Traffic) time.Duration {
	return max(l.process.frameInterval, l.GetMinFrameInterval(traffic))
}

// SetFrameInterval sets the frame interval of all loops of p, as if their sockets kept them busy.
func (p *Process) SetFrameInterval(interval time.Duration) { p.frameInterval = interval }
