package gateway

import (
	"slices"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/cell/replica"
	"github.com/muralto/cutline/internal/flow"
	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/network/peer"
	"github.com/muralto/cutline/internal/platform/codec"
	"github.com/muralto/cutline/internal/platform/cpucache"
	"github.com/muralto/cutline/internal/platform/executor"
)

// In a large region most gets are for a cell without a local replica. Their first attempt needs
// no call on either node, and no order: it starts after the get has arrived, so the result of any
// copy of it is valid. A get that fails continues as an ordinary call (journal/forwarding.md).
//
// A KindGets message is a getOrigin, then the ID, the cell and the key of each get. A
// KindGetResults message is that getOrigin, then a BatchResponse.

const (
	// The ID of a get is the index of its slot, and above that the number of uses of the slot.
	slotIndexBits = 16
	maxSlotCount  = 1 << slotIndexBits
	// maxRetainedKeyBytes bounds the memory that an unused slot keeps.
	maxRetainedKeyBytes = 256
)

// getOrigin names a getForwarder among those of all starts of a node.
type getOrigin struct{ startID, index uint64 }

func (o getOrigin) appendTo(buffer []byte) []byte {
	return codec.AppendUint(codec.AppendUint(buffer, o.startID), o.index)
}

func readGetOrigin(reader *codec.Reader) getOrigin {
	return getOrigin{startID: reader.ReadUint(), index: reader.ReadUint()}
}

// getForwarder sends the gets of one serial executor to the nodes of this region. All fields
// other than results belong to that executor.
type getForwarder struct {
	gateway *Gateway
	owner   executor.Executor
	origin  getOrigin
	results *mailbox

	slots       []getSlot
	freeIndexes []uint32
	// credits and requests are indexed by node ID, and destinations lists the requests that are not empty.
	credits      []flow.LinkCredits
	requests     [][]byte
	destinations []directory.NodeID
	response     cutlinev1.ResponseBuffer
	hasTimer     bool
}

type getSlot struct {
	get replica.Get
	id  uint64
	// node is 0 while the slot is free.
	node   directory.NodeID
	sentAt time.Duration
	offset flow.LinkOffset
}

func (g *Gateway) newGetForwarder(owner executor.Executor) *getForwarder {
	g.linksMutex.Lock()
	defer g.linksMutex.Unlock()
	previous := g.listGetForwarders()
	f := &getForwarder{gateway: g, owner: owner, origin: getOrigin{g.config.Endpoint.GetStartID(), uint64(len(previous))}}
	f.results = newMailbox(owner, f.handleResults)
	g.getForwarders.Store(new(append(slices.Clip(previous), f)))
	return f
}

func (g *Gateway) listGetForwarders() []*getForwarder {
	if forwarders := g.getForwarders.Load(); forwarders != nil {
		return *forwarders
	}
	return nil
}

// acceptGet adds a copy of get to the next sendRequests. It returns false, and does nothing,
// unless another node is known to lead the cell of found, its link has credit, and a slot is free.
func (f *getForwarder) acceptGet(found *route, get replica.Get, now time.Duration) bool {
	node, config := directory.NodeID(found.leaderHint.Load()), &f.gateway.config
	if node == 0 || node == f.gateway.self || config.Host.GetGroup(found.cellID) != nil || !config.Endpoint.IsLive(node) {
		return false
	}
	for len(f.requests) <= int(node) {
		f.requests = append(f.requests, nil)
		f.credits = append(f.credits, flow.LinkCredits{})
	}
	if !f.credits[node].HasCredit(now, maxRegionalLinkDelay) {
		f.gateway.getLink(node).bypassUntil.Store(int64(now + bypassDuration))
		return false
	}
	slot := f.takeSlot()
	if slot == nil {
		return false
	}
	get.Key = append(slot.get.Key[:0], get.Key...)
	slot.get, slot.node, slot.sentAt = get, node, now
	slot.offset = f.credits[node].RecordRequest(callOverheadBytes+len(get.Key), now)
	request := f.requests[node]
	if len(request) == 0 {
		request, f.destinations = f.origin.appendTo(request), append(f.destinations, node)
	}
	f.requests[node] = codec.AppendBytes(codec.AppendUint(codec.AppendUint(request, slot.id), uint64(found.cellID)), get.Key)
	return true
}

// takeSlot returns nil if all are in use.
func (f *getForwarder) takeSlot() *getSlot {
	if last := len(f.freeIndexes) - 1; last >= 0 {
		slot := &f.slots[f.freeIndexes[last]]
		f.freeIndexes = f.freeIndexes[:last]
		slot.id += maxSlotCount
		return slot
	}
	if len(f.slots) == maxSlotCount {
		return nil
	}
	f.slots = append(f.slots, getSlot{id: uint64(len(f.slots))})
	return &f.slots[len(f.slots)-1]
}

func (f *getForwarder) sendRequests() {
	for _, node := range f.destinations {
		isSent := f.gateway.config.Endpoint.Send(node, peer.KindGets, f.requests[node])
		if !isSent {
			f.failRequest(node, f.requests[node])
		}
		f.requests[node] = emptyBuffer(f.requests[node])
	}
	if len(f.destinations) > 0 && !f.hasTimer {
		f.hasTimer = true
		f.owner.PostAfter(forwardCheckInterval, f.expireGets)
	}
	f.destinations = f.destinations[:0]
}

// emptyBuffer drops the memory of a buffer that is unusually large.
func emptyBuffer(buffer []byte) []byte {
	if cap(buffer) > maxMessageBytes/4 {
		return nil
	}
	return buffer[:0]
}

func (f *getForwarder) failRequest(node directory.NodeID, request []byte) {
	reader := codec.NewReader(request)
	for readGetOrigin(reader); reader.HasMore(); {
		id, cellID, _ := readForwardedGet(reader)
		f.finishGet(node, id, newFailure(cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE, "a node of cell %d is not reachable", cellID))
	}
}

func readForwardedGet(reader *codec.Reader) (id uint64, cellID directory.GroupID, key []byte) {
	return reader.ReadUint(), directory.GroupID(reader.ReadUint()), reader.ReadBytes()
}

func (g *Gateway) handleGetResults(from directory.NodeID, payload []byte) {
	reader, forwarders := codec.NewReader(payload), g.listGetForwarders()
	if origin := readGetOrigin(reader); origin.index < uint64(len(forwarders)) && origin == forwarders[origin.index].origin && reader.Err() == nil {
		forwarders[origin.index].results.addMessage(from, reader.ReadRest())
	}
}

func (f *getForwarder) handleResults(messages []peerMessage) time.Duration {
	for _, message := range messages {
		// Another core has received the payload.
		cpucache.PrefetchSlice(message.payload, maxPrefetchBytes)
		if f.response.Decode(message.payload) != nil {
			continue
		}
		for _, result := range f.response.Response.Results {
			if index := int(result.Id % maxSlotCount); index < len(f.slots) {
				cpucache.PrefetchValueForWrite(&f.slots[index])
			}
		}
		for _, result := range f.response.Response.Results {
			if slot := f.findSlot(message.from, result.Id); slot != nil {
				f.credits[message.from].RecordAnswer(slot.offset)
				f.finishGet(message.from, result.Id, result)
			}
		}
	}
	return 0
}

// findSlot returns nil unless the get with id is waiting for node.
func (f *getForwarder) findSlot(node directory.NodeID, id uint64) *getSlot {
	index := int(id % maxSlotCount)
	if index >= len(f.slots) || f.slots[index].id != id || f.slots[index].node != node {
		return nil
	}
	return &f.slots[index]
}

// finishGet ignores result unless the get with id is waiting for node.
func (f *getForwarder) finishGet(node directory.NodeID, id uint64, result *cutlinev1.Result) {
	slot := f.findSlot(node, id)
	if slot == nil {
		return
	}
	slot.node = 0
	if result.Error != nil {
		failedGets{f.gateway}.FinishGet(&slot.get, result)
	} else {
		slot.get.Handler.FinishGet(&slot.get, result)
	}
	if slot.get.Handler = nil; cap(slot.get.Key) > maxRetainedKeyBytes {
		slot.get.Key = nil
	}
	f.freeIndexes = append(f.freeIndexes, uint32(id%maxSlotCount))
}

// expireGets repeats itself while gets are waiting.
func (f *getForwarder) expireGets() {
	now := f.gateway.config.Clock.GetElapsed()
	f.abandonGets(func(slot *getSlot) bool { return now-slot.sentAt >= replicaTimeout })
	if f.hasTimer = len(f.freeIndexes) < len(f.slots); f.hasTimer {
		f.owner.PostAfter(forwardCheckInterval, f.expireGets)
	}
}

// handlePeerLoss is safe for concurrent use.
func (f *getForwarder) handlePeerLoss(node directory.NodeID) {
	f.owner.Post(func() { f.abandonGets(func(slot *getSlot) bool { return slot.node == node }) })
}

func (f *getForwarder) abandonGets(matches func(*getSlot) bool) {
	for index := range f.slots {
		if slot := &f.slots[index]; slot.node != 0 && matches(slot) {
			f.finishGet(slot.node, slot.id, newFailure(cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE, "node %d did not respond", slot.node))
		}
	}
}
