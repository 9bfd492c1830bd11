// Package executor runs tasks. All node logic is written as tasks, and starts no
// goroutine or timer of its own, so that a simulation can run whole clusters
// deterministically on one thread.
package executor

import (
	"sync"
	"time"
)

// Executor runs tasks asynchronously. Its methods never block, never run the task
// inline and are safe for concurrent use. Callers bound what they post.
type Executor interface {
	// Post queues task. A serial executor runs its tasks one at a time, in order.
	Post(task func())
	// PostAfter queues task once delay has elapsed.
	PostAfter(delay time.Duration, task func())
}

// Factory creates the executors of one node.
type Factory interface {
	// NewExecutor returns an executor that runs up to workerCount tasks at a time.
	// With one worker it is serial. name identifies its role.
	NewExecutor(name string, workerCount int) Executor
	// NewLoop returns a running Loop. name identifies its role.
	NewLoop(name string) Loop
}

// Repeat runs task on executor, each time interval after its previous run.
func Repeat(executor Executor, interval time.Duration, task func()) {
	var run func()
	run = func() {
		task()
		executor.PostAfter(interval, run)
	}
	executor.PostAfter(interval, run)
}

// Goroutines is the production Factory. Its zero value is ready for use.
type Goroutines struct {
	// StartWorker, if set, runs on each worker goroutine before its first task.
	StartWorker func(executorName string)
	// SharesProcessors makes even a busy loop wait through the Go runtime, and yield after each turn. A library
	// needs that, because its process has no spare Go processors for threads that block.
	SharesProcessors bool

	mutex sync.Mutex
	// stopRequests holds one function for each executor.
	stopRequests []func()
	workers      sync.WaitGroup
}

// NewExecutor implements Factory.
func (g *Goroutines) NewExecutor(name string, workerCount int) Executor {
	created := &pool{isSerial: workerCount == 1}
	created.nonEmpty.L = &created.mutex
	g.startWorkers(name, workerCount, created.runWorker, created.requestStop)
	return created
}

func (g *Goroutines) startWorkers(name string, workerCount int, runWorker, requestStop func()) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.stopRequests = append(g.stopRequests, requestStop)
	for range workerCount {
		g.workers.Go(func() {
			if g.StartWorker != nil {
				g.StartWorker(name)
			}
			runWorker()
		})
	}
}

// Stop discards the queued tasks of all executors and waits for the running ones.
func (g *Goroutines) Stop() {
	g.RequestStop()
	g.workers.Wait()
}

// RequestStop is Stop without the wait.
func (g *Goroutines) RequestStop() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for _, requestStop := range g.stopRequests {
		requestStop()
	}
}

type pool struct {
	isSerial  bool
	mutex     sync.Mutex
	nonEmpty  sync.Cond
	queue     []func()
	isStopped bool
}

func (p *pool) requestStop() {
	p.mutex.Lock()
	p.isStopped = true
	p.queue = nil
	p.mutex.Unlock()
	p.nonEmpty.Broadcast()
}

func (p *pool) Post(task func()) {
	p.mutex.Lock()
	if !p.isStopped {
		p.queue = append(p.queue, task)
	}
	p.mutex.Unlock()
	p.nonEmpty.Signal()
}

func (p *pool) PostAfter(delay time.Duration, task func()) {
	time.AfterFunc(delay, func() { p.Post(task) })
}

func (p *pool) runWorker() {
	var batch []func()
	for {
		p.mutex.Lock()
		for len(p.queue) == 0 && !p.isStopped {
			p.nonEmpty.Wait()
		}
		if p.isStopped {
			p.mutex.Unlock()
			return
		}
		if p.isSerial {
			batch, p.queue = p.queue, batch[:0]
		} else {
			batch = append(batch[:0], p.queue[0])
			p.queue[0], p.queue = nil, p.queue[1:]
		}
		p.mutex.Unlock()
		for index, task := range batch {
			task()
			batch[index] = nil
		}
	}
}
