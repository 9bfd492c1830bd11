package multiraft

import (
	"bytes"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/muralto/cutline/internal/model/directory"
)

// EpochMachine is a Machine whose group can continue from one replica after it has lost its majority.
type EpochMachine interface {
	// MayKeepUncommitted reports whether a proposal that is not known to be committed may be applied anyway.
	MayKeepUncommitted(proposal []byte) bool
	// BuildEpochEntries returns the proposals that start the epoch of first, which include uncommitted. The
	// Machine has applied all committed entries. The result is nil if cluster expects another state.
	BuildEpochEntries(first directory.Membership, cluster *directory.Directory, uncommitted [][]byte) [][]byte
}

// StartEpoch makes this replica the only voter of the epoch of first, and calls done on the loop. Nothing happens
// if the replica is not that voter, is in that epoch already, has no Machine yet or is still applying its log, so the
// caller repeats the call until the membership has changed. It is safe for concurrent use.
//
// The caller guarantees that the epoch gets no other source, and that the voters of earlier epochs have stopped.
func (g *Group) StartEpoch(first directory.Membership, cluster *directory.Directory, done func()) {
	g.loop.executor.Post(func() {
		defer done()
		g.changes.observeMembership(first)
		if !g.drainBacklog() {
			return
		}
		machine, isLoaded := g.machine.(EpochMachine)
		isSource := first.IsEpochStart() && first.IsVoter(g.replicaID) && g.fence.newestEpoch == first.GetEpoch()
		if !isLoaded || !isSource || g.fence.isFenced() || g.membership.Load().GetEpoch() >= first.GetEpoch() {
			return
		}
		if g.mayPrecedeCopy(first.GetEpoch()) {
			return
		}
		if record := g.host.config.RecordSource; record != nil && g.host.IsUnconfirmedCopy() && !g.isRecordedSource(first.GetEpoch()) {
			record(g.id, first.GetEpoch())
			return
		}
		isDropped := func(proposal []byte) bool { return !machine.MayKeepUncommitted(proposal) }
		proposals := machine.BuildEpochEntries(first, cluster, slices.DeleteFunc(g.ListUncommitted(), isDropped))
		if proposals == nil {
			return
		}
		g.logger.Warn("starting a new epoch as the only voter", "epoch", first.GetEpoch())
		g.recovery.offered = entryID{}
		change, err := (&raftpb.ConfChangeV2{Context: first.AppendTo(nil)}).Marshal()
		mustSucceed(err)
		term := max(first.GetEpoch().GetFirstTerm(), g.hardState.Term+1)
		g.forceCommit(term, []raftpb.Entry{{Type: raftpb.EntryConfChangeV2, Data: change}}, proposals)
	})
}

// mayPrecedeCopy reports whether the recovery into epoch may have been decided before the data directory was copied.
func (g *Group) mayPrecedeCopy(epoch directory.Epoch) bool {
	check := g.host.config.HasWitnessedRecovery
	return check != nil && g.host.IsUnconfirmedCopy() && !check(g.id, epoch)
}

// isRecordedSource reports whether epoch begins on this copy of the data directory.
func (g *Group) isRecordedSource(epoch directory.Epoch) bool {
	check := g.host.config.IsSourceRecorded
	return check != nil && check(g.id, epoch)
}

// ReserveEpoch durably raises the term of this replica into epoch. done runs on the loop, with false if the term
// was there already. Two recoveries that reach a common replica therefore never start the same epoch. It is safe
// for concurrent use.
func (g *Group) ReserveEpoch(epoch directory.Epoch, done func(isReserved bool)) {
	g.loop.executor.Post(func() {
		if g.isDeleted() || directory.GetTermEpoch(g.hardState.Term) >= epoch {
			done(false)
			return
		}
		// A heartbeat without a sender names no leader.
		g.stepLibrary(&raftpb.Message{Type: raftpb.MsgHeartbeat, Term: epoch.GetFirstTerm()})
		g.drainRaft()
		g.addPendingWrite(nil, func() { done(true) })
	})
}

// CommitProvenEntry raises the commit index of a replica that is not admitted. The caller has seen the entry with term
// and index at the end of the logs of a majority. It is safe for concurrent use.
func (g *Group) CommitProvenEntry(term, index uint64) {
	g.loop.executor.Post(func() {
		if last := g.getLastEntry(); !g.isDeleted() && !g.IsAdmitted() && last.term == term && last.index >= index {
			// A heartbeat without a sender names no leader.
			g.stepLibrary(&raftpb.Message{Type: raftpb.MsgHeartbeat, Term: g.hardState.Term, Commit: index})
			g.drainRaft()
		}
	})
}

// GetStartedEpoch returns the newest epoch whose start this replica has applied, or has yet to replay from its log.
// It is safe for concurrent use.
func (g *Group) GetStartedEpoch() directory.Epoch {
	return max(g.storedEpoch, g.GetMembership().GetEpoch())
}

// findNewestEpoch ignores the terms, because ReserveEpoch also raises them for an epoch that never starts.
func (image *replicaImage) findNewestEpoch() directory.Epoch {
	epoch := image.base.Membership.GetEpoch()
	for index := range image.entries {
		if entry := &image.entries[index]; entry.Type == raftpb.EntryConfChangeV2 {
			// Apply reports an entry that does not decode.
			if membership, err := decodeMembershipChange(entry.Data); err == nil {
				epoch = max(epoch, membership.GetEpoch())
			}
		}
	}
	return epoch
}

// ListUncommitted returns the proposals after the commit index.
func (g *Group) ListUncommitted() (proposals [][]byte) {
	for _, entry := range g.listEntries(g.hardState.Commit+1, g.getLastEntry().index+1) {
		if entry.Type == raftpb.EntryNormal && len(entry.Data) > 0 {
			proposals = append(proposals, bytes.Clone(entry.Data))
		}
	}
	return proposals
}

// HasProposedAllUncommitted reports whether this process has appended every entry after the commit index as the
// leader. It has then acknowledged none of them, and its followers only those that followerCommit permits.
func (g *Group) HasProposedAllUncommitted() bool {
	entries := g.listEntries(g.hardState.Commit+1, g.getLastEntry().index+1)
	return len(entries) > 0 && entries[0].Term == g.lastLeaderTerm && entries[len(entries)-1].Term == g.lastLeaderTerm
}

// forceCommit replaces the log after the commit index by entries and proposals, and applies them as if a leader
// of term had committed them. The WAL stores all of that or nothing. The caller has drained the library.
func (g *Group) forceCommit(term uint64, entries []raftpb.Entry, proposals [][]byte) {
	for _, proposal := range proposals {
		entries = append(entries, raftpb.Entry{Data: proposal})
	}
	for offset := range entries {
		entries[offset].Term = term
		entries[offset].Index = g.applied.index + 1 + uint64(offset)
	}
	g.stepLibrary(&raftpb.Message{
		Type: raftpb.MsgApp, Term: term, Index: g.applied.index, LogTerm: g.applied.term,
		Entries: entries, Commit: g.applied.index + uint64(len(entries)),
	})
	g.drainRaft()
}
