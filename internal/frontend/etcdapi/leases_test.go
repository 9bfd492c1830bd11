package etcdapi

import (
	"context"
	"errors"
	"fmt"
	"io"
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

// slowBackend delays each request. One whose context ends first fails with timeoutCode.
type slowBackend struct {
	*fakeBackend
	delay       time.Duration
	timeoutCode cutlinev1.ErrorCode
	isIsolated  bool
}

func (b slowBackend) MayReachLeader([]byte) bool { return !b.isIsolated }

func (b slowBackend) Execute(ctx context.Context, operation *cutlinev1.Operation) (*cutlinev1.Result, error) {
	select {
	case <-time.After(b.delay):
		return b.fakeBackend.Execute(ctx, operation)
	case <-ctx.Done():
		return nil, &cutlinev1.Error{Code: b.timeoutCode}
	}
}

// fakeKeepAliveStream sends requestedIDs, and then closes its side.
type fakeKeepAliveStream struct {
	pb.Lease_LeaseKeepAliveServer
	ctx          context.Context
	requestedIDs []int64
	// responses has "ID=TTL " for each response.
	responses string
}

func (f *fakeKeepAliveStream) Context() context.Context { return f.ctx }

func (f *fakeKeepAliveStream) Recv() (*pb.LeaseKeepAliveRequest, error) {
	if len(f.requestedIDs) == 0 {
		return nil, io.EOF
	}
	request := &pb.LeaseKeepAliveRequest{ID: f.requestedIDs[0]}
	f.requestedIDs = f.requestedIDs[1:]
	return request, nil
}

func (f *fakeKeepAliveStream) Send(response *pb.LeaseKeepAliveResponse) error {
	f.responses += fmt.Sprintf("%d=%d ", response.ID, response.TTL)
	return nil
}

func TestKeepAliveAnswersEachRequestOrEndsItsStream(t *testing.T) {
	const (
		unavailable = cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE
		unknown     = cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN
		allAnswers  = "1=5 2=0 1=5 "
	)
	for name, test := range map[string]struct {
		backend  slowBackend
		expected string
	}{
		"healthy":  {slowBackend{}, allAnswers},
		"slow":     {slowBackend{delay: 2 * time.Second, timeoutCode: unknown}, allAnswers},
		"election": {slowBackend{delay: time.Hour, timeoutCode: unavailable}, ""},
		"isolated": {slowBackend{delay: time.Hour, timeoutCode: unavailable, isIsolated: true}, ""},
	} {
		for _, requirement := range []string{"", rpctypes.MetadataHasLeader} {
			synctest.Test(t, func(t *testing.T) {
				service, backend := newFakeService(t)
				grantLease(t, service, 1)
				test.backend.fakeBackend = backend
				service.backend = test.backend
				ctx := metadata.NewIncomingContext(t.Context(), metadata.Pairs(rpctypes.MetadataRequireLeaderKey, requirement))
				stream := &fakeKeepAliveStream{ctx: ctx, requestedIDs: []int64{1, 2, 1}}
				startedAt := time.Now()
				err := service.LeaseKeepAlive(stream)
				// The client tries another node only after UNAVAILABLE, and gives up its leases after ErrNoLeader.
				hasFailed := status.Code(err) == codes.Unavailable && time.Since(startedAt) < minLeaseSeconds*time.Second
				expectsNoLeader := test.backend.isIsolated && requirement != ""
				isExpectedEnd := hasFailed && test.expected == "" || err == nil && test.expected != ""
				hasNoLeader := errors.Is(err, rpctypes.ErrGRPCNoLeader)
				if stream.responses != test.expected || !isExpectedEnd || hasNoLeader != expectsNoLeader {
					t.Errorf("%s with the requirement %q: the stream ended after %v with the responses %q and the error %v",
						name, requirement, time.Since(startedAt), stream.responses, err)
				}
			})
		}
	}
}

func grantLease(t *testing.T, service *Service, id int64) {
	t.Helper()
	if _, err := service.LeaseGrant(t.Context(), &pb.LeaseGrantRequest{ID: id, TTL: 5}); err != nil {
		t.Fatal(err)
	}
}
