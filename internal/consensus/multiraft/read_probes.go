package multiraft

import (
	"slices"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/network/peer"
	"github.com/muralto/cutline/internal/platform/codec"
	"github.com/muralto/cutline/internal/platform/cpucache"
	"github.com/muralto/cutline/internal/platform/idmap"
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

// probeResponder holds the state of handleProbes.
type probeResponder struct {
	probes  []receivedProbe
	message []byte
	memory  cpucache.Batch
	// groups has only replicas of hostGroups, a value of Host.groups.
	hostGroups *map[directory.GroupID]*Group
	groups     idmap.Map[directory.GroupID, probedGroup]
}

type receivedProbe struct {
	// reply lacks only the read index.
	reply readReply
	// leaderStatus is nil unless the recipient is the leader.
	leaderStatus *readStatus
}

// probedGroup caches the reply of one replica, whose parts are in five cache lines.
type probedGroup struct {
	groupView
	// answer is derived from status.
	answer receivedProbe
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
	r.dropRemovedGroups(host)
	statusVersion := host.statusVersion.Load()
	self := host.config.Endpoint.GetNodeID()
	r.probes = r.probes[:0]
	for reader.HasMore() {
		r.probes = append(r.probes, receivedProbe{})
		r.probes[len(r.probes)-1].reply.readProbe = decodeReadProbe(reader, self)
	}
	if reader.Err() != nil {
		return nil
	}
	r.prefetchGroups()
	for index := range r.probes {
		r.answerProbe(&r.probes[index], statusVersion)
	}
	r.memory.PrefetchRanges()
	r.message = codec.AppendUint(r.message[:0], round)
	for index := range r.probes {
		probe := &r.probes[index]
		if probe.leaderStatus != nil {
			probe.reply.readIndex = probe.leaderStatus.readIndex.Load()
		}
		r.message = probe.reply.appendTo(r.message)
	}
	return r.message
}

func (r *probeResponder) dropRemovedGroups(host *Host) {
	if current := host.groups.Load(); current != r.hostGroups {
		r.hostGroups = current
		r.groups.DeleteValues(func(id directory.GroupID, known *probedGroup) bool { return (*current)[id] != known.group })
	}
}

func (r *probeResponder) prefetchGroups() {
	for index := range r.probes {
		if known := r.groups.GetValue(r.probes[index].reply.group); known != nil {
			cpucache.AddValue(&r.memory, known)
		}
	}
	r.memory.PrefetchRanges()
}

// answerProbe completes received, which has only its readProbe.
func (r *probeResponder) answerProbe(received *receivedProbe, statusVersion uint64) {
	probe := received.reply.readProbe
	known := r.groups.GetValue(probe.group)
	if known == nil {
		if g := (*r.hostGroups)[probe.group]; g != nil {
			known = &probedGroup{groupView: groupView{group: g}}
			r.groups.SetValue(probe.group, known)
		}
	}
	if known != nil && known.refreshView(statusVersion) {
		known.answer = buildAnswer(readProbe{group: probe.group, recipient: known.group.replicaID}, known.status)
	}
	if known == nil || known.answer.reply.readProbe != probe || known.admission != admissionGranted {
		return
	}
	if status := known.answer.leaderStatus; status != nil {
		cpucache.AddValue(&r.memory, status)
	}
	*received = known.answer
}

func buildAnswer(probe readProbe, status *readStatus) receivedProbe {
	membership := status.membership
	answer := receivedProbe{reply: readReply{readProbe: probe, term: status.term, generation: membership.Generation}}
	if isSimpleVoter(membership, probe.recipient) {
		answer.reply.voterCount = uint32(len(membership.Voters))
	}
	if status.leader == probe.recipient {
		answer.leaderStatus = status
	}
	return answer
}

// isSimpleVoter reports whether membership is not joint, and has replica as a voter.
func isSimpleVoter(membership *directory.Membership, replica directory.ReplicaID) bool {
	return !membership.IsJoint() && slices.Contains(membership.Voters, replica)
}
