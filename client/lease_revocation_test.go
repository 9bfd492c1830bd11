package client

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc/metadata"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// slowRevoker reports progress in each attempt before attempt number successAttempt.
type slowRevoker struct {
	cutlinev1.UnimplementedLeasesServer
	successAttempt int64
	attemptCount   atomic.Int64
}

func (f *slowRevoker) RevokeLease(ctx context.Context, _ *cutlinev1.RevokeLeaseRequest) (*cutlinev1.WriteResponse, error) {
	attempt := f.attemptCount.Add(1)
	if attempt > 1 && !slices.Equal(metadata.ValueFromIncomingContext(ctx, cutlinev1.LeaseEndRevisionHeader), []string{"77"}) {
		return nil, cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_INVALID, "attempt %d is no continuation", attempt)
	}
	if attempt == f.successAttempt {
		return &cutlinev1.WriteResponse{Revision: 99}, nil
	}
	time.Sleep(50 * time.Millisecond)
	return nil, &cutlinev1.Error{Code: cutlinev1.ErrorCode_ERROR_CODE_OUTCOME_UNKNOWN, LeaseEndRevision: 77}
}

func TestRevocationWithProgressOutlastsTimeout(t *testing.T) {
	t.Parallel()
	node := startNode(t, &fakeNode{leases: &slowRevoker{successAttempt: 50}})
	revision, err := connectConfiguredClient(t, Config{Timeout: 2 * time.Second}, node).RevokeLease(t.Context(), 1)
	if err != nil || revision != 99 {
		t.Errorf("RevokeLease returned revision %d and the error %v; expected revision 99", revision, err)
	}
}

func TestRevocationWithProgressEndsWithItsContext(t *testing.T) {
	t.Parallel()
	store := connectClient(t, startNode(t, &fakeNode{leases: new(slowRevoker)}))
	_, err := store.RevokeLease(limitTime(t, time.Second), 1)
	checkError(t, err, ErrOutcomeUnknown)
}
