package transport

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/platform/certificates"
)

// TCP is the Network of a real node. It has up to three connections for each peer
// and direction, which the sending side dials on first use. Within a region of more than three
// nodes, LaneClient uses the connection of LaneControl with a low priority, which halves the
// number of frames.
//
// A message is written at most once: when a connection or a dial fails, its queue
// is dropped. The messages of one frame share an allocation, so a Handler that
// retains one of them retains the frame.
type TCP struct {
	listener net.Listener
	logger   *limitedLogger
	// certificates is nil without TLS.
	certificates   *certificates.Store
	decommissioned chan struct{}
	ctx            context.Context
	cancel         context.CancelFunc
	// peers points to an immutable map.
	peers                      atomic.Pointer[map[directory.NodeID]*peer]
	regionalPacer, remotePacer pacer
	deferral                   deferral
	isCompressing              atomic.Bool

	// Start sets these before isStarted.
	clusterID string
	self      directory.NodeID
	handler   Handler
	isStarted atomic.Bool

	// mutex also serializes SetNodes, and orders startGoroutine with Close.
	mutex      sync.Mutex
	inbound    map[inboundKey]net.Conn
	goroutines sync.WaitGroup
}

// peer holds the senders to one node at one address. Its context ends when
// SetNodes removes the node or changes the address.
type peer struct {
	id      directory.NodeID
	name    string
	address string
	region  string
	ctx     context.Context
	cancel  context.CancelFunc
	senders [connectionCount]sender
	// isRegional is set if the node is in this node's region.
	isRegional atomic.Bool
	// isDecommissioned is maintained only under TLS.
	isDecommissioned atomic.Bool
	// hasSharedConnection is set if LaneClient uses the sender of LaneControl. It is decided
	// once, because a change would reorder messages. isMarked is guarded by TCP.mutex.
	hasSharedConnection atomic.Bool
	isMarked            bool
}

// NewTCP returns a Network that owns listener. Connections that arrive before
// Start wait in its backlog.
func NewTCP(listener net.Listener, logger *slog.Logger) *TCP {
	network := &TCP{
		listener: listener,
		logger:   &limitedLogger{logger: logger, limits: make(map[string]warningLimit)},
		inbound:  make(map[inboundKey]net.Conn),
	}
	network.regionalPacer.intervalPerPeer, network.remotePacer.intervalPerPeer = intervalPerPeer, intervalPerRemotePeer
	network.decommissioned = make(chan struct{}, 1)
	network.ctx, network.cancel = context.WithCancel(context.Background())
	network.peers.Store(new(map[directory.NodeID]*peer))
	return network
}

// Start implements Network. It is called at most once.
func (t *TCP) Start(clusterID string, self directory.NodeID, handler Handler) {
	t.mutex.Lock()
	t.clusterID, t.self, t.handler = clusterID, self, handler
	t.markRegionalPeers(*t.peers.Load())
	t.mutex.Unlock()
	t.isStarted.Store(true)
	t.startGoroutine(t.acceptConnections)
}

// SetNodes implements Network. It keeps the connections to unchanged addresses.
func (t *TCP) SetNodes(nodes []directory.Node) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	previous := *t.peers.Load()
	peers := make(map[directory.NodeID]*peer, len(nodes))
	for _, node := range nodes {
		if known := previous[node.ID]; known != nil && known.address == node.PeerAddress && known.region == node.Region {
			peers[node.ID] = known
		} else {
			peers[node.ID] = t.newPeer(node)
		}
	}
	t.markRegionalPeers(peers)
	t.peers.Store(&peers)
	t.applyRevocations(nodes)
	for id, known := range previous {
		if peers[id] != known {
			known.cancel()
		}
	}
}

// GetQueuedBytes returns the size of the messages in the send queues of all peers.
func (t *TCP) GetQueuedBytes() (totalBytes int64) {
	for _, destination := range *t.peers.Load() {
		for index := range destination.senders {
			totalBytes += int64(destination.senders[index].getQueuedBytes())
		}
	}
	return totalBytes
}

// markRegionalPeers requires the mutex.
func (t *TCP) markRegionalPeers(peers map[directory.NodeID]*peer) {
	self, regionalPeerCount := peers[t.self], 0
	for _, marked := range peers {
		if marked.isRegional.Store(self != nil && marked.region == self.region); marked != self && marked.isRegional.Load() {
			regionalPeerCount++
		}
	}
	for _, marked := range peers {
		if self != nil && !marked.isMarked {
			marked.isMarked = true
			marked.hasSharedConnection.Store(marked.isRegional.Load() && SharesConnections(regionalPeerCount))
		}
	}
}

func (t *TCP) newPeer(node directory.Node) *peer {
	created := &peer{id: node.ID, name: node.Name, address: node.PeerAddress, region: node.Region}
	created.ctx, created.cancel = context.WithCancel(t.ctx)
	for lane := range connectionCount {
		created.senders[lane] = sender{
			network: t, peer: created, lane: lane, backoffReset: make(chan struct{}, 1),
		}
	}
	return created
}

func (t *TCP) findPeer(id directory.NodeID) *peer { return (*t.peers.Load())[id] }

// Send implements Network. It returns false before Start and after Close, if to is
// unknown, if the message exceeds MaxMessageBytes, if the queue is full, and while
// the last dial has failed.
func (t *TCP) Send(to directory.NodeID, lane Lane, header, body []byte) bool {
	destination := t.findPeer(to)
	if destination == nil || !t.isStarted.Load() {
		return false
	}
	return destination.selectSender(lane).enqueueMessage(lane, header, body)
}

// selectSender returns the sender whose connection carries lane.
func (p *peer) selectSender(lane Lane) *sender {
	return &p.senders[SelectConnection(lane, p.hasSharedConnection.Load())]
}

// Close closes the listener and all connections, and drops queued messages. The
// Handler is not called after it returns.
func (t *TCP) Close() error {
	t.mutex.Lock()
	t.cancel()
	t.mutex.Unlock()
	err := t.listener.Close()
	t.goroutines.Wait()
	return err
}

// startGoroutine runs task in a goroutine that Close waits for. It returns false
// after Close.
func (t *TCP) startGoroutine(task func()) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.ctx.Err() != nil {
		return false
	}
	t.goroutines.Go(task)
	return true
}

// configureSocket tolerates a failure, which only slows the detection of a stall.
func (t *TCP) configureSocket(connection net.Conn) {
	if err := setStallOptions(connection); err != nil {
		t.logger.logWarning("cannot set socket options", "error", err)
	}
}
