package raftnode

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// These methods have the names and the contracts of those of raft.RawNode.

// Tick advances the time of a leader by one heartbeat interval.
func (n *Node) Tick() { n.getLibrary().Tick() }

// Campaign starts an election.
func (n *Node) Campaign() error { return n.getLibrary().Campaign() }

// ForgetLeader makes a follower grant votes without waiting for a timeout.
func (n *Node) ForgetLeader() error { return n.getLibrary().ForgetLeader() }

// TransferLeader starts a transfer of the leadership to the voter id.
func (n *Node) TransferLeader(id uint64) { n.getLibrary().TransferLeader(id) }

// ReportUnreachable stops the flow of entries to the follower id until it responds.
func (n *Node) ReportUnreachable(id uint64) { n.getLibrary().ReportUnreachable(id) }

// ReportSnapshot ends the transfer of a snapshot to the follower id.
func (n *Node) ReportSnapshot(id uint64, status raft.SnapshotStatus) {
	n.getLibrary().ReportSnapshot(id, status)
}

// ProposeConfChange proposes a change of the members.
func (n *Node) ProposeConfChange(change raftpb.ConfChangeI) error {
	return n.getLibrary().ProposeConfChange(change)
}

// ApplyConfChange adopts a committed change of the members.
func (n *Node) ApplyConfChange(change raftpb.ConfChangeI) *raftpb.ConfState {
	members := n.getLibrary().ApplyConfChange(change)
	n.isJoint = len(members.VotersOutgoing) > 0
	return members
}

// BasicStatus returns the role and the hard state. It does not end the steady state.
func (n *Node) BasicStatus() raft.BasicStatus {
	status := n.library.BasicStatus()
	status.Applied = n.appliedIndex
	if n.steady.isActive {
		status.Commit = n.steady.commitIndex
	}
	return status
}

// WithProgress calls visit with the progress of each member. It does not end the steady state.
func (n *Node) WithProgress(visit func(id uint64, kind raft.ProgressType, progress tracker.Progress)) {
	n.library.WithProgress(func(id uint64, kind raft.ProgressType, progress tracker.Progress) {
		if member := n.steady.findStreamingMember(id); member != nil && n.steady.isActive {
			progress.Match = member.matchIndex
			progress.Next = n.log.last.Index + 1
			progress.RecentActive = progress.RecentActive || member.hasResponded
		}
		visit(id, kind, progress)
	})
}

// libraryView is the raft.Storage of the library. It hides the entries that have not been replayed.
type libraryView struct {
	log       *entryLog
	lastIndex uint64
	// hardState and members are those of the Config.
	hardState raftpb.HardState
	members   raftpb.ConfState
}

// InitialState implements raft.Storage.
func (v *libraryView) InitialState() (raftpb.HardState, raftpb.ConfState, error) {
	return v.hardState, v.members, nil
}

// FirstIndex implements raft.Storage.
func (v *libraryView) FirstIndex() (uint64, error) { return v.log.previous.Index + 1, nil }

// LastIndex implements raft.Storage.
func (v *libraryView) LastIndex() (uint64, error) { return v.lastIndex, nil }

// Term implements raft.Storage.
func (v *libraryView) Term(index uint64) (uint64, error) {
	switch {
	case index < v.log.previous.Index:
		return 0, raft.ErrCompacted
	case index > v.lastIndex:
		return 0, raft.ErrUnavailable
	}
	return v.log.getTerm(index), nil
}

// Entries implements raft.Storage.
func (v *libraryView) Entries(low, high, maxBytes uint64) ([]raftpb.Entry, error) {
	if low <= v.log.previous.Index {
		return nil, raft.ErrCompacted
	}
	var byteCount uint64
	for index := low; index < high; index++ {
		byteCount += uint64(v.log.getEntryBytes(index))
		if index > low && byteCount > maxBytes {
			return v.log.listEntries(low, index), nil
		}
	}
	return v.log.listEntries(low, high), nil
}

// Snapshot implements raft.Storage. It only names the entry that precedes the log.
func (v *libraryView) Snapshot() (raftpb.Snapshot, error) {
	metadata := raftpb.SnapshotMetadata{Index: v.log.previous.Index, Term: v.log.previous.Term}
	return raftpb.Snapshot{Metadata: metadata}, nil
}
