package multiraft

import (
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/tools/simulation/environment"
)

// newTestGroup returns replica 1 of voters 1, 2 and 3. Its loop never flushes, so its
// messages stay in the outboxes and its writes stay pending.
func newTestGroup(config Config) *Group {
	process := environment.NewNetwork(environment.NewScheduler(1)).AddMachine("node").StartProcess()
	return newTestLoop(process, 1, config).addGroup(2, newTestImage())
}

func receiveMessage(g *Group, kind messageKind, m raftpb.Message) {
	m.To = uint64(g.replicaID)
	g.handleMessage(&message{group: g.id, kind: kind, Message: m}, 0)
	g.drainRaft()
}

func receiveAdmissionReply(g *Group, from uint64, term uint64, last entryID) {
	reply := admissionReply{term: term, lastEntry: last, membership: g.GetMembership(), startID: g.admission.getQueryID()}
	g.admission.handleReply(directory.ReplicaID(from), reply)
	g.admission.handleTick(0)
}

func syncWrites(g *Group) {
	batch := g.loop.batch
	g.loop.batch = new(logBatch)
	g.loop.finishBatch(batch)
}

// takeVoteGrant empties the outboxes, and reports whether they held a granted vote.
func takeVoteGrant(t *testing.T, g *Group) (isGranted bool) {
	for _, pending := range g.loop.outboxes {
		if err := decodeMessages(pending.buffer, func(m *message) { isGranted = isGranted || m.Type == raftpb.MsgVoteResp && !m.Reject }); err != nil {
			t.Fatal(err)
		}
		pending.buffer = nil
	}
	return isGranted
}

func TestVoteNeedsAdmissionAndFsync(t *testing.T) {
	g := newTestGroup(Config{})
	request := raftpb.Message{Type: raftpb.MsgVote, From: 2, Term: 3, LogTerm: 2, Index: 9}
	g.admission.handleTick(0)
	receiveMessage(g, kindRaft, request)
	if syncWrites(g); takeVoteGrant(t, g) {
		t.Fatal("the replica voted before its admission")
	}
	receiveAdmissionReply(g, 3, 2, entryID{})
	if receiveMessage(g, kindRaft, request); takeVoteGrant(t, g) {
		t.Fatal("the replica voted before the vote was durable")
	}
	if syncWrites(g); !takeVoteGrant(t, g) {
		t.Fatal("the admitted replica did not vote")
	}
}

func TestRestoredReplicaRespectsWhatItMayHaveForgotten(t *testing.T) {
	g := newTestGroup(Config{IsRestored: true})
	if receiveAdmissionReply(g, 3, 2, entryID{term: 2, index: 9}); g.IsAdmitted() {
		t.Fatal("a restored replica was admitted without the reply of voter 2")
	}
	receiveAdmissionReply(g, 2, 4, entryID{term: 4, index: 20})
	// These replies answer the second round.
	receiveAdmissionReply(g, 3, 2, entryID{term: 2, index: 9})
	receiveAdmissionReply(g, 2, 4, entryID{term: 4, index: 20})
	var grants []bool
	for _, request := range []raftpb.Message{{Term: 4, Index: 20}, {Term: 5, Index: 19}, {Term: 5, Index: 20}} {
		request.Type, request.From, request.LogTerm = raftpb.MsgVote, 3, 4
		receiveMessage(g, kindRaft, request)
		syncWrites(g)
		grants = append(grants, takeVoteGrant(t, g))
	}
	if expected := []bool{false, false, true}; !slices.Equal(grants, expected) {
		t.Fatalf("grants for the highest term, a shorter log and the best log are %v, expected %v", grants, expected)
	}
	if g.admission.handleTick(0); g.IsRecovered() {
		t.Fatal("the replica counts as recovered although its log ends before index 20")
	}
}

func TestEachHeartbeatOfAnEarlierTermIsAnswered(t *testing.T) {
	g := newTestGroup(Config{})
	receiveAdmissionReply(g, 2, 2, entryID{})
	const heartbeatCount = 3
	for range heartbeatCount {
		receiveMessage(g, kindRaft, raftpb.Message{Type: raftpb.MsgHeartbeat, From: 2, Term: g.hardState.Term - 1})
		syncWrites(g)
	}
	responseCount := 0
	for _, pending := range g.loop.outboxes {
		if err := decodeMessages(pending.buffer, func(m *message) {
			if m.Type == raftpb.MsgAppResp && m.Term == g.hardState.Term {
				responseCount++
			}
		}); err != nil {
			t.Fatal(err)
		}
	}
	if responseCount != heartbeatCount {
		t.Fatalf("%d responses carry the current term, expected %d", responseCount, heartbeatCount)
	}
}
