package stream

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/muralto/cutline/internal/frontend/access"
	"github.com/muralto/cutline/internal/network/frames"
	"github.com/muralto/cutline/internal/network/socket"
)

const (
	// While a poller has minPacedOperations unanswered operations, it reads requests and
	// writes responses once per pollInterval, or less often where round trips are long. With fewer it reacts at once.
	pollInterval       = time.Millisecond
	minPacedOperations = 64
	coresPerPoller     = 2
)

// poller executes the operations that one round has read from all its connections together.
type poller struct {
	*socket.Poller
	dispatcher *dispatcher
	// activeCount is the number of its connections that have sent an operation. It requires pollerSet.mutex.
	activeCount int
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
	served := &polledConnection{server: server, pollers: p, poller: selected, socket: socket, caller: caller}
	// The client has the reason of any other end, or is gone.
	if errors.Is(socket.Serve(served), errMoved) {
		served.poller, served.socket = served.move.target, socket.MoveTo(served.move.target.Poller)
		_ = served.socket.Serve(served)
	}
	if served.session != nil {
		served.session.closeSession()
	}
	if served.countedBy != nil {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		served.countedBy.activeCount--
	}
	return true
}

// addActiveConnection returns the poller with the fewest active connections, preferably current.
// The order in which connections open says nothing about their load: each client has an idle
// standby, and the busiest poller limits the node (journal/read-path.md).
func (p *pollerSet) addActiveConnection(current *poller) *poller {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, candidate := range p.pollers {
		if candidate.activeCount < current.activeCount {
			current = candidate
		}
	}
	current.activeCount++
	return current
}

// selectPoller returns nil if the server has no backend yet, or lacks file descriptors.
func (p *pollerSet) selectPoller(server *Server) *poller {
	backend := server.store.Load()
	if backend == nil || server.IsPollingDisabled {
		return nil
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.pollers) < max(1, server.coreCount/coresPerPoller) {
		shared := newDispatcher(backend.Keys)
		started, err := socket.StartPoller(server.closing, socket.PollerConfig{
			GetElapsed: server.getElapsed, FinishReads: shared.executeOperations, Interval: pollInterval, KeepsThread: true,
			GetCongestedInterval: backend.GetPollInterval,
			IsLoaded: func(activeCount int) bool {
				return activeCount > 0 && shared.usedCount.Load() >= minPacedOperations
			},
		})
		if err != nil {
			return nil
		}
		if backend.NewFrontEnd != nil {
			shared.frontEnd = backend.NewFrontEnd(started)
		}
		p.pollers = append(p.pollers, &poller{Poller: started, dispatcher: shared})
	}
	p.connectionCount++
	return p.pollers[(p.connectionCount-1)%len(p.pollers)]
}

// polledConnection is the frames.SocketHandler that carries a session.
type polledConnection struct {
	server  *Server
	pollers *pollerSet
	poller  *poller
	socket  *socket.Socket
	// notified is socket, from its first update on.
	notified atomic.Pointer[socket.Socket]
	caller   *access.Caller
	// countedBy is set by the first operation, and move from then until that poller serves the socket.
	countedBy *poller
	move      *connectionMove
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

var errMoved = errors.New("the connection moves to another poller")

// connectionMove holds the input of at most one read, which waits for the next poller.
type connectionMove struct {
	target   *poller
	messages [][]byte
	endError error
}

func (c *polledConnection) handleMessage(message []byte) error {
	if c.countedBy == nil && len(message) > 0 {
		if c.countedBy = c.pollers.addActiveConnection(c.poller); c.countedBy != c.poller {
			c.move = &connectionMove{target: c.countedBy}
		}
	}
	if c.move != nil {
		c.move.messages = append(c.move.messages, bytes.Clone(message))
		return nil
	}
	return c.poller.dispatcher.addRequest(c.session, message)
}

// endRequests discards all further input.
func (c *polledConnection) endRequests(err error) {
	if c.parser = nil; c.move != nil {
		c.move.endError = cmp.Or(c.move.endError, err)
	} else {
		c.session.endRequests(err)
	}
}

// finishMove runs on the target of the move.
func (c *polledConnection) finishMove() {
	move := c.move
	c.move = nil
	c.notified.Store(c.socket)
	c.session.setDispatcher(c.poller.dispatcher)
	for _, message := range move.messages {
		if err := c.handleMessage(message); err != nil {
			move.endError = err
			break
		}
	}
	if move.endError != nil {
		c.endRequests(move.endError)
	}
	c.poller.dispatcher.executeOperations()
}

func (c *polledConnection) HandleInput(data []byte) bool {
	if len(data) == 0 {
		c.hasReadEOF = true
		c.endRequests(io.EOF)
	} else if c.parser != nil {
		if err := c.parser.Parse(data); err != nil {
			c.endRequests(err)
		}
	}
	return c.move == nil && !c.session.isFull()
}

func (c *polledConnection) Update(now time.Duration) time.Duration {
	if c.session == nil {
		c.notified.Store(c.socket)
		c.session = c.server.openSession(c.poller.dispatcher, func() { c.notified.Load().Notify() })
		c.session.setCaller(c.caller)
		c.parser = frames.NewRequestParser(c.handleMessage)
	}
	if c.move != nil && c.move.target != c.poller {
		c.socket.Detach(errMoved)
		return 0
	} else if c.move != nil {
		c.finishMove()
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
	for range socket.MaxTransfersPerRound {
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
		c.sending.releaseResponse()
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

// ListActiveCounts returns the number of connections of each poller that have sent an operation.
func (s *Server) ListActiveCounts() (counts []int) {
	s.pollers.mutex.Lock()
	defer s.pollers.mutex.Unlock()
	for _, counted := range s.pollers.pollers {
		counts = append(counts, counted.activeCount)
	}
	return counts
}
