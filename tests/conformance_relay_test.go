package tests

import (
	"io"
	"net"
	"sync"
	"testing"
	"time"
)

type relayMode int

const (
	relayForwards relayMode = iota
	// relayDropsResponses still forwards requests, so writes take effect without an acknowledgment.
	relayDropsResponses
	// relayDisconnects closes each connection at once.
	relayDisconnects
)

// relay forwards the connections of a listener to one target, and injects faults.
type relay struct {
	listener net.Listener
	target   string
	// maxResponseBytes is the amount of responses after which the relay closes a connection.
	maxResponseBytes int64

	mutex       sync.Mutex
	mode        relayMode
	connections map[net.Conn]struct{}
}

// startRelay listens on address until t ends. target is an address of the same network.
func startRelay(t *testing.T, network, address, target string, maxResponseBytes int64) *relay {
	listener, err := net.Listen(network, address)
	requireNoError(t, err)
	r := &relay{listener: listener, target: target, maxResponseBytes: maxResponseBytes, connections: map[net.Conn]struct{}{}}
	t.Cleanup(func() {
		_ = listener.Close()
		r.setMode(relayDisconnects)
	})
	go func() {
		for {
			caller, err := listener.Accept()
			if err != nil {
				return
			}
			go r.serveConnection(caller)
		}
	}()
	return r
}

// setMode closes the connections unless it starts to drop responses, because no stream can continue after a gap.
func (r *relay) setMode(mode relayMode) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.mode = mode
	if mode != relayDropsResponses {
		for connection := range r.connections {
			_ = connection.Close()
		}
		clear(r.connections)
	}
}

func (r *relay) getMode() relayMode {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.mode
}

func (r *relay) serveConnection(caller net.Conn) {
	defer func() { _ = caller.Close() }()
	r.mutex.Lock()
	r.connections[caller] = struct{}{}
	r.mutex.Unlock()
	if r.getMode() == relayDisconnects {
		return
	}
	server, err := net.Dial(r.listener.Addr().Network(), r.target)
	if err != nil {
		return
	}
	go func() {
		_, _ = io.Copy(server, caller)
		_ = server.Close()
	}()
	responses, buffer := &io.LimitedReader{R: server, N: r.maxResponseBytes}, make([]byte, 64<<10)
	for err == nil {
		var byteCount int
		if byteCount, err = responses.Read(buffer); err == nil && r.getMode() == relayForwards {
			_, err = caller.Write(buffer[:byteCount])
		}
	}
	if responses.N == 0 {
		// gRPC discards the unread messages of a failed connection. Without this delay, a scan might never advance.
		time.Sleep(100 * time.Millisecond)
	}
}
