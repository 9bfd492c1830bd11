package multiraft

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/muralto/cutline/internal/flow"
)

func TestFollowerLacksMemoryOnlyWhileItsOwnFlushEndsTheWait(t *testing.T) {
	g, machine := newPausedGroup(t)
	accounts := flow.NewNodeMemory()
	accounts.SetLimits(2<<20, 1<<20)
	g.host.config.Accounts = accounts
	requireLack := func(description string, term uint64, expected bool) {
		t.Helper()
		if actual := g.lacksMemoryForEntries([]raftpb.Entry{{Term: term}}); actual != expected {
			t.Errorf("%s: lacksMemoryForEntries is %t; expected %t", description, actual, expected)
		}
	}
	term := g.getLastEntry().term
	requireLack("with free memory", term, false)
	accounts.Data.SetHeldBytes(2 << 20)
	requireLack("during the pause", term, true)
	requireLack("for a new leader", term+1, false)
	machine.flushedCallCount = len(machine.calls)
	requireLack("after the flush", term, false)
	g.drainRaft()
	requireLack("with all entries applied", term, false)
}
