package transport

import (
	"context"
	"errors"
	"net"
	"sync"
	"time"

	"github.com/muralto/cutline/internal/frames"
)

const (
	// maxQueueBytes bounds the queue of a sender, except that an empty queue
	// accepts any one message.
	maxQueueBytes = 32 << 20
	dialTimeout   = 2 * time.Second
	minBackoff    = 5 * time.Millisecond
	maxBackoff    = 80 * time.Millisecond
	// idleDialCount is the number of consecutive dials with no Send in between
	// after which a sender stops dialing and forgets that they failed.
	idleDialCount = 25
)

// framePool lets idle connections hold no send buffer.
var framePool = sync.Pool{New: func() any { return new([]byte) }}

// sender owns the outbound connection of one lane to one peer. Its queue is the
// next frame: enqueue copies a message into it, and writes it without blocking if the
// connection is idle, or leaves that to the lane's pacer. Otherwise the sender's goroutine
// takes the whole frame and writes it. The goroutine exists only while the sender is
// connected or dialing.
type sender struct {
	network *TCP
	peer    *peer
	lane    Lane
	// backoffReset holds at most one pending signal.
	backoffReset chan struct{}
	// countedWindowStartAt belongs to the pacer.
	countedWindowStartAt time.Time

	mutex     sync.Mutex
	frame     *[]byte // nil if the queue is empty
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
	*frames.NonBlockingWriter
	// remainders receives, after a write that did not end the queue, the unwritten bytes.
	remainders chan []byte
}

func sendSignal(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

func (s *sender) enqueue(header, body []byte) bool {
	size := len(header) + len(body)
	s.mutex.Lock()
	s.dialCount = 0
	if !s.isRunning {
		s.isRunning = s.network.startGoroutine(s.maintainConnection)
	}
	if !s.isRunning || s.isRefusing || size > MaxMessageBytes || s.frame != nil && len(*s.frame)+size > maxQueueBytes {
		s.mutex.Unlock()
		return false
	}
	if s.frame == nil {
		s.frame = framePool.Get().(*[]byte)
		*s.frame = startFrame(*s.frame)
	}
	*s.frame = appendMessage(*s.frame, header, body)
	if !s.isDeferred && s.lane != LaneBulk && s.peer.isRegional.Load() {
		s.isDeferred = s.network.pacers[s.lane].deferFrame(s)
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
	return s.frame != nil && (!s.isDeferred || len(*s.frame) >= maxDeferredBytes)
}

// writeAndUnlock releases the mutex, and writes the frame if it is due and the connection
// is idle.
func (s *sender) writeAndUnlock() {
	frame, writer := s.frame, s.idleWriter
	if writer == nil || !s.isFrameDue() {
		s.mutex.Unlock()
		return
	}
	s.frame, s.idleWriter = nil, nil
	s.mutex.Unlock()
	if remainder := writer.WriteAvailable(finishFrame(*frame)); len(remainder) > 0 {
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

// takeFrame empties the queue, and returns nil if it was empty.
func (s *sender) takeFrame() *[]byte {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	frame := s.frame
	s.frame = nil
	return frame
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
		s.takeFrame()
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
	if connection, err = s.network.startTLS(ctx, connection, s.peer); err != nil {
		return nil, err
	}
	offer := hello{clusterID: s.network.clusterID, source: s.network.self, destination: s.peer.id, lane: s.lane}
	if err := offerHandshake(connection, offer); err != nil {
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
	writer := &directWriter{NonBlockingWriter: frames.NewNonBlockingWriter(connection), remainders: make(chan []byte, 1)}
	s.setWriter(writer)
	defer s.setWriter(nil)
	for ctx.Err() == nil {
		var err error
		if frame := s.takeFrame(); frame != nil {
			err = writeFrame(connection, finishFrame(*frame))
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
