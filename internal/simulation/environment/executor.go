package environment

import (
	"time"

	"github.com/muralto/cutline/internal/executor"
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
	queue := &taskQueue{process: p, conditions: p.getConditions(name), workerCount: max(workerCount, 1)}
	queue.runWorkerEvent = queue.runWorker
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
	// busyCount is the number of scheduled calls of runWorker.
	busyCount      int
	runWorkerEvent func()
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

// dispatchTasks schedules a worker for each queued task, up to workerCount.
func (q *taskQueue) dispatchTasks() {
	for q.canRun() && q.busyCount < min(q.workerCount, len(q.tasks)-q.head) {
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
	task()
	q.dispatchTasks()
}
