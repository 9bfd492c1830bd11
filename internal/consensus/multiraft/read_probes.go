package multiraft

import (
	"sync"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/network/peer"
	"github.com/muralto/cutline/internal/platform/codec"
	"github.com/muralto/cutline/internal/platform/cpucache"
)

// One probe message asks a peer about all groups of a round, and the goroutine that
// receives it answers from their readStatus, so neither side involves an event loop.
//
// A probe message is a roundID and a readProbe for each group. Its reply is that roundID,
// a byte string of group messages, and a readReply for each replica that may answer.

type roundID struct{ confirmerIndex, round uint64 }

func (id roundID) appendTo(buffer []byte) []byte {
	return codec.AppendUint(codec.AppendUint(buffer, id.confirmerIndex), id.round)
}

func readRoundID(reader *codec.Reader) roundID {
	return roundID{confirmerIndex: reader.ReadUint(), round: reader.ReadUint()}
}

type readProbe struct {
	group             directory.GroupID
	sender, recipient directory.ReplicaID
	// appliedIndex is that of the sender.
	appliedIndex uint64
}

func (p readProbe) appendTo(buffer []byte) []byte {
	buffer = codec.AppendUint(codec.AppendUint(buffer, uint64(p.group)), uint64(p.sender))
	return codec.AppendUint(codec.AppendUint(buffer, uint64(p.recipient)), p.appliedIndex)
}

func decodeReadProbe(reader *codec.Reader) readProbe {
	return readProbe{
		group: directory.GroupID(reader.ReadUint()), sender: directory.ReplicaID(reader.ReadUint()),
		recipient: directory.ReplicaID(reader.ReadUint()), appliedIndex: reader.ReadUint(),
	}
}

// readReply holds the readStatus of voter. generation is that of its membership.
type readReply struct {
	group                       directory.GroupID
	voter                       directory.ReplicaID
	term, generation, readIndex uint64
}

func (r readReply) appendTo(buffer []byte) []byte {
	buffer = codec.AppendUint(codec.AppendUint(buffer, uint64(r.group)), uint64(r.voter))
	return codec.AppendUint(codec.AppendUint(codec.AppendUint(buffer, r.term), r.generation), r.readIndex)
}

func decodeReadReply(reader *codec.Reader) readReply {
	return readReply{
		group: directory.GroupID(reader.ReadUint()), voter: directory.ReplicaID(reader.ReadUint()),
		term: reader.ReadUint(), generation: reader.ReadUint(), readIndex: reader.ReadUint(),
	}
}

// probeResponder holds the buffers of one call of handleProbes.
type probeResponder struct {
	probes                  []answerableProbe
	hints, replies, message []byte
}

type answerableProbe struct {
	readProbe
	status *readStatus
}

var probeResponderPool = sync.Pool{New: func() any { return new(probeResponder) }}

func (h *Host) handleProbes(from directory.NodeID, payload []byte) {
	if h.config.IsStalled() {
		return
	}
	responder := probeResponderPool.Get().(*probeResponder)
	defer probeResponderPool.Put(responder)
	if message := responder.buildReply(h, from, payload); message != nil {
		h.config.Endpoint.Send(from, peer.KindReadReplies, message)
	}
}

// buildReply returns nil if payload is malformed.
func (r *probeResponder) buildReply(host *Host, from directory.NodeID, payload []byte) []byte {
	reader := codec.NewReader(payload)
	id := readRoundID(reader)
	r.probes, r.hints, r.replies = r.probes[:0], r.hints[:0], r.replies[:0]
	for reader.HasMore() {
		probe := decodeReadProbe(reader)
		// Admission may raise the term, so it is checked before the status is loaded.
		if g := host.GetGroup(probe.group); g != nil && g.replicaID == probe.recipient && probe.sender.GetNode() == from && g.IsAdmitted() {
			status := g.readStatus.Load()
			cpucache.PrefetchValue(&status.readIndex)
			r.probes = append(r.probes, answerableProbe{probe, status})
		}
	}
	if reader.Err() != nil {
		return nil
	}
	for _, probe := range r.probes {
		status, readIndex := probe.status, probe.status.readIndex.Load()
		r.replies = readReply{
			group: probe.group, voter: probe.recipient, term: status.term, generation: uint64(status.membership.Generation), readIndex: readIndex,
		}.appendTo(r.replies)
		if readIndex > probe.appliedIndex {
			r.hints = appendMessage(r.hints, probe.group, kindCommitHint, &raftpb.Message{
				From: uint64(probe.recipient), To: uint64(probe.sender), Term: status.term, Commit: readIndex,
			})
		}
	}
	r.message = append(codec.AppendBytes(id.appendTo(r.message[:0]), r.hints), r.replies...)
	return r.message
}

func (h *Host) handleReadReplies(from directory.NodeID, payload []byte) {
	reader := codec.NewReader(payload)
	id, hints, replies := readRoundID(reader), reader.ReadBytes(), reader.ReadRest()
	if confirmers := h.listConfirmers(); reader.Err() == nil && id.confirmerIndex < uint64(len(confirmers)) {
		h.distributeMessages(from, hints, nil)
		confirmers[id.confirmerIndex].scheduleRun(&receivedReplies{from: from, round: id.round, encoded: replies})
	}
}

// handleCommitHint commits what a read waits for, ahead of the leader's commit notice. The
// log matches the leader's through any entry of the leader's term.
func (g *Group) handleCommitHint(m *message) {
	g.collectReady()
	if m.Term != g.hardState.Term || m.getSender() != g.leader || m.Commit <= g.hardState.Commit {
		return
	}
	if last := g.getLastEntry(); last.term == m.Term && last.index >= m.Commit {
		// Step fails only for responses.
		_ = g.node.Step(&raftpb.Message{Type: raftpb.MsgApp, From: m.From, To: m.To, Term: m.Term, LogTerm: last.term, Index: last.index, Commit: m.Commit})
		g.markDirty()
	}
}
