package transport

import (
	"context"
	"errors"
	"net"
	"sync"
	"time"

	"github.com/muralto/cutline/internal/network/socket"
)

const (
	dialTimeout = 2 * time.Second
	minBackoff  = 5 * time.Millisecond
	maxBackoff  = 80 * time.Millisecond
	// idleDialCount is the number of consecutive dials with no Send in between
	// after which a sender stops dialing and forgets that they failed.
	idleDialCount = 25
)

// sender owns the outbound connection of one lane to one peer. enqueue copies a message
// into the queue, and writes the next frame without blocking if the connection is idle, or
// leaves that to the pacer. Otherwise the sender's goroutine takes the whole frame and writes
// it. The goroutine exists only while the sender is connected or dialing.
type sender struct {
	network *TCP
	peer    *peer
	lane    Lane
	// backoffReset holds at most one pending signal.
	backoffReset chan struct{}
	// countedWindowStartAt belongs to the pacer.
	countedWindowStartAt time.Time

	mutex     sync.Mutex
	queue     frameQueue
	isRunning bool
	// isDeferred is set while the pacer is due to call writeDeferredFrame.
	isDeferred bool
	// isRefusing is set from a failed dial until the next sign that the peer is up.
	isRefusing bool
	// dialCount is the number of dials since the last call of enqueue.
	dialCount int
	// currentWriter is set while the connection is up, and idleWriter while nobody writes to it.
	currentWriter, idleWriter *directWriter
}

// directWriter lets enqueue write to a connection. Waking the sender's goroutine instead
// delays each message until a processor is free.
type directWriter struct {
	*socket.NonBlockingWriter
	// remainders receives, after a write that did not end the queue, the unwritten bytes.
	remainders chan []byte
}

func sendSignal(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

// enqueueMessage adds a message of lane, which need not be the lane that names the connection.
func (s *sender) enqueueMessage(lane Lane, header, body []byte) bool {
	s.mutex.Lock()
	s.dialCount = 0
	if !s.isRunning {
		s.isRunning = s.network.startGoroutine(s.maintainConnection)
	}
	if !s.isRunning || s.isRefusing {
		s.mutex.Unlock()
		return false
	}
	size := len(header) + len(body)
	isQueued := size <= MaxMessageBytes && s.queue.addMessage(lane, header, body)
	if !isQueued {
		s.mutex.Unlock()
		s.network.logger.logWarning("dropped a message that does not fit the send queue",
			"peer", s.peer.id, "lane", lane, "bytes", size)
		return false
	}
	switch isRegional := s.peer.isRegional.Load(); {
	case s.isDeferred:
	case isRegional && s.lane == LaneControl:
		s.isDeferred = s.network.regionalPacer.deferFrame(s)
	case !isRegional && s.lane == LaneClient:
		s.isDeferred = s.network.remotePacer.deferFrame(s)
	}
	s.writeAndUnlock()
	return true
}

func (s *sender) writeDeferredFrame() {
	s.mutex.Lock()
	s.isDeferred = false
	s.writeAndUnlock()
}

// isFrameDue requires the mutex.
func (s *sender) isFrameDue() bool {
	return !s.queue.isEmpty() && (!s.isDeferred || s.queue.isNextFrameFull())
}

// writeAndUnlock releases the mutex, and writes the frame if it is due and the connection
// is idle.
func (s *sender) writeAndUnlock() {
	writer := s.idleWriter
	if writer == nil || !s.isFrameDue() {
		s.mutex.Unlock()
		return
	}
	frame := s.queue.takeFrame()
	s.idleWriter = nil
	s.mutex.Unlock()
	if remainder := writer.WriteAvailable(s.encodeFrame(frame)); len(remainder) > 0 {
		writer.remainders <- remainder
		return
	}
	framePool.Put(frame)
	if !s.releaseWriter(writer) {
		writer.remainders <- nil
	}
}

// releaseWriter makes writer available to enqueue, unless a frame is due.
func (s *sender) releaseWriter(writer *directWriter) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isFrameDue() && writer == s.currentWriter {
		s.idleWriter = writer
	}
	return s.idleWriter == writer
}

func (s *sender) setWriter(writer *directWriter) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.currentWriter, s.idleWriter = writer, nil
}

// takeFrame returns nil if the queue is empty.
func (s *sender) takeFrame() *[]byte {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.queue.takeFrame()
}

func (s *sender) getQueuedBytes() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.queue.sizeBytes
}

func (s *sender) dropQueue() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.queue = frameQueue{}
}

func (s *sender) setRefusing(isRefusing bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isRefusing = isRefusing
}

// resetBackoff accepts messages again, and ends the wait before the next dial.
func (s *sender) resetBackoff() {
	s.setRefusing(false)
	sendSignal(s.backoffReset)
}

// beginDial reports whether to dial; otherwise the goroutine must return.
func (s *sender) beginDial() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.dialCount++
	if s.dialCount > idleDialCount {
		s.isRunning, s.isRefusing = false, false
	}
	return s.isRunning
}

func (s *sender) maintainConnection() {
	ctx := s.peer.ctx
	var backoff time.Duration
	for s.beginDial() {
		reloaded := s.network.getReloadSignal()
		connection, err := s.dialPeer(ctx)
		s.setRefusing(err != nil)
		warning := "cannot connect to peer"
		if err == nil {
			connectedAt := time.Now()
			warning, err = "lost connection to peer", s.useConnection(ctx, connection, reloaded)
			if time.Since(connectedAt) > maxBackoff {
				backoff = 0
			}
		}
		// The next connection may reach another process, so the queue is dropped.
		s.dropQueue()
		if ctx.Err() != nil {
			s.setRefusing(true)
			return
		}
		if s.lane == LaneControl {
			s.network.handler.HandleDisconnect(s.peer.id)
		}
		s.network.logger.logWarning(warning, "peer", s.peer.id, "address", s.peer.address, "lane", s.lane, "error", err)
		select {
		case <-time.After(backoff):
			backoff = min(max(2*backoff, minBackoff), maxBackoff)
		case <-s.backoffReset:
		case <-ctx.Done():
		}
	}
}

func (s *sender) dialPeer(ctx context.Context) (net.Conn, error) {
	dialer := net.Dialer{Timeout: dialTimeout}
	connection, err := dialer.DialContext(ctx, "tcp", s.peer.address)
	if err != nil {
		return nil, err
	}
	defer closeOnCancel(ctx, connection)()
	s.network.configureSocket(connection)
	if s.lane == LaneControl {
		limitUnsentBytes(connection)
	}
	if connection, err = s.network.startTLS(ctx, connection, s.peer); err != nil {
		return nil, err
	}
	offer := hello{clusterID: s.network.clusterID, source: s.network.self, destination: s.peer.id, lane: s.lane}
	if err := offerHandshake(connection, offer); err != nil {
		if errors.Is(err, errDecommissioned) {
			sendSignal(s.network.decommissioned)
		}
		return nil, errors.Join(err, connection.Close())
	}
	return connection, nil
}

// writeFrames writes queued frames until connection fails or ctx ends, and returns the
// cause. The caller closes connection.
func (s *sender) writeFrames(ctx context.Context, connection net.Conn) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	// The peer sends nothing after the handshake, so this read returns as soon as
	// the connection is closed, even while there is nothing to write.
	go func() {
		_, err := connection.Read(make([]byte, 1))
		if err == nil {
			err = errors.New("peer sent data after the handshake")
		}
		cancel(err)
		_ = connection.Close() // This ends a blocked write.
	}()
	writer := &directWriter{NonBlockingWriter: socket.NewNonBlockingWriter(connection), remainders: make(chan []byte, 1)}
	s.setWriter(writer)
	defer s.setWriter(nil)
	for ctx.Err() == nil {
		var err error
		if frame := s.takeFrame(); frame != nil {
			err = writeFrame(connection, s.encodeFrame(frame))
			framePool.Put(frame)
		} else if s.releaseWriter(writer) {
			select {
			case remainder := <-writer.remainders:
				if len(remainder) > 0 {
					err = writeFrame(connection, remainder)
				}
			case <-ctx.Done():
			}
		}
		if err != nil {
			cancel(err)
		}
	}
	return context.Cause(ctx)
}

// closeOnCancel closes connection when ctx ends, unless stop is called before.
func closeOnCancel(ctx context.Context, connection net.Conn) (stop func() bool) {
	return context.AfterFunc(ctx, func() { _ = connection.Close() })
}
