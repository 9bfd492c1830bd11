//go:build unix

package executor

import (
	"container/heap"
	"time"
)

const notInHeap = -1

// loopTimer implements Timer for an EventLoop.
type loopTimer struct {
	loop      *EventLoop
	task      func()
	deadline  time.Duration
	heapIndex int
}

// NewTimer implements Loop.
func (l *EventLoop) NewTimer(task func()) Timer {
	return &loopTimer{loop: l, task: task, heapIndex: notInHeap}
}

func (t *loopTimer) Reset(delay time.Duration) {
	t.Stop()
	t.deadline = t.loop.computeDeadline(delay)
	t.loop.timers.addTimer(t)
}

func (t *loopTimer) Stop() {
	if t.IsSet() {
		heap.Remove(&t.loop.timers, t.heapIndex)
	}
}

func (t *loopTimer) IsSet() bool { return t.heapIndex != notInHeap }

// runDueTimers reads the clock once, so a timer that its own task resets waits for the next turn.
func (l *EventLoop) runDueTimers() {
	now := l.GetElapsed()
	for l.timers.getEarliestDeadline() < now {
		due := l.timers[0]
		due.Stop()
		due.task()
	}
}

// timerHeap implements heap.Interface, with the earliest deadline first.
type timerHeap []*loopTimer

func (h *timerHeap) addTimer(timer *loopTimer) { heap.Push(h, timer) }

func (h *timerHeap) getEarliestDeadline() time.Duration {
	if len(*h) == 0 {
		return noDeadline
	}
	return (*h)[0].deadline
}

func (h *timerHeap) Len() int { return len(*h) }

func (h *timerHeap) Less(left, right int) bool { return (*h)[left].deadline < (*h)[right].deadline }

func (h *timerHeap) Swap(left, right int) {
	timers := *h
	timers[left], timers[right] = timers[right], timers[left]
	timers[left].heapIndex = left
	timers[right].heapIndex = right
}

func (h *timerHeap) Push(value any) {
	timer := value.(*loopTimer)
	timer.heapIndex = len(*h)
	*h = append(*h, timer)
}

func (h *timerHeap) Pop() any {
	lastIndex := len(*h) - 1
	timer := (*h)[lastIndex]
	timer.heapIndex = notInHeap
	(*h)[lastIndex] = nil
	*h = (*h)[:lastIndex]
	return timer
}
