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

// A connection is replaced within maxRenewalDelay after the certificates change, so
// that the handshakes of a node are spread.
const maxRenewalDelay = 500 * time.Millisecond

var errUntrusted = errors.New("the peer's certificate has expired, is revoked or has lost its authority")

// startTLS returns plain itself without TLS. destination is nil for an accepted connection.
func (t *TCP) startTLS(ctx context.Context, plain net.Conn, destination *directory.Node) (net.Conn, error) {
	if t.certificates == nil {
		return plain, nil
	}
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	role, config := tls.Server, t.certificates.NewServerConfig()
	if destination != nil {
		role, config = tls.Client, t.certificates.NewClientConfig(destination.PeerAddress, destination.Name)
	}
	secured, err := socket.StartTLS(ctx, plain, role, config)
	if err != nil {
		if destination == nil {
			socket.DiscardInput(plain)
		}
		return nil, fmt.Errorf("TLS handshake (either all nodes use TLS, or none): %w", err)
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
	if known := t.findNode(source); known != nil {
		return true, certificates.CheckNode(secured.GetState(), known.Name)
	}
	return false, certificates.CheckNode(secured.GetState(), "")
}

// waitUntilUntrusted is the certificateWatcher of an accepted connection.
func (t *TCP) waitUntilUntrusted(ctx context.Context, secured *socket.TLSConn) error {
	<-t.certificates.WatchPeer(ctx, secured.GetState()).Done()
	return errUntrusted
}

// getReloadSignal returns nil without TLS.
func (t *TCP) getReloadSignal() <-chan struct{} {
	if t.certificates == nil {
		return nil
	}
	return t.certificates.GetReloadSignal()
}

// renewConnection calls dialSuccessor once reloaded is closed or the peer's certificate is no longer
// trusted. Waiting for the acceptor to close the connection would cause elections. It returns nil if
// there is a successor or ctx has ended, and an error if the connection must end without one.
func (t *TCP) renewConnection(
	ctx context.Context, secured *socket.TLSConn, reloaded <-chan struct{}, dialSuccessor func() error,
) error {
	state := secured.GetState()
	select {
	case <-reloaded:
	case <-t.certificates.WatchPeer(ctx, state).Done():
	}
	for !t.certificates.IsPeerRevoked(state) {
		select {
		case <-time.After(rand.N(maxRenewalDelay)):
		case <-ctx.Done():
			return nil
		}
		err := dialSuccessor()
		if err == nil || !t.certificates.IsPeerTrusted(state) {
			return err
		}
		t.logger.logWarning("cannot renew the connection to peer", "address", secured.RemoteAddr().String(), "error", err)
	}
	return certificates.ErrRevoked
}
