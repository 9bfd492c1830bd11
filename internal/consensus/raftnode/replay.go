package raftnode

import (
	"fmt"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// A replay gives the library the inputs of a steady state in merged form: all entries as one proposal or
// one append, and the highest acknowledgement of each member. The library's state depends on nothing else
// of those inputs, since the log, each match index and the commit index only grow. It then emits the writes
// and messages that the steady state has emitted already, so they are discarded.
//
// The library computes the commit index from the replayed inputs by its own rules. Comparing the two
// results checks the steady state in production, several times a second.

// getLibrary ends the steady state, and returns the library, which then has the complete state. Every input
// for the library passes through it. Otherwise the library could, for example, compare a candidate's log with
// an outdated end of its own, and vote for a candidate that lacks an acknowledged entry.
func (n *Node) getLibrary() *raft.RawNode {
	if !n.steady.isActive {
		return n.library
	}
	n.steady.isActive = false
	n.hideUncommittedEntry()
	entries := n.log.listEntries(n.view.lastIndex+1, n.log.last.Index+1)
	if n.steady.isLeader() {
		n.replayLeader(entries)
	} else {
		n.replayFollower(entries)
	}
	n.replayApplied()
	for n.library.HasReady() {
		ready := n.library.Ready()
		if len(ready.Entries) != len(entries) {
			panic(fmt.Sprintf("replica %x: a replay appended %d of %d entries", n.id, len(ready.Entries), len(entries)))
		}
		n.acceptEntries(&ready)
		entries = nil
	}
	expected := n.hardState
	expected.Commit = n.steady.commitIndex
	if actual := n.library.BasicStatus().HardState; actual != expected {
		panic(fmt.Sprintf("replica %x: the hard state after a replay is %+v, expected %+v", n.id, actual, expected))
	}
	return n.library
}

// hideUncommittedEntry makes a replay of entries start one entry earlier, if the library has not committed its last one.
// The library copies entries that continue its log, which was a quarter of all allocations of a busy node. It adopts
// their slice if they replace the end of its log, and replacing an entry by itself changes nothing else.
//
// A leader proposes that entry again, so it must be no change of the members. It has the leader's term, because the
// steady state has started with a commit in that term.
func (n *Node) hideUncommittedEntry() {
	lastIndex := n.view.lastIndex
	if lastIndex == n.log.last.Index || lastIndex <= n.library.BasicStatus().Commit {
		return
	}
	if n.log.listEntries(lastIndex, lastIndex+1)[0].Type == raftpb.EntryNormal {
		n.view.lastIndex--
	}
}

func (n *Node) replayLeader(entries []raftpb.Entry) {
	if len(entries) > 0 {
		mustSucceed(n.library.Step(raftpb.Message{Type: raftpb.MsgProp, From: n.id, Entries: entries}))
	}
	for _, sender := range n.steady.members {
		if sender.hasResponded {
			mustSucceed(n.library.Step(raftpb.Message{
				Type: raftpb.MsgAppResp, From: sender.id, To: n.id, Term: n.hardState.Term, Index: sender.matchIndex,
			}))
		}
	}
}

func (n *Node) replayFollower(entries []raftpb.Entry) {
	if len(entries) == 0 && n.steady.commitIndex == n.library.BasicStatus().Commit {
		return
	}
	mustSucceed(n.library.Step(raftpb.Message{
		Type: raftpb.MsgApp, From: n.leader, To: n.id, Term: n.hardState.Term,
		LogTerm: n.log.getTerm(n.view.lastIndex), Index: n.view.lastIndex,
		Entries: entries, Commit: n.steady.commitIndex,
	}))
}

// replayApplied passes appliedIndex to the library, which refuses a campaign or a change of the members
// while an earlier change may be unapplied.
func (n *Node) replayApplied() {
	if n.appliedIndex > n.library.BasicStatus().Applied {
		mustSucceed(n.library.Step(raftpb.Message{
			Type: raftpb.MsgStorageApplyResp, From: raft.LocalApplyThread, To: n.id,
			Entries: []raftpb.Entry{{Index: n.appliedIndex}},
		}))
	}
}
