package client

import (
	"context"
	"sync/atomic"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

type fakeLeases struct {
	cutlinev1.UnimplementedLeasesServer
	// renewLease fails one lease with a *cutlinev1.Error, and the call with any other error.
	renewLease func(id int64) error
}

func (f fakeLeases) RenewLeases(
	_ context.Context, request *cutlinev1.RenewLeasesRequest,
) (*cutlinev1.RenewLeasesResponse, error) {
	response := new(cutlinev1.RenewLeasesResponse)
	for _, id := range request.Ids {
		err := f.renewLease(id)
		if err != nil && cutlinev1.FindError(err) == nil {
			return nil, err
		}
		response.Renewals = append(response.Renewals, &cutlinev1.LeaseRenewal{Error: cutlinev1.FindError(err)})
	}
	return response, nil
}

func startLeaseNode(t *testing.T, renewLease func(id int64) error) *fakeNode {
	return startNode(t, &fakeNode{leases: fakeLeases{renewLease: renewLease}})
}

func TestRenewalLeavesNodeThatRefusesIt(t *testing.T) {
	isolated := startLeaseNode(t, func(int64) error { return newUnavailable("the node is isolated") })
	connected := startLeaseNode(t, func(id int64) error {
		if id == 2 {
			return newUnavailable("the region of the lease is unreachable")
		}
		return nil
	})
	renewals, err := connectClient(t, isolated, connected).RenewLeases(t.Context(), 1, 2)
	checkError(t, err, nil)
	checkError(t, renewals[0].Err, nil)
	checkError(t, renewals[1].Err, ErrRefused)
}

func TestRenewalWithUncertainAttemptIsNotRefused(t *testing.T) {
	for _, firstErr := range []error{
		status.Error(codes.Unavailable, "the connection was reset"),
		cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN, "leadership changed"),
	} {
		ctx, cancel := context.WithCancel(t.Context())
		var attemptCount atomic.Int64
		node := startLeaseNode(t, func(int64) error {
			switch attemptCount.Add(1) {
			case 1:
				return firstErr
			case 3:
				cancel()
			}
			return newUnavailable("the cell has no leader")
		})
		_, err := connectClient(t, node).RenewLease(ctx, 1)
		cancel()
		checkError(t, err, ErrOutcomeUnknown)
	}
}
