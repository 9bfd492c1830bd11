package transport

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/muralto/cutline/internal/network/socket"
	"github.com/muralto/cutline/internal/platform/executor"
)

// A replaced connection stays open for handoverTimeout, so that its last frames are read, and the
// peer sees its successor before its end and reports no disconnect.
const handoverTimeout = stallTimeout

// link is one channel to one peer: a queue, and the connection on which it is written.
//
// A link has further connections after both nodes have dialed at once, and while one is being renewed.
// It reads all of them, and writes messages on the newest, since an older one may lead to a process
// that has ended.
type link struct {
	mesh    *Mesh
	peer    *peer
	channel Channel
	owner   *owner
	// flushSignal schedules a flush for a sender that does not run on the owner's loop.
	flushSignal *executor.Signal

	mutex sync.Mutex
	queue frameQueue
	// queuedBytes is a copy of queue.sizeBytes that can be read without the mutex.
	queuedBytes atomic.Int64
	// isRefusing is set from a failed dial until the next sign that the peer is up.
	isRefusing bool
	// remainingDialCount is refilled by each message, and each dial takes one.
	remainingDialCount int

	// The remaining fields belong to the owner's loop.
	dialState
	isFlushScheduled bool
	// current is one of connections, or nil if there is none.
	current     *connection
	connections []*connection
}

func newLink(mesh *Mesh, remote *peer, channel Channel) *link {
	l := &link{mesh: mesh, peer: remote, channel: channel, owner: mesh.owners.selectOwner(remote.id, channel)}
	l.flushSignal = executor.NewSignal(l.owner.loop, l.scheduleFlush)
	l.backoffTimer = l.owner.loop.NewTimer(l.scheduleFlush)
	return l
}

func (l *link) scheduleFlush() { l.owner.scheduleFlush(l) }

// enqueueMessage is safe for concurrent use.
func (l *link) enqueueMessage(route Route, header, body []byte) bool {
	sizeBytes := len(header) + len(body)
	l.mutex.Lock()
	l.remainingDialCount = idleDialCount
	isRefusing := l.isRefusing
	// The sum visits every link, so only a backlog computes it, once for each frame.
	isNodeFull := l.queue.lanes[route.Lane].exceedsMinimum(sizeBytes) && l.mesh.GetQueuedBytes()+int64(sizeBytes) > maxNodeQueueBytes
	isQueued := !isRefusing && !isNodeFull && sizeBytes <= MaxMessageBytes && l.queue.addMessage(route.Lane, header, body)
	l.queuedBytes.Store(int64(l.queue.sizeBytes))
	l.mutex.Unlock()
	switch {
	case isRefusing:
	case !isQueued:
		l.logWarning("dropped a message that does not fit the send queue", "lane", route.Lane, "bytes", sizeBytes)
	case route.Caller == l.owner.loop:
		l.scheduleFlush()
	default:
		l.signalOwner(route.Caller)
	}
	return isQueued
}

// signalOwner makes the owner flush l. If caller is a loop, that happens at the end of its turn: the owner
// would otherwise write the first message, sleep, and need another wake-up for the next one.
func (l *link) signalOwner(caller executor.Loop) {
	if sender := l.mesh.owners.byLoop[caller]; sender != nil {
		sender.scheduleSignal(l)
	} else {
		l.flushSignal.Raise()
	}
}

// takeFrame returns nil unless at least minBytes are queued.
func (l *link) takeFrame(minBytes int) *[]byte {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.queue.sizeBytes < minBytes {
		return nil
	}
	frame := l.queue.takeFrame()
	l.queuedBytes.Store(int64(l.queue.sizeBytes))
	return frame
}

// getQueuedBytes is safe for concurrent use.
func (l *link) getQueuedBytes() int { return int(l.queuedBytes.Load()) }

// writeFrames writes what the socket and the window allow. The rest stays in the queue, where later
// messages of a higher priority can pass it.
func (l *link) writeFrames() {
	if l.current == nil {
		l.startDial()
	}
	for l.current != nil && l.current.isWritable() {
		frame := l.takeFrame(l.current.getMinFrameBytes())
		if frame == nil {
			break
		}
		l.current.writeFrame(frame)
	}
	// A failed write removes connections, so the length is read on each step.
	for index := 0; index < len(l.connections); index++ {
		if open := l.connections[index]; open.window.isReceiptDue && open.isWritable() {
			open.writeFrame(newFrame())
		}
	}
}

// attachStream starts to read stream. The dialer uses it at once, and announces it with an empty frame.
// The acceptor waits for that frame: a process that resumes from a pause accepts dials that have long
// timed out, and those must not displace a live connection.
func (l *link) attachStream(stream socket.Stream, isDialed bool) {
	attached := newConnection(l, stream, isDialed)
	if isDialed {
		l.isDialing = false
		l.registerConnection(attached)
	}
	if err := stream.Attach(l.owner.loop, attached); err != nil {
		attached.HandleEnd(err)
	} else if isDialed {
		attached.writeFrame(newFrame())
	}
}

// registerConnection makes added the current connection. It replaces the one that the same node dialed before.
func (l *link) registerConnection(added *connection) {
	for _, previous := range l.connections {
		if previous.isDialed == added.isDialed && !previous.isReplaced {
			previous.isReplaced = true
			l.owner.loop.PostAfter(handoverTimeout, previous.closeStream)
		}
	}
	added.isRegistered = true
	l.connections = append(l.connections, added)
	l.current = added
	l.setRefusing(false)
	l.scheduleFlush()
}

// followPeer moves the node with the higher ID to the connection on which its peer sends. After two
// simultaneous dials, each might otherwise keep its own, and no receipt could travel with messages.
func (l *link) followPeer(used *connection) {
	if !used.isReplaced && l.mesh.local.ID > l.peer.id {
		l.current = used
	}
}

// closeConnections also drops the queue, because the next connection may reach another process.
func (l *link) closeConnections() {
	for _, open := range slices.Clone(l.connections) {
		open.closeStream()
	}
	l.current = nil
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.queue = frameQueue{}
	l.queuedBytes.Store(0)
}

func (l *link) isRegional() bool {
	described := l.peer.description.Load()
	return described != nil && described.isRegional
}

func (l *link) logWarning(message string, attributes ...any) {
	if described := l.peer.description.Load(); described != nil {
		attributes = append(attributes, "address", described.PeerAddress)
	}
	l.mesh.logger.logWarning(message, append(attributes, "peer", l.peer.id, "channel", l.channel)...)
}
