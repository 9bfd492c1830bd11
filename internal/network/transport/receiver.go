package transport

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"time"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/network/connlimit"
	"github.com/muralto/cutline/internal/network/socket"
	"github.com/muralto/cutline/internal/platform/codec"
)

const (
	// readBufferBytes lets one system call read a typical frame with its header.
	// The rest of a larger frame is read without a copy.
	readBufferBytes  = 32 << 10
	acceptRetryDelay = 50 * time.Millisecond
)

type inboundKey struct {
	source directory.NodeID
	lane   Lane
}

func (t *TCP) acceptConnections() {
	for {
		connection, err := t.listener.Accept()
		switch {
		case errors.Is(err, net.ErrClosed) || err != nil && t.ctx.Err() != nil:
			return
		case err != nil:
			t.logger.logWarning("cannot accept peer connection", "error", err)
			time.Sleep(acceptRetryDelay)
		case !t.startGoroutine(func() { t.serveConnection(connection) }):
			_ = connection.Close()
		}
	}
}

func (t *TCP) serveConnection(accepted net.Conn) {
	defer func() { _ = accepted.Close() }()
	plain := connlimit.UnwrapSocket(accepted)
	ctx, cancel := context.WithCancel(t.ctx)
	defer cancel()
	closeOnCancel(ctx, plain)
	t.configureSocket(plain)
	var offer hello
	inbound := &inboundSocket{ReadSocket: socket.NewReadSocket(plain)}
	defer inbound.finishRound()
	connection, err := t.startTLS(ctx, inbound, nil)
	if err == nil {
		offer, err = acceptHandshake(connection, t.clusterID, t.self, func(source directory.NodeID) error {
			_, err := t.checkSource(connection, source)
			return err
		})
	}
	if err != nil {
		// A port probe closes its connection without sending anything.
		if !errors.Is(err, io.EOF) && t.ctx.Err() == nil {
			t.logger.logWarning("rejected peer handshake", "address", plain.RemoteAddr().String(), "error", err)
		}
		return
	}
	// The limit covers only handshakes. The descriptors of peers are reserved, and no peer is refused.
	connlimit.ReleaseSlot(accepted)
	t.closeOnceUntrusted(ctx, connection)
	if source := t.findPeer(offer.source); source != nil {
		for lane := range source.senders {
			source.senders[lane].resetBackoff()
		}
	}
	key := inboundKey{offer.source, offer.lane}
	t.allowDeferral(inbound, key)
	if err := t.readFrames(key, connection, t.newAcknowledger(inbound, key)); errors.Is(err, codec.ErrCorrupt) {
		t.logger.logWarning("closing peer connection after a malformed frame", "peer", key.source, "lane", key.lane, "error", err)
	}
	if t.unregisterInbound(key, connection) && key.lane == LaneControl && t.ctx.Err() == nil {
		t.handler.HandleDisconnect(key.source)
	}
}

// readFrames delivers the messages of connection until it fails.
func (t *TCP) readFrames(key inboundKey, connection net.Conn, acknowledgements *acknowledger) error {
	reader := frameReader{source: bufio.NewReaderSize(connection, readBufferBytes), limitBytes: maxPayloadBytes}
	deliver := func(message []byte) { t.handler.HandleMessage(key.source, message) }
	for isFirst, isSourceFinal := true, false; ; isFirst = false {
		payload, err := reader.readPayload()
		if err == nil && !isSourceFinal {
			isSourceFinal, err = t.checkSource(connection, key.source)
		}
		if err != nil {
			return err
		}
		// A process that resumes from a pause accepts dials that have long timed
		// out. They carry no frame, and so do not displace the live connection.
		if isFirst {
			t.registerInbound(key, connection)
		}
		if err := splitMessages(payload, deliver); err != nil {
			return err
		}
		acknowledgements.recordFrame()
	}
}

// registerInbound makes connection the current one for key, and closes the last.
func (t *TCP) registerInbound(key inboundKey, connection net.Conn) {
	t.mutex.Lock()
	previous := t.inbound[key]
	t.inbound[key] = connection
	t.mutex.Unlock()
	if previous != nil {
		_ = previous.Close()
	}
}

// unregisterInbound reports whether connection was the current one for key.
func (t *TCP) unregisterInbound(key inboundKey, connection net.Conn) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	isCurrent := t.inbound[key] == connection
	if isCurrent {
		delete(t.inbound, key)
	}
	return isCurrent
}
