package client

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// acceptCompressedScans is a stream interceptor that lets a node compress the pages of Store.Scan.
func acceptCompressedScans(
	ctx context.Context, description *grpc.StreamDesc, channel *grpc.ClientConn, method string,
	openStream grpc.Streamer, options ...grpc.CallOption,
) (grpc.ClientStream, error) {
	if !cutlinev1.IsCompressibleMethod(method) {
		return openStream(ctx, description, channel, method, options...)
	}
	ctx = metadata.AppendToOutgoingContext(ctx, cutlinev1.CompressionHeader, cutlinev1.S2Compression)
	stream, err := openStream(ctx, description, channel, method, options...)
	if err != nil {
		return nil, err
	}
	return decompressingStream{stream}, nil
}

type decompressingStream struct{ grpc.ClientStream }

func (s decompressingStream) RecvMsg(message any) error {
	return s.ClientStream.RecvMsg(cutlinev1.CompressibleMessage{Message: message})
}
