package proxy

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// This file holds what applies to all calls: headers, deadlines, errors and the stop of the proxy.

// maxDeadlineMargin bounds the part of the time of a call that is reserved for its response.
const maxDeadlineMargin = 100 * time.Millisecond

var errStopping = cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE, "the proxy is stopping")

// forwardedHeaders are parts of a request, and reach the node unchanged.
var forwardedHeaders = []string{
	cutlinev1.FenceKeyHeader, cutlinev1.FenceRevisionHeader, cutlinev1.LeaseRegionHeader, cutlinev1.LeaseEndRevisionHeader,
}

// ignoredHeaders do not change the effect of a request.
var ignoredHeaders = []string{cutlinev1.ClientReleaseHeader, cutlinev1.CompressionHeader, cutlinev1.LockCheckHeader}

// forwardHeaders returns ctx with the forwardedHeaders of its call as outgoing metadata. It refuses another header
// of Cutline, because the request might do something else without it.
func (s *Server) forwardHeaders(ctx context.Context) (context.Context, error) {
	headers, _ := metadata.FromIncomingContext(ctx)
	for name, values := range headers {
		switch {
		case !strings.HasPrefix(name, "cutline-") || slices.Contains(ignoredHeaders, name):
		case slices.Contains(forwardedHeaders, name):
			for _, value := range values {
				ctx = metadata.AppendToOutgoingContext(ctx, name, value)
			}
		case name == cutlinev1.ClusterIDHeader:
			if err := s.checkCluster(ctx, values[0]); err != nil {
				return nil, err
			}
		default:
			return nil, newInvalidError("the proxy does not support the header %.100q", name)
		}
	}
	return ctx, nil
}

// checkCluster implements cutlinev1.ClusterIDHeader, whose value is expectedID.
func (s *Server) checkCluster(ctx context.Context, expectedID string) error {
	if s.store.GetClusterID() == "" {
		if _, err := s.relay.GetClusterTime(ctx); err != nil {
			return err
		}
	}
	clusterID := s.store.GetClusterID()
	if expectedID == "" {
		return grpc.SetHeader(ctx, metadata.Pairs(cutlinev1.ClusterIDHeader, clusterID))
	}
	if expectedID != clusterID {
		return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE, "the proxy serves cluster %q; expected %.64q", clusterID, expectedID)
	}
	return nil
}

// interceptUnaryCall ends a call shortly before its deadline. The caller then learns whether a write was refused,
// which DEADLINE_EXCEEDED would not tell.
func (s *Server) interceptUnaryCall(ctx context.Context, request any, call *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (response any, err error) {
	startTime := time.Now()
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, deadline.Add(-min(deadline.Sub(startTime)/5, maxDeadlineMargin)))
		defer cancel()
	}
	if ctx, err = s.forwardHeaders(ctx); err == nil {
		response, err = handle(ctx, request)
	}
	err = convertError(call.FullMethod, err)
	s.metrics.recordCall(call.FullMethod, err, time.Since(startTime))
	return response, err
}

// interceptStreamCall ends a stream with errStopping once the proxy stops.
func (s *Server) interceptStreamCall(service any, stream grpc.ServerStream, call *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
	if service == nil {
		// The caller chooses the name of an unknown method, so that must not become a label of a metric.
		return convertError(call.FullMethod, handle(service, stream))
	}
	recordEnd := s.metrics.recordStream(call.FullMethod)
	ctx, cancel := context.WithCancelCause(stream.Context())
	defer cancel(nil)
	defer context.AfterFunc(s.stopping, func() { cancel(errStopping) })()
	forwarding, err := s.forwardHeaders(ctx)
	if err == nil {
		err = handle(service, &contextStream{ServerStream: stream, ctx: forwarding})
	}
	if err != nil && errors.Is(context.Cause(ctx), errStopping) {
		err = errStopping
	}
	err = convertError(call.FullMethod, err)
	recordEnd(err)
	return err
}

// contextStream replaces the context of a stream.
type contextStream struct {
	grpc.ServerStream
	ctx context.Context
}

func (s *contextStream) Context() context.Context { return s.ctx }

func refuseUnknownMethod(any, grpc.ServerStream) error { return status.Error(codes.Unimplemented, "") }

// convertError returns the gRPC error for err, the result of a call of method, which may be nil.
func convertError(method string, err error) error {
	if failure := cutlinev1.FindError(err); failure != nil {
		return failure
	}
	if status.Code(err) != codes.Unimplemented {
		return err // It is an error of the stream to the caller.
	}
	unserved := newInvalidError("the proxy does not serve %.200q; call a node instead, as the command line does", method).GRPCStatus().Proto()
	unserved.Code = int32(codes.Unimplemented)
	return status.ErrorProto(unserved)
}

func newInvalidError(format string, arguments ...any) *cutlinev1.Error {
	return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_INVALID, format, arguments...)
}
