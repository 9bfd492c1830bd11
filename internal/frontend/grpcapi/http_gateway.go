package grpcapi

import (
	"context"
	"math"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/muralto/cutline/internal/frontend/etcdhttp"
)

const (
	httpIdleTimeout = 5 * time.Minute
	// httpCloseDelay lets an HTTP connection send its last response after the end of its gRPC connection.
	httpCloseDelay = time.Second
)

// httpGateway serves etcd's HTTP/JSON API. Each HTTP connection has a gRPC connection of its own to this server, over a
// pipe that carries the certificate and the address of the client. A request therefore passes every check and every
// account of a gRPC call.
type httpGateway struct {
	server                     *Server
	grpcListener, httpListener *queueListener
}

// gatewayConn is an HTTP connection with its gRPC connection.
type gatewayConn struct {
	cancelingConn
	shared *etcdhttp.Connection
}

func (s *Server) startHTTPGateway(grpcListener *queueListener) *httpGateway {
	httpListener := newQueueListener(grpcListener.Addr(), func() error { return nil })
	gateway := &httpGateway{server: s, grpcListener: grpcListener, httpListener: httpListener}
	httpServer := &http.Server{
		Handler:           etcdhttp.NewHandler(),
		ReadHeaderTimeout: handshakeTimeout,
		IdleTimeout:       httpIdleTimeout,
		MaxHeaderBytes:    maxMetadataBytes / 2,
		ConnContext: func(ctx context.Context, connection net.Conn) context.Context {
			return etcdhttp.AttachConnection(ctx, connection.(*gatewayConn).shared)
		},
	}
	go func() { _ = httpServer.Serve(gateway.httpListener) }() // Only Shutdown ends it.
	context.AfterFunc(s.stopping, func() {
		if httpServer.Shutdown(s.closing) != nil {
			_ = httpServer.Close() // The grace period has ended.
		}
	})
	return gateway
}

func (g *httpGateway) serveConnection(connection *clientConn) {
	s := g.server
	if !s.registerDirectConnection() {
		_ = connection.Close() // No request was read from it.
		return
	}
	ctx, cancel := context.WithCancel(context.Background())
	context.AfterFunc(ctx, s.directConnections.Done)
	served := &gatewayConn{cancelingConn: cancelingConn{connection, cancel}}
	channel, err := g.openChannel(connection.accepted, served)
	if err != nil {
		_ = served.Close() // No request was read from it.
		return
	}
	context.AfterFunc(ctx, func() { _ = channel.Close() })
	// Without a caller, the gRPC connection refuses each call with the cause.
	caller, _ := s.openCaller(ctx, connection.accepted)
	if caller != nil {
		served.Conn = chargedConn{connection, caller}
	}
	served.shared = &etcdhttp.Connection{Channel: channel, Caller: caller, Input: caller.OpenShare(s.memory.UnaryInput)}
	channel.Connect()
	g.httpListener.addConnection(served)
}

// openChannel returns a channel that connects once, as the client of accepted. The server closes that connection when
// the certificate loses its trust, which then closes served.
func (g *httpGateway) openChannel(accepted, served net.Conn) (*grpc.ClientConn, error) {
	closeServed := sync.OnceFunc(func() { time.AfterFunc(httpCloseDelay, func() { _ = served.Close() }) })
	var hasDialed atomic.Bool
	dialPipe := func(context.Context, string) (net.Conn, error) {
		if hasDialed.Swap(true) {
			return nil, net.ErrClosed
		}
		clientEnd, serverEnd := net.Pipe()
		g.grpcListener.addConnection(&clientConn{Conn: cancelingConn{serverEnd, closeServed}, accepted: accepted})
		return clientEnd, nil
	}
	return grpc.NewClient("passthrough:///gateway",
		grpc.WithContextDialer(dialPipe),
		grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithIdleTimeout(0),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(math.MaxInt32)))
}
