package multiraft

import (
	"slices"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/network/peer"
	"github.com/muralto/cutline/internal/platform/codec"
	"github.com/muralto/cutline/internal/platform/cpucache"
)

// One probe message asks a peer about many groups, and the loop that receives it answers from their readStatus.
// It is a round and a readProbe for each group. Its reply is that round and a readReply for each probe.
// Both encode a replica of the probed node as the generation of its ID.

type readProbe struct {
	group     directory.GroupID
	recipient directory.ReplicaID
}

func (p readProbe) appendTo(buffer []byte) []byte {
	buffer = codec.AppendUint(buffer, uint64(p.group))
	return codec.AppendUint(buffer, uint64(p.recipient.GetGeneration()))
}

func decodeReadProbe(reader *codec.Reader, probed directory.NodeID) readProbe {
	return readProbe{
		group:     directory.GroupID(reader.ReadUint()),
		recipient: directory.NewReplicaID(probed, uint32(reader.ReadUint())),
	}
}

// readReply holds the readStatus of the recipient of a probe. All of its own fields are 0 unless the node
// has that replica and has admitted it.
type readReply struct {
	readProbe
	term, readIndex uint64
	// generation is that of the applied membership. voterCount is its number of voters, or 0 if it
	// is joint or the recipient is not one of them.
	generation, voterCount uint32
}

func (r readReply) appendTo(buffer []byte) []byte {
	buffer = r.readProbe.appendTo(buffer)
	buffer = codec.AppendUint(buffer, r.term)
	buffer = codec.AppendUint(buffer, r.readIndex)
	buffer = codec.AppendUint(buffer, uint64(r.generation))
	return codec.AppendUint(buffer, uint64(r.voterCount))
}

func decodeReadReply(reader *codec.Reader, probed directory.NodeID) readReply {
	return readReply{
		readProbe:  decodeReadProbe(reader, probed),
		term:       reader.ReadUint(),
		readIndex:  reader.ReadUint(),
		generation: uint32(reader.ReadUint()),
		voterCount: uint32(reader.ReadUint()),
	}
}

// probeResponder holds the buffers of handleProbes.
type probeResponder struct {
	probes  []receivedProbe
	message []byte
}

type receivedProbe struct {
	readProbe
	// status is nil if the recipient must not answer.
	status *readStatus
}

func (c *Confirmer) handleProbes(from peer.Address, payload []byte) {
	if c.host.config.IsStalled() {
		return
	}
	if message := c.responder.buildReply(c.host, payload); message != nil {
		c.port.Reply(from, peer.KindReadReplies, message)
	}
}

// buildReply returns nil if payload is malformed.
func (r *probeResponder) buildReply(host *Host, payload []byte) []byte {
	reader := codec.NewReader(payload)
	round := reader.ReadUint()
	r.probes = r.probes[:0]
	for reader.HasMore() {
		probe := receivedProbe{readProbe: decodeReadProbe(reader, host.config.Endpoint.GetNodeID())}
		// Admission may raise the term, so it is checked before the status is loaded.
		if g := host.GetGroup(probe.group); g != nil && g.replicaID == probe.recipient && g.IsAdmitted() {
			probe.status = g.readStatus.Load()
			cpucache.PrefetchValue(&probe.status.readIndex)
		}
		r.probes = append(r.probes, probe)
	}
	if reader.Err() != nil {
		return nil
	}
	r.message = codec.AppendUint(r.message[:0], round)
	for _, probe := range r.probes {
		r.message = probe.buildReply().appendTo(r.message)
	}
	return r.message
}

func (p receivedProbe) buildReply() readReply {
	reply := readReply{readProbe: p.readProbe}
	if p.status == nil {
		return reply
	}
	membership := p.status.membership
	reply.term = p.status.term
	reply.readIndex = p.status.readIndex.Load()
	reply.generation = membership.Generation
	if isSimpleVoter(membership, p.recipient) {
		reply.voterCount = uint32(len(membership.Voters))
	}
	return reply
}

// isSimpleVoter reports whether membership is not joint, and has replica as a voter.
func isSimpleVoter(membership *directory.Membership, replica directory.ReplicaID) bool {
	return !membership.IsJoint() && slices.Contains(membership.Voters, replica)
}
