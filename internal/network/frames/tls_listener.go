//go:build unix

package frames

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

const (
	handshakeTimeout = 10 * time.Second
	// rejectionLinger is how long a rejected connection is read. Closing it with unread data
	// would reset it, which can discard the reason.
	rejectionLinger = time.Second
)

var errTLSRequired = cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_UNAUTHENTICATED,
	"the node requires mutual TLS (--tls-ca, --tls-cert and --tls-key), but the client does not use it")

// SplitTLSListener is SplitListener for connections that complete a handshake with config.
// Each is a *TLSConn, and Protocol selects frames. onRejection sees all other connections,
// except those that the client closes during the handshake, as a short-lived command does.
func SplitTLSListener(listener net.Listener, config *tls.Config, serveFrames func(net.Conn), onRejection func(net.Addr, error)) net.Listener {
	return startSplitListener(listener, serveFrames, func(ctx context.Context, socket net.Conn, firstByte byte) (net.Conn, bool) {
		secured, err := acceptTLS(ctx, socket, firstByte, config)
		if err != nil {
			if !errors.Is(err, io.EOF) {
				onRejection(socket.RemoteAddr(), err)
			}
			DiscardInput(socket)
			return nil, false
		}
		return secured, secured.GetState().NegotiatedProtocol == Protocol
	})
}

func acceptTLS(ctx context.Context, socket net.Conn, firstByte byte, config *tls.Config) (*TLSConn, error) {
	if firstByte == Preface[0] {
		_, _ = socket.Write(EncodeError(errTLSRequired)) // The connection is closed in any case.
		return nil, errTLSRequired
	}
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	return StartTLS(ctx, socket, tls.Server, config)
}

// DiscardInput lets the other side of a rejected socket read the reason before it is closed.
func DiscardInput(socket net.Conn) {
	if halfCloser, isTCP := socket.(interface{ CloseWrite() error }); isTCP && halfCloser.CloseWrite() == nil && socket.SetReadDeadline(time.Now().Add(rejectionLinger)) == nil {
		_, _ = io.CopyN(io.Discard, socket, maxReadBytes)
	}
}
