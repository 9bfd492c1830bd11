package grpcapi

import (
	"cmp"
	"context"
	"strings"

	"google.golang.org/grpc"
	healthv1 "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/apimodel"
)

// methodsDuringRestore holds the methods that a cluster serves to any caller before its restore is complete, besides
// reflection. They report its state, or manage its nodes.
var methodsDuringRestore = map[string]bool{
	// Package stream checks each request of the stream.
	cutlinev1.Store_Stream_FullMethodName: true,

	cutlinev1.Bulk_GetRestore_FullMethodName:    true,
	cutlinev1.Bulk_UpdateRestore_FullMethodName: true,

	cutlinev1.Cluster_GetStatus_FullMethodName:          true,
	cutlinev1.Cluster_DescribeNode_FullMethodName:       true,
	cutlinev1.Cluster_Bootstrap_FullMethodName:          true,
	cutlinev1.Cluster_ExchangeAddresses_FullMethodName:  true,
	cutlinev1.Cluster_FinalizeUpgrade_FullMethodName:    true,
	cutlinev1.Cluster_Join_FullMethodName:               true,
	cutlinev1.Placement_CheckStop_FullMethodName:        true,
	cutlinev1.Placement_DecommissionNode_FullMethodName: true,
	cutlinev1.Access_ConfirmNodeStopped_FullMethodName:  true,

	healthv1.Health_Check_FullMethodName: true,
	healthv1.Health_List_FullMethodName:  true,
	healthv1.Health_Watch_FullMethodName: true,
}

func (s *Server) gateUnaryCall(ctx context.Context, request any, info *grpc.UnaryServerInfo, next grpc.UnaryHandler) (any, error) {
	if err := s.checkRestoreAccess(ctx, info.FullMethod); err != nil {
		return nil, err
	}
	return next(ctx, request)
}

func (s *Server) gateStreamCall(service any, stream grpc.ServerStream, info *grpc.StreamServerInfo, next grpc.StreamHandler) error {
	checkAccess := func() error { return s.checkRestoreAccess(stream.Context(), info.FullMethod) }
	if s.store.Load() == nil {
		return next(service, &gatedStream{ServerStream: stream, checkAccess: checkAccess})
	}
	if err := checkAccess(); err != nil {
		return err
	}
	return next(service, stream)
}

// gatedStream is a call that has started before the node knew its cluster. Each of its requests is checked.
type gatedStream struct {
	grpc.ServerStream
	checkAccess func() error
}

func (g *gatedStream) RecvMsg(message any) error {
	if err := g.ServerStream.RecvMsg(message); err != nil {
		return err
	}
	return g.checkAccess()
}

// checkRestoreAccess keeps clients from a cluster whose restore is not complete, and a restore from a cluster that
// serves clients.
func (s *Server) checkRestoreAccess(ctx context.Context, method string) error {
	// The backend can appear before the handler runs, so its absence must end the call here.
	backend, err := s.getBackend()
	if err == nil {
		if backend.cells == nil {
			return nil
		}
		// The gateway and the other parts of the node get a new directory one after the other, and each checks times.
		attempt := getRestoreAttempt(ctx)
		refusal := cmp.Or(backend.cells.CheckRestoreAccess(attempt),
			apimodel.CheckRestoreAccess(backend.access.GetDirectory(), attempt, backend.cells.GetClusterTime))
		if refusal == nil {
			return nil
		}
		err = refusal
	}
	if methodsDuringRestore[method] || strings.HasPrefix(method, "/grpc.reflection.") {
		return nil
	}
	return err
}

// getRestoreAttempt returns the cutlinev1.RestoreAttemptHeader of the call of ctx, or "".
func getRestoreAttempt(ctx context.Context) string {
	if attempts := metadata.ValueFromIncomingContext(ctx, cutlinev1.RestoreAttemptHeader); len(attempts) > 0 {
		return attempts[0]
	}
	return ""
}
