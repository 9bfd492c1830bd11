package replica

import (
	"strings"
	"testing"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/consensus/multiraft"
	"github.com/muralto/cutline/internal/model/keyspace"
)

// newBudgetFixture returns a fixture whose flush size is never reached.
func newBudgetFixture(t *testing.T, budget int64) *fixture {
	f := newFixture(t)
	f.manager.config.FlushBytes = 1 << 30
	f.manager.config.Accounts.SetLimits(0, budget)
	f.replica.scheduleFlush(0)
	return f
}

func TestMemoryPressureStartsAFlush(t *testing.T) {
	const budget = 2 << 20
	f := newBudgetFixture(t, budget)
	for !f.replica.NeedsCheckpoint() {
		f.commitWrite(f.newPut("key", strings.Repeat("v", 10_000)))
		if f.advanceTime(0); f.manager.GetMemoryBytes() > budget {
			t.Fatalf("no flush is due at %d bytes; the budget is %d", f.manager.GetMemoryBytes(), budget)
		}
	}
	if size := f.manager.GetMemoryBytes(); size < budget/2 {
		t.Fatalf("a flush is due at %d bytes; the budget is %d", size, budget)
	}
	f.replica.Close()
	if account := &f.manager.memoryAccount; account.totalBytes.Load() != 0 || account.unflushedBytes.Load() != 0 {
		t.Fatal("a closed replica remains in the memory account")
	}
}

func TestVersionIndexCountsAgainstTheBudgetUntilTheFlush(t *testing.T) {
	const versionCount = 500
	f := newBudgetFixture(t, 1<<30)
	position := f.commitWrite(f.newPut("key", "")).Revision
	for range versionCount {
		f.commitWrite(f.newPut("key", ""))
	}
	f.advanceTime(0)
	initialBytes := f.manager.GetMemoryBytes()
	_, err := f.readPage(PageRequest{Cell: testCellID, Range: keyspace.NewKeyRange([]byte("key")), Position: position})
	f.requireSuccess(err)
	f.advanceTime(0)
	if addedBytes := f.manager.GetMemoryBytes() - initialBytes; addedBytes < 32*versionCount {
		t.Fatalf("the index of %d versions adds %d bytes to the memory account", versionCount, addedBytes)
	}
	f.writeCheckpoint()
	if indexBytes := f.replica.history.GetVersionIndexBytes(); indexBytes != 0 {
		t.Fatalf("the index has %d bytes after the flush", indexBytes)
	}
}

func TestFlushBacklogFollowsTheBudgetBetweenTicks(t *testing.T) {
	const budget = 4 * minBacklogBytes
	f := newBudgetFixture(t, budget)
	for range budget / 2 / cutlinev1.MaxValueBytes {
		if f.replica.HasFlushBacklog() {
			t.Fatalf("%d unflushed bytes pause apply", f.replica.history.GetUnflushedBytes())
		}
		f.commitWrite(f.newPut("key", strings.Repeat("v", cutlinev1.MaxValueBytes)))
	}
	if !f.replica.HasFlushBacklog() || !f.replica.NeedsCheckpoint() {
		t.Fatal("unflushed history of half the budget must pause apply and start a flush")
	}
	if f.writeCheckpoint(); f.replica.HasFlushBacklog() {
		t.Fatal("apply remains paused after the flush")
	}
}

func TestFlushIsDueBeforeTheBacklogLimitOfASmallerState(t *testing.T) {
	f := newFixture(t)
	// This is the schedule of a checkpoint that has replaced a state of 1 GiB.
	f.replica.flush.dueBytes = 1 << 30
	for !f.replica.NeedsCheckpoint() {
		f.commitWrite(f.newPut("key", strings.Repeat("v", cutlinev1.MaxValueBytes)))
	}
}

func TestBacklogAboveBudgetDependsOnlyOnBudgetAndAllowance(t *testing.T) {
	const backlogBytes = 3 * minBacklogBytes
	f := newBudgetFixture(t, 4*backlogBytes)
	for range backlogBytes / cutlinev1.MaxValueBytes {
		f.commitWrite(f.newPut("key", strings.Repeat("v", cutlinev1.MaxValueBytes)))
	}
	f.manager.config.FlushBytes = 1
	var machine multiraft.PausableMachine = f.replica
	if !machine.HasFlushBacklog() || machine.HasBacklogAboveBudget(50, 0) {
		t.Fatal("a backlog above the limit of the cell and within the budget must pause only a follower")
	}
	f.manager.config.Accounts.SetLimits(0, minBacklogBytes)
	if !machine.HasBacklogAboveBudget(50, minBacklogBytes) || machine.HasBacklogAboveBudget(50, backlogBytes) {
		t.Fatal("the backlog must exceed half of the budget plus allowanceBytes")
	}
	f.manager.config.Accounts.SetLimits(0, backlogBytes*3/2)
	if !machine.HasBacklogAboveBudget(50, 0) || machine.HasBacklogAboveBudget(100, 0) {
		t.Fatal("a backlog of two thirds of the budget must exceed 50 percent, and not 100")
	}
}

func TestExceededNodeRefusesWritesOnlyUntilTheFlush(t *testing.T) {
	f := newBudgetFixture(t, 1<<30)
	for range 3 * minBacklogBytes / cutlinev1.MaxValueBytes {
		f.commitWrite(f.newPut("key", strings.Repeat("v", cutlinev1.MaxValueBytes)))
	}
	accounts, put := f.manager.config.Accounts, &cutlinev1.Operation{Type: cutlinev1.OperationType_OPERATION_TYPE_PUT}
	accounts.SetLimits(2<<30, 1<<30)
	requireBacklog := func(expected bool) {
		t.Helper()
		isRefused := f.replica.checkFlushBacklog(put) != nil
		if isRefused != expected || f.replica.HasFlushBacklog() != expected || f.replica.NeedsCheckpoint() != expected {
			t.Fatalf("isRefused is %t, HasFlushBacklog %t and NeedsCheckpoint %t; expected %t",
				isRefused, f.replica.HasFlushBacklog(), f.replica.NeedsCheckpoint(), expected)
		}
	}
	requireBacklog(false)
	accounts.Log.SetHeldBytes(2 << 30)
	requireBacklog(true)
	f.writeCheckpoint()
	requireBacklog(false)
}

func TestIndexCacheFollowsResizedBudget(t *testing.T) {
	f := newBudgetFixture(t, 32<<30)
	if f.manager.ResizeCaches(); f.manager.indexCache.LimitBytes != 2<<30 {
		t.Fatalf("the index cache may take %d bytes; expected %d", f.manager.indexCache.LimitBytes, 2<<30)
	}
}
