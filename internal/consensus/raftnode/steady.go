package raftnode

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// The steady state has three transitions, each of which is a special case of a rule of Raft. The term,
// the vote, the role and the members cannot change in it, and the log only grows, because every other
// input ends it first.
//
//  1. A leader appends a proposal in its term, and sends it to the followers that were sent all earlier
//     entries.
//
//  2. A follower appends the entries of a message from its leader in its term, if the message continues
//     exactly the last entry of its log. By log matching its whole log then equals a prefix of the leader's,
//     so it may commit up to the leader's commit index within that log. Without the comparison of the entry's
//     term, a follower whose log ends in an uncommitted entry of a deposed leader would commit that entry.
//
//  3. A leader commits the highest index that a majority of the voters has acknowledged in its term. That
//     is safe only for an entry of the leader's own term: an older one can be on a majority, and still be
//     overwritten by a candidate whose last entry has a later term. The steady state therefore starts only
//     once the commit index names an entry of the current term, so all later entries have that term. It also
//     needs a configuration that is not joint, in which a single majority decides.
//
// Every acknowledgement, including the leader's own, is in Output.Responses, so it counts only once the
// entries are durable.

const (
	// The library needs the entries of a steady state to fit into one message, and so into maxMessageBytes.
	// The count bounds the duration of a replay.
	maxReplayEntries = 256
	maxReplayBytes   = maxMessageBytes * 3 / 4
	// maxUnacknowledgedEntries leaves a slow follower to the flow control of the library, which counts
	// a whole replay as one message.
	maxUnacknowledgedEntries = 256
)

// steadyState holds what has changed since the library last had an input.
type steadyState struct {
	isActive bool
	// hasOutput may outlast isActive.
	hasOutput            bool
	isAcknowledgementDue bool
	commitIndex          uint64
	// collected is the last entry that was in an Output.
	collected EntryID
	// replayEntryCount entries with replayBytes bytes of data are unknown to the library.
	replayEntryCount, replayBytes int
	// wasIdle is the result of isIdle for the previous steady state.
	wasIdle bool
	// members is empty on a follower. On a leader it includes the leader.
	members    []member
	quorumSize int
}

// member is what a leader knows of one replica.
type member struct {
	id, matchIndex uint64
	isVoter        bool
	// isStreaming is set if the member has been sent the whole log. The library has paused any other
	// member, which gets no append until a message from it ends the steady state.
	isStreaming  bool
	hasResponded bool
}

// enterSteadyState starts the steady state if its conditions hold. The library has no pending output.
func (n *Node) enterSteadyState() {
	n.steady = steadyState{
		commitIndex: n.hardState.Commit, collected: n.log.last, members: n.steady.members[:0], wasIdle: n.steady.isIdle(),
	}
	switch status := n.library.BasicStatus(); {
	case status.RaftState == raft.StateFollower:
		n.steady.isActive = status.Lead != raft.None
	case status.RaftState == raft.StateLeader && status.LeadTransferee == raft.None && !n.isJoint:
		n.steady.isActive = n.log.getTerm(status.Commit) == status.Term && n.loadMembers()
	}
}

// loadMembers copies the progress of the members, and reports whether each is streaming or paused.
func (n *Node) loadMembers() bool {
	s := &n.steady
	isSteady := true
	voterCount := 0
	n.library.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		loaded := member{id: id, matchIndex: progress.Match, isVoter: !progress.IsLearner}
		loaded.isStreaming = id == n.id || !progress.IsPaused()
		hasWholeLog := progress.State == tracker.StateReplicate && progress.Next > n.log.last.Index
		if loaded.isStreaming && id != n.id && !hasWholeLog {
			isSteady = false
		}
		if loaded.isVoter {
			voterCount++
		}
		s.members = append(s.members, loaded)
	})
	s.quorumSize = voterCount/2 + 1
	return isSteady
}

func (s *steadyState) isLeader() bool { return len(s.members) > 0 }

func (s *steadyState) findStreamingMember(id uint64) *member {
	for index := range s.members {
		if s.members[index].id == id && s.members[index].isStreaming {
			return &s.members[index]
		}
	}
	return nil
}

// reserveReplay counts further entries, or returns false if the next replay would be too large.
func (s *steadyState) reserveReplay(entryCount, byteCount int) bool {
	if s.replayEntryCount+entryCount > maxReplayEntries || s.replayBytes+byteCount > maxReplayBytes {
		return false
	}
	s.replayEntryCount += entryCount
	s.replayBytes += byteCount
	return true
}

// appendProposal is transition 1. It returns false, and changes nothing, if the library must handle data.
func (n *Node) appendProposal(data []byte) bool {
	s := &n.steady
	if !s.isActive || !s.isLeader() {
		return false
	}
	lastIndex := n.log.last.Index
	hasSlowMember := slices.ContainsFunc(s.members, func(m member) bool {
		return m.isStreaming && lastIndex >= m.matchIndex+maxUnacknowledgedEntries
	})
	if hasSlowMember || !s.reserveReplay(1, len(data)) {
		return false
	}
	n.log.appendCopy(raftpb.Entry{Term: n.hardState.Term, Index: lastIndex + 1, Data: data})
	s.isAcknowledgementDue = true
	s.hasOutput = true
	return true
}

// stepSteady returns false, and changes nothing, if the library must handle m.
func (n *Node) stepSteady(m *raftpb.Message) bool {
	switch {
	case !n.steady.isActive || m.Term != n.hardState.Term:
		return false
	case n.steady.isLeader():
		return m.Type == raftpb.MsgAppResp && n.recordAcknowledgement(m)
	default:
		return m.Type == raftpb.MsgApp && n.appendFromLeader(m)
	}
}

// appendFromLeader is transition 2.
func (n *Node) appendFromLeader(m *raftpb.Message) bool {
	if m.From != n.leader || (EntryID{Term: m.LogTerm, Index: m.Index}) != n.log.last {
		return false
	}
	s := &n.steady
	byteCount := 0
	for index := range m.Entries {
		byteCount += len(m.Entries[index].Data)
	}
	if !s.reserveReplay(len(m.Entries), byteCount) {
		return false
	}
	for index := range m.Entries {
		n.log.appendCopy(m.Entries[index])
	}
	commitIndex := max(s.commitIndex, min(m.Commit, n.log.last.Index))
	// A message that only raises the commit index needs no response. If the leader did expect one, because an
	// acknowledgement was lost, it asks again after its next heartbeat.
	if len(m.Entries) > 0 || commitIndex == s.commitIndex {
		s.isAcknowledgementDue = true
	}
	s.commitIndex = commitIndex
	s.hasOutput = true
	return true
}

// CommitEntry commits the log of a follower through entry, which it has and which is of the term of its leader. The caller
// knows that a majority has synced entry in that term, so the effect is that of an append of the leader without entries.
func (n *Node) CommitEntry(entry EntryID) {
	if s := &n.steady; s.isActive {
		s.hasOutput = s.hasOutput || entry.Index > s.commitIndex
		s.commitIndex = max(s.commitIndex, entry.Index)
		return
	}
	mustSucceed(n.library.Step(raftpb.Message{
		Type: raftpb.MsgApp, From: n.leader, To: n.id, Term: entry.Term, LogTerm: entry.Term, Index: entry.Index, Commit: entry.Index,
	}))
}

// GetCommitIndex returns the commit index that the next Output will have.
func (n *Node) GetCommitIndex() uint64 {
	if n.steady.isActive {
		return n.steady.commitIndex
	}
	return n.library.BasicStatus().Commit
}

// recordAcknowledgement is transition 3.
func (n *Node) recordAcknowledgement(m *raftpb.Message) bool {
	s := &n.steady
	sender := s.findStreamingMember(m.From)
	if sender == nil || m.Reject || m.Index > s.collected.Index {
		return false
	}
	sender.hasResponded = true
	sender.matchIndex = max(sender.matchIndex, m.Index)
	for _, candidate := range s.members {
		if candidate.matchIndex > s.commitIndex && s.countVotersWith(candidate.matchIndex) >= s.quorumSize {
			s.commitIndex = candidate.matchIndex
			s.hasOutput = true
		}
	}
	return true
}

func (s *steadyState) countVotersWith(index uint64) (voterCount int) {
	for _, candidate := range s.members {
		if candidate.isVoter && candidate.matchIndex >= index {
			voterCount++
		}
	}
	return voterCount
}

// collectSteadyOutput covers all transitions since the last Output, with one message for each recipient.
func (n *Node) collectSteadyOutput(output *Output) {
	s := &n.steady
	term := n.hardState.Term
	output.Entries = n.log.listEntries(s.collected.Index+1, n.log.last.Index+1)
	output.MustSync = len(output.Entries) > 0
	output.Messages = output.Messages[:0]
	for _, follower := range s.members {
		if follower.isStreaming && follower.id != n.id {
			output.Messages = append(output.Messages, raftpb.Message{
				Type: raftpb.MsgApp, From: n.id, To: follower.id, Term: term,
				LogTerm: s.collected.Term, Index: s.collected.Index, Entries: output.Entries, Commit: s.commitIndex,
			})
		}
	}
	output.Responses = output.Responses[:0]
	if s.isAcknowledgementDue {
		output.Responses = append(output.Responses, raftpb.Message{
			Type: raftpb.MsgAppResp, From: n.id, To: n.leader, Term: term, Index: n.log.last.Index,
		})
	}
	n.hardState.Commit = s.commitIndex
	s.collected = n.log.last
	s.isAcknowledgementDue = false
	s.hasOutput = false
}
