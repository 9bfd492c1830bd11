package grpcapi

import (
	"errors"
	"io"
	"net"
	"sync"
	"time"

	"github.com/muralto/cutline/internal/access"
	"github.com/muralto/cutline/internal/frames"
)

const (
	// While a poller has minPacedOperations unanswered operations, it reads requests and
	// writes responses once per pollInterval. With fewer it reacts at once.
	pollInterval       = time.Millisecond
	minPacedOperations = 64
	coresPerPoller     = 2
)

// poller executes the operations that one round has read from all its connections together.
type poller struct {
	*frames.Poller
	dispatcher *dispatcher
}

// pollerSet holds the pollers of a server, which start with their first connection.
type pollerSet struct {
	mutex           sync.Mutex
	pollers         []*poller
	connectionCount int
}

// serveConnection serves the frames of connection until it ends. It returns false, and
// leaves connection untouched, if a poller cannot serve it.
func (p *pollerSet) serveConnection(server *Server, connection net.Conn, caller *access.Caller) bool {
	selected := p.selectPoller(server)
	if selected == nil {
		return false
	}
	socket, err := selected.TakeSocket(connection)
	if err != nil {
		return false
	}
	defer socket.Close()
	served := &polledConnection{server: server, dispatcher: selected.dispatcher, socket: socket, caller: caller}
	if _ = socket.Serve(served); served.session != nil { // The client has the reason, or is gone.
		served.session.close()
	}
	return true
}

// selectPoller returns nil if the server has no backend yet, or lacks file descriptors.
func (p *pollerSet) selectPoller(server *Server) *poller {
	backend := server.store.Load()
	if backend == nil || server.isPollingDisabled {
		return nil
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.pollers) < max(1, server.coreCount/coresPerPoller) {
		shared := newDispatcher(backend.keys)
		started, err := frames.StartPoller(server.closing, frames.PollerConfig{
			GetElapsed: server.getElapsed, FinishReads: shared.executeOperations, Interval: pollInterval,
			IsLoaded: func(activeCount int) bool { return activeCount > 0 && shared.usedCount.Load() >= minPacedOperations },
		})
		if err != nil {
			return nil
		}
		if backend.newFrontEnd != nil {
			shared.frontEnd = backend.newFrontEnd(started)
		}
		p.pollers = append(p.pollers, &poller{started, shared})
	}
	p.connectionCount++
	return p.pollers[(p.connectionCount-1)%len(p.pollers)]
}

// polledConnection is the frames.SocketHandler that carries a session.
type polledConnection struct {
	server     *Server
	dispatcher *dispatcher
	socket     *frames.Socket
	caller     *access.Caller
	// session is nil until the first update, and parser once input is discarded.
	session *session
	parser  *frames.Parser

	// unwritten is the rest of a frame. If it is a response, sending holds its memory.
	unwritten []byte
	sending   *response
	// closeAt is set once the session has ended.
	closeAt    time.Duration
	hasReadEOF bool
}

func (c *polledConnection) HandleInput(data []byte) bool {
	if len(data) == 0 {
		c.hasReadEOF = true
		c.session.endRequests(io.EOF)
	} else if c.parser != nil {
		if err := c.parser.Parse(data); err != nil {
			c.parser = nil
			c.session.endRequests(err)
		}
	}
	return !c.session.isFull()
}

func (c *polledConnection) Update(now time.Duration) time.Duration {
	if c.session == nil {
		c.session = c.server.openSession(c.dispatcher, func() { c.socket.Notify() })
		c.session.setCaller(c.caller)
		c.parser = frames.NewRequestParser(func(message []byte) error { return c.dispatcher.addRequest(c.session, message) })
	}
	retryAt, err := c.writeFrames(now)
	isReading, isWriting := !c.hasReadEOF && !c.session.isFull(), len(c.unwritten) > 0
	if c.closeAt != 0 {
		if retryAt = c.closeAt; now >= c.closeAt || (!isReading && !isWriting) {
			err = io.EOF
		}
	}
	if err != nil {
		c.socket.Detach(err)
		return 0
	}
	c.socket.Watch(isReading, isWriting)
	return retryAt
}

// writeFrames leaves unwritten not empty if the socket is full.
func (c *polledConnection) writeFrames(now time.Duration) (retryAt time.Duration, err error) {
	for range frames.MaxTransfersPerRound {
		if len(c.unwritten) == 0 {
			if retryAt = c.takeFrame(now); len(c.unwritten) == 0 {
				return retryAt, nil
			}
		}
		if c.unwritten, err = c.socket.WriteAvailable(c.unwritten); len(c.unwritten) > 0 {
			return 0, err
		}
	}
	return now, nil
}

// takeFrame sets unwritten to the next frame, if one is due.
func (c *polledConnection) takeFrame(now time.Duration) (retryAt time.Duration) {
	if c.sending != nil {
		c.sending.release()
	}
	if c.sending, c.unwritten = nil, nil; c.closeAt != 0 {
		return 0
	}
	var err error
	if c.sending, retryAt, err = c.session.takeResponse(now); c.sending != nil {
		c.unwritten = c.sending.frame
	} else if err != nil {
		c.parser, c.closeAt = nil, now+lingerTimeout
		if !errors.Is(err, io.EOF) {
			c.unwritten = frames.EncodeError(err)
		}
	}
	return retryAt
}
