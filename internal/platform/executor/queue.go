package executor

import (
	"sync"

	"golang.org/x/sys/cpu"
)

// Queue passes items from any goroutine to a serial executor, which handles all that have arrived in one
// task. It alternates between two buffers, so it does not allocate once they have grown.
type Queue[T any] struct {
	consumer    Executor
	handleItems func([]T)
	drainTask   func()

	// drainTask is posted whenever items stops being empty.
	mutex sync.Mutex
	items []T
	_     cpu.CacheLinePad

	// spareItems belongs to consumer.
	spareItems []T
}

// NewQueue returns a Queue that calls handleItems on consumer, with the items in the order in which they
// were added. The slice is valid only during the call.
func NewQueue[T any](consumer Executor, handleItems func([]T)) *Queue[T] {
	q := &Queue[T]{consumer: consumer, handleItems: handleItems}
	q.drainTask = q.drainItems
	return q
}

// AddItems copies items into the queue. It returns false, and adds nothing, if at least maxWaitingCount
// items are waiting already.
func (q *Queue[T]) AddItems(items []T, maxWaitingCount int) bool {
	q.mutex.Lock()
	waitingCount := len(q.items)
	if waitingCount >= maxWaitingCount {
		q.mutex.Unlock()
		return false
	}
	q.items = append(q.items, items...)
	q.mutex.Unlock()
	if waitingCount == 0 && len(items) > 0 {
		q.consumer.Post(q.drainTask)
	}
	return true
}

func (q *Queue[T]) drainItems() {
	q.mutex.Lock()
	items := q.items
	q.items = q.spareItems
	q.mutex.Unlock()
	q.handleItems(items)
	clear(items)
	q.spareItems = items[:0]
}
