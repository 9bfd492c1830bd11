package grpcapi

import (
	"context"
	"net"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// compressScans is a stream interceptor that compresses the pages of Store.Scan for the clients on other
// machines that accept it. It does not under TLS, where the size of a page would confirm a guess of a value in it.
func (s *Server) compressScans(service any, stream grpc.ServerStream, call *grpc.StreamServerInfo, next grpc.StreamHandler) error {
	if s.guard != nil || !cutlinev1.IsCompressibleMethod(call.FullMethod) || isLoopbackCall(stream.Context()) {
		return next(service, stream)
	}
	accepted := metadata.ValueFromIncomingContext(stream.Context(), cutlinev1.CompressionHeader)
	if slices.Contains(accepted, cutlinev1.S2Compression) {
		stream = compressingStream{stream}
	}
	return next(service, stream)
}

// isLoopbackCall reports whether the call of ctx crosses no network, so that compression would only cost CPU.
func isLoopbackCall(ctx context.Context) bool {
	caller, isKnown := peer.FromContext(ctx)
	if !isKnown {
		return false
	}
	address, isTCP := caller.Addr.(*net.TCPAddr)
	return isTCP && address.IP.IsLoopback()
}

type compressingStream struct{ grpc.ServerStream }

func (s compressingStream) SendMsg(message any) error {
	return s.ServerStream.SendMsg(cutlinev1.CompressibleMessage{Message: message})
}
