package etcdapi

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// partitionedBackend answers no request until healsAt, and reports its isolation from detectedAt on.
type partitionedBackend struct {
	*fakeBackend
	detectedAt, healsAt time.Time
}

func (b partitionedBackend) MayReachLeader([]byte) bool {
	return time.Now().Before(b.detectedAt) || !time.Now().Before(b.healsAt)
}

func (b partitionedBackend) Execute(ctx context.Context, operation *cutlinev1.Operation) (*cutlinev1.Result, error) {
	slow := slowBackend{fakeBackend: b.fakeBackend, delay: time.Until(b.healsAt), timeoutCode: cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE}
	if operation.Type.IsWrite() {
		slow.timeoutCode = cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN
	}
	return slow.Execute(ctx, operation)
}

// requireEndOfCall runs call during a partition of a minute, which the node detects after detectionTime.
func requireEndOfCall(t *testing.T, detectionTime time.Duration, expected error, call func(context.Context, *Service) error) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		service, backend := newFakeService(t)
		startedAt := time.Now()
		service.backend = partitionedBackend{backend, startedAt.Add(detectionTime), startedAt.Add(time.Minute)}
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		if err := call(ctx, service); !errors.Is(err, expected) || err != nil && time.Since(startedAt) > 5*time.Second {
			t.Errorf("with a detection after %v, the call ended after %v with %v; expected %v", detectionTime, time.Since(startedAt), err, expected)
		}
	})
}

func requireLeader(ctx context.Context) context.Context {
	return metadata.NewIncomingContext(ctx, metadata.Pairs(rpctypes.MetadataRequireLeaderKey, rpctypes.MetadataHasLeader))
}

func TestIsolatedNodeEndsCallsBeforeTheirDeadline(t *testing.T) {
	readKey := func(ctx context.Context, service *Service) error {
		_, err := service.Range(ctx, &pb.RangeRequest{Key: []byte("a")})
		return err
	}
	requireEndOfCall(t, 0, rpctypes.ErrGRPCNoLeader, readKey)
	requireEndOfCall(t, 2*time.Second, rpctypes.ErrGRPCNoLeader, readKey)
	// A cell that is merely slow keeps its calls.
	requireEndOfCall(t, time.Minute, nil, readKey)
	requireEndOfCall(t, 2*time.Second, rpctypes.ErrGRPCTimeout, func(ctx context.Context, service *Service) error {
		_, err := service.Put(ctx, &pb.PutRequest{Key: []byte("a")})
		return err
	})
	requireEndOfCall(t, 2*time.Second, rpctypes.ErrGRPCNoLeader, func(ctx context.Context, service *Service) error {
		return service.LeaseKeepAlive(&fakeKeepAliveStream{ctx: requireLeader(ctx), requestedIDs: []int64{1}})
	})
}

// idleKeepAliveStream sends no request.
type idleKeepAliveStream struct{ fakeKeepAliveStream }

func (s *idleKeepAliveStream) Recv() (*pb.LeaseKeepAliveRequest, error) {
	<-s.ctx.Done()
	return nil, s.ctx.Err()
}

func TestIsolatedNodeEndsIdleStreams(t *testing.T) {
	requireEndOfCall(t, 2*time.Second, rpctypes.ErrGRPCNoLeader, func(ctx context.Context, service *Service) error {
		return service.LeaseKeepAlive(&idleKeepAliveStream{fakeKeepAliveStream{ctx: requireLeader(ctx)}})
	})
	requireEndOfCall(t, 2*time.Second, rpctypes.ErrGRPCNoLeader, func(ctx context.Context, service *Service) error {
		return service.Watch(&fakeWatchServer{ctx: requireLeader(ctx)})
	})
}

// transitionBackend refuses each caller, as a node without grants does.
type transitionBackend struct {
	*fakeBackend
	isServing bool
	// onRefusal precedes the refusal.
	onRefusal func()
}

func (b *transitionBackend) IsServing() bool { return b.isServing }

func (b *transitionBackend) CheckAccess(context.Context, []byte, cutlinev1.AccessLevel) error {
	b.onRefusal()
	return errUnavailable
}

func TestNodeThatStartsLeavesOrStopsEndsStreamsResumably(t *testing.T) {
	ctx := requireLeader(t.Context())
	for streamName, runStream := range map[string]func(*Service) error{
		"watch":      func(service *Service) error { return service.Watch(&fakeWatchServer{ctx: ctx}) },
		"keep-alive": func(service *Service) error { return service.LeaseKeepAlive(&fakeKeepAliveStream{ctx: ctx}) },
	} {
		for _, transition := range []string{"start", "leave", "stop", "none"} {
			service, fake := newFakeService(t)
			stopping, stop := context.WithCancel(t.Context())
			backend := &transitionBackend{fakeBackend: fake, isServing: transition != "start"}
			backend.onRefusal = func() {
				if backend.isServing = transition != "leave"; transition == "stop" {
					stop()
				}
			}
			service.backend, service.stopping = backend, stopping
			err := runStream(service)
			stop()
			if status.Code(err) != codes.Unavailable || errors.Is(err, rpctypes.ErrGRPCNoLeader) != (transition == "none") {
				t.Errorf("with the transition %q, the %s stream ended with %v", transition, streamName, err)
			}
		}
	}
}
