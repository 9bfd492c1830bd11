package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"time"

	"github.com/muralto/cutline/internal/model/directory"
	"github.com/muralto/cutline/internal/network/socket"
	"github.com/muralto/cutline/internal/platform/certificates"
)

const (
	// A connection is replaced within maxRenewalDelay after the certificates change, so
	// that the handshakes of a node are spread.
	maxRenewalDelay = 500 * time.Millisecond
	// A replaced connection stays open for handoverTimeout, so that the acceptor sees its
	// successor before its end, and reports no disconnect.
	handoverTimeout = stallTimeout
)

// EnableTLS makes all connections use mutual TLS, unless store is nil. It must precede Start.
func (t *TCP) EnableTLS(store *certificates.Store) { t.certificates = store }

// startTLS returns socket itself without TLS, and closes it after an error.
func (t *TCP) startTLS(ctx context.Context, plain net.Conn, destination *peer) (net.Conn, error) {
	if t.certificates == nil {
		return plain, nil
	}
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	role, config := tls.Server, t.certificates.NewServerConfig()
	if destination != nil {
		role, config = tls.Client, t.certificates.NewClientConfig(destination.address, destination.name)
	}
	secured, err := socket.StartTLS(ctx, plain, role, config)
	if err != nil {
		if destination == nil {
			socket.DiscardInput(plain)
		}
		return nil, errors.Join(fmt.Errorf("TLS handshake (either all nodes use TLS, or none): %w", err), plain.Close())
	}
	return secured, nil
}

// checkSource returns an error unless the certificate of connection may act as node source.
// Any node's certificate may act as an unknown node, which can only push a directory, so
// the check is repeated until it isFinal.
func (t *TCP) checkSource(connection net.Conn, source directory.NodeID) (isFinal bool, err error) {
	secured, isTLS := connection.(*socket.TLSConn)
	if !isTLS {
		return true, nil
	}
	if t.certificates.IsPeerRevoked(secured.GetState()) {
		return true, t.getRevocationError(source)
	}
	if known := t.findPeer(source); known != nil {
		return true, certificates.CheckNode(secured.GetState(), known.name)
	}
	return false, certificates.CheckNode(secured.GetState(), "")
}

// closeOnceUntrusted closes an accepted connection when its certificate expires, is revoked or
// loses its authority, unless ctx ends before.
func (t *TCP) closeOnceUntrusted(ctx context.Context, connection net.Conn) {
	if secured, isTLS := connection.(*socket.TLSConn); isTLS {
		closeOnCancel(t.certificates.WatchPeer(ctx, secured.GetState()), connection)
	}
}

// renewal is the cause that ends a connection whose successor is established.
type renewal struct {
	successor net.Conn
	// reloaded is the signal of the certificates that successor uses.
	reloaded <-chan struct{}
}

func (*renewal) Error() string { return "the connection was renewed" }

// getReloadSignal returns nil without TLS.
func (t *TCP) getReloadSignal() <-chan struct{} {
	if t.certificates == nil {
		return nil
	}
	return t.certificates.GetReloadSignal()
}

// renewConnection establishes a successor of connection once reloaded is closed or the peer's
// certificate expires. Waiting for the acceptor to close it would cause elections. It returns
// nil if ctx ends first, and an error if the peer is no longer trusted.
func (s *sender) renewConnection(ctx context.Context, connection *socket.TLSConn, reloaded <-chan struct{}) error {
	store, state := s.network.certificates, connection.GetState()
	select {
	case <-reloaded:
	case <-store.WatchPeer(ctx, state).Done():
	}
	for {
		if store.IsPeerRevoked(state) {
			return certificates.ErrRevoked
		}
		select {
		case <-time.After(rand.N(maxRenewalDelay)):
		case <-ctx.Done():
			return nil
		}
		reloaded = store.GetReloadSignal()
		successor, err := s.dialPeer(ctx)
		if err == nil {
			return &renewal{successor, reloaded}
		} else if !store.IsPeerTrusted(state) {
			return err
		}
		s.network.logger.logWarning("cannot renew the connection to peer", "peer", s.peer.id, "address", s.peer.address, "error", err)
	}
}

// useConnection is writeFrames for connection and all its successors.
func (s *sender) useConnection(ctx context.Context, connection net.Conn, reloaded <-chan struct{}) error {
	for {
		writing, cancel := context.WithCancelCause(ctx)
		renewals := make(chan error, 1)
		if secured, isTLS := connection.(*socket.TLSConn); isTLS {
			go func() {
				err := s.renewConnection(writing, secured, reloaded)
				cancel(err)
				renewals <- err
			}()
		} else {
			renewals <- nil
		}
		stopClosing := closeOnCancel(ctx, connection)
		err := s.writeFrames(writing, connection)
		cancel(nil)
		stopClosing()
		renewed, isRenewed := errors.AsType[*renewal](<-renewals)
		if !isRenewed {
			_ = connection.Close() // err is the cause.
			return err
		}
		previous := connection
		time.AfterFunc(handoverTimeout, func() { _ = previous.Close() })
		connection, reloaded = renewed.successor, renewed.reloaded
		// The first frame makes the acceptor replace the previous connection.
		if err := writeFrame(connection, finishFrame(startFrame(nil))); err != nil {
			return errors.Join(err, connection.Close())
		}
	}
}
