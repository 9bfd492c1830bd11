package writer

import (
	"sync/atomic"

	"github.com/muralto/cutline/internal/platform/executor"
)

// UploadWorkerCount is the number of uploads that a node runs at once.
const UploadWorkerCount = 2

// maxTaskCount bounds the requests that collect behind a store that never answers.
const maxTaskCount = 2048

// taskQueue runs up to UploadWorkerCount asynchronous tasks at once.
type taskQueue struct {
	taskCount atomic.Int64
	// The remaining fields belong to one loop.
	waiting      []func(finishTask func())
	runningCount int
}

// addTask is safe for concurrent use. task runs on loop, and calls finishTask once, on any goroutine.
func (q *taskQueue) addTask(loop executor.Executor, task func(finishTask func())) (isQueued bool) {
	if q.taskCount.Add(1) > maxTaskCount {
		q.taskCount.Add(-1)
		return false
	}
	loop.Post(func() {
		q.waiting = append(q.waiting, task)
		q.startTasks(loop)
	})
	return true
}

func (q *taskQueue) startTasks(loop executor.Executor) {
	for len(q.waiting) > 0 && q.runningCount < UploadWorkerCount {
		task := q.waiting[0]
		q.waiting[0], q.waiting = nil, q.waiting[1:]
		q.runningCount++
		task(func() {
			loop.Post(func() {
				q.taskCount.Add(-1)
				q.runningCount--
				q.startTasks(loop)
			})
		})
	}
}
