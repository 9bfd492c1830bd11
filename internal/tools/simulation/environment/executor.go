package environment

import (
	"time"

	"github.com/muralto/cutline/internal/platform/executor"
)

// Each task starts after a random latency. One in spikeInterval takes longer, as if
// its thread had been descheduled.
const (
	maxSerialLatency = 20 * time.Microsecond
	maxPoolLatency   = 200 * time.Microsecond
	maxSpikeLatency  = 2 * time.Millisecond
	spikeInterval    = 256
)

// executorConditions applies to all executors of a process that have one name.
type executorConditions struct {
	delay     time.Duration
	isStalled bool
}

func (p *Process) getConditions(name string) *executorConditions {
	if p.conditions[name] == nil {
		p.conditions[name] = &executorConditions{}
	}
	return p.conditions[name]
}

// NewExecutor implements executor.Factory. With one worker, tasks run in the order
// of Post. With more, any of the first workerCount queued tasks may run next.
func (p *Process) NewExecutor(name string, workerCount int) executor.Executor {
	return p.newTaskQueue(name, workerCount)
}

func (p *Process) newTaskQueue(name string, workerCount int) *taskQueue {
	queue := &taskQueue{process: p, conditions: p.getConditions(name), workerCount: max(workerCount, 1)}
	queue.runWorkerEvent = queue.runWorker
	queue.invoke = func(task func()) { task() }
	queue.thread.name = name
	p.executors = append(p.executors, queue)
	return queue
}

// SetExecutorDelay makes each task of the executors with name, present or future,
// occupy a worker for delay before it runs. It does not affect a task that is
// already being delayed.
func (p *Process) SetExecutorDelay(name string, delay time.Duration) {
	p.getConditions(name).delay = delay
}

// SetExecutorStalled stops or continues the executors with name, present or future.
func (p *Process) SetExecutorStalled(name string, isStalled bool) {
	p.getConditions(name).isStalled = isStalled
	p.dispatchAll()
}

func (p *Process) dispatchAll() {
	for _, queue := range p.executors {
		queue.dispatchTasks()
	}
}

// taskQueue implements executor.Executor.
type taskQueue struct {
	process     *Process
	conditions  *executorConditions
	workerCount int
	// tasks[head:] are queued.
	tasks []func()
	head  int
	// busyCount workers are about to take a task, and occupiedCount are paying the cost of one.
	busyCount, occupiedCount int
	runWorkerEvent           func()
	thread                   thread
	// invoke runs one task.
	invoke func(task func())
}

func (q *taskQueue) Post(task func()) {
	if q.process.IsAlive() {
		q.tasks = append(q.tasks, task)
		q.dispatchTasks()
	}
}

func (q *taskQueue) PostAfter(delay time.Duration, task func()) {
	if q.process.IsAlive() {
		q.process.scheduler.Schedule(delay, func() { q.Post(task) })
	}
}

func (q *taskQueue) canRun() bool {
	return q.process.IsAlive() && !q.process.isPaused && !q.conditions.isStalled
}

func (q *taskQueue) needsWorker() bool {
	return q.canRun() && q.busyCount < min(q.workerCount-q.occupiedCount, len(q.tasks)-q.head)
}

// dispatchTasks schedules a worker for each queued task, up to workerCount.
func (q *taskQueue) dispatchTasks() {
	for q.needsWorker() {
		scheduler, limit := q.process.scheduler, maxSerialLatency
		if scheduler.random.Uint32N(spikeInterval) == 0 {
			limit = maxSpikeLatency
		} else if q.workerCount > 1 {
			limit = maxPoolLatency
		}
		q.busyCount++
		scheduler.Schedule(q.conditions.delay+scheduler.drawDuration(limit), q.runWorkerEvent)
	}
}

func (q *taskQueue) runWorker() {
	if q.process.cpu.isLimited() || q.process.machine.hasSlowDisk() {
		q.submitWorker()
		return
	}
	q.runTask()
	q.dispatchTasks()
}

// submitWorker runs a task once it gets a core. Its worker then stays occupied for the CPU cost
// of the task, and after that for its disk time.
func (q *taskQueue) submitWorker() {
	machine := q.process.machine
	var pending transferCounts
	start := func() {
		before := machine.disk.getTransferCounts()
		q.occupiedCount++
		q.runTask()
		after := machine.disk.getTransferCounts()
		pending.writtenBytes = after.writtenBytes - before.writtenBytes
		pending.syncCount = after.syncCount - before.syncCount
	}
	finish := func() { machine.waitForDisk(pending, q.releaseWorker) }
	q.process.cpu.submitJob(&job{thread: &q.thread, start: start, finish: finish})
}

// releaseWorker continues with a queued task at once, because the worker need not be woken.
func (q *taskQueue) releaseWorker() {
	q.occupiedCount--
	if q.needsWorker() && q.conditions.delay == 0 {
		q.busyCount++
		q.submitWorker()
	}
	q.dispatchTasks()
}

func (q *taskQueue) runTask() {
	q.busyCount--
	if !q.canRun() {
		return
	}
	index := q.head
	if q.busyCount > 0 {
		index += q.process.scheduler.random.IntN(q.busyCount + 1)
	}
	task := q.tasks[index]
	q.tasks[index] = q.tasks[q.head]
	if q.tasks[q.head], q.head = nil, q.head+1; 2*q.head >= len(q.tasks) {
		count := copy(q.tasks, q.tasks[q.head:])
		clear(q.tasks[count:])
		q.tasks, q.head = q.tasks[:count], 0
	}
	q.invoke(task)
}
