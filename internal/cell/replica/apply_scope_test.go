package replica

import (
	"testing"

	"github.com/muralto/cutline/internal/cell"
	"github.com/muralto/cutline/internal/consensus/multiraft"
	"github.com/muralto/cutline/internal/model/directory"
)

func TestApplyNeedsTheLoopWhileAWriteAwaitsItsOutcome(t *testing.T) {
	f := newFixture(t)
	var machine multiraft.ParallelMachine = f.replica
	checkScope := func(state string, entry []byte, expected multiraft.ApplyScope) {
		t.Helper()
		if scope := machine.GetApplyScope(entry); scope != expected {
			t.Errorf("the scope %s is %d, expected %d", state, scope, expected)
		}
	}
	advance := cell.AppendEntryHeader(nil, 1)
	checkScope("of a split", cell.EncodeSplitEntry(1, directory.Split{}), multiraft.ScopeAllGroups)
	checkScope("without writes", advance, multiraft.ScopeMachine)
	calls := f.submitOperations(f.newPut("key", "value"))
	checkScope("with a proposed write", advance, multiraft.ScopeLoop)
	f.advanceTime(proposalTimeout)
	f.checkCodes(outcomeUnknown, calls...)
	checkScope("with an overdue write", advance, multiraft.ScopeLoop)
	f.applyEntries()
	checkScope("after the apply", advance, multiraft.ScopeMachine)
}
