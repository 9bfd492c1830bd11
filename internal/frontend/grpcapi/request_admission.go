package grpcapi

import (
	"context"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/tap"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/frontend/etcdapi"
)

// This file connects request_account.go to the calls of gRPC, before their interceptors.

// metadataFieldBytes is the overhead of a header field by RFC 9113, section 6.5.2.
const metadataFieldBytes = 32

// maxMetadataBytes bounds the header fields of a call, which gRPC collects before openAccountedCall.
const maxMetadataBytes = 64 << 10

type accountedCallKey struct{}

// getAccountedCall returns nil if ctx belongs to no gRPC call.
func getAccountedCall(ctx context.Context) *accountedCall {
	call, _ := ctx.Value(accountedCallKey{}).(*accountedCall)
	return call
}

// markMetered exempts the call of ctx from the charge for calls that fail before the rate limit.
func markMetered(ctx context.Context) {
	if call := getAccountedCall(ctx); call != nil {
		call.isMetered.Store(true)
	}
}

func newRequestMemoryError(method string) error {
	return etcdapi.ConvertGuardError(method, cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_OVERLOADED,
		"the open calls of this client exceed its share of the memory of the server; send fewer requests at once"))
}

// openAccountedCall is a tap.ServerInHandle. It runs on the goroutine that reads the connection.
func (s *Server) openAccountedCall(ctx context.Context, info *tap.Info) (context.Context, error) {
	metadataBytes := len(info.FullMethodName)
	for name, values := range info.Header {
		for _, value := range values {
			metadataBytes += metadataFieldBytes + len(name) + len(value)
		}
	}
	isUnary := s.unaryMethods[info.FullMethodName]
	call := getCallerInfo(ctx).connection.openCall(isUnary, metadataBytes)
	switch {
	case call != nil:
		return context.WithValue(ctx, accountedCallKey{}, call), nil
	case isUnary:
		return ctx, newRequestMemoryError(info.FullMethodName)
	default:
		// Clients reopen a stream after this code.
		return ctx, cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE,
			"the open streams of this client, or their unprocessed input, exceed its share; open fewer streams at once")
	}
}

// admittingRegistrar registers services whose unary methods pass admitUnaryCall.
type admittingRegistrar struct{ server *Server }

// RegisterService implements grpc.ServiceRegistrar.
func (r admittingRegistrar) RegisterService(description *grpc.ServiceDesc, implementation any) {
	wrapped := *description
	wrapped.Methods = slices.Clone(description.Methods)
	for index, method := range description.Methods {
		name := "/" + description.ServiceName + "/" + method.MethodName
		r.server.unaryMethods[name] = true
		wrapped.Methods[index].Handler = r.server.admitUnaryCall(name, method.Handler)
	}
	r.server.grpcServer.RegisterService(&wrapped, implementation)
}

// admitUnaryCall returns a handler that receives a request only if its length is within the budget. It charges the
// rate limit for a call that ends before any other charge, such as one with an invalid or undecodable request.
func (s *Server) admitUnaryCall(method string, next grpc.MethodHandler) grpc.MethodHandler {
	isUnmetered := permissions[method].isUnmetered
	return func(service any, ctx context.Context, decode func(any) error, interceptor grpc.UnaryServerInterceptor) (any, error) {
		call := getAccountedCall(ctx)
		select {
		case isAdmitted := <-call.admissions:
			if !isAdmitted {
				return nil, newRequestMemoryError(method)
			}
		case <-ctx.Done():
			return nil, status.FromContextError(ctx.Err()).Err()
		}
		response, err := next(service, ctx, decode, interceptor)
		if isUnmetered || call.isMetered.Load() {
			return response, err
		}
		if refusal := s.getCaller(ctx).ChargeInvalidCall(call.getRequestBytes()); refusal != nil && err != nil {
			err = etcdapi.ConvertGuardError(method, refusal)
		}
		return response, err
	}
}
