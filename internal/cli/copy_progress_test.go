package cli

import (
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

func TestOnlyAdvancingCopiesToAwaitedNodesAreProgress(t *testing.T) {
	progress := copyProgress{
		isAwaited: func(cell *cutlinev1.CellStatus) bool { return hasReplicaOn(cell, "leaving") }, highestBytes: make(map[copyKey]uint64),
	}
	for _, step := range []struct {
		name                     string
		awaitedBytes, otherBytes uint64
		otherLearner             string
		isProgress               bool
	}{
		{"a learner that has copied nothing", 0, 0, "elsewhere", false},
		{"an unrelated copy", 0, 100, "elsewhere", false},
		{"a copy ahead in the queue of the target", 0, 100, "target", true},
		{"the awaited copy", 50, 100, "target", true},
		{"a repeated attempt", 40, 100, "target", false},
		{"an attempt that comes further", 60, 100, "target", true},
	} {
		status := &cutlinev1.Status{Cells: []*cutlinev1.CellStatus{
			{Id: 2, Replicas: []string{"leaving"}, Learners: []string{"target"}, CopiedBytes: &step.awaitedBytes},
			{Id: 3, Replicas: []string{"staying"}, Learners: []string{step.otherLearner}, CopiedBytes: &step.otherBytes},
		}}
		if actual := progress.observeStatus(status); actual != step.isProgress {
			t.Errorf("%s counts as progress: %t", step.name, actual)
		}
	}
}
