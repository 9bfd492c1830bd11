package transport

import (
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/network/socket"
	"github.com/muralto/cutline/internal/platform/executor"
)

// Connector establishes the byte streams of a Mesh. Its methods do not block, and its callbacks run on
// any goroutine, but never inline.
type Connector interface {
	// Start begins to accept the peers of local. It passes each stream that has completed its handshake to
	// addStream, whether it was accepted or dialed.
	Start(local Local, addStream func(Hello, socket.Stream))
	// SetNodes replaces the known nodes.
	SetNodes(nodes []directory.Node)
	// Dial connects to destination, and then calls either addStream or reportFailure.
	Dial(destination *directory.Node, offer Hello, reportFailure func(error))
}

// Mesh is the Network of a node. A message is written at most once: when a connection or a dial
// fails, its queue is dropped. Connections end when their loops stop.
type Mesh struct {
	connector Connector
	executors executor.Factory
	logger    *limitedLogger
	// peers is replaced, never modified, under mutex. It includes unlisted nodes that have connected.
	peers atomic.Pointer[map[directory.NodeID]*peer]
	mutex sync.Mutex
	nodes []directory.Node

	// Start sets these before isRunning.
	local   Local
	handler Handler
	owners  ownerSet

	isRunning, isCompressing atomic.Bool
}

// peer holds the links to one node.
type peer struct {
	id directory.NodeID
	// description is nil while SetNodes does not list the node.
	description atomic.Pointer[description]
	links       [channelCount]atomic.Pointer[link]
	loss        lossMeter
}

// description is what SetNodes has stated about a peer. It is immutable.
type description struct {
	directory.Node
	// Both are false for a node in another region.
	isRegional, isInLargeRegion bool
}

// NewMesh returns a Mesh that creates the loops of its own channels with executors.
func NewMesh(connector Connector, executors executor.Factory, logger *slog.Logger) *Mesh {
	m := &Mesh{connector: connector, executors: executors, logger: newLimitedLogger(logger)}
	m.peers.Store(&map[directory.NodeID]*peer{})
	return m
}

// Start implements Network.
func (m *Mesh) Start(local Local, handler Handler) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.local = local
	m.handler = handler
	m.owners = newOwnerSet(local.Loops, m.executors)
	m.describePeers()
	m.connector.Start(local, m.addStream)
	m.isRunning.Store(true)
}

// Stop ends sends, dials and the reports of lost connections. It precedes the stop of the loops.
func (m *Mesh) Stop() { m.isRunning.Store(false) }

// SetNodes implements Network. It keeps the connections to unchanged addresses.
func (m *Mesh) SetNodes(nodes []directory.Node) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	// The connector must be able to authenticate a node before a message to it is accepted.
	m.connector.SetNodes(nodes)
	m.nodes = slices.Clone(nodes)
	m.describePeers()
}

// describePeers requires the mutex.
func (m *Mesh) describePeers() {
	descriptions := describeNodes(m.nodes, m.local.ID)
	peers := maps.Clone(*m.peers.Load())
	for _, id := range slices.Sorted(maps.Keys(peers)) {
		previous, current := peers[id].description.Load(), descriptions[id]
		if previous != nil && (current == nil || current.PeerAddress != previous.PeerAddress) {
			peers[id].description.Store(nil)
			for outdated := range peers[id].iterateLinks {
				outdated.owner.loop.Post(outdated.closeConnections)
			}
			delete(peers, id)
		}
	}
	for id, current := range descriptions {
		if peers[id] == nil {
			peers[id] = &peer{id: id}
		}
		peers[id].description.Store(current)
	}
	m.peers.Store(&peers)
}

func describeNodes(nodes []directory.Node, self directory.NodeID) map[directory.NodeID]*description {
	var ownRegion string
	nodeCounts := make(map[string]int)
	for _, node := range nodes {
		if node.ID == self {
			ownRegion = node.Region
		}
		if !node.Retired {
			nodeCounts[node.Region]++
		}
	}
	descriptions := make(map[directory.NodeID]*description, len(nodes))
	for _, node := range nodes {
		isRegional := node.Region == ownRegion
		isLarge := nodeCounts[ownRegion] > maxSmallRegionNodeCount
		descriptions[node.ID] = &description{Node: node, isRegional: isRegional, isInLargeRegion: isRegional && isLarge}
	}
	return descriptions
}

// Send implements Network. It returns false before Start and after Stop, if to is unknown, if the
// message exceeds MaxMessageBytes, if the queue is full, and while the last dial has failed.
func (m *Mesh) Send(to directory.NodeID, route Route, header, body []byte) bool {
	destination := (*m.peers.Load())[to]
	if destination == nil || !m.isRunning.Load() {
		return false
	}
	described := destination.description.Load()
	if described == nil {
		if !route.AllowsUnlistedNode {
			return false
		}
		described = new(description)
	}
	return m.getLink(destination, described.selectChannel(route)).enqueueMessage(route, header, body)
}

// Flush implements Network.
func (m *Mesh) Flush(caller executor.Loop) {
	if m.isRunning.Load() {
		m.owners.byLoop[caller].flushLinks()
	}
}

// SetCompression implements Network.
func (m *Mesh) SetCompression(isEnabled bool) { m.isCompressing.Store(isEnabled) }

// SetRoundTrip implements Network. The loop of pings is left out, because they measure roundTrip.
func (m *Mesh) SetRoundTrip(roundTrip time.Duration) {
	if !m.isRunning.Load() {
		return
	}
	for _, owners := range [...][]*owner{m.owners.consensus, m.owners.client, m.owners.shared} {
		for _, spaced := range owners {
			spaced.loop.SetRoundTrip(roundTrip)
		}
	}
}

// GetQueuedBytes returns the size of the messages in the send queues of all peers.
func (m *Mesh) GetQueuedBytes() (totalBytes int64) {
	for _, destination := range *m.peers.Load() {
		for counted := range destination.iterateLinks {
			totalBytes += int64(counted.getQueuedBytes())
		}
	}
	return totalBytes
}

// getLink creates the link on first use.
func (m *Mesh) getLink(remote *peer, channel Channel) *link {
	slot := &remote.links[channel]
	if slot.Load() == nil {
		slot.CompareAndSwap(nil, newLink(m, remote, channel))
	}
	return slot.Load()
}

func (p *peer) iterateLinks(yield func(*link) bool) {
	for channel := range p.links {
		if existing := p.links[channel].Load(); existing != nil && !yield(existing) {
			return
		}
	}
}

// addStream passes stream to the loop of its channel.
func (m *Mesh) addStream(offer Hello, stream socket.Stream) {
	isDialed := offer.Source == m.local.ID
	remoteID := offer.Source
	if isDialed {
		remoteID = offer.Destination
	}
	remote := m.getPeer(remoteID)
	for other := range remote.iterateLinks {
		// The peer is up, so a reply to it must not be refused because of an earlier dial on any channel.
		other.resetBackoff()
		if offer.Channel == channelLiveness {
			other.owner.loop.Post(other.probeConnection)
		}
	}
	target := m.getLink(remote, offer.Channel)
	target.owner.loop.Post(func() { target.attachStream(stream, isDialed) })
}

// getPeer adds a peer without a description if id is not listed.
func (m *Mesh) getPeer(id directory.NodeID) *peer {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	peers := *m.peers.Load()
	if peers[id] == nil {
		peers = maps.Clone(peers)
		peers[id] = &peer{id: id}
		m.peers.Store(&peers)
	}
	return peers[id]
}
