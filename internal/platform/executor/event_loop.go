//go:build unix

package executor

import (
	"fmt"
	"math"
	"sync"
	"time"
)

const (
	// noDeadline is the deadline of a wait that no timer ends.
	noDeadline = time.Duration(math.MaxInt64)
	// scratchBytes bounds what one connection can add to one turn.
	scratchBytes = 256 << 10
)

// EventLoop is the production Loop: one goroutine that sleeps until a descriptor is ready, a timer
// is due or a task is posted.
type EventLoop struct {
	TurnEnd
	NetworkSpacing
	poller    *poller
	startTime time.Time
	timers    timerHeap
	// handlers is indexed by descriptor.
	handlers []func(Events)
	// ready holds the events of this turn that have not been handled yet.
	ready      []readyDescriptor
	spareTasks []func()
	scratch    []byte
	budget     frameBudget
	burst      turnBurst
	// turnStart is the elapsed time at which the last wait ended.
	turnStart time.Duration

	mutex sync.Mutex
	tasks []func()
	// postedTimers holds the timers of PostAfter until the loop moves them to its heap.
	postedTimers []*loopTimer
	// wakeAt is the deadline of the current sleep. It is 0 while the loop runs or is being woken.
	wakeAt    time.Duration
	isStopped bool
	// wakers counts the calls that are about to wake the poller, which must stay open for them.
	wakers sync.WaitGroup
}

// NewLoop implements Factory. The result is an *EventLoop. Like the Go runtime for its own poller,
// it panics if the process cannot get the few descriptors that a loop needs.
func (g *Goroutines) NewLoop(name string) Loop {
	loop, err := g.StartLoop(name)
	if err != nil {
		panic(err)
	}
	return loop
}

// StartLoop is NewLoop with an error in place of the panic.
func (g *Goroutines) StartLoop(name string) (*EventLoop, error) {
	created, err := newPoller()
	if err != nil {
		return nil, fmt.Errorf("create the poller of loop %q: %w", name, err)
	}
	created.sharesProcessor.Store(g.SharesProcessors)
	loop := &EventLoop{poller: created, startTime: time.Now()}
	g.startWorkers(name, 1, loop.runTurns, loop.requestStop)
	return loop, nil
}

// SetSharing changes what Goroutines.SharesProcessors has set. It is safe for concurrent use.
func (l *EventLoop) SetSharing(isSharing bool) { l.poller.sharesProcessor.Store(isSharing) }

// IsSharing reports whether the loop shares its Go processor. It is safe for concurrent use.
func (l *EventLoop) IsSharing() bool { return l.poller.sharesProcessor.Load() }

// Post implements Executor. It makes a system call only if the loop sleeps.
func (l *EventLoop) Post(task func()) {
	l.mutex.Lock()
	if !l.isStopped {
		l.tasks = append(l.tasks, task)
	}
	l.unlockAndWakeBy(0)
}

// PostAfter implements Executor. It wakes the loop only if that would sleep for more than delay.
func (l *EventLoop) PostAfter(delay time.Duration, task func()) {
	timer := &loopTimer{loop: l, task: task, deadline: l.computeDeadline(delay), heapIndex: notInHeap}
	l.mutex.Lock()
	if !l.isStopped {
		l.postedTimers = append(l.postedTimers, timer)
	}
	l.unlockAndWakeBy(timer.deadline)
}

func (l *EventLoop) requestStop() {
	l.mutex.Lock()
	l.isStopped = true
	l.tasks = nil
	l.unlockAndWakeBy(0)
}

// unlockAndWakeBy releases the mutex, and wakes the loop if it would sleep beyond deadline.
func (l *EventLoop) unlockAndWakeBy(deadline time.Duration) {
	if l.wakeAt <= deadline {
		l.mutex.Unlock()
		return
	}
	l.wakeAt = 0
	l.wakers.Add(1)
	l.mutex.Unlock()
	l.poller.interruptWait()
	l.wakers.Done()
}

// Watch calls handler in each turn in which descriptor has one of events, or has failed. It replaces
// an earlier call for descriptor. A loop that stops reports Failed to all handlers. Only code on the
// loop may call it.
func (l *EventLoop) Watch(descriptor int, events Events, handler func(Events)) error {
	for len(l.handlers) <= descriptor {
		l.handlers = append(l.handlers, nil)
	}
	isNew := l.handlers[descriptor] == nil
	if err := l.poller.setEvents(descriptor, events, isNew); err != nil {
		return fmt.Errorf("watch descriptor %d: %w", descriptor, err)
	}
	l.handlers[descriptor] = handler
	return nil
}

// Unwatch reverses Watch, and must precede the closing of descriptor. Only code on the loop may call it.
func (l *EventLoop) Unwatch(descriptor int) {
	if descriptor >= len(l.handlers) || l.handlers[descriptor] == nil {
		return
	}
	l.handlers[descriptor] = nil
	l.poller.removeDescriptor(descriptor)
	// A new socket may get the same number within this turn, and must not see the old one's failure.
	for index := range l.ready {
		if l.ready[index].descriptor == descriptor {
			l.ready[index].events = 0
		}
	}
}

// GetScratch returns a buffer that all handlers of the loop share, so that an idle connection needs
// none of its own. Its content is valid until the handler returns.
func (l *EventLoop) GetScratch() []byte {
	if l.scratch == nil {
		l.scratch = make([]byte, scratchBytes)
	}
	return l.scratch
}

// GetFrameInterval implements Loop.
func (l *EventLoop) GetFrameInterval(traffic Traffic) time.Duration {
	return max(l.budget.intervals[traffic], l.GetMinFrameInterval(traffic))
}

// ChargeFrame charges the budget of traffic for one read or write, which began when GetElapsed returned start.
// Only code on the loop may call it.
func (l *EventLoop) ChargeFrame(traffic Traffic, start time.Duration) {
	l.budget.chargeFrame(traffic, l.GetElapsed()-start)
}

// GetElapsed returns the time since the start of the loop.
func (l *EventLoop) GetElapsed() time.Duration { return time.Since(l.startTime) }

func (l *EventLoop) computeDeadline(delay time.Duration) time.Duration {
	now := l.GetElapsed()
	return now + min(max(delay, 0), noDeadline-now)
}

func (l *EventLoop) runTurns() {
	for l.waitForWork() {
		l.handleDescriptors()
		l.runDueTimers()
		l.runPostedTasks()
		l.FinishTurn()
	}
	// The owners of the remaining descriptors close them in response.
	for _, handler := range l.handlers {
		if handler != nil {
			handler(Failed)
		}
	}
	l.wakers.Wait()
	l.poller.closeDescriptors()
}

// waitForWork fills l.ready, and returns false if the loop must stop. No wake-up is lost, because
// the loop checks for tasks and sets wakeAt under the mutex that Post holds to add one.
func (l *EventLoop) waitForWork() bool {
	waitStart := l.GetElapsed()
	now := waitStart
	if pause := l.getTurnPause(waitStart - l.turnStart); pause > 0 && l.burst.remainingCount == 0 {
		// wakeAt is 0 during the pause, so Post makes no system call.
		SleepThread(pause)
		now = l.GetElapsed()
	}

	l.mutex.Lock()
	for _, timer := range l.postedTimers {
		l.timers.addTimer(timer)
	}
	clear(l.postedTimers)
	l.postedTimers = l.postedTimers[:0]
	deadline := l.timers.getEarliestDeadline()
	if len(l.tasks) > 0 || l.isStopped {
		deadline = 0
	}
	l.wakeAt = deadline
	l.mutex.Unlock()

	l.ready = l.poller.waitForEvents(now, deadline)
	l.turnStart = l.GetElapsed()
	l.budget.recordWait(waitStart, l.turnStart)
	l.burst.recordWait(l.turnStart-now, &l.NetworkSpacing)

	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.wakeAt = 0
	return !l.isStopped
}

func (l *EventLoop) handleDescriptors() {
	for len(l.ready) > 0 {
		next := l.ready[0]
		l.ready = l.ready[1:]
		if next.events != 0 {
			l.handlers[next.descriptor](next.events)
		}
	}
}

// runPostedTasks leaves the tasks that these tasks post to the next turn, so that they cannot
// starve the descriptors.
func (l *EventLoop) runPostedTasks() {
	l.mutex.Lock()
	tasks := l.tasks
	l.tasks = l.spareTasks
	l.mutex.Unlock()
	for _, task := range tasks {
		task()
	}
	clear(tasks)
	l.spareTasks = tasks[:0]
}
