package multiraft

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/codec"
)

// controlMessage is one of the host's own messages between two replicas of a group.
type controlMessage interface {
	getKind() messageKind
	// appendTo appends the fields that readControlMessage reads.
	appendTo(buffer []byte) []byte
}

// heartbeat replaces the MsgHeartbeat of the library.
type heartbeat struct {
	term uint64
	// commitIndex does not exceed what the recipient has acknowledged.
	commitIndex uint64
	// replicatedIndex is that of the leader's truncation.
	replicatedIndex uint64
	// isRequired is the result of Config.NeedsFullFollower for the recipient. It is encoded only if it is set.
	isRequired bool
}

// heartbeatReply replaces the MsgHeartbeatResp of the library.
type heartbeatReply struct {
	term uint64
	// generation is that of the sender's applied membership.
	generation    uint32
	isReadyToLead bool
	// isCongested means that the links of the sender should not get the load of another leader.
	isCongested bool
	// lacksQuorum is the result of election.isJoiningWithoutQuorum. It is encoded only if it is set, which earlier releases reject.
	lacksQuorum bool
	// gap is encoded only if it is open, which needs directory.FeatureLevelDeferredHistory.
	gap HistoryGap
}

// checkpointOffer replaces the MsgSnap of the library. The leader of term has dropped its log through entry.
type checkpointOffer struct {
	term  uint64
	entry entryID
}

// admissionQuery asks for an admissionReply.
type admissionQuery struct {
	// startID is the result of admission.getQueryID on the sender. The encoding omits 0.
	startID uint64
	// relay is the node that passes on the query and its reply, or 0. It needs a startID, and the encoding omits 0.
	relay directory.NodeID
}

// admissionReply holds the state of its sender, and vouches for the disk of its recipient.
type admissionReply struct {
	term       uint64
	lastEntry  entryID
	membership directory.Membership
	// startID is that of the query.
	startID uint64
	// isUnconfirmedCopy is encoded only if it is set.
	isUnconfirmedCopy bool
}

// membershipNotice holds a committed membership.
type membershipNotice struct {
	membership directory.Membership
}

// replicaAnnouncement goes from a leader to a member that it has not heard from.
type replicaAnnouncement struct {
	// isLearner is the role of the recipient in membership, which the leader has applied.
	isLearner  bool
	membership directory.Membership
}

// creditMark follows the first offset bytes of the appends of one loop to one peer, which returns it.
type creditMark struct {
	offset     int64
	isReturned bool
}

// logRequest asks for a logSegment.
type logRequest struct {
	// The log of the sender ends at last, and has previous. The segment follows previous if the recipient has that
	// entry too, and otherwise commitIndex.
	last, previous entryID
	commitIndex    uint64
}

// logSegment holds the entries after previous, of a log that ends at last.
type logSegment struct {
	last, previous entryID
	commitIndex    uint64
	entries        []raftpb.Entry
}

func (heartbeat) getKind() messageKind           { return kindHeartbeat }
func (heartbeatReply) getKind() messageKind      { return kindHeartbeatReply }
func (checkpointOffer) getKind() messageKind     { return kindCheckpointOffer }
func (admissionQuery) getKind() messageKind      { return kindAdmissionQuery }
func (admissionReply) getKind() messageKind      { return kindAdmissionReply }
func (membershipNotice) getKind() messageKind    { return kindMembershipNotice }
func (replicaAnnouncement) getKind() messageKind { return kindReplicaAnnouncement }
func (creditMark) getKind() messageKind          { return kindCreditMark }
func (logRequest) getKind() messageKind          { return kindLogRequest }
func (logExchange) getKind() messageKind         { return kindLogExchange }
func (logSegment) getKind() messageKind          { return kindLogSegment }

func (m heartbeat) appendTo(buffer []byte) []byte {
	buffer = appendUints(buffer, m.term, m.commitIndex, m.replicatedIndex)
	if m.isRequired {
		return codec.AppendBool(buffer, true)
	}
	return buffer
}

func (m heartbeatReply) appendTo(buffer []byte) []byte {
	buffer = appendUints(buffer, m.term, uint64(m.generation))
	buffer = codec.AppendBool(codec.AppendBool(buffer, m.isReadyToLead), m.isCongested)
	if m.gap.IsOpen {
		return codec.AppendInt(codec.AppendInt(codec.AppendBool(buffer, m.lacksQuorum), m.gap.After), m.gap.Before)
	}
	if m.lacksQuorum {
		return codec.AppendBool(buffer, true)
	}
	return buffer
}

func (m checkpointOffer) appendTo(buffer []byte) []byte {
	return appendUints(buffer, m.term, m.entry.term, m.entry.index)
}

func (m admissionQuery) appendTo(buffer []byte) []byte {
	if m.relay != 0 {
		return appendUints(buffer, m.startID, uint64(m.relay))
	}
	return appendStartID(buffer, m.startID)
}

func (m admissionReply) appendTo(buffer []byte) []byte {
	buffer = m.membership.AppendTo(appendUints(buffer, m.term, m.lastEntry.term, m.lastEntry.index))
	if m.isUnconfirmedCopy {
		return codec.AppendBool(codec.AppendUint(buffer, m.startID), true)
	}
	return appendStartID(buffer, m.startID)
}

func appendStartID(buffer []byte, startID uint64) []byte {
	if startID == 0 {
		return buffer
	}
	return codec.AppendUint(buffer, startID)
}

func readStartID(reader *codec.Reader) uint64 {
	if !reader.HasMore() {
		return 0
	}
	return reader.ReadUint()
}

func (m membershipNotice) appendTo(buffer []byte) []byte { return m.membership.AppendTo(buffer) }

func (m replicaAnnouncement) appendTo(buffer []byte) []byte {
	return m.membership.AppendTo(codec.AppendBool(buffer, m.isLearner))
}

func (m creditMark) appendTo(buffer []byte) []byte {
	return codec.AppendBool(codec.AppendInt(buffer, m.offset), m.isReturned)
}

func (m logRequest) appendTo(buffer []byte) []byte {
	return appendUints(buffer, m.last.term, m.last.index, m.previous.term, m.previous.index, m.commitIndex)
}

func (m logSegment) appendTo(buffer []byte) []byte {
	buffer = appendUints(buffer, m.last.term, m.last.index, m.previous.term, m.previous.index, m.commitIndex)
	return appendEntries(buffer, m.entries)
}

func (m logExchange) appendTo(buffer []byte) []byte {
	return appendEntries(appendUints(buffer, m.last.term, m.last.index, m.commitIndex), m.entries)
}

func readLogSegment(reader *codec.Reader) logSegment {
	segment := logSegment{
		last: readEntryID(reader), previous: readEntryID(reader), commitIndex: reader.ReadUint(), entries: readEntries(reader, nil),
	}
	if len(segment.entries) > 0 && segment.entries[0].Index != segment.previous.index+1 {
		reader.Fail()
	}
	return segment
}

func appendUints(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = codec.AppendUint(buffer, value)
	}
	return buffer
}

// readControlMessage reads a message of kind. It makes reader fail if kind is unknown.
func readControlMessage(kind messageKind, reader *codec.Reader) controlMessage {
	switch kind {
	case kindHeartbeat:
		return heartbeat{
			term: readTerm(reader), commitIndex: reader.ReadUint(), replicatedIndex: reader.ReadUint(),
			isRequired: reader.HasMore() && reader.ReadBool(),
		}
	case kindHeartbeatReply:
		return heartbeatReply{
			term: readTerm(reader), generation: uint32(reader.ReadUint()),
			isReadyToLead: reader.ReadBool(), isCongested: reader.ReadBool(), lacksQuorum: reader.HasMore() && reader.ReadBool(),
			gap: readHistoryGap(reader),
		}
	case kindCheckpointOffer:
		return checkpointOffer{term: readTerm(reader), entry: readEntryID(reader)}
	case kindAdmissionQuery:
		query := admissionQuery{startID: readStartID(reader)}
		if reader.HasMore() {
			query.relay = directory.NodeID(reader.ReadUint())
		}
		return query
	case kindAdmissionReply:
		return admissionReply{
			term: reader.ReadUint(), lastEntry: readEntryID(reader), membership: directory.ReadMembership(reader),
			startID: readStartID(reader), isUnconfirmedCopy: reader.HasMore() && reader.ReadBool(),
		}
	case kindMembershipNotice:
		return membershipNotice{membership: directory.ReadMembership(reader)}
	case kindReplicaAnnouncement:
		return replicaAnnouncement{isLearner: reader.ReadBool(), membership: directory.ReadMembership(reader)}
	case kindCreditMark:
		return creditMark{offset: reader.ReadInt(), isReturned: reader.ReadBool()}
	case kindLogRequest:
		return logRequest{last: readEntryID(reader), previous: readEntryID(reader), commitIndex: reader.ReadUint()}
	case kindLogExchange:
		return logExchange{last: readEntryID(reader), commitIndex: reader.ReadUint(), entries: readEntries(reader, nil)}
	case kindLogSegment:
		return readLogSegment(reader)
	default:
		reader.Fail()
		return nil
	}
}

func readHistoryGap(reader *codec.Reader) HistoryGap {
	if !reader.HasMore() {
		return HistoryGap{}
	}
	return HistoryGap{IsOpen: true, After: reader.ReadInt(), Before: reader.ReadInt()}
}

// readTerm rejects term 0, with which the library would take a message for a local one, and skip its term checks.
func readTerm(reader *codec.Reader) uint64 {
	term := reader.ReadUint()
	if term == 0 {
		reader.Fail()
	}
	return term
}

func readEntryID(reader *codec.Reader) entryID {
	return entryID{term: reader.ReadUint(), index: reader.ReadUint()}
}
