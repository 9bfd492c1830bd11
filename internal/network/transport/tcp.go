package transport

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/network/connlimit"
	"github.com/muralto/cutline/internal/network/socket"
	"github.com/muralto/cutline/internal/platform/certificates"
	"github.com/muralto/cutline/internal/platform/executor"
)

const acceptRetryDelay = 50 * time.Millisecond

// TCP is the Connector of a real node. Each handshake runs on a goroutine, which then passes the
// socket to its loop.
type TCP struct {
	listener net.Listener
	logger   *limitedLogger
	// certificates is nil without TLS.
	certificates   *certificates.Store
	decommissioned chan struct{}
	ctx            context.Context
	cancel         context.CancelFunc
	// nodes points to an immutable map.
	nodes atomic.Pointer[map[directory.NodeID]*directory.Node]

	// Start sets these.
	local     Local
	addStream func(Hello, socket.Stream)

	// mutex orders startGoroutine with Close.
	mutex      sync.Mutex
	goroutines sync.WaitGroup
}

// NewTCP returns a Connector that owns listener. Connections that arrive before Start wait in its
// backlog. All connections use mutual TLS, unless store is nil.
func NewTCP(listener net.Listener, store *certificates.Store, logger *slog.Logger) *TCP {
	t := &TCP{
		listener:       listener,
		logger:         newLimitedLogger(logger),
		certificates:   store,
		decommissioned: make(chan struct{}, 1),
	}
	t.ctx, t.cancel = context.WithCancel(context.Background())
	t.nodes.Store(new(map[directory.NodeID]*directory.Node))
	return t
}

// Start implements Connector.
func (t *TCP) Start(local Local, addStream func(Hello, socket.Stream)) {
	t.local = local
	t.addStream = addStream
	t.startGoroutine(t.acceptConnections)
}

// SetNodes implements Connector. Only TLS needs the nodes.
func (t *TCP) SetNodes(nodes []directory.Node) {
	if t.certificates == nil {
		return
	}
	nodesByID := make(map[directory.NodeID]*directory.Node, len(nodes))
	for _, node := range nodes {
		nodesByID[node.ID] = &node
	}
	t.nodes.Store(&nodesByID)
	t.certificates.SetRevocations(directory.CollectRevocations(nodes))
}

func (t *TCP) findNode(id directory.NodeID) *directory.Node { return (*t.nodes.Load())[id] }

// Close closes the listener, and ends all handshakes.
func (t *TCP) Close() error {
	t.mutex.Lock()
	t.cancel()
	t.mutex.Unlock()
	err := t.listener.Close()
	t.goroutines.Wait()
	return err
}

// startGoroutine runs task in a goroutine that Close waits for. It does nothing after Close.
func (t *TCP) startGoroutine(task func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.ctx.Err() == nil {
		t.goroutines.Go(task)
	}
}

// Dial implements Connector.
func (t *TCP) Dial(destination *directory.Node, offer Hello, reportFailure func(error)) {
	t.startGoroutine(func() {
		if err := t.dialPeer(t.ctx, destination, offer); err != nil {
			reportFailure(err)
		}
	})
}

// dialPeer calls addStream unless it fails.
func (t *TCP) dialPeer(ctx context.Context, destination *directory.Node, offer Hello) error {
	reloaded := t.getReloadSignal()
	dialContext, cancelDial := context.WithTimeout(ctx, DialTimeout)
	plain, err := socket.Dial(dialContext, destination.PeerAddress)
	cancelDial()
	if err != nil {
		return err
	}
	defer closeOnCancel(ctx, plain)()
	connection, err := t.startTLS(ctx, plain, destination)
	if err != nil {
		return err
	}
	if err := offerHandshake(connection, t.local, offer); err != nil {
		t.recordRejection(err)
		return err
	}
	return t.takeConnection(connection, offer, func(ctx context.Context, secured *socket.TLSConn) error {
		return t.renewConnection(ctx, secured, reloaded, func() error { return t.dialPeer(ctx, destination, offer) })
	})
}

func (t *TCP) acceptConnections() {
	for {
		accepted, err := t.listener.Accept()
		if errors.Is(err, net.ErrClosed) || err != nil && t.ctx.Err() != nil {
			return
		}
		if err != nil {
			t.logger.logWarning("cannot accept peer connection", "error", err)
			time.Sleep(acceptRetryDelay)
			continue
		}
		t.goroutines.Go(func() {
			// A port probe closes its connection without sending anything.
			if err := t.acceptPeer(accepted); err != nil && !errors.Is(err, io.EOF) && t.ctx.Err() == nil {
				t.logger.logWarning("rejected peer handshake", "address", accepted.RemoteAddr().String(), "error", err)
			}
		})
	}
}

// acceptPeer calls addStream unless it fails. Closing accepted releases its slot in the limit of the
// listener, which therefore covers only handshakes. The descriptors of peers are reserved.
func (t *TCP) acceptPeer(accepted net.Conn) error {
	defer closeOnCancel(t.ctx, accepted)()
	connection, err := t.startTLS(t.ctx, connlimit.UnwrapSocket(accepted), nil)
	if err != nil {
		return err
	}
	offer, err := acceptHandshake(connection, t.local, func(source directory.NodeID) error {
		_, err := t.checkSource(connection, source)
		return err
	})
	if err != nil {
		return err
	}
	return t.takeConnection(connection, offer, t.waitUntilUntrusted)
}

// takeConnection passes a duplicate of the socket of connection to addStream. Under TLS it runs watch.
func (t *TCP) takeConnection(connection net.Conn, offer Hello, watch certificateWatcher) error {
	// A failure only costs latency, and slows the detection of a stall.
	if err := configureSocket(socket.GetSocket(connection), offer.Channel); err != nil {
		t.logger.logWarning("cannot set socket options", "error", err)
	}
	taken, err := socket.Take(connection)
	if err != nil {
		return err
	}
	taken.AllowExtraReads(extraReadCount)
	taken.SetTraffic(executor.PeerTraffic)
	var stream socket.Stream = taken
	if secured, isTLS := connection.(*socket.TLSConn); isTLS {
		stream = &securedStream{Conn: taken, connector: t, secured: secured, source: offer.Source, watch: watch}
	}
	t.addStream(offer, stream)
	return nil
}

// closeOnCancel closes connection when ctx ends or closeNow is called, whichever is first.
func closeOnCancel(ctx context.Context, connection net.Conn) (closeNow func()) {
	// The result of the handshake is known by then, so an error of Close adds nothing.
	stop := context.AfterFunc(ctx, func() { _ = connection.Close() })
	return func() {
		stop()
		_ = connection.Close()
	}
}
