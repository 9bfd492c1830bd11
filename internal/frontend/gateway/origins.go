package gateway

import (
	"slices"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/consensus/multiraft"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/network/peer"
	"github.com/muralto/cutline/internal/platform/codec"
)

// A start is forgotten once maxOriginStartCount others of its node have sent requests since its last one. It has then
// ended, and can report no refusal to a client.
const maxOriginStartCount = 64

// originTable is the part of a FrontEnd that serves the requests that peers forward.
type originTable struct {
	// byAddress holds up to maxOriginStartCount starts of each peer's loop, the most recently used first.
	byAddress map[peer.Address][]*origin
	// unsent holds the origins that may have a message.
	unsent    []*origin
	operation cutlinev1.OperationBuffer
}

// origin is one FrontEnd of one start of a peer.
type origin struct {
	address peer.Address
	startID uint64
	// nextID is above the ID of every request that has arrived.
	nextID  uint64
	message []byte
}

// findOrigin adds the origin on first use.
//
// Start IDs have no order: a node may return to its directory after starts on a copy, which that directory has not
// counted. A late message of an ended start must therefore neither displace the running start nor reset its nextID.
func (t *originTable) findOrigin(address peer.Address, startID uint64) *origin {
	starts := t.byAddress[address]
	index := slices.IndexFunc(starts, func(known *origin) bool { return known.startID == startID })
	if index == 0 {
		return starts[0]
	}
	if len(starts) > 0 {
		// This releases the spare capacity of the buffer.
		starts[0].message = append([]byte(nil), starts[0].message...)
	}
	found := &origin{address: address, startID: startID}
	if index > 0 {
		found = starts[index]
		starts = slices.Delete(starts, index, index+1)
	}
	t.byAddress[address] = slices.Insert(starts[:min(len(starts), maxOriginStartCount-1)], 0, found)
	return found
}

// acceptRequest reports whether the request with id may start.
//
// A write is accepted only in the order of the IDs, and therefore once. Otherwise the first copy of a duplicated
// request could be refused and the second one applied, after the client has been told of the refusal (I9).
// Every copy of a read starts after the read has arrived at the origin, so any of their results is valid.
func (o *origin) acceptRequest(id uint64, isWrite bool) bool {
	if id < o.nextID {
		return !isWrite
	}
	o.nextID = id + 1
	return true
}

// handleRequests drops the rest of a malformed message.
func (f *FrontEnd) handleRequests(from peer.Address, payload []byte) {
	f.BeginBatch(nil)
	reader := codec.NewReader(payload)
	startID := reader.ReadUint()
	firstID := reader.ReadUint()
	if reader.Err() != nil || f.routes.directory.GetNode(from.Node) == nil {
		return
	}
	sender := f.origins.findOrigin(from, startID)
	operation := &f.origins.operation.Operation
	for id := firstID; reader.HasMore(); id++ {
		request := readForwardedRequest(reader, &f.origins.operation)
		if reader.Err() != nil || !sender.acceptRequest(id, operation.Type.IsWrite()) {
			continue
		}
		c := f.newCall(id, request.timeout)
		c.origin = sender
		c.scope = request.scope
		c.queriedCell = request.queriedCell
		f.startCall(c, operation)
	}
}

// addReply adds result to the next message for recipient. answered is nil if the operation was invalid.
func (f *FrontEnd) addReply(recipient *origin, answered *route, result *cutlinev1.Result, claim multiraft.LeaderClaim) {
	reply := forwardedReply{requestID: result.Id, claim: claim}
	result.Id = 0
	if claim.Term != 0 {
		reply.leader = f.gateway.self
	} else if answered != nil {
		reply.leader = f.findLeaderHint(answered.cellID)
		if reply.leader == 0 && answered.spansRegions {
			// The origin selects the region by this hint, and a paired node may have no replica.
			reply.leader = directory.NodeID(answered.leaderHint.Load())
		}
	}
	if len(recipient.message) == 0 {
		f.openTurn()
		recipient.message = codec.AppendUint(recipient.message, recipient.startID)
		f.origins.unsent = append(f.origins.unsent, recipient)
	}
	recipient.message = reply.appendTo(recipient.message, result)
	if len(recipient.message) >= maxMessageBytes {
		f.sendReplyMessage(recipient)
	}
}

// findLeaderHint returns the leader of a cell, or a voter if the local replica has been removed, or 0.
func (f *FrontEnd) findLeaderHint(cellID directory.GroupID) directory.NodeID {
	if group := f.config.Host.GetGroup(cellID); group != nil {
		return group.GetLeader()
	}
	if voters := f.config.Host.GetTombstone(cellID).Voters; len(voters) > 0 {
		return voters[0].GetNode()
	}
	return 0
}

func (f *FrontEnd) sendReplies() {
	for _, recipient := range f.origins.unsent {
		f.sendReplyMessage(recipient)
	}
	clear(f.origins.unsent)
	f.origins.unsent = f.origins.unsent[:0]
}

func (f *FrontEnd) sendReplyMessage(recipient *origin) {
	if len(recipient.message) > 0 {
		f.port.Reply(recipient.address, peer.KindForwardReply, recipient.message)
		recipient.message = emptyBuffer(recipient.message, maxRetainedMessageBytes)
	}
}
