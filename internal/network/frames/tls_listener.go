//go:build unix

package frames

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"runtime"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/network/connlimit"
	"github.com/muralto/cutline/internal/network/socket"
)

const (
	handshakeTimeout = 10 * time.Second
	// One handshake may compute for every processorsPerHandshake Go processors.
	processorsPerHandshake = 4
)

var errTLSRequired = cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_UNAUTHENTICATED,
	"the node requires mutual TLS (--tls-ca, --tls-cert and --tls-key), but the client does not use it")

// SplitTLSListener is SplitListener for connections that complete a handshake with config.
// Each is a *TLSConn, and Protocol selects frames. onRejection sees all other connections,
// except those that the client closes during the handshake, as a short-lived command does.
func SplitTLSListener(listener net.Listener, config *tls.Config, serveFrames func(net.Conn), onRejection func(net.Addr, error)) net.Listener {
	limit := socket.NewHandshakeLimit(max(1, runtime.GOMAXPROCS(0)/processorsPerHandshake))
	return startSplitListener(listener, serveFrames, func(ctx context.Context, plain net.Conn, firstByte byte) (net.Conn, bool) {
		secured, err := acceptTLS(ctx, plain, firstByte, config, limit)
		if err != nil {
			if !errors.Is(err, io.EOF) {
				onRejection(plain.RemoteAddr(), err)
			}
			socket.DiscardInput(plain)
			return nil, false
		}
		state := secured.GetState()
		if len(state.PeerCertificates) > 0 && !connlimit.AssignOwner(plain, state.PeerCertificates[0].Subject.CommonName) {
			return nil, false
		}
		return secured, state.NegotiatedProtocol == Protocol
	})
}

func acceptTLS(
	ctx context.Context, plain net.Conn, firstByte byte, config *tls.Config, limit socket.HandshakeLimit,
) (*socket.TLSConn, error) {
	if firstByte == Preface[0] {
		_, _ = plain.Write(EncodeError(errTLSRequired)) // The connection is closed in any case.
		return nil, errTLSRequired
	}
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	return limit.StartTLS(ctx, plain, tls.Server, config)
}
