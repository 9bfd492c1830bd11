package replica

import (
	"testing"

	"github.com/muralto/cutline/internal/model/directory"
)

func TestProvisionalSlotIsReusedOnlyAfterLastDeadline(t *testing.T) {
	var pool provisionalSlotPool
	for index, step := range []struct {
		cell                  directory.GroupID
		deadline, clusterTime int64
		expected              directory.RevisionSlot
	}{
		{1, 50, 10, 512}, {1, 20, 11, 512}, {2, 90, 12, 544}, {3, 99, 50, 0}, {3, 99, 51, 512}, {1, 99, 52, 0},
	} {
		pool.setSlots([]directory.RevisionSlot{512, 544})
		if slot := pool.reserveSlot(step.cell, step.deadline, step.clusterTime); slot != step.expected {
			t.Errorf("step %d returned the slot %d, expected %d", index, slot, step.expected)
		}
	}
}
