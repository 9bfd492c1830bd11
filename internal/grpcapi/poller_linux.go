package grpcapi

import (
	"context"
	"errors"
	"net"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/muralto/cutline/internal/frames"
)

const (
	// While a poller has minPacedOperations unanswered operations, it starts a round every
	// pollInterval, and nothing wakes it in between. With fewer it reacts at once.
	pollInterval       = 500 * time.Microsecond
	minPacedOperations = 64
	coresPerPoller     = 4
)

// pollerSet holds the pollers of a server, which start with their first connection.
type pollerSet struct {
	mutex           sync.Mutex
	pollers         []*poller
	connectionCount int
}

// serveConnection serves the frames of connection until it ends. It returns false, and
// leaves connection untouched, if a poller cannot serve it.
func (p *pollerSet) serveConnection(server *Server, connection net.Conn) bool {
	selected := p.selectPoller(server)
	raw, err := frames.GetRawConnection(connection)
	if selected == nil || err != nil {
		return false
	}
	// The duplicate outlives connection, and is unknown to the poller of the Go runtime.
	var socket int
	var duplicateErr error
	err = raw.Control(func(descriptor uintptr) { socket, duplicateErr = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0) })
	if errors.Join(err, duplicateErr) != nil {
		return false
	}
	_ = connection.Close() // The socket stays open.
	added := &polledConnection{poller: selected, socket: socket, closed: make(chan struct{})}
	if selected.notifyConnection(added) {
		<-added.closed
	} else {
		_ = unix.Close(socket) // Nothing was sent on it.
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
	if len(p.pollers) < max(1, runtime.GOMAXPROCS(0)/coresPerPoller) {
		sockets, err := newSocketSet()
		if err != nil {
			return nil
		}
		created := &poller{
			server: server, sockets: sockets, dispatcher: newDispatcher(backend.keys), connections: map[int32]*polledConnection{},
		}
		p.pollers = append(p.pollers, created)
		go created.run()
	}
	p.connectionCount++
	return p.pollers[(p.connectionCount-1)%len(p.pollers)]
}

// poller serves many frame connections on one goroutine, in rounds. A round reads all
// ready sockets, executes their operations together, and writes the responses that are due.
type poller struct {
	server      *Server
	sockets     *socketSet
	dispatcher  *dispatcher
	connections map[int32]*polledConnection
	// listed holds the connections that the next round must update.
	listed     []*polledConnection
	readBuffer [readBytes]byte

	mutex    sync.Mutex
	notified []*polledConnection
	// isInterruptible is set during a wait that a notification must end.
	isInterruptible, isStopped bool
}

// notifyConnection makes the next round update connection, and opens it if it is new.
// It returns false if the poller has stopped. It may be called from any goroutine.
func (p *poller) notifyConnection(connection *polledConnection) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.isStopped {
		p.notified = append(p.notified, connection)
		p.interruptWait()
	}
	return !p.isStopped
}

// interruptWait requires the mutex.
func (p *poller) interruptWait() {
	if p.isInterruptible {
		p.isInterruptible = false
		p.sockets.interruptWait()
	}
}

func (p *poller) run() {
	context.AfterFunc(p.server.closing, func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.isStopped = true
		p.interruptWait()
	})
	var events []unix.EpollEvent
	for isRunning := true; isRunning; {
		startAt := p.server.getElapsed()
		for _, event := range events {
			connection := p.connections[event.Fd]
			connection.handleEvents(event.Events)
			p.listConnection(connection)
		}
		p.dispatcher.executeOperations()
		isLoaded := p.dispatcher.usedCount.Load() >= minPacedOperations
		isRunning = p.listNotifiedConnections()
		isPaced := isLoaded && len(p.listed) > 0
		if retryAt := p.updateConnections(); isPaced {
			events = p.waitForInterval(startAt + pollInterval)
		} else {
			events = p.waitForWork(retryAt)
		}
	}
	for _, connection := range p.connections {
		connection.close()
	}
	p.sockets.close()
}

func (p *poller) listConnection(connection *polledConnection) {
	if !connection.isListed {
		connection.isListed = true
		p.listed = append(p.listed, connection)
	}
}

// listNotifiedConnections returns false if the poller must stop.
func (p *poller) listNotifiedConnections() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, connection := range p.notified {
		p.listConnection(connection)
	}
	clear(p.notified)
	p.notified = p.notified[:0]
	return !p.isStopped
}

// updateConnections returns when it must be called again, or 0.
func (p *poller) updateConnections() (earliestRetryAt time.Duration) {
	now, remaining := p.server.getElapsed(), p.listed[:0]
	for _, connection := range p.listed {
		retryAt := connection.update(now)
		if connection.isListed = retryAt != 0; connection.isListed {
			remaining = append(remaining, connection)
			if earliestRetryAt == 0 || retryAt < earliestRetryAt {
				earliestRetryAt = retryAt
			}
		}
	}
	clear(p.listed[len(remaining):])
	p.listed = remaining
	return earliestRetryAt
}

func (p *poller) waitForInterval(endAt time.Duration) []unix.EpollEvent {
	if timeout := endAt - p.server.getElapsed(); timeout > 0 {
		return p.sockets.waitForEvents(timeout, false)
	}
	return p.yieldProcessor()
}

// yieldProcessor lets the goroutines run that this one has made runnable.
func (p *poller) yieldProcessor() []unix.EpollEvent {
	runtime.Gosched()
	return p.sockets.listEvents()
}

// waitForWork waits for a socket or a notification, or until retryAt unless that is 0.
func (p *poller) waitForWork(retryAt time.Duration) []unix.EpollEvent {
	var timeout time.Duration
	if retryAt != 0 {
		timeout = max(retryAt-p.server.getElapsed(), 1)
	}
	p.mutex.Lock()
	hasWork := len(p.notified) > 0 || p.isStopped
	p.isInterruptible = !hasWork
	p.mutex.Unlock()
	if hasWork {
		return p.sockets.listEvents()
	}
	events := p.sockets.waitForEvents(timeout, true)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.isInterruptible {
		p.sockets.resumeWaits()
	}
	p.isInterruptible = false
	return events
}
