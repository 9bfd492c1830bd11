package multiraft

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/muralto/cutline/internal/model/directory"
)

// arguments are those of a command of a script, or of one of its messages.
type arguments struct {
	t    *testing.T
	data *datadriven.TestData
}

func newScriptReplicaID(node uint64) directory.ReplicaID {
	return directory.NewReplicaID(directory.NodeID(node), 1)
}

func (a arguments) getNumber(key string, defaultValue uint64) uint64 {
	a.data.MaybeScanArgs(a.t, key, &defaultValue)
	return defaultValue
}

func (a arguments) getDuration(key string) (duration time.Duration) {
	a.data.MaybeScanArgs(a.t, key, &duration)
	return duration
}

// getEntry returns the argument entry=TERM/INDEX.
func (a arguments) getEntry() entryID { return a.getNamedEntry("entry") }

// getNamedEntry returns the argument key=TERM/INDEX.
func (a arguments) getNamedEntry(key string) (entry entryID) {
	text := "0/0"
	a.data.MaybeScanArgs(a.t, key, &text)
	if _, err := fmt.Sscanf(text, "%d/%d", &entry.term, &entry.index); err != nil {
		a.t.Fatalf("entry %q: %v", text, err)
	}
	return entry
}

// getMembership returns the arguments generation=1, membership-term=0, voters=(1,2,3), outgoing=() and next-voters=().
func (a arguments) getMembership() directory.Membership {
	membership := directory.Membership{
		Generation: uint32(a.getNumber("generation", 1)),
		Term:       a.getNumber("membership-term", 0),
	}
	nodes := []uint64{1, 2, 3}
	a.data.MaybeScanArgs(a.t, "voters", &nodes)
	for _, node := range nodes {
		membership.Voters = append(membership.Voters, newScriptReplicaID(node))
	}
	var outgoingNodes []uint64
	a.data.MaybeScanArgs(a.t, "outgoing", &outgoingNodes)
	for _, node := range outgoingNodes {
		membership.Outgoing, membership.NextVoters = append(membership.Outgoing, newScriptReplicaID(node)), membership.Voters
	}
	var nextNodes []uint64
	a.data.MaybeScanArgs(a.t, "next-voters", &nextNodes)
	for _, node := range nextNodes {
		membership.NextVoters = append(membership.NextVoters, newScriptReplicaID(node))
		if !membership.IsVoter(newScriptReplicaID(node)) {
			membership.Learners = append(membership.Learners, newScriptReplicaID(node))
		}
	}
	return membership
}

// filterLines applies the argument only=(WORD, ...).
func (a arguments) filterLines(lines []string) []string {
	words := []string{""}
	a.data.MaybeScanArgs(a.t, "only", &words)
	return slices.DeleteFunc(lines, func(line string) bool {
		return !slices.ContainsFunc(words, func(word string) bool { return strings.Contains(line, word) })
	})
}

// encodeScriptMessage encodes line, which has the type of a controlMessage or of a Raft message, and its arguments.
func encodeScriptMessage(t *testing.T, line string, to address) []byte {
	name, parsed, err := datadriven.ParseLine(line)
	if err != nil {
		t.Fatal(err)
	}
	fields := arguments{t: t, data: &datadriven.TestData{Cmd: name, CmdArgs: parsed}}
	to.recipient = directory.NewReplicaID(to.recipient.GetNode(), uint32(fields.getNumber("to-generation", 1)))
	if control := buildControlMessage(fields, to.recipient); control != nil {
		return appendControlMessage(nil, to, control)
	}
	if name == "syncNotice" {
		grant := commitGrant{term: fields.getNumber("term", 0), generation: fields.getMembership().Generation}
		return appendSyncNotice(nil, to, syncNotice{commitGrant: grant, index: fields.getNumber("index", 0)})
	}
	return appendMessage(nil, to.group, kindRaft, buildRaftMessage(fields, to))
}

// buildControlMessage returns nil if fields do not describe a controlMessage.
func buildControlMessage(fields arguments, recipient directory.ReplicaID) controlMessage {
	term := fields.getNumber("term", 0)
	membership := fields.getMembership()
	switch fields.data.Cmd {
	case "heartbeat":
		return heartbeat{
			term: term, commitIndex: fields.getNumber("commit", 0), replicatedIndex: fields.getNumber("replicated", 0),
		}
	case "heartbeatReply":
		return heartbeatReply{
			term: term, generation: membership.Generation,
			isReadyToLead: fields.data.HasArg("ready"), isCongested: fields.data.HasArg("congested"),
		}
	case "admissionQuery":
		return admissionQuery{startID: fields.getQueryID(0)}
	case "admissionReply":
		return admissionReply{
			term: term, lastEntry: fields.getEntry(), membership: membership, startID: fields.getQueryID(1),
			isUnconfirmedCopy: fields.data.HasArg("copy"),
		}
	case "membershipNotice":
		return membershipNotice{membership: membership}
	case "replicaAnnouncement":
		if fields.data.HasArg("learner") {
			membership.Learners = []directory.ReplicaID{recipient}
		}
		return replicaAnnouncement{isLearner: fields.data.HasArg("learner"), membership: membership}
	case "creditMark":
		return creditMark{offset: int64(fields.getNumber("offset", 0)), isReturned: fields.data.HasArg("returned")}
	case "logRequest":
		return logRequest{last: fields.getNamedEntry("last"), previous: fields.getEntry(), commitIndex: fields.getNumber("commit", 0)}
	case "logExchange":
		// The entries end the log of the sender.
		last := fields.getNamedEntry("last")
		entries := newEmptyEntries(last.term, last.index+1-fields.getNumber("entries", 0), last.index)
		return logExchange{last: last, commitIndex: fields.getNumber("commit", 0), entries: entries}
	case "logSegment":
		// The segment has one entry, of term.
		previous := fields.getEntry()
		return logSegment{
			last: fields.getNamedEntry("last"), previous: previous, commitIndex: fields.getNumber("commit", 0),
			entries: []raftpb.Entry{{Term: term, Index: previous.index + 1}},
		}
	default:
		return nil
	}
}

// buildRaftMessage adds an entry with a membership if fields has a generation.
func buildRaftMessage(fields arguments, to address) *raftpb.Message {
	messageType, isKnown := raftpb.MessageType_value[fields.data.Cmd]
	if !isKnown {
		fields.t.Fatalf("unknown message type %q", fields.data.Cmd)
	}
	entry := fields.getEntry()
	m := &raftpb.Message{
		Type: raftpb.MessageType(messageType), From: uint64(to.sender), To: uint64(to.recipient),
		Term: fields.getNumber("term", 0), LogTerm: entry.term, Index: fields.getNumber("index", entry.index),
		Commit: fields.getNumber("commit", 0), Reject: fields.data.HasArg("rejected"),
		RejectHint: fields.getNumber("hint", 0),
	}
	// An append may have further empty entries.
	m.Entries = newEmptyEntries(m.Term, m.Index+1, m.Index+fields.getNumber("entries", 0))
	if fields.data.HasArg("transfer") {
		m.Context = []byte("CampaignTransfer")
	}
	if fields.data.HasArg("generation") {
		change := raftpb.ConfChangeV2{Context: fields.getMembership().AppendTo(nil)}
		if fields.data.HasArg("after-barrier") {
			change.Transition = exitMarker
		}
		data, err := change.Marshal()
		mustSucceed(err)
		m.Entries = []raftpb.Entry{{Type: raftpb.EntryConfChangeV2, Term: m.Term, Index: m.Index + 1, Data: data}}
	}
	return m
}

func newEmptyEntries(term, firstIndex, lastIndex uint64) (entries []raftpb.Entry) {
	for index := firstIndex; index <= lastIndex; index++ {
		entries = append(entries, raftpb.Entry{Term: term, Index: index})
	}
	return entries
}

func formatScriptMessage(m *message) string {
	if m.kind == kindSyncNotice {
		return fmt.Sprintf("syncNotice term=%d generation=%d index=%d", m.notice.term, m.notice.generation, m.notice.index)
	}
	switch control := m.control.(type) {
	case nil:
		return formatRaftMessage(&m.Message)
	case membershipNotice:
		return fmt.Sprintf("membershipNotice generation=%d", control.membership.Generation)
	case admissionReply:
		return formatAdmissionReply(control)
	case replicaAnnouncement:
		return "replicaAnnouncement"
	case logSegment:
		return fmt.Sprintf("logSegment entry=%d/%d commit=%d entries=%d",
			control.previous.term, control.previous.index, control.commitIndex, len(control.entries))
	case logExchange:
		return fmt.Sprintf("logExchange last=%d/%d commit=%d entries=%d",
			control.last.term, control.last.index, control.commitIndex, len(control.entries))
	case heartbeatReply:
		defaults := strings.NewReplacer(" lacksQuorum:false", "", fmt.Sprintf(" gap:%+v", HistoryGap{}), "")
		return defaults.Replace(fmt.Sprintf("heartbeatReply%+v", control))
	case admissionQuery:
		return fmt.Sprintf("admissionQuery{startID:%s}", formatQueryID(control.startID))
	default:
		return strings.TrimPrefix(fmt.Sprintf("%T%+v", control, control), "multiraft.")
	}
}

func formatRaftMessage(m *raftpb.Message) string {
	text := fmt.Sprintf("%v term=%d", m.Type, m.Term)
	if m.LogTerm != 0 {
		text += fmt.Sprintf(" entry=%d/%d", m.LogTerm, m.Index)
	} else if m.Index != 0 {
		text += fmt.Sprintf(" index=%d", m.Index)
	}
	if m.Type == raftpb.MsgApp {
		text += fmt.Sprintf(" commit=%d entries=%d", m.Commit, len(m.Entries))
	}
	if slices.ContainsFunc(m.Entries, func(entry raftpb.Entry) bool { return entry.Type == raftpb.EntryConfChangeV2 }) {
		text += " membership"
	}
	if m.Reject {
		text += " rejected"
	}
	return text
}
