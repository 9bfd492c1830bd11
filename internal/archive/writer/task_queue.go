package writer

import "github.com/muralto/cutline/internal/platform/executor"

// UploadWorkerCount is the number of uploads that a node runs at once.
const UploadWorkerCount = 2

// taskQueue runs up to UploadWorkerCount asynchronous tasks at once. Its fields belong to one loop.
type taskQueue struct {
	waiting      []func(finishTask func())
	runningCount int
}

// addTask is safe for concurrent use. task runs on loop, and calls finishTask once, on any goroutine.
func (q *taskQueue) addTask(loop executor.Executor, task func(finishTask func())) {
	loop.Post(func() {
		q.waiting = append(q.waiting, task)
		q.startTasks(loop)
	})
}

func (q *taskQueue) startTasks(loop executor.Executor) {
	for len(q.waiting) > 0 && q.runningCount < UploadWorkerCount {
		task := q.waiting[0]
		q.waiting[0], q.waiting = nil, q.waiting[1:]
		q.runningCount++
		task(func() {
			loop.Post(func() {
				q.runningCount--
				q.startTasks(loop)
			})
		})
	}
}
