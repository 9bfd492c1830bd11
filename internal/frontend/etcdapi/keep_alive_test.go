package etcdapi

import (
	"context"
	"io"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/internal/model/keyspace"
)

const (
	unreachableLease = 1 + iota
	foreignLease
	slowLease
	healthyLease
)

// leaseCellBackend has a cell for each lease.
type leaseCellBackend struct{ *fakeBackend }

func (leaseCellBackend) FindCellRange(key []byte) keyspace.Range { return keyspace.NewKeyRange(key) }

type fakeLeases struct{ cutlinev1.LeasesServer }

func (fakeLeases) RenewLeases(
	ctx context.Context, request *cutlinev1.RenewLeasesRequest,
) (*cutlinev1.RenewLeasesResponse, error) {
	response := new(cutlinev1.RenewLeasesResponse)
	for _, id := range request.Ids {
		renewal := &cutlinev1.LeaseRenewal{TtlMs: 5000}
		switch {
		case id == unreachableLease:
			<-ctx.Done()
			renewal.Error = &cutlinev1.Error{Code: cutlinev1.ErrorCode_ERROR_CODE_UNAVAILABLE}
		case id == foreignLease:
			renewal.Error = cutlinev1.NewForeignLeaseError(id)
		case id == slowLease && sleepFor(ctx, 2*time.Second) != nil:
			return nil, &cutlinev1.Error{Code: cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN}
		}
		response.Renewals = append(response.Renewals, renewal)
	}
	return response, nil
}

// fakeKeepAliveStream sends requestedIDs, and closes its side a minute later.
type fakeKeepAliveStream struct {
	pb.Lease_LeaseKeepAliveServer
	ctx                       context.Context
	requestedIDs, answeredIDs []int64
}

func (f *fakeKeepAliveStream) Context() context.Context { return f.ctx }

func (f *fakeKeepAliveStream) Recv() (*pb.LeaseKeepAliveRequest, error) {
	if len(f.requestedIDs) == 0 {
		_ = sleepFor(f.ctx, time.Minute)
		return nil, io.EOF
	}
	request := &pb.LeaseKeepAliveRequest{ID: f.requestedIDs[0]}
	f.requestedIDs = f.requestedIDs[1:]
	return request, sleepFor(f.ctx, time.Millisecond)
}

func (f *fakeKeepAliveStream) Send(response *pb.LeaseKeepAliveResponse) error {
	f.answeredIDs = append(f.answeredIDs, response.ID)
	return nil
}

func TestKeepAliveAnswersEachCellIndependently(t *testing.T) {
	for name, test := range map[string]struct {
		requestedIDs, expectedIDs []int64
		expectsFailure            bool
	}{
		"unreachable": {[]int64{unreachableLease, slowLease, healthyLease}, []int64{healthyLease, slowLease}, true},
		"foreign":     {[]int64{foreignLease, healthyLease}, []int64{healthyLease}, true},
		"slow":        {[]int64{slowLease, slowLease, slowLease}, []int64{slowLease, slowLease, slowLease}, false},
	} {
		t.Run(name, func(t *testing.T) {
			runBeforeAndAfterUpgrade(t, func(t *testing.T, newService serviceFactory) {
				service := newService(leaseCellBackend{newFakeBackend(nil)})
				service.leases = fakeLeases{}
				stream := &fakeKeepAliveStream{ctx: t.Context(), requestedIDs: test.requestedIDs}
				startedAt := time.Now()
				err := service.LeaseKeepAlive(stream)
				if !slices.Equal(stream.answeredIDs, test.expectedIDs) {
					t.Errorf("the answered leases are %v; expected %v", stream.answeredIDs, test.expectedIDs)
				}
				// The client tries another node only once the stream has ended.
				if (err != nil) != test.expectsFailure || err != nil && time.Since(startedAt) > 4*time.Second {
					t.Errorf("the stream ended after %v with the error %v", time.Since(startedAt), err)
				}
			})
		})
	}
}
