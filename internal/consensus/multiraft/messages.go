package multiraft

import (
	"encoding/binary"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/codec"
)

// messageKind selects the encoding of a message.
type messageKind uint64

// The values are part of the peer protocol.
const (
	kindRaft messageKind = iota
	// kindCommitNotice is a MsgApp that carries only a new commit index. It needs no acknowledgement.
	kindCommitNotice

	// Each of the remaining kinds but kindSyncNotice is a controlMessage.
	kindHeartbeat
	kindHeartbeatReply
	kindCheckpointOffer
	kindAdmissionQuery
	kindAdmissionReply
	kindMembershipNotice
	kindReplicaAnnouncement
	kindCreditMark
	kindLogRequest
	kindLogSegment
	// These need directory.FeatureLevelQuorumReads.
	kindLogExchange
	kindSyncNotice
	messageKindCount

	firstControlKind = kindHeartbeat
)

// address names the two ends of a message.
type address struct {
	group             directory.GroupID
	sender, recipient directory.ReplicaID
}

// message is a received message.
type message struct {
	group directory.GroupID
	kind  messageKind
	// Message holds only From and To if control or notice is set.
	raftpb.Message
	control controlMessage
	notice  syncNotice
	// entryBuffer may provide the memory of Entries.
	entryBuffer []raftpb.Entry
}

func (m *message) getSender() directory.ReplicaID    { return directory.ReplicaID(m.From) }
func (m *message) getRecipient() directory.ReplicaID { return directory.ReplicaID(m.To) }

func (m *message) getReplyAddress() address {
	return address{group: m.group, sender: m.getRecipient(), recipient: m.getSender()}
}

// A message starts with its group and its size, so that each loop can skip the
// messages of the others.
const messageSizeBytes = 4

// appendMessage appends m, whose kind is below firstControlKind.
func appendMessage(buffer []byte, group directory.GroupID, kind messageKind, m *raftpb.Message) []byte {
	buffer = beginMessage(buffer, group)
	bodyOffset := len(buffer)
	buffer = appendUints(buffer, uint64(kind), m.From, m.To)
	buffer = appendUints(buffer, uint64(m.Type), m.Term, m.LogTerm, m.Index, m.Commit, m.RejectHint)
	buffer = codec.AppendBool(buffer, m.Reject)
	buffer = codec.AppendBytes(buffer, m.Context)
	return finishMessage(appendEntries(buffer, m.Entries), bodyOffset)
}

func appendControlMessage(buffer []byte, to address, control controlMessage) []byte {
	buffer = beginMessage(buffer, to.group)
	bodyOffset := len(buffer)
	buffer = appendUints(buffer, uint64(control.getKind()), uint64(to.sender), uint64(to.recipient))
	return finishMessage(control.appendTo(buffer), bodyOffset)
}

func appendSyncNotice(buffer []byte, to address, notice syncNotice) []byte {
	buffer = beginMessage(buffer, to.group)
	bodyOffset := len(buffer)
	buffer = appendUints(buffer, uint64(kindSyncNotice), uint64(to.sender), uint64(to.recipient))
	return finishMessage(appendUints(buffer, notice.term, uint64(notice.generation), notice.index), bodyOffset)
}

// beginMessage appends group, and room for the size of the body.
func beginMessage(buffer []byte, group directory.GroupID) []byte {
	return append(codec.AppendUint(buffer, uint64(group)), make([]byte, messageSizeBytes)...)
}

// finishMessage stores the size of the body that starts at bodyOffset and ends buffer.
func finishMessage(buffer []byte, bodyOffset int) []byte {
	binary.LittleEndian.PutUint32(buffer[bodyOffset-messageSizeBytes:], uint32(len(buffer)-bodyOffset))
	return buffer
}

// splitMessages calls visit with the group and the body of each message in payload.
func splitMessages(payload []byte, visit func(group directory.GroupID, body []byte)) error {
	reader := codec.NewReader(payload)
	for reader.HasMore() {
		group, size := directory.GroupID(reader.ReadUint()), reader.ReadFixed(messageSizeBytes)
		if size == nil || group == 0 {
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
	*m = message{group: group, kind: messageKind(reader.ReadUint()), entryBuffer: m.entryBuffer}
	m.From = reader.ReadUint()
	m.To = reader.ReadUint()
	if m.kind == kindSyncNotice {
		m.notice.term = readTerm(reader)
		m.notice.generation = uint32(reader.ReadUint())
		m.notice.index = reader.ReadUint()
		return reader.Finish()
	}
	if m.kind >= firstControlKind {
		m.control = readControlMessage(m.kind, reader)
		return reader.Finish()
	}
	m.Type = raftpb.MessageType(reader.ReadUint())
	m.Term = readTerm(reader)
	m.LogTerm = reader.ReadUint()
	m.Index = reader.ReadUint()
	m.Commit = reader.ReadUint()
	m.RejectHint = reader.ReadUint()
	m.Reject = reader.ReadBool()
	m.Context = reader.ReadBytes()
	m.Entries = readEntries(reader, m.entryBuffer)
	if !isValidRaftMessage(&m.Message) {
		reader.Fail()
	}
	return reader.Finish()
}

// isValidRaftMessage reports whether a peer may send m. The library trusts its input.
func isValidRaftMessage(m *raftpb.Message) bool {
	switch m.Type {
	case raftpb.MsgApp:
		return len(m.Entries) == 0 || m.Entries[0].Index == m.Index+1
	case raftpb.MsgAppResp, raftpb.MsgTimeoutNow,
		raftpb.MsgPreVote, raftpb.MsgPreVoteResp, raftpb.MsgVote, raftpb.MsgVoteResp:
		return true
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

// readEntries returns entries whose data alias the input. It overwrites buffer, which may be nil.
func readEntries(reader *codec.Reader, buffer []raftpb.Entry) []raftpb.Entry {
	entryCount := reader.ReadCount()
	if entryCount == 0 {
		return nil
	}
	firstIndex := reader.ReadUint()
	entries := buffer[:0]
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
