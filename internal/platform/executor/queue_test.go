package executor

import (
	"slices"
	"testing"
	"time"
)

// taskList is an Executor whose tasks the test runs.
type taskList []func()

func (l *taskList) Post(task func())                       { *l = append(*l, task) }
func (l *taskList) PostAfter(_ time.Duration, task func()) { l.Post(task) }

func TestQueueBatchesAndBoundsItems(t *testing.T) {
	var tasks taskList
	var batches [][]int
	queue := NewQueue(&tasks, func(items []int) { batches = append(batches, slices.Clone(items)) })
	const maxWaitingCount = 3
	queue.AddItems([]int{1, 2}, maxWaitingCount)
	queue.AddItems([]int{3, 4}, maxWaitingCount)
	if queue.AddItems([]int{5}, maxWaitingCount) {
		t.Errorf("a queue with 4 items accepted another; the limit is %d", maxWaitingCount)
	}
	tasks[0]()
	queue.AddItems([]int{6}, maxWaitingCount)
	tasks[1]()
	expected := [][]int{{1, 2, 3, 4}, {6}}
	if len(tasks) != 2 || !slices.EqualFunc(batches, expected, slices.Equal) {
		t.Errorf("%d tasks handled %v, expected 2 tasks and %v", len(tasks), batches, expected)
	}
}
