package grpcapi

import (
	"context"

	etcdpb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// This file bounds the fields of each request before its handler quotes, proposes or retains them, and the
// text of each error. It applies with and without TLS.

func boundUnaryCall(ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
	if err := validateRequestSize(info.FullMethod, request); err != nil {
		return nil, err
	}
	response, err := handler(ctx, request)
	return response, abbreviateError(err)
}

func boundStreamCall(service any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
	return abbreviateError(handler(service, &boundedStream{ServerStream: stream, method: info.FullMethod}))
}

type boundedStream struct {
	grpc.ServerStream
	method string
}

func (b *boundedStream) RecvMsg(request any) error {
	if err := b.ServerStream.RecvMsg(request); err != nil {
		return err
	}
	return validateRequestSize(b.method, request)
}

// validatesElements reports whether the handler of method validates each operation or watch by itself, so that
// an oversized one fails alone.
func validatesElements(method string) bool {
	return method == cutlinev1.Store_Stream_FullMethodName || method == cutlinev1.Feed_Watch_FullMethodName ||
		method == etcdpb.Watch_Watch_FullMethodName || permissions[method].countsOperations
}

func validateRequestSize(method string, request any) error {
	if message, isMessage := request.(proto.Message); isMessage && !validatesElements(method) {
		if failure := cutlinev1.ValidateFieldSizes(message); failure != nil {
			return failure
		}
	}
	return nil
}

// abbreviateError covers the errors whose status does not come from cutlinev1.Error alone.
func abbreviateError(err error) error {
	if err == nil || len(err.Error()) <= cutlinev1.MaxErrorMessageBytes {
		return err
	}
	abbreviated := status.Convert(err).Proto()
	abbreviated.Message = cutlinev1.AbbreviateMessage(abbreviated.Message)
	return status.ErrorProto(abbreviated)
}
