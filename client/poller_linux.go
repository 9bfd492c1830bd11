package client

import (
	"context"
	"io"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/muralto/cutline/internal/network/frames"
	"github.com/muralto/cutline/internal/network/socket"
)

// A process with many Clients, such as a load generator, would spend most of its time on
// waking the goroutine of a connection for each response and each paced batch. Its
// connections beyond maxUnpolledConnections therefore share pollers. Those run the callbacks, so
// there is one for each processor.
const (
	maxUnpolledConnections = 8
	// A poller with minPacedConnections active connections runs once per pollInterval.
	minPacedConnections = 3
	pollInterval        = 250 * time.Microsecond
)

// pollerPool holds the pollers of the process. They stop with its last connection.
type pollerPool struct {
	startTime time.Time

	mutex                  sync.Mutex
	openCount, polledCount int
	pollers                []*socket.Poller
	stopPollers            []context.CancelFunc
}

var sharedPollers = pollerPool{startTime: time.Now()}

func (p *pollerPool) getElapsed() time.Duration { return time.Since(p.startTime) }

// addConnection counts a connection until ctx ends, and returns its poller or nil.
func (p *pollerPool) addConnection(ctx context.Context) *socket.Poller {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	context.AfterFunc(ctx, p.removeConnection)
	if p.openCount++; p.openCount <= maxUnpolledConnections {
		return nil
	}
	if len(p.pollers) < runtime.GOMAXPROCS(0) {
		running, stop := context.WithCancel(context.Background())
		started, err := socket.StartPoller(running, socket.PollerConfig{
			GetElapsed: p.getElapsed, Interval: pollInterval,
			IsLoaded: func(activeCount int) bool { return activeCount >= minPacedConnections },
		})
		if err != nil {
			stop()
			return nil
		}
		p.pollers, p.stopPollers = append(p.pollers, started), append(p.stopPollers, stop)
	}
	// The primary and the standby of a Client tend to be added in turn, and only the primary
	// is busy. So consecutive pairs share a poller.
	p.polledCount++
	return p.pollers[p.polledCount/targetConnectionCount%len(p.pollers)]
}

func (p *pollerPool) removeConnection() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.openCount--; p.openCount == 0 {
		for _, stop := range p.stopPollers {
			stop()
		}
		p.pollers, p.stopPollers = nil, nil
	}
}

// polledTransport sends frames on a socket that a shared poller reads.
type polledTransport struct {
	ctx         context.Context
	socket      *socket.Socket
	parser      *frames.Parser
	handleTimer func()
	// timerAt is a time of sharedPollers, or 0.
	timerAt atomic.Int64

	// mutex is held for writing only to close socket.
	mutex    sync.RWMutex
	isClosed bool
}

// openPolledTransport takes over connection until ctx ends, or returns nil.
func openPolledTransport(ctx context.Context, connection net.Conn, handleTimer func()) transport {
	poller := sharedPollers.addConnection(ctx)
	if poller == nil {
		return nil
	}
	socket, err := poller.TakeSocket(connection)
	if err != nil {
		return nil
	}
	return &polledTransport{ctx: ctx, socket: socket, handleTimer: handleTimer}
}

func (t *polledTransport) readResponses(handleMessage func([]byte) error) error {
	context.AfterFunc(t.ctx, t.shutDownSocket)
	t.parser = frames.NewResponseParser(handleMessage)
	err := t.socket.Serve(t)
	t.shutDownSocket()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isClosed = true
	t.socket.Close()
	return err
}

// shutDownSocket ends readResponses and a blocked send.
func (t *polledTransport) shutDownSocket() {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	if !t.isClosed {
		t.socket.Shutdown()
	}
}

// HandleInput implements frames.SocketHandler.
func (t *polledTransport) HandleInput(data []byte) bool {
	err := io.EOF
	if len(data) > 0 {
		err = t.parser.Parse(data)
	}
	if err != nil {
		t.socket.Detach(err)
	}
	return err == nil
}

// Update implements frames.SocketHandler.
func (t *polledTransport) Update(now time.Duration) time.Duration {
	if timerAt := t.timerAt.Load(); timerAt != 0 && timerAt <= int64(now) && t.timerAt.CompareAndSwap(timerAt, 0) {
		t.handleTimer()
	}
	return time.Duration(t.timerAt.Load())
}

func (t *polledTransport) setTimer(delay time.Duration) {
	t.timerAt.Store(int64(sharedPollers.getElapsed() + delay))
	t.socket.Notify()
}

func (t *polledTransport) stopTimer() { t.timerAt.Store(0) }

func (t *polledTransport) trySend(frame []byte) []byte { return t.writeFrame(frame, false) }

func (t *polledTransport) sendFrame(frame []byte) { t.writeFrame(frame, true) }

// writeFrame returns the rest of frame. A failure ends the connection, and leaves no rest.
func (t *polledTransport) writeFrame(frame []byte, mayBlock bool) []byte {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	for !t.isClosed {
		var err error
		if frame, err = t.socket.WriteAvailable(frame); err != nil {
			t.socket.Shutdown()
			break
		}
		if len(frame) == 0 || !mayBlock {
			return frame
		}
		t.socket.WaitUntilWritable()
	}
	return nil
}
