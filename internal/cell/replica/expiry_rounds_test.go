package replica

import (
	"fmt"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/lease"
	"github.com/muralto/cutline/internal/platform/clock"
	"github.com/muralto/cutline/internal/platform/executor"
	"github.com/muralto/cutline/internal/storage/checkpoint"
)

// busyLoop runs each timer late by delay.
type busyLoop struct {
	*fixture
	delay time.Duration
}

func (l busyLoop) PostAfter(_ time.Duration, task func()) {
	l.Post(func() {
		l.now += l.delay
		task()
	})
}

// newExpiryFixture returns a fixture whose cell has all keys, and so those of leases.
func newExpiryFixture(t *testing.T) *fixture {
	f := newFixture(t)
	f.store.Close()
	f.replica.Close()
	f.startReplica(checkpoint.Create(f.fs, storePath+"-expiry", checkpoint.Manifest{State: NewInitialState(directory.Cell{})}))
	return f
}

func (f *fixture) putExpiringKey(key string, ttl time.Duration) {
	put, _ := (&cutlinev1.PutRequest{Key: []byte(key), TtlMs: uint64(ttl.Milliseconds())}).BuildTxn().BuildOperation()
	f.commitWrite(f.newWrite(put.Type, key, string(put.Value)))
}

// startExpiryRound also makes each later timer late by loopDelay.
func (f *fixture) startExpiryRound(loopDelay time.Duration) {
	f.enableExpiry(busyLoop{f, loopDelay})
	f.replica.scheduleExpiry()
}

func (f *fixture) enableExpiry(loop executor.Loop) {
	f.replica.config.Expiry.FindStepAfter = func(int64) (clock.Step, bool) { return clock.Step{}, false }
	f.replica.config.Expiry.ReleaseLease = func(int64, lease.Lease, uint64) int { return 0 }
	f.replica.loop.executor = loop
}

func (f *fixture) countDueRecords() (count int) {
	sizes, _ := f.replica.cell.ListDueBatchSizes(f.now.Microseconds(), maxRoundRecordCount)
	for _, size := range sizes {
		count += size
	}
	return count
}

func TestLeasesThatBecomeDueDuringRoundDisplaceNoKey(t *testing.T) {
	const ttl, loopDelay = time.Second, 100 * time.Millisecond
	f := newExpiryFixture(t)
	f.putExpiringKey("key", ttl)
	f.now += loopDelay / 2
	for id := int64(1); id <= cell.DeletionBatchSize; id++ {
		arguments := lease.Arguments{ID: id, TTL: ttl.Microseconds()}
		f.commitWrite(f.newWrite(cutlinev1.OperationGrantLease, string(lease.BuildKey(id)), string(arguments.Encode())))
	}
	f.now += ttl + cell.ExpiryDelay*time.Microsecond - loopDelay/4
	f.commitWrite(f.newPut("other", "value"))

	if dueCount := f.countDueRecords(); dueCount != 1 {
		t.Fatalf("%d records are due at the start of the round; expected only the key", dueCount)
	}
	f.startExpiryRound(loopDelay)
	f.runTasks()
	f.applyEntries()
	gets := f.submitOperations(newGet("key"))
	f.finishConfirmations(nil)
	f.runTasks()
	if f.checkCodes(succeeded, gets...); gets[0].result.Row != nil {
		t.Errorf("the key is {%v} after the round that has counted it", gets[0].result.Row)
	}
}

func TestBusyLoopExpiresAtRateOfNode(t *testing.T) {
	const ttl, batchCount, dueBatchCount = time.Second, 8, 4
	const batchInterval = cell.DeletionBatchSize * expiryTimePerRecord
	f := newExpiryFixture(t)
	for index := range batchCount*cell.DeletionBatchSize - 1 {
		f.putExpiringKey(fmt.Sprint("key", index), ttl)
	}
	f.now += ttl + ttl/2
	f.putExpiringKey("live", ttl)

	// Each pass of the loop takes the rate of dueBatchCount batches.
	f.startExpiryRound(dueBatchCount*batchInterval - time.Microsecond)
	for _, expectedCount := range []int{dueBatchCount, batchCount} {
		tasks := f.tasks
		f.tasks = nil
		for _, task := range tasks {
			task()
		}
		if actualCount := len(f.replica.writes.unproposed); actualCount != expectedCount {
			t.Fatalf("the round has %d commands after a pass of the loop; expected %d", actualCount, expectedCount)
		}
	}
	f.runTasks()
	f.applyEntries()
	if dueCount := f.countDueRecords(); dueCount != 0 {
		t.Errorf("%d records are due after the round; expected 0", dueCount)
	}
	gets := f.submitOperations(newGet("live"))
	f.finishConfirmations(nil)
	f.runTasks()
	if f.checkCodes(succeeded, gets...); gets[0].result.Row == nil {
		t.Error("the round has deleted a key before its deadline")
	}
}

// putDueKeyGroups adds groupCount groups of keyCount keys each, and lets them become due.
func (f *fixture) putDueKeyGroups(groupCount, keyCount int) {
	const ttl = time.Second
	groups := cell.NewKeyGroupsOperation(keyspace.KeyGroups{Version: 1, Rules: []keyspace.GroupRule{{Prefix: []byte("t/"), Depth: 2}}})
	f.commitWrite(f.newWrite(groups.Type, "t/", string(groups.Value)))
	for index := range groupCount * keyCount {
		f.putExpiringKey(fmt.Sprintf("t/%d/%d", index/keyCount, index), ttl)
	}
	f.now += 2 * ttl
	f.putExpiringKey("live", ttl)
}

func TestBatchThatCompletesKeyGroupTakesRateOfAllItsKeys(t *testing.T) {
	const keyCount = 8 * cell.DeletionBatchSize
	f := newExpiryFixture(t)
	f.putDueKeyGroups(2, keyCount)

	// One pass of the loop takes the rate of less than one group.
	f.startExpiryRound(keyCount * expiryTimePerRecord / 2)
	f.tasks[0]()
	f.tasks = nil
	if commandCount := len(f.replica.writes.unproposed); commandCount != 1 {
		t.Errorf("the round has %d commands after a pass of the loop; expected 1", commandCount)
	}
}

func TestRoundWithoutKeysEndsLeasesThatBecomeDueMeanwhile(t *testing.T) {
	const ttl, loopDelay = time.Second, 100 * time.Millisecond
	f := newExpiryFixture(t)
	for id := int64(1); id <= 2; id++ {
		arguments := lease.Arguments{ID: id, TTL: ttl.Microseconds()}
		f.commitWrite(f.newWrite(cutlinev1.OperationGrantLease, string(lease.BuildKey(id)), string(arguments.Encode())))
		f.now += loopDelay / 2
	}
	f.now += ttl + cell.ExpiryDelay*time.Microsecond - 3*loopDelay/4
	f.commitWrite(f.newPut("other", "value"))
	if dueCount := f.countDueRecords(); dueCount != 1 {
		t.Fatalf("%d records are due at the start of the round; expected only the first lease", dueCount)
	}
	f.startExpiryRound(loopDelay)
	f.runTasks()
	f.applyEntries()
	if dueCount := f.countDueRecords(); dueCount != 0 {
		t.Errorf("%d leases are due after the round; expected 0", dueCount)
	}
}

func TestLongPassOfLoopProposesBoundedPartOfRound(t *testing.T) {
	const ttl, maxCommandCount = time.Second, 1 + int(maxUnusedRateAge/(cell.DeletionBatchSize*expiryTimePerRecord))
	f := newExpiryFixture(t)
	for index := range (maxCommandCount + 2) * cell.DeletionBatchSize {
		f.putExpiringKey(fmt.Sprint("key", index), ttl)
	}
	f.now += 2 * ttl
	f.putExpiringKey("live", time.Hour)
	f.startExpiryRound(10 * maxUnusedRateAge)
	f.tasks[0]()
	if commandCount := len(f.replica.writes.unproposed); commandCount > 1+maxCommandCount {
		t.Errorf("the round has %d commands after a pass of the loop; expected at most %d", commandCount, 1+maxCommandCount)
	}
}

func TestSmallBatchWaitsForNoKeyGroup(t *testing.T) {
	const groupKeyCount = 10_000
	f := newFixture(t)
	for _, step := range []struct{ recordCount, expectedEarlierCount int }{
		{groupKeyCount, 0}, {groupKeyCount, groupKeyCount}, {1, 0}, {0, 1}, {groupKeyCount, 2*groupKeyCount + 1},
	} {
		if delay, expected := f.manager.reserveExpiries(step.recordCount, f.now), time.Duration(step.expectedEarlierCount)*expiryTimePerRecord; delay != expected {
			t.Errorf("a batch of %d records has the delay %v; expected %v", step.recordCount, delay, expected)
		}
	}
}
