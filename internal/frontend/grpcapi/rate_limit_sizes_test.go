package grpcapi

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	etcdpb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/peer"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/frontend/access"
	"github.com/muralto/cutline/internal/platform/certificates"
)

// noopStream discards sent messages, and leaves received ones unchanged.
type noopStream struct {
	grpc.ServerStream
	ctx context.Context
}

func (s noopStream) Context() context.Context { return s.ctx }
func (noopStream) SendMsg(any) error          { return nil }
func (noopStream) RecvMsg(any) error          { return nil }

func TestRateLimitChargesEverySize(t *testing.T) {
	const rate = 3
	large := make([]byte, (rate+1)*access.UnitBytes)
	f := startGuardedServer(t, &fakeBackend{})
	f.updateAccess(&cutlinev1.UpdateAccessRequest{Limits: []*cutlinev1.RateLimit{{Principal: "service", Rate: rate}}})
	runUnary := func(method string, request, response any) func(context.Context) error {
		return func(ctx context.Context) error {
			handler := func(context.Context, any) (any, error) { return response, nil }
			_, err := f.interceptUnary(ctx, request, &grpc.UnaryServerInfo{FullMethod: method}, handler)
			return err
		}
	}
	runEtcdWatch := func(transfer func(grpc.ServerStream, any) error, message any) func(context.Context) error {
		return func(ctx context.Context) error {
			info := &grpc.StreamServerInfo{FullMethod: etcdpb.Watch_Watch_FullMethodName, IsClientStream: true}
			handler := func(_ any, stream grpc.ServerStream) error { return transfer(stream, message) }
			return f.interceptStream(nil, noopStream{ctx: ctx}, info, handler)
		}
	}
	for name, runCall := range map[string]func(context.Context) error{
		"unary request": runUnary(cutlinev1.Leases_ListLeases_FullMethodName, &cutlinev1.ListLeasesRequest{PageToken: large}, nil),
		"etcd response": func(ctx context.Context) error {
			etcdBackend{f.Server}.ChargeBytes(ctx, len(large))
			return nil
		},
		"unary response":    runUnary(cutlinev1.Leases_GetLease_FullMethodName, nil, &cutlinev1.Lease{Keys: [][]byte{large}}),
		"streamed request":  runEtcdWatch(grpc.ServerStream.RecvMsg, &etcdpb.WatchCreateRequest{Key: large}),
		"streamed response": runEtcdWatch(grpc.ServerStream.SendMsg, &etcdpb.WatchResponse{CancelReason: string(large)}),
		"end of an operation": func(ctx context.Context) error {
			f.getCaller(ctx).AdmitOperations([]*cutlinev1.Operation{{Type: typeGet, End: large}}, func(*cutlinev1.Result) {})
			return nil
		},
	} {
		// The clock of this guard is constant, so its bucket never refills.
		guard := access.NewGuard(f.guard.Certificates, f.current.Load, func() time.Duration { return 0 }, slog.New(slog.DiscardHandler))
		caller, err := guard.OpenCaller(t.Context(), f.authority.IssueState(certificates.RoleClient, "service"))
		checkSuccess(t, err)
		checkSuccess(t, runCall(peer.NewContext(t.Context(), &peer.Peer{AuthInfo: callerInfo{caller: caller}})))
		if caller.AdmitCall() == nil {
			t.Errorf("%s: %d bytes did not exhaust a limit of %d", name, len(large), rate)
		}
	}
}

func TestEtcdCallsGetEtcdDenials(t *testing.T) {
	channel := startGuardedServer(t, &fakeBackend{}).openClientChannel("unknown")
	for _, method := range []string{etcdpb.Lease_LeaseGrant_FullMethodName, etcdpb.Watch_Watch_FullMethodName} {
		if err := callMethod(t.Context(), channel, method); !errors.Is(rpctypes.Error(err), rpctypes.ErrPermissionDenied) {
			t.Errorf("%s ended with %v; expected %v", method, err, rpctypes.ErrPermissionDenied)
		}
	}
}

func TestLargeEtcdWatchResponseLeavesRateForOtherCalls(t *testing.T) {
	const rate, expectedSeconds = 100, 20
	f := startGuardedServer(t, &fakeBackend{})
	f.updateAccess(&cutlinev1.UpdateAccessRequest{Limits: []*cutlinev1.RateLimit{{Principal: "service", Rate: rate}}})
	var startTime time.Time
	guard := access.NewGuard(f.guard.Certificates, f.current.Load, func() time.Duration { return time.Since(startTime) }, slog.New(slog.DiscardHandler))
	caller, err := guard.OpenCaller(t.Context(), f.authority.IssueState(certificates.RoleClient, "service"))
	checkSuccess(t, err)
	synctest.Test(t, func(t *testing.T) {
		startTime = time.Now()
		results := make(chan error, 1)
		go func() {
			stream := noopStream{ctx: peer.NewContext(t.Context(), &peer.Peer{AuthInfo: callerInfo{caller: caller}})}
			info := &grpc.StreamServerInfo{FullMethod: etcdpb.Watch_Watch_FullMethodName, IsClientStream: true}
			results <- f.interceptStream(nil, stream, info, func(_ any, guarded grpc.ServerStream) error {
				return guarded.SendMsg(&etcdpb.WatchResponse{CancelReason: string(make([]byte, expectedSeconds*rate*access.UnitBytes))})
			})
		}()
		for second := 1; second < expectedSeconds; second++ {
			time.Sleep(time.Second)
			if refusal := caller.AdmitCall(); refusal != nil || len(results) > 0 {
				t.Fatalf("after %d s, another call got the refusal %v, and %d responses were sent", second, refusal, len(results))
			}
		}
		checkSuccess(t, <-results)
	})
}

func TestFeedBacklogLeavesRateForOtherCalls(t *testing.T) {
	const rate, backlogSeconds = 100, 20
	f := startGuardedServer(t, &fakeBackend{})
	f.updateAccess(&cutlinev1.UpdateAccessRequest{Limits: []*cutlinev1.RateLimit{{Principal: "service", Rate: rate}}})
	for _, unitCount := range []int{4, 5 * rate} {
		var startTime time.Time
		guard := access.NewGuard(f.guard.Certificates, f.current.Load, func() time.Duration { return time.Since(startTime) }, slog.New(slog.DiscardHandler))
		caller, err := guard.OpenCaller(t.Context(), f.authority.IssueState(certificates.RoleClient, "service"))
		checkSuccess(t, err)
		synctest.Test(t, func(t *testing.T) {
			startTime = time.Now()
			stream := noopStream{ctx: peer.NewContext(t.Context(), &peer.Peer{AuthInfo: callerInfo{caller: caller}})}
			info := &grpc.StreamServerInfo{FullMethod: cutlinev1.Feed_Watch_FullMethodName, IsClientStream: true}
			for sentUnits := 0; sentUnits <= backlogSeconds*rate; sentUnits += unitCount {
				// A new stream must not escape the charge for the previous response, of which only the size matters.
				checkSuccess(t, f.interceptStream(nil, stream, info, func(_ any, guarded grpc.ServerStream) error {
					return guarded.SendMsg(&cutlinev1.PutRequest{Value: make([]byte, unitCount*access.UnitBytes)})
				}))
				elapsed, expected := time.Since(startTime), time.Duration(sentUnits)*time.Second/rate
				if refusal := caller.AdmitCall(); refusal != nil || elapsed < expected-time.Second || elapsed > expected*3/2 {
					t.Fatalf("%d units took %v, expected %v; another call got the refusal %v", sentUnits, elapsed, expected, refusal)
				}
			}
		})
	}
}
