package multiraft

import (
	"bytes"
	"errors"
	"reflect"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/codec"
	"github.com/muralto/cutline/internal/storage/checkpoint"
	"github.com/muralto/cutline/internal/storage/wal"
)

func newEntries(term, firstIndex, lastIndex uint64) (entries []raftpb.Entry) {
	for index := firstIndex; index <= lastIndex; index++ {
		entries = append(entries, raftpb.Entry{Term: term, Index: index, Type: raftpb.EntryType(index%2) * raftpb.EntryConfChangeV2, Data: []byte{byte(index)}})
	}
	return entries
}

func newAppendMessage() *raftpb.Message {
	return &raftpb.Message{
		Type: raftpb.MsgApp, From: 1, To: 2, Term: 3, LogTerm: 2, Index: 5, Commit: 4, RejectHint: 7, Reject: true,
		Context: []byte("context"), Entries: newEntries(3, 6, 8),
	}
}

func TestMessagesRoundTrip(t *testing.T) {
	original := newAppendMessage()
	var decoded []message
	err := decodeMessages(appendMessage(appendMessage(nil, 2, kindRaft, original), 3, kindCommitNotice, original), func(m *message) { decoded = append(decoded, *m) })
	expected := []message{
		{group: 2, kind: kindRaft, Message: *original},
		{group: 3, kind: kindCommitNotice, Message: *original},
	}
	if err != nil || !reflect.DeepEqual(decoded, expected) {
		t.Fatalf("decoded %+v with error %v, expected %+v", decoded, err, expected)
	}
}

// listControlMessages returns one message of each kind, in the order of the kinds.
func listControlMessages() []controlMessage {
	membership := newTestImage().base.Membership
	return []controlMessage{
		heartbeat{term: 3, commitIndex: 9, replicatedIndex: 7},
		heartbeatReply{term: 3, generation: 2, isReadyToLead: true},
		checkpointOffer{term: 3, entry: entryID{term: 2, index: 9}},
		admissionQuery{},
		admissionReply{term: 3, lastEntry: entryID{term: 2, index: 9}, membership: membership},
		membershipNotice{membership: membership},
		replicaAnnouncement{isLearner: true, membership: membership},
		creditMark{offset: 1 << 40, isReturned: true},
		logRequest{last: entryID{term: 3, index: 9}, previous: entryID{term: 2, index: 7}, commitIndex: 4},
		logSegment{last: entryID{term: 3, index: 9}, previous: entryID{term: 2, index: 5}, commitIndex: 4, entries: newEntries(3, 6, 8)},
		logExchange{last: entryID{term: 3, index: 9}, commitIndex: 4, entries: newEntries(3, 6, 8)},
	}
}

func TestReplyOfUnconfirmedCopyRoundTrips(t *testing.T) {
	for _, startID := range []uint64{0, 7} {
		reply := admissionReply{membership: newTestImage().base.Membership, startID: startID, isUnconfirmedCopy: true}
		encoded := appendControlMessage(nil, address{group: 2, sender: 1, recipient: 3}, reply)
		var decoded controlMessage
		err := decodeMessages(encoded, func(m *message) { decoded = m.control })
		if err != nil || !reflect.DeepEqual(decoded, reply) {
			t.Errorf("decoded %+v with error %v, expected %+v", decoded, err, reply)
		}
	}
}

func TestHeartbeatEncodesRequirementOnlyIfSet(t *testing.T) {
	if encoded := (heartbeat{term: 3, commitIndex: 9, replicatedIndex: 7}).appendTo(nil); string(encoded) != "\x03\x09\x07" {
		t.Errorf("encoded %x, expected the three fields of release 0.4", encoded)
	}
	sent := heartbeat{term: 3, isRequired: true}
	var decoded controlMessage
	err := decodeMessages(appendControlMessage(nil, address{group: 2, sender: 1, recipient: 3}, sent), func(m *message) { decoded = m.control })
	if err != nil || decoded != sent {
		t.Errorf("decoded %+v with error %v, expected %+v", decoded, err, sent)
	}
}

func TestControlMessagesRoundTrip(t *testing.T) {
	for kind := firstControlKind; kind < kindSyncNotice; kind++ {
		control := listControlMessages()[kind-firstControlKind]
		encoded := appendControlMessage(nil, address{group: 2, sender: 1, recipient: 3}, control)
		var decoded message
		err := decodeMessages(encoded, func(m *message) { decoded = *m })
		expected := message{group: 2, kind: kind, Message: raftpb.Message{From: 1, To: 3}, control: control}
		if err != nil || !reflect.DeepEqual(decoded, expected) {
			t.Errorf("decoded %+v with error %v, expected %+v", decoded, err, expected)
		}
	}
}

func TestSyncNoticeRoundTrips(t *testing.T) {
	sent := syncNotice{commitGrant: commitGrant{term: 3, generation: 2}, index: 1 << 40}
	var decoded message
	err := decodeMessages(appendSyncNotice(nil, address{group: 2, sender: 1, recipient: 3}, sent), func(m *message) { decoded = *m })
	expected := message{group: 2, kind: kindSyncNotice, Message: raftpb.Message{From: 1, To: 3}, notice: sent}
	if err != nil || !reflect.DeepEqual(decoded, expected) {
		t.Errorf("decoded %+v with error %v, expected %+v", decoded, err, expected)
	}
}

func TestDecodeRejectsControlMessagesWithoutTerm(t *testing.T) {
	for _, control := range []controlMessage{heartbeat{}, heartbeatReply{}, checkpointOffer{}} {
		encoded := appendControlMessage(nil, address{group: 2, sender: 1, recipient: 3}, control)
		if err := decodeMessages(encoded, func(*message) {}); !errors.Is(err, codec.ErrCorrupt) {
			t.Errorf("%T: error is %v, expected ErrCorrupt", control, err)
		}
	}
}

// decodeMessages decodes all messages of payload, as the loops do together.
func decodeMessages(payload []byte, visit func(*message)) (decodeError error) {
	err := splitMessages(payload, func(group directory.GroupID, body []byte) {
		decoded := new(message)
		if decodeError = errors.Join(decodeError, decoded.decodeBody(group, body)); decodeError == nil {
			visit(decoded)
		}
	})
	return errors.Join(err, decodeError)
}

func TestDecodeRejectsMessagesThatRaftMustNotSee(t *testing.T) {
	for name, change := range map[string]func(*message){
		"node record group":  func(m *message) { m.group = 0 },
		"unknown kind":       func(m *message) { m.kind = messageKindCount },
		"term 0":             func(m *message) { m.Term = 0 },
		"gap before entries": func(m *message) { m.Index-- },
		"proposal":           func(m *message) { m.Type = raftpb.MsgProp },
		"snapshot":           func(m *message) { m.Type = raftpb.MsgSnap },
		"local message":      func(m *message) { m.Type = raftpb.MsgStorageAppendResp },
	} {
		invalid := &message{group: 2, Message: *newAppendMessage()}
		change(invalid)
		err := decodeMessages(appendMessage(nil, invalid.group, invalid.kind, &invalid.Message), func(*message) { t.Errorf("%s: delivered", name) })
		if !errors.Is(err, codec.ErrCorrupt) {
			t.Errorf("%s: error is %v, expected ErrCorrupt", name, err)
		}
	}
}

func FuzzDecodeMessages(f *testing.F) {
	f.Add(appendMessage(nil, 2, kindRaft, newAppendMessage()))
	for _, control := range listControlMessages() {
		f.Add(appendControlMessage(nil, address{group: 2, sender: 1, recipient: 3}, control))
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		_ = decodeMessages(payload, func(m *message) {
			encoded := appendMessage(nil, m.group, m.kind, &m.Message)
			if m.control != nil {
				to := address{group: m.group, sender: m.getSender(), recipient: m.getRecipient()}
				encoded = appendControlMessage(nil, to, m.control)
			}
			if err := decodeMessages(encoded, func(repeated *message) {
				if !reflect.DeepEqual(repeated, m) {
					t.Fatalf("%+v became %+v", m, repeated)
				}
			}); err != nil {
				t.Fatal(err)
			}
		})
	})
}

func newTestImage() *replicaImage {
	return &replicaImage{
		id: 1, storeNumber: 4, hardState: raftpb.HardState{Term: 2, Vote: 1, Commit: 6}, entries: newEntries(2, 6, 9),
		base: checkpoint.Metadata{Index: 5, Term: 2, Membership: directory.Membership{Generation: 1, Voters: []directory.ReplicaID{1, 2, 3}}},
	}
}

func newUpdateRecord(commit uint64, entries []raftpb.Entry) wal.Record {
	return wal.Record{Payload: appendUpdate(nil, raftpb.HardState{Term: 3, Vote: 2, Commit: commit}, entries)}
}

func TestReplayDiscardsOverwrittenEntries(t *testing.T) {
	expected := newTestImage()
	image, err := replayRecords([]wal.Record{expected.encodeRecord(2), newUpdateRecord(7, newEntries(3, 8, 8))})
	expected.hardState, expected.entries = raftpb.HardState{Term: 3, Vote: 2, Commit: 7}, append(newEntries(2, 6, 7), newEntries(3, 8, 8)...)
	if err != nil || !reflect.DeepEqual(image, expected) {
		t.Fatalf("replayed %+v with error %v, expected %+v", image, err, expected)
	}
}

func TestReplayRejectsInconsistentRecords(t *testing.T) {
	base := newTestImage().encodeRecord(2)
	for name, records := range map[string][]wal.Record{
		"no base":               {newUpdateRecord(0, nil)},
		"gap":                   {base, newUpdateRecord(6, newEntries(3, 11, 11))},
		"entry in checkpoint":   {base, newUpdateRecord(6, newEntries(3, 5, 6))},
		"commit beyond the log": {base, newUpdateRecord(10, nil)},
		"commit before the log": {base, newUpdateRecord(4, nil)},
	} {
		if _, err := replayRecords(records); !errors.Is(err, codec.ErrCorrupt) {
			t.Errorf("%s: error is %v, expected ErrCorrupt", name, err)
		}
	}
}

func FuzzReplayRecords(f *testing.F) {
	f.Add(newTestImage().encodeRecord(2).Payload, newUpdateRecord(7, newEntries(3, 8, 8)).Payload)
	f.Fuzz(func(t *testing.T, base, update []byte) {
		image, err := replayRecords([]wal.Record{{IsBase: true, Payload: base}, {Payload: update}})
		if err != nil {
			return
		}
		encoded := image.encodeRecord(2)
		if repeated, err := replayRecords([]wal.Record{encoded}); err != nil || !bytes.Equal(repeated.encodeRecord(2).Payload, encoded.Payload) {
			t.Fatalf("%+v became %+v, error %v", image, repeated, err)
		}
	})
}
