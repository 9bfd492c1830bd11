package replica

import (
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

const conditionFailed = cutlinev1.ErrorCode_ERROR_CODE_CONDITION_FAILED

// newRestoreFixture returns a restoring write of the key "k", which is absent at the current revision.
func newRestoreFixture(t *testing.T) (*fixture, *cutlinev1.Operation) {
	f := newFixture(t)
	f.commitWrite(f.newPut("k", "original"))
	revision := f.commitWrite(f.newDelete("k")).Revision
	f.reportsUnappliedEntries = true
	restore := f.newPut("k", "original")
	restore.IfRevision = new(int64(0))
	restore.SetAbsentSince(revision)
	return f, restore
}

func (f *fixture) newDelete(key string) *cutlinev1.Operation {
	return f.newWrite(cutlinev1.OperationType_OPERATION_TYPE_DELETE, key, "")
}

func (f *fixture) proposePutAndDelete(key string) []*call {
	return f.submitOperations(f.newPut(key, "later"), f.newDelete(key))
}

func (f *fixture) applyUntilIdle() {
	for f.runTasks(); len(f.entries) > 0 || f.isFlushRequested; f.runTasks() {
		f.applyEntries()
	}
}

func TestRestoringWriteFailsAfterPutAndDelete(t *testing.T) {
	for name, submitWrites := range map[string]func(*fixture, *cutlinev1.Operation, string) []*call{
		"flushed": func(f *fixture, restore *cutlinev1.Operation, key string) []*call {
			f.proposePutAndDelete(key)
			f.applyEntries()
			f.writeCheckpoint()
			return f.submitOperations(restore)
		},
		"applied": func(f *fixture, restore *cutlinev1.Operation, key string) []*call {
			f.proposePutAndDelete(key)
			f.applyEntries()
			return f.submitOperations(restore)
		},
		"unapplied": func(f *fixture, restore *cutlinev1.Operation, key string) []*call {
			f.proposePutAndDelete(key)
			return f.submitOperations(restore)
		},
		"proposed during the search": func(f *fixture, restore *cutlinev1.Operation, key string) []*call {
			return f.submitOperations(restore, f.newPut(key, "later"), f.newDelete(key))[:1]
		},
	} {
		t.Run(name, func(t *testing.T) {
			for key, expected := range map[string]cutlinev1.ErrorCode{"k": conditionFailed, "other": succeeded} {
				f, restore := newRestoreFixture(t)
				calls := submitWrites(f, restore, key)
				f.applyUntilIdle()
				f.checkCodes(expected, calls...)
				f.checkWriteUsage(0, 0)
			}
		})
	}
}

func TestRestoringWritePrecedesWritesThatWaitedForIt(t *testing.T) {
	f, restore := newRestoreFixture(t)
	restored := f.submitOperations(restore, f.newPut("other", ""))[0]
	later := f.proposePutAndDelete("k")
	f.applyUntilIdle()
	f.checkCodes(succeeded, append(later, restored)...)
	if restored.result.Revision > later[0].result.Revision {
		t.Fatalf("the restoring write %v follows the unchecked put %v", restored.result, later[0].result)
	}
}

func TestRestoringWriteRetryReturnsStoredResult(t *testing.T) {
	f, restore := newRestoreFixture(t)
	first := f.submitOperations(restore)[0]
	f.applyUntilIdle()
	retry := f.submitOperations(restore)[0]
	f.applyUntilIdle()
	f.checkCodes(succeeded, first, retry)
	if retry.result.Revision != first.result.Revision {
		t.Fatalf("the retry has the result %v, expected %v", retry.result, first.result)
	}
}

func TestRestoringWriteEndsAtTimeoutAndClose(t *testing.T) {
	f, restore := newRestoreFixture(t)
	timedOut := f.submitOperations(restore, f.newPut("other", ""))[0]
	delayed := f.submitOperations(f.newPut("other", ""))
	f.advanceTime(restoreCheckTimeout + time.Millisecond)
	f.checkCodes(overloaded, timedOut)
	f.applyEntries()
	f.checkCodes(succeeded, delayed...)

	current := f.submitOperations(restore, f.newPut("other", ""))[0]
	next := f.submitOperations(restore)[0]
	f.replica.Close()
	f.runPostedTasks()
	f.checkCodes(unavailable, current, next)
}
