package replica

import (
	"slices"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell"
	"github.com/muralto/cutline/internal/model/directory"
)

// proposeRetryAfterAbortedMerge returns the retry of put on a new leader. That has not yet applied the entries of its
// predecessor: a freeze, the first attempt of put, and a resumption.
func (f *fixture) proposeRetryAfterAbortedMerge(put *cutlinev1.Operation) []*call {
	encodeStep := func(step cell.MergeStep) [][]byte {
		merge := directory.Merge{ID: 5, Left: testCellID + 1, Right: testCellID, Keys: testRange}
		return [][]byte{cell.MergeEntry{Step: step, Time: f.now.Microseconds(), Merge: merge}.Encode()}
	}
	f.submitOperations(put)
	f.entries = slices.Concat(encodeStep(cell.FreezeStep), f.entries, encodeStep(cell.ResumeStep))
	f.replica.HandleLeadershipChange()
	f.now += time.Millisecond
	return f.submitOperations(put)
}

func TestRefusalByFrozenCellAnswersNoLaterProposal(t *testing.T) {
	f := newFixture(t)
	retry := f.proposeRetryAfterAbortedMerge(f.newPut("key", "value"))
	f.applyEntries()
	get := f.submitOperations(newGet("key"))
	f.finishConfirmations(nil)
	f.runTasks()
	if string(get[0].result.Row.GetValue()) != "value" {
		t.Fatalf("the get returned {%v}, expected the value of the retry", get[0].result)
	}
	f.checkCodes(succeeded, retry...)
}

func TestRefusalByFrozenCellAnswersNoRetryOfOverdueProposal(t *testing.T) {
	f := newFixture(t)
	put := f.newPut("key", "value")
	overdue := f.proposeRetryAfterAbortedMerge(put)
	f.advanceTime(proposalTimeout)
	f.checkCodes(outcomeUnknown, overdue...)
	retry := f.submitOperations(put)
	f.applyEntries()
	f.checkCodes(succeeded, retry...)
	f.checkWriteUsage(0, 0)
}
