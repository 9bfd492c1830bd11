package multiraft

import (
	"encoding/binary"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/codec"
)

// messageKind tells a Raft message from the host's own, which use the same fields.
type messageKind uint8

// The values are part of the peer protocol.
const (
	kindRaft messageKind = iota
	// kindCommitHint accompanies a read reply: Commit is the read index of the leader of Term.
	kindCommitHint
	kindAdmissionQuery
	// kindAdmissionReply: Term is the sender's term, Index and LogTerm name its last
	// entry, and Context is its membership.
	kindAdmissionReply
	// kindCheckpointOffer replaces MsgSnap: Term is the leader's, and Index and LogTerm name the checkpoint.
	kindCheckpointOffer
	// kindMembershipNotice: Context is a committed membership.
	kindMembershipNotice
	// A leader sends these to a learner or a voter that it has not heard from. Context is its membership.
	kindExpectLearner
	kindExpectVoter
	// kindCommitNotice is a MsgApp that carries only a new commit index. It needs no
	// acknowledgement, and waits for other messages to its node.
	kindCommitNotice
	messageKindCount
)

type message struct {
	group directory.GroupID
	kind  messageKind
	raftpb.Message
}

func (m *message) getSender() directory.ReplicaID    { return directory.ReplicaID(m.From) }
func (m *message) getRecipient() directory.ReplicaID { return directory.ReplicaID(m.To) }

// A message starts with its group and its size, so that each loop can skip the
// messages of the others.
const messageSizeBytes = 4

func appendMessage(buffer []byte, group directory.GroupID, kind messageKind, m *raftpb.Message) []byte {
	buffer = append(codec.AppendUint(buffer, uint64(group)), make([]byte, messageSizeBytes)...)
	start := len(buffer)
	for _, field := range [...]uint64{uint64(kind), uint64(m.Type), m.From, m.To, m.Term, m.LogTerm, m.Index, m.Commit, m.RejectHint} {
		buffer = codec.AppendUint(buffer, field)
	}
	buffer = appendEntries(codec.AppendBytes(codec.AppendBool(buffer, m.Reject), m.Context), m.Entries)
	binary.LittleEndian.PutUint32(buffer[start-messageSizeBytes:], uint32(len(buffer)-start))
	return buffer
}

// splitMessages calls visit with the group and the body of each message in payload.
func splitMessages(payload []byte, visit func(group directory.GroupID, body []byte)) error {
	reader := codec.NewReader(payload)
	for reader.HasMore() {
		group, size := directory.GroupID(reader.ReadUint()), reader.ReadFixed(messageSizeBytes)
		if size == nil || group < directory.RootGroupID {
			reader.Fail()
		} else if body := reader.ReadFixed(int(binary.LittleEndian.Uint32(size))); body != nil {
			visit(group, body)
		}
	}
	return reader.Err()
}

// decodeBody replaces m with the message of group in body, which its slices alias.
func (m *message) decodeBody(group directory.GroupID, body []byte) error {
	reader := codec.NewReader(body)
	kind := reader.ReadUint()
	m.group, m.kind, m.Type = group, messageKind(kind), raftpb.MessageType(reader.ReadUint())
	m.From, m.To, m.Term, m.LogTerm = reader.ReadUint(), reader.ReadUint(), reader.ReadUint(), reader.ReadUint()
	m.Index, m.Commit, m.RejectHint = reader.ReadUint(), reader.ReadUint(), reader.ReadUint()
	m.Reject, m.Context, m.Entries = reader.ReadBool(), reader.ReadBytes(), readEntries(reader)
	if kind >= uint64(messageKindCount) || (m.kind == kindRaft || m.kind == kindCommitNotice) && !isValidRaftMessage(&m.Message) {
		reader.Fail()
	}
	return reader.Finish()
}

func isValidRaftMessage(m *raftpb.Message) bool {
	switch m.Type {
	case raftpb.MsgApp:
		return m.Term != 0 && (len(m.Entries) == 0 || m.Entries[0].Index == m.Index+1)
	case raftpb.MsgAppResp, raftpb.MsgHeartbeat, raftpb.MsgHeartbeatResp, raftpb.MsgTimeoutNow,
		raftpb.MsgPreVote, raftpb.MsgPreVoteResp, raftpb.MsgVote, raftpb.MsgVoteResp:
		return m.Term != 0
	default:
		return false
	}
}

// appendEntries encodes entries, whose indexes are consecutive.
func appendEntries(buffer []byte, entries []raftpb.Entry) []byte {
	buffer = appendEntriesHeader(buffer, entries)
	for index := range entries {
		buffer = append(appendEntryHeader(buffer, &entries[index]), entries[index].Data...)
	}
	return buffer
}

func appendEntriesHeader(buffer []byte, entries []raftpb.Entry) []byte {
	if buffer = codec.AppendUint(buffer, uint64(len(entries))); len(entries) > 0 {
		buffer = codec.AppendUint(buffer, entries[0].Index)
	}
	return buffer
}

// appendEntryHeader appends what precedes the data of entry.
func appendEntryHeader(buffer []byte, entry *raftpb.Entry) []byte {
	buffer = codec.AppendBool(codec.AppendUint(buffer, entry.Term), entry.Type != raftpb.EntryNormal)
	return codec.AppendUint(buffer, uint64(len(entry.Data)))
}

func readEntries(reader *codec.Reader) []raftpb.Entry {
	entryCount := reader.ReadCount()
	if entryCount == 0 {
		return nil
	}
	firstIndex := reader.ReadUint()
	entries := make([]raftpb.Entry, 0, min(entryCount, 1024))
	for offset := 0; offset < entryCount && reader.Err() == nil; offset++ {
		entry := raftpb.Entry{Index: firstIndex + uint64(offset), Term: reader.ReadUint()}
		if reader.ReadBool() {
			entry.Type = raftpb.EntryConfChangeV2
		}
		entry.Data = reader.ReadBytes()
		entries = append(entries, entry)
	}
	return entries
}
