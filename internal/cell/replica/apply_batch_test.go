package replica

import (
	"testing"

	"github.com/muralto/cutline/internal/cell"
	"github.com/muralto/cutline/internal/consensus/multiraft"
)

func TestEntryOfReleasedBatchIsAppliedWithoutIt(t *testing.T) {
	f := newFixture(t)
	var entries [][]byte
	var batch multiraft.StateBatch
	for _, value := range []string{"first", "second"} {
		entry := cell.AppendCommand(cell.AppendEntryHeader(nil, f.now.Microseconds()), f.newPut("key", value))
		entries = append(entries, entry)
		batch = f.replica.AnnounceState(batch, entry)
	}
	requireValue := func(expected string) {
		t.Helper()
		calls := f.submitOperations(newGet("key"))
		f.finishConfirmations(nil)
		f.runTasks()
		f.checkCodes(succeeded, calls...)
		if value := string(calls[0].result.GetRow().GetValue()); value != expected {
			t.Fatalf("the value is %q, expected %q", value, expected)
		}
	}
	f.requireSuccess(f.replica.ApplyState(entries[0]))
	batch.ReleaseEntries()
	if f.replica.stateBatch != nil {
		t.Fatal("the replica refers to a released batch, which another goroutine may take")
	}
	requireValue("first")
	f.requireSuccess(f.replica.ApplyState(entries[1]))
	requireValue("second")
}
