package grpcapi

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	etcdpb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/flow"
	"github.com/muralto/cutline/internal/frontend/access"
	"github.com/muralto/cutline/internal/frontend/etcdapi/v3electionpb"
	"github.com/muralto/cutline/internal/model/keyspace"
)

// requestStream has the one request of a call whose server streams.
type requestStream struct{ observedStream }

func (requestStream) RecvMsg(message any) error {
	switch typed := message.(type) {
	case *cutlinev1.ScanRequest:
		typed.Range = &cutlinev1.KeyRange{Prefix: []byte("own/")}
	case *cutlinev1.QueueForLockRequest:
		typed.Key = []byte("own/lock")
	}
	return nil
}

// runStream passes a call of method through the guard. request is nil if the client streams.
func runStream(
	ctx context.Context, server *Server, method string, request any, observeMessage func(any), handle func(grpc.ServerStream) error,
) error {
	info := &grpc.StreamServerInfo{FullMethod: method, IsClientStream: request == nil}
	stream := requestStream{observedStream{noopStream{ctx: ctx}, observeMessage}}
	return server.interceptStream(nil, stream, info, func(_ any, guarded grpc.ServerStream) error {
		if request != nil {
			if err := guarded.RecvMsg(request); err != nil {
				return err
			}
		}
		return handle(guarded)
	})
}

func newWatchResponse(key string, value []byte) *cutlinev1.WatchResponse {
	changes := []*cutlinev1.Change{{Key: []byte(key), Value: value}}
	return &cutlinev1.WatchResponse{Updates: []*cutlinev1.WatchUpdate{{Changes: changes}}}
}

func newEtcdWatchResponse(value []byte) *etcdpb.WatchResponse {
	return &etcdpb.WatchResponse{Events: []*mvccpb.Event{{Kv: &mvccpb.KeyValue{Value: value}}}}
}

func TestResponsesThatWaitForRateLimitAreBounded(t *testing.T) {
	const rate, streamCount = 1000, 200
	value := make([]byte, cutlinev1.PageBytes)
	sendResponse := func(response any) func(*Server, grpc.ServerStream) error {
		return func(_ *Server, stream grpc.ServerStream) error { return stream.SendMsg(response) }
	}
	for method, test := range map[string]struct {
		// heldPageCount is the memory of one waiting stream.
		heldPageCount int
		send          func(*Server, grpc.ServerStream) error
	}{
		cutlinev1.Store_Scan_FullMethodName: {4, func(server *Server, stream grpc.ServerStream) error {
			response := &cutlinev1.ScanResponse{Rows: []*cutlinev1.Row{{Value: value}}, NextKey: []byte("own/a")}
			return server.newPageSender(stream, nil, keyspace.Ascending).sendPage(response, new(cutlinev1.ScanResponse), 0)
		}},
		cutlinev1.Feed_Watch_FullMethodName: {1, sendResponse(newWatchResponse("own/a", value))},
		etcdpb.Watch_Watch_FullMethodName:   {1, sendResponse(newEtcdWatchResponse(value))},
	} {
		runRateLimited(t, rate, func(t *testing.T, server *Server, callerContext context.Context) {
			// The second round shows that the first has released its share.
			for range 2 {
				ctx, cancel := context.WithCancel(callerContext)
				var waitingCount, refusedCount atomic.Int64
				for range streamCount {
					var request any
					if method == cutlinev1.Store_Scan_FullMethodName {
						request = new(cutlinev1.ScanRequest)
					}
					go func() {
						err := runStream(ctx, server, method, request, func(any) {}, func(stream grpc.ServerStream) error {
							waitingCount.Add(1)
							defer waitingCount.Add(-1)
							return test.send(server, stream)
						})
						if cutlinev1.FindError(err).IsUnreadStreams() {
							refusedCount.Add(1)
						}
					}()
					synctest.Wait()
				}
				heldBytes := int(waitingCount.Load()) * test.heldPageCount * cutlinev1.PageBytes
				if heldBytes > flow.MaxClientBytes/2 || heldBytes < flow.MaxClientBytes/4 || refusedCount.Load() == 0 {
					t.Errorf("%s: waiting streams hold %d bytes, and %d were refused", method, heldBytes, refusedCount.Load())
				}
				cancel()
				time.Sleep(10 * time.Second)
			}
		})
	}
}

func TestRevocationWithholdsResponseThatWaitsForRateLimit(t *testing.T) {
	const rate = 100
	small, large := make([]byte, 1), make([]byte, rate*access.UnitBytes)
	for name, test := range map[string]struct {
		method            string
		request, response any
		expectedError     error
	}{
		"watch":            {cutlinev1.Feed_Watch_FullMethodName, nil, newWatchResponse("secrets/a", small), errResponseWithheld},
		"unaffected watch": {cutlinev1.Feed_Watch_FullMethodName, nil, newWatchResponse("own/a", small), nil},
		"small etcd watch": {etcdpb.Watch_Watch_FullMethodName, nil, newEtcdWatchResponse(small), rpctypes.ErrGRPCPermissionDenied},
		"large etcd watch": {etcdpb.Watch_Watch_FullMethodName, nil, newEtcdWatchResponse(large), rpctypes.ErrGRPCPermissionDenied},
		"observation": {
			v3electionpb.Election_Observe_FullMethodName, new(v3electionpb.LeaderRequest),
			&v3electionpb.LeaderResponse{Kv: &mvccpb.KeyValue{Value: small}}, rpctypes.ErrGRPCPermissionDenied,
		},
	} {
		f := startGuardedServer(t, &fakeBackend{})
		setGrant := func(level cutlinev1.AccessLevel) {
			grant := &cutlinev1.Grant{Principal: "service", Prefix: []byte("secrets/"), Level: level}
			f.updateAccess(&cutlinev1.UpdateAccessRequest{Grants: []*cutlinev1.Grant{grant}})
		}
		setGrant(access.Read)
		f.runRateLimited(t, rate, func(t *testing.T, server *Server, ctx context.Context) {
			isSent := false
			observeMessage := func(message any) { isSent = isSent || message == test.response }
			err := runStream(ctx, server, test.method, test.request, observeMessage, func(stream grpc.ServerStream) error {
				if test.method == cutlinev1.Feed_Watch_FullMethodName {
					checkSuccess(t, stream.SendMsg(newWatchResponse("own/a", large)))
				} else {
					checkSuccess(t, etcdBackend{server}.CheckAccess(stream.Context(), []byte("secrets/"), access.Read))
				}
				server.getCaller(ctx).ChargeUnits(5 * rate)
				time.AfterFunc(300*time.Millisecond, func() { setGrant(cutlinev1.AccessLevel_ACCESS_LEVEL_NONE) })
				return stream.SendMsg(test.response)
			})
			if !errors.Is(err, test.expectedError) || isSent != (err == nil) {
				t.Errorf("%s: isSent is %v, and the error %v; expected %v", name, isSent, err, test.expectedError)
			}
		})
	}
}

func TestIdleStreamsLeaveRateLimitToCalls(t *testing.T) {
	const rate, streamCount = 100, 20
	for _, method := range []string{cutlinev1.Leases_QueueForLock_FullMethodName, cutlinev1.Store_WatchCuts_FullMethodName} {
		runRateLimited(t, rate, func(t *testing.T, server *Server, callerContext context.Context) {
			ctx, cancel := context.WithCancel(callerContext)
			for range streamCount {
				var request, response any = new(cutlinev1.QueueForLockRequest), new(cutlinev1.QueueForLockResponse)
				if method == cutlinev1.Store_WatchCuts_FullMethodName {
					request, response = new(cutlinev1.WatchCutsRequest), new(cutlinev1.Cut)
				}
				go func() {
					_ = runStream(ctx, server, method, request, func(any) {}, func(stream grpc.ServerStream) (err error) {
						for ; err == nil && ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
							err = stream.SendMsg(response)
						}
						return err
					})
				}()
			}
			refusedCount := 0
			for range rate {
				time.Sleep(97 * time.Millisecond)
				if server.getCaller(ctx).AdmitCall() != nil {
					refusedCount++
				}
			}
			if refusedCount > 0 {
				t.Errorf("%s: %d of %d calls were refused", method, refusedCount, rate)
			}
			cancel()
			time.Sleep(time.Second)
		})
	}
}
