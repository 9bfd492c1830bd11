package grpcapi

import (
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/flow"
)

// BoundedServer is a gRPC server without TLS that has only reflection. Like the server of a node, it charges the
// requests and the unsent responses of each connection to memory accounts, and refuses the calls that exceed them.
type BoundedServer struct {
	*grpc.Server
	registrar admittingRegistrar
}

// NewBoundedServer returns a server with further options, whose interceptors must be chained ones.
func NewBoundedServer(memory *flow.NodeMemory, options ...grpc.ServerOption) *BoundedServer {
	s := &Server{memory: memory, unaryMethods: map[string]bool{}}
	s.grpcServer = grpc.NewServer(append(s.listAccountingOptions(), options...)...)
	registerReflection(s.grpcServer)
	return &BoundedServer{Server: s.grpcServer, registrar: admittingRegistrar{s}}
}

// RegisterService implements grpc.ServiceRegistrar.
func (b *BoundedServer) RegisterService(description *grpc.ServiceDesc, implementation any) {
	b.registrar.RegisterService(description, implementation)
}

// listAccountingOptions returns the options of the transport and of its memory accounts.
func (s *Server) listAccountingOptions() []grpc.ServerOption {
	return []grpc.ServerOption{
		grpc.ForceServerCodecV2(accountingCodec{}),
		grpc.Creds(callerCredentials{insecure.NewCredentials(), s}),
		grpc.InTapHandle(s.openAccountedCall),
		grpc.ReadBufferSize(0), // accountedConn has the buffer.
		grpc.MaxHeaderListSize(maxMetadataBytes),
		grpc.StatsHandler(&responseAccount{s.memory}),
		grpc.UnaryInterceptor(accountResponse),       // It precedes the chained interceptors.
		grpc.StreamInterceptor(s.interceptRowStream), // It precedes the chained interceptors.
		grpc.MaxRecvMsgSize(cutlinev1.MaxMessageBytes),
		grpc.StaticStreamWindowSize(cutlinev1.StreamWindowBytes),
		grpc.StaticConnWindowSize(cutlinev1.ConnectionWindowBytes),
		grpc.WriteBufferSize(writeBufferBytes),
		grpc.ConnectionTimeout(handshakeTimeout),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Second, PermitWithoutStream: true}),
	}
}
