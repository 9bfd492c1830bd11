package grpcapi

import (
	"context"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	etcdpb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/frontend/access"
	"github.com/muralto/cutline/internal/platform/certificates"
)

// runRateLimited runs test in virtual time, with the context of a caller that has the limit rate.
func runRateLimited(t *testing.T, rate uint32, test func(t *testing.T, server *Server, ctx context.Context)) {
	startGuardedServer(t, &fakeBackend{}).runRateLimited(t, rate, test)
}

func (f *guardedFixture) runRateLimited(t *testing.T, rate uint32, test func(t *testing.T, server *Server, ctx context.Context)) {
	f.updateAccess(&cutlinev1.UpdateAccessRequest{Limits: []*cutlinev1.RateLimit{{Principal: "service", Rate: rate}}})
	var startTime time.Time
	guard := access.NewGuard(f.guard.Certificates, f.current.Load, func() time.Duration { return time.Since(startTime) }, slog.New(slog.DiscardHandler))
	caller, err := guard.OpenCaller(t.Context(), f.authority.IssueState(certificates.RoleClient, "service"))
	checkSuccess(t, err)
	synctest.Test(t, func(t *testing.T) {
		startTime = time.Now()
		test(t, f.Server, peer.NewContext(t.Context(), &peer.Peer{AuthInfo: callerInfo{caller: caller}}))
	})
}

// observedStream passes sent messages to observeMessage.
type observedStream struct {
	noopStream
	observeMessage func(any)
}

func (s observedStream) SendMsg(message any) error {
	s.observeMessage(message)
	return nil
}

func TestRateLimitedWatchesTakeTurnsAndGetHeartbeats(t *testing.T) {
	// Each response costs one second of the rate.
	const rate, watchCount, responseCount = 100, 6, 10
	runRateLimited(t, rate, func(t *testing.T, server *Server, ctx context.Context) {
		response := &cutlinev1.WatchResponse{Updates: []*cutlinev1.WatchUpdate{{ResumeToken: make([]byte, rate*access.UnitBytes)}}}
		info := &grpc.StreamServerInfo{FullMethod: cutlinev1.Feed_Watch_FullMethodName, IsClientStream: true}
		startTime := time.Now()
		var watches sync.WaitGroup
		for range watchCount {
			watches.Go(func() {
				messageTime, updateTime := startTime, startTime
				stream := observedStream{noopStream{ctx: ctx}, func(message any) {
					if time.Since(messageTime) > time.Second || time.Since(updateTime) > (watchCount+1)*time.Second {
						t.Errorf("a watch got no message for %v, and no update for %v", time.Since(messageTime), time.Since(updateTime))
					}
					if messageTime = time.Now(); !message.(*cutlinev1.WatchResponse).RateLimited {
						updateTime = messageTime
					}
				}}
				err := server.interceptStream(nil, stream, info, func(_ any, guarded grpc.ServerStream) (err error) {
					for index := 0; index < responseCount && err == nil; index++ {
						err = guarded.SendMsg(response)
					}
					return err
				})
				if err != nil {
					t.Error(err)
				}
			})
		}
		watches.Wait()
		if elapsed := time.Since(startTime); elapsed < (watchCount*responseCount-2)*time.Second {
			t.Errorf("%d responses took only %v", watchCount*responseCount, elapsed)
		}
	})
}

func TestLockCheckPassesDeficitOfLargeResult(t *testing.T) {
	const rate, deficitSeconds = 100, 20
	runRateLimited(t, rate, func(t *testing.T, server *Server, ctx context.Context) {
		server.getCaller(ctx).ChargeUnits(deficitSeconds * rate)
		marked := metadata.NewIncomingContext(ctx, metadata.Pairs(cutlinev1.LockCheckHeader, "1"))
		_, err := server.startCall(marked, cutlinev1.Store_Get_FullMethodName)
		checkSuccess(t, err)
		_, err = server.startCall(marked, cutlinev1.Leases_ListLeases_FullMethodName)
		checkCode(t, err, cutlinev1.ErrorCode_ERROR_CODE_OVERLOADED)
		_, err = server.startCall(ctx, cutlinev1.Store_Get_FullMethodName)
		checkCode(t, err, cutlinev1.ErrorCode_ERROR_CODE_OVERLOADED)
	})
}

func TestLockChecksDisplaceNoRenewal(t *testing.T) {
	const rate = 100
	for deficitUnits, expectedRenewalCount := range map[int]int{0: rate, 20 * rate: rate / 2} {
		runRateLimited(t, rate, func(t *testing.T, server *Server, ctx context.Context) {
			countAdmitted := func(ctx context.Context, method string) (admittedCount int) {
				for range 2 * rate {
					if _, err := server.startCall(ctx, method); err == nil {
						admittedCount++
					}
				}
				return admittedCount
			}
			marked := metadata.NewIncomingContext(ctx, metadata.Pairs(cutlinev1.LockCheckHeader, "1"))
			server.getCaller(ctx).ChargeUnits(deficitUnits)
			for range 3 {
				checkCount := countAdmitted(marked, cutlinev1.Store_Get_FullMethodName)
				renewalCount := countAdmitted(ctx, cutlinev1.Leases_RenewLeases_FullMethodName)
				if checkCount != rate || renewalCount != expectedRenewalCount {
					t.Errorf("deficit of %d units: %d checks and %d renewals passed, expected %d and %d",
						deficitUnits, checkCount, renewalCount, rate, expectedRenewalCount)
				}
				time.Sleep(time.Second)
			}
		})
	}
}

func TestLockChecksPayForLongKeysFromTheirOwnBucket(t *testing.T) {
	const rate, keyUnits = 100, 4
	runRateLimited(t, rate, func(t *testing.T, server *Server, ctx context.Context) {
		marked := metadata.NewIncomingContext(ctx, metadata.Pairs(cutlinev1.LockCheckHeader, "1"))
		checkCount := 0
		for range rate {
			if call, err := server.startCall(marked, cutlinev1.Store_Get_FullMethodName); err == nil {
				call.chargeRequest(&cutlinev1.GetRequest{Key: make([]byte, keyUnits<<10)})
				checkCount++
			}
		}
		if checkCount != rate/keyUnits {
			t.Errorf("%d checks passed, expected %d", checkCount, rate/keyUnits)
		}
		_, err := server.startCall(ctx, cutlinev1.Store_Get_FullMethodName)
		checkSuccess(t, err)
	})
}

func TestRenewalsPassDeficitOfLargeResult(t *testing.T) {
	const rate, deficitSeconds = 100, 20
	runRateLimited(t, rate, func(t *testing.T, server *Server, ctx context.Context) {
		server.getCaller(ctx).ChargeUnits(deficitSeconds * rate)
		startTime := time.Now()
		info := &grpc.StreamServerInfo{FullMethod: etcdpb.Lease_LeaseKeepAlive_FullMethodName, IsClientStream: true}
		checkSuccess(t, server.interceptStream(nil, noopStream{ctx: ctx}, info, func(_ any, guarded grpc.ServerStream) error {
			checkSuccess(t, guarded.RecvMsg(new(etcdpb.LeaseKeepAliveRequest)))
			return guarded.SendMsg(new(etcdpb.LeaseKeepAliveResponse))
		}))
		if elapsed := time.Since(startTime); elapsed > 0 {
			t.Errorf("an etcd renewal waited for %v", elapsed)
		}
		admittedCount := 0
		for range rate {
			if _, err := server.startCall(ctx, cutlinev1.Leases_RenewLeases_FullMethodName); err == nil {
				admittedCount++
			}
		}
		// The etcd renewal has cost 3 units.
		if expected := rate/2 - 3; admittedCount != expected {
			t.Errorf("%d renewals passed the deficit; expected %d", admittedCount, expected)
		}
		_, err := server.startCall(ctx, cutlinev1.Leases_ListLeases_FullMethodName)
		checkCode(t, err, cutlinev1.ErrorCode_ERROR_CODE_OVERLOADED)
	})
}
