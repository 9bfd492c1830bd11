package replica

import (
	"fmt"
	"slices"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/lease"
	"github.com/muralto/cutline/internal/platform/executor"
)

// immediateTimers is a loop whose timers have no delay.
type immediateTimers struct{ executor.Loop }

func (l immediateTimers) PostAfter(_ time.Duration, task func()) { l.Post(task) }

func (f *fixture) attachKeys(id int64, keyCount int) {
	for index := range keyCount {
		txn := (&cutlinev1.PutRequest{Key: fmt.Appendf(nil, "key/%d/%04d", id, index), Lease: id}).BuildTxn()
		txn.LeaseChecks = []*cutlinev1.LeaseCheck{{Lease: id, LiveRevision: 1, IsKeyed: true}}
		encoded, _ := txn.MarshalVT()
		f.commitWrite(f.newWrite(cutlinev1.OperationType_OPERATION_TYPE_TXN, fmt.Sprintf("key/%d/%04d", id, index), string(encoded)))
	}
}

// The cell of lease 1 is unavailable, and lease 5 has ended and waits for its release.
func TestFailedRepairDelaysNoOtherLease(t *testing.T) {
	f := newFixture(t)
	f.replica.loop.executor = immediateTimers{f}
	keyCounts := map[int64]int{1: 4 * repairBatchSize, 5: repairBatchSize, 6: repairBatchSize + 1}
	for _, id := range []int64{1, 5, 6} {
		f.attachKeys(id, keyCounts[id])
	}
	outcomes := map[int64]lease.RepairOutcome{1: lease.RepairUnanswered, 5: lease.RepairIncomplete}
	var batchIDs []int64
	repairedCounts := map[int64]int{}
	f.replica.config.Expiry.RepairAttachments = func(batch []lease.Attachment, _ keyspace.Range, done func(lease.RepairOutcome)) {
		id := batch[0].ID
		batchIDs = append(batchIDs, id)
		if outcomes[id] == lease.RepairComplete {
			repairedCounts[id] += len(batch)
		}
		done(outcomes[id])
	}
	boundary := lease.BuildKey(4)
	f.manager.ObserveRecoveries(&directory.Directory{Cells: []directory.Cell{
		{Range: keyspace.Range{End: boundary}, Recovery: &directory.Recovery{LostThrough: f.now.Microseconds()}},
		{Range: keyspace.Range{Start: boundary}},
	}})
	runBatches := func(count int) {
		for range count {
			f.replica.repairAttachments()
			f.runPostedTasks()
		}
	}
	runBatches(8)
	if expected := []int64{1, 5, 6, 6, 1, 5, 1, 5}; !slices.Equal(batchIDs, expected) {
		t.Fatalf("the batches have the leases %v; expected %v", batchIDs, expected)
	}
	clear(outcomes)
	runBatches(8)
	for id, expected := range keyCounts {
		if repairedCounts[id] != expected {
			t.Errorf("%d keys of lease %d were repaired; expected %d", repairedCounts[id], id, expected)
		}
	}
}
