package multiraft

import (
	"slices"

	"github.com/muralto/cutline/internal/consensus/keylog"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/network/peer"
	"github.com/muralto/cutline/internal/platform/codec"
	"github.com/muralto/cutline/internal/platform/cpucache"
	"github.com/muralto/cutline/internal/platform/idmap"
)

// One probe message asks a peer about many groups, and the loop that receives it answers from their readStatus.
// It is a round and a readProbe for each group. Its reply is that round and a readReply for each probe.
// Both encode a replica of the probed node as the generation of its ID.

// probeFormat selects the fields of a probe message and of its reply.
type probeFormat uint8

const (
	// formatTerms has no samples and no filters. It is the only one below directory.FeatureLevelQuorumReads.
	formatTerms probeFormat = iota
	formatSamples
)

// probeKinds holds the kinds of the messages of each probeFormat.
var probeKinds = [...]struct{ probes, replies peer.Kind }{
	formatTerms:   {peer.KindReadProbes, peer.KindReadReplies},
	formatSamples: {peer.KindSampleProbes, peer.KindSampleReplies},
}

// probeTarget names the replica that a probe asks.
type probeTarget struct {
	group     directory.GroupID
	recipient directory.ReplicaID
}

func (t probeTarget) appendTo(buffer []byte) []byte {
	buffer = codec.AppendUint(buffer, uint64(t.group))
	return codec.AppendUint(buffer, uint64(t.recipient.GetGeneration()))
}

func readProbeTarget(reader *codec.Reader, probed directory.NodeID) probeTarget {
	return probeTarget{
		group:     directory.GroupID(reader.ReadUint()),
		recipient: directory.NewReplicaID(probed, uint32(reader.ReadUint())),
	}
}

type readProbe struct {
	probeTarget
	// heldIndex, unless it is 0, asks for the filter of the entries after it.
	heldIndex uint64
}

func (p readProbe) appendTo(buffer []byte, format probeFormat) []byte {
	buffer = p.probeTarget.appendTo(buffer)
	if format == formatSamples {
		buffer = codec.AppendUint(buffer, p.heldIndex)
	}
	return buffer
}

func decodeReadProbe(reader *codec.Reader, probed directory.NodeID, format probeFormat) readProbe {
	probe := readProbe{probeTarget: readProbeTarget(reader, probed)}
	if format == formatSamples {
		probe.heldIndex = reader.ReadUint()
	}
	return probe
}

// voterState is the part of a reply that changes only with the readEpoch.
type voterState struct {
	term uint64
	// generation is that of the applied membership. voterCount is its number of voters, or 0 if it
	// is joint or the recipient is not one of them.
	generation, voterCount uint32
}

// readReply holds the readStatus of the recipient of a probe. All of its own fields are 0 unless the node
// has that replica and has admitted it.
type readReply struct {
	probeTarget
	voterState
	readIndex, commitIndex, sample uint64
	// filter ends at sample.
	filter keylog.Filter
}

// appendTo encodes the indexes of formatSamples as differences, which are small.
func (r *readReply) appendTo(buffer []byte, format probeFormat) []byte {
	buffer = r.probeTarget.appendTo(buffer)
	buffer = codec.AppendUint(buffer, r.term)
	buffer = codec.AppendUint(buffer, r.readIndex)
	buffer = codec.AppendUint(buffer, uint64(r.generation))
	buffer = codec.AppendUint(buffer, uint64(r.voterCount))
	if format == formatTerms {
		return buffer
	}
	buffer = codec.AppendInt(buffer, int64(r.commitIndex-r.readIndex))
	buffer = codec.AppendInt(buffer, int64(r.sample-r.commitIndex))
	buffer = codec.AppendUint(buffer, r.filter.Through-r.filter.After)
	return codec.AppendBytes(buffer, r.filter.Hashes)
}

// decode replaces r. The hashes of its filter alias the input.
func (r *readReply) decode(reader *codec.Reader, probed directory.NodeID, format probeFormat) {
	*r = readReply{probeTarget: readProbeTarget(reader, probed)}
	r.term = reader.ReadUint()
	r.readIndex = reader.ReadUint()
	r.generation = uint32(reader.ReadUint())
	r.voterCount = uint32(reader.ReadUint())
	r.commitIndex = r.readIndex
	if format == formatTerms {
		return
	}
	r.commitIndex += uint64(reader.ReadInt())
	r.sample = r.commitIndex + uint64(reader.ReadInt())
	r.filter = keylog.Filter{After: r.sample - reader.ReadUint(), Through: r.sample, Hashes: reader.ReadBytes()}
}

// probeResponder holds the state of handleProbes.
type probeResponder struct {
	probes  []receivedProbe
	message []byte
	hashes  []byte
	memory  cpucache.Batch
	// groups has only replicas of hostGroups, a value of Host.groups.
	hostGroups *map[directory.GroupID]*Group
	groups     idmap.Map[directory.GroupID, probedGroup]
}

type receivedProbe struct {
	readProbe
	// The next two fields are zero unless the node has the recipient, and has admitted it.
	voterState
	status *readStatus
}

// probedGroup caches the reply of one replica, whose parts are in five cache lines.
type probedGroup struct {
	groupView
	replicaID directory.ReplicaID
	// voterState is derived from status.
	voterState
}

func (c *Confirmer) handleProbes(from peer.Address, payload []byte, format probeFormat) {
	if c.host.config.IsStalled() {
		return
	}
	if message := c.responder.buildReply(c.host, payload, format); message != nil {
		c.port.Reply(from, probeKinds[format].replies, message)
	}
}

// buildReply returns nil if payload is malformed.
func (r *probeResponder) buildReply(host *Host, payload []byte, format probeFormat) []byte {
	reader := codec.NewReader(payload)
	round := reader.ReadUint()
	r.dropRemovedGroups(host)
	statusVersion := host.statusVersion.Load()
	self := host.config.Endpoint.GetNodeID()
	r.probes = r.probes[:0]
	for reader.HasMore() {
		r.probes = append(r.probes, receivedProbe{readProbe: decodeReadProbe(reader, self, format)})
	}
	if reader.Err() != nil {
		return nil
	}
	r.prefetchGroups()
	for index := range r.probes {
		r.findStatus(&r.probes[index], statusVersion)
	}
	r.memory.PrefetchRanges()
	for index := range r.probes {
		if probe := &r.probes[index]; probe.status != nil && probe.heldIndex != 0 && probe.heldIndex < probe.status.sample.Load() {
			probe.status.keys.PrefetchRecords(&r.memory)
		}
	}
	r.memory.PrefetchRanges()
	r.message = codec.AppendUint(r.message[:0], round)
	for index := range r.probes {
		r.appendReply(&r.probes[index], format)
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
		if known := r.groups.GetValue(r.probes[index].group); known != nil {
			cpucache.AddValue(&r.memory, known)
		}
	}
	r.memory.PrefetchRanges()
}

// findStatus completes received, which has only its readProbe.
func (r *probeResponder) findStatus(received *receivedProbe, statusVersion uint64) {
	known := r.groups.GetValue(received.group)
	if known == nil {
		g := (*r.hostGroups)[received.group]
		if g == nil {
			return
		}
		known = &probedGroup{groupView: groupView{group: g}, replicaID: g.replicaID}
		r.groups.SetValue(received.group, known)
	}
	if known.refreshView(statusVersion) {
		known.voterState = getVoterState(known.status, known.replicaID)
	}
	if known.replicaID == received.recipient && known.admission == admissionGranted {
		received.voterState = known.voterState
		received.status = known.status
		known.status.prefetchIndexes(&r.memory)
	}
}

func (r *probeResponder) appendReply(probe *receivedProbe, format probeFormat) {
	reply := readReply{probeTarget: probe.probeTarget, voterState: probe.voterState}
	if status := probe.status; status != nil {
		reply.readIndex = status.readIndex.Load()
		reply.commitIndex = status.commitIndex.Load()
		reply.sample = status.sample.Load()
		if probe.heldIndex != 0 && probe.heldIndex < reply.sample && reply.sample <= status.keys.GetLastIndex() {
			reply.filter.Hashes = r.hashes
			status.keys.FillFilter(&reply.filter, probe.heldIndex, reply.sample)
			r.hashes = reply.filter.Hashes
		}
	}
	r.message = reply.appendTo(r.message, format)
}

func getVoterState(status *readStatus, replica directory.ReplicaID) voterState {
	state := voterState{term: status.term, generation: status.membership.Generation}
	if isSimpleVoter(status.membership, replica) {
		state.voterCount = uint32(len(status.membership.Voters))
	}
	return state
}

// isSimpleVoter reports whether membership is not joint, and has replica as a voter.
func isSimpleVoter(membership *directory.Membership, replica directory.ReplicaID) bool {
	return !membership.IsJoint() && slices.Contains(membership.Voters, replica)
}
