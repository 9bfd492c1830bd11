package replica

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/consensus/multiraft"
	"github.com/muralto/cutline/internal/model/cut"
	"github.com/muralto/cutline/internal/model/keyspace"
	"github.com/muralto/cutline/internal/model/record"
	"github.com/muralto/cutline/internal/platform/codec"
)

func TestWritesAreAcknowledgedAndReportedOnlyAtApply(t *testing.T) {
	f := newFixture(t)
	increment := f.newWrite(cutlinev1.OperationType_OPERATION_TYPE_INCREMENT, "counter", "")
	calls := f.submitOperations(increment, f.newPut("key", "value"), increment)
	if reports := f.manager.AppendReports(nil); len(f.entries) != 1 || calls[0].result != nil || reports[0].Position != 0 {
		t.Fatalf("before apply: %d entries, result %v, reports %v", len(f.entries), calls[0].result, reports)
	}
	f.applyEntries()
	f.checkCodes(succeeded, calls...)
	if calls[0].result.Counter != 1 || calls[2].result.Counter != 1 || f.manager.AppendReports(nil)[0].Position < calls[1].result.Revision {
		t.Fatalf("results are %v and %v, and reports %v", calls[0].result, calls[2].result, f.manager.AppendReports(nil))
	}
	f.writeCheckpoint()
	f.restartReplica()
	if retried := f.commitWrite(increment); retried.Counter != 1 || retried.Revision != calls[0].result.Revision {
		t.Fatalf("retry after a restart returned %v, expected %v", retried, calls[0].result)
	}
	if f.isLeader = false; len(f.manager.AppendReports(nil)) != 0 {
		t.Fatal("a follower reported its position")
	}
}

func TestRefusedWritesAreNotProposed(t *testing.T) {
	for name, testCase := range map[string]struct {
		configure func(*fixture)
		expected  cutlinev1.ErrorCode
	}{
		"follower":      {func(f *fixture) { f.isLeader = false }, unavailable},
		"not admitted":  {func(f *fixture) { f.isAdmitted = false }, unavailable},
		"invalid clock": {func(f *fixture) { f.isClockValid = false }, unavailable},
		"no quorum":     {func(f *fixture) { f.proposeError = multiraft.ErrUnavailable }, unavailable},
		"full log":      {func(f *fixture) { f.proposeError = multiraft.ErrOverloaded }, overloaded},
		"no space":      {func(f *fixture) { f.growthError = cutlinev1.Errorf(noSpace, "disk is full") }, noSpace},
		"closed":        {func(f *fixture) { f.replica.Close() }, unavailable},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			testCase.configure(f)
			f.checkCodes(testCase.expected, f.submitOperations(f.newPut("key", "value"))...)
			if len(f.entries) != 0 || f.replica.writes.usage != (queueUsage{}) {
				t.Fatalf("%d entries were proposed, and usage is %+v", len(f.entries), f.replica.writes.usage)
			}
		})
	}
}

func TestProposedWritesEndWithUnknownOutcome(t *testing.T) {
	f := newFixture(t)
	write := f.newPut("key", "value")
	first := f.submitOperations(write)
	f.advanceTime(proposalTimeout / 2)
	second := f.submitOperations(write)
	f.advanceTime(proposalTimeout / 2)
	f.checkCodes(outcomeUnknown, first...)
	f.applyEntries()
	f.checkCodes(succeeded, second...)
	for _, interrupt := range []func(){f.replica.HandleLeadershipChange, f.replica.Close} {
		calls := f.submitOperations(write, f.newPut("key", "other"), write)
		interrupt()
		f.runPostedTasks()
		f.checkCodes(outcomeUnknown, calls...)
	}
	if writes := &f.replica.writes; writes.usage != (queueUsage{}) || writes.getOldestWaiter() != nil {
		t.Fatalf("the write queue is not empty: %+v", writes)
	}
}

func TestLeaderProposesAdvanceEntries(t *testing.T) {
	f := newFixture(t)
	for range 59 {
		f.advanceTime(advanceInterval / 20)
	}
	f.replica.HandleLeadershipChange()
	f.runTasks()
	if len(f.entries) != 4 {
		t.Fatalf("%d entries were proposed in 3 intervals and one election, expected 4", len(f.entries))
	}
	if f.applyEntries(); f.replica.position.Load() != f.now.Microseconds() {
		t.Fatalf("position is %d at time %d", f.replica.position.Load(), f.now.Microseconds())
	}
}

func TestQueuesAndBacklogAreBounded(t *testing.T) {
	f := newFixture(t)
	var writes []*cutlinev1.Operation
	for range maxWaitingBytes/cutlinev1.MaxValueBytes + 1 {
		writes = append(writes, f.newPut("key", strings.Repeat("v", cutlinev1.MaxValueBytes)))
	}
	calls := f.submitOperations(writes...)
	if len(f.entries) != maxWaitingBytes/targetEntryBytes {
		t.Fatalf("%d writes of 1 MiB are in %d entries", len(writes), len(f.entries))
	}
	f.applyEntries()
	f.checkCodes(succeeded, calls[:len(calls)-1]...)
	f.checkCodes(overloaded, calls[len(calls)-1])

	f.checkCodes(overloaded, f.submitOperations(f.newPut("other", "value"))...)
	if !f.replica.NeedsCheckpoint() {
		t.Fatal("a replica with a flush backlog needs no checkpoint")
	}
	f.writeCheckpoint()
	f.commitWrite(f.newPut("other", "value"))

	calls = f.submitOperations(slices.Repeat([]*cutlinev1.Operation{newGet("key")}, maxWaitingAttempts+1)...)
	f.checkCodes(overloaded, calls[maxWaitingAttempts])
	f.finishConfirmations(nil)
	f.runTasks()
	f.checkCodes(succeeded, calls[:maxResultBytes/cutlinev1.MaxValueBytes]...)
	f.checkCodes(overloaded, calls[maxResultBytes/cutlinev1.MaxValueBytes:]...)
}

func TestReadsWaitForTheirOwnConfirmation(t *testing.T) {
	f := newFixture(t)
	f.commitWrite(f.newPut("key", "value"))
	first, second := f.submitOperations(newGet("key"), newGet("missing")), f.submitOperations(newGet("key"))
	if len(f.pendingConfirmations) != 3 || first[0].result != nil {
		t.Fatalf("%d confirmations are pending, and the result is %v", len(f.pendingConfirmations), first[0].result)
	}
	f.pendingConfirmations[0](nil)
	f.pendingConfirmations[1](nil)
	f.pendingConfirmations[2](multiraft.ErrUnavailable)
	f.pendingConfirmations = nil
	f.runTasks()
	f.checkCodes(succeeded, first...)
	f.checkCodes(unavailable, second...)
	if string(first[0].result.Row.GetValue()) != "value" || first[1].result.Row != nil {
		t.Fatalf("results are %v and %v", first[0].result, first[1].result)
	}
	third := f.submitOperations(newGet("key"))
	f.finishConfirmations(nil)
	f.replica.Close()
	f.runTasks()
	f.checkCodes(unavailable, third...)
}

func TestPagesHoldTheStateAtTheirPosition(t *testing.T) {
	f := newFixture(t)
	var position int64
	var expected record.Digest
	for number := range 100 {
		write := f.newPut(fmt.Sprintf("key-%03d", number), "old")
		position = f.commitWrite(write).Revision
		if expected.AddRow(write.Key, write.Value, position); number == 50 {
			f.writeCheckpoint()
		}
	}
	if _, err := f.readPage(PageRequest{Range: testRange, Position: position + 1}); !errors.Is(err, ErrNotApplied) {
		t.Fatalf("a read beyond the applied position returned %v", err)
	}
	if _, err := f.readPage(PageRequest{Position: position}); cutlinev1.FindError(err).GetCode() != unavailable {
		t.Fatalf("a read beyond the range of the cell returned %v", err)
	}
	f.commitWrite(f.newPut("key-007", "new"))
	for _, digestOnly := range []bool{false, true} {
		var total Page
		pageCount := 0
		for keys := testRange; len(keys.Start) > 0; pageCount++ {
			page, err := f.readPage(PageRequest{Range: keys, Position: position, DigestOnly: digestOnly})
			f.requireSuccess(err)
			total.Digest.Merge(page.Digest)
			for _, row := range page.Rows {
				total.Digest.AddRow(row.Key, row.Value, row.Revision)
			}
			total.RowCount, keys.Start = total.RowCount+page.RowCount, page.NextKey
		}
		if total.Digest != expected || total.RowCount != 100 || pageCount < 2 {
			t.Fatalf("digestOnly=%t: %d pages hold %+v, expected digest %v", digestOnly, pageCount, total, expected)
		}
	}
}

func TestRetentionKeepsPinsAndCollectsTheRest(t *testing.T) {
	f := newFixture(t)
	var revisions []int64
	for number := range 20 {
		revisions = append(revisions, f.commitWrite(f.newPut("key", strings.Repeat(fmt.Sprint(number), 1000))).Revision)
		f.writeCheckpoint()
		f.advanceTime(2 * maintenanceInterval)
	}
	checkValue := func(number int, expected cutlinev1.ErrorCode) {
		t.Helper()
		page, err := f.readPage(PageRequest{Range: keyspace.NewKeyRange([]byte("key")), Position: revisions[number]})
		if cutlinev1.ConvertError(err).GetCode() != expected || (err == nil && page.Rows[0].Revision != revisions[number]) {
			t.Fatalf("read of write %d returned %v and %v, expected code %v", number, page, err, expected)
		}
	}
	countFiles := func() int {
		version := f.store.Acquire()
		defer version.Release()
		return len(version.Manifest.Files)
	}
	checkValue(0, succeeded)
	fileCount := countFiles()
	floor := cut.Positions{Starts: [][]byte{nil}, Values: []int64{revisions[17]}}
	f.manager.SetRetention(&cut.Retention{RootIndex: 2, Floor: floor, Pins: []cut.Pin{{Positions: cut.NewUniformPositions(revisions[3])}}})
	f.manager.SetRetention(&cut.Retention{RootIndex: 1, Floor: floor})
	f.advanceTime(2 * maintenanceInterval)
	checkValue(3, succeeded)
	checkValue(16, expired)
	checkValue(17, succeeded)
	if countFiles() >= fileCount {
		t.Fatalf("%d of %d files remain", countFiles(), fileCount)
	}
}

func TestCorruptHistoryIsReported(t *testing.T) {
	f := newFixture(t)
	position := f.commitWrite(f.newPut("key", "value")).Revision
	f.writeCheckpoint()
	names, err := f.fs.List(storePath)
	f.requireSuccess(err)
	for _, name := range names {
		file, err := f.fs.OpenReadWrite(filepath.Join(storePath, name))
		f.requireSuccess(err)
		_, err = file.WriteAt([]byte("corrupt"), 0)
		f.requireSuccess(errors.Join(err, file.Close()))
	}
	_, err = f.readPage(PageRequest{Range: testRange, Position: position})
	if cutlinev1.FindError(err).GetCode() != unavailable || !errors.Is(f.corruption, codec.ErrCorrupt) {
		t.Fatalf("the read returned %v and reported %v", err, f.corruption)
	}
}

func TestQuietReplicaFlushesWithinInterval(t *testing.T) {
	f := newFixture(t)
	f.writeCheckpoint()
	f.submitOperations(f.newPut("key", "value"))
	f.applyEntries()
	if f.advanceTime(time.Second); f.replica.NeedsCheckpoint() {
		t.Fatal("a checkpoint is due 1 s after the last")
	}
	if f.advanceTime(defaultFlushInterval); !f.replica.NeedsCheckpoint() {
		t.Fatalf("no checkpoint is due after %v", defaultFlushInterval)
	}
}

func TestIdleReplicaFlushesAfterSeveralIntervals(t *testing.T) {
	f := newFixture(t)
	f.writeCheckpoint()
	for interval := 1; interval <= idleFlushFactor; interval++ {
		f.advanceTime(defaultFlushInterval)
		if f.applyEntries(); f.replica.NeedsCheckpoint() != (interval == idleFlushFactor) {
			t.Fatalf("after %d intervals with only advance entries, NeedsCheckpoint is %t", interval, f.replica.NeedsCheckpoint())
		}
	}
}

func TestWritesShareAnEntryWhileTheWindowIsFull(t *testing.T) {
	for name, release := range map[string]func(*fixture){
		"commit": func(f *fixture) { f.uncommittedCount-- },
		"tick":   func(f *fixture) { f.replica.Tick() },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.uncommittedCount = maxUncommittedEntries
			calls := append(f.submitOperations(f.newPut("first", "value")), f.submitOperations(f.newPut("second", "value"))...)
			f.checkWriteUsage(0, 2)
			release(f)
			f.runTasks()
			f.checkWriteUsage(1, 2)
			f.applyEntries()
			f.checkCodes(succeeded, calls...)
		})
	}
}

func TestFullEntryHasALargerWindow(t *testing.T) {
	for uncommittedCount, expectedEntryCount := range map[int]int{maxUncommittedEntries: 1, maxUncommittedFullEntries: 0} {
		f := newFixture(t)
		f.uncommittedCount = uncommittedCount
		for range fullEntryWrites {
			f.submitOperations(f.newPut("key", "value"))
		}
		f.checkWriteUsage(expectedEntryCount, fullEntryWrites)
	}
}
