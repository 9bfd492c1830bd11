package client

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

func TestHoldRenewsThroughFailuresUntilItsPinIsGone(t *testing.T) {
	var renewalCount atomic.Int64
	node := startNode(t, &fakeNode{handleRenewPin: func(request *cutlinev1.RenewPinRequest) (*cutlinev1.Pin, error) {
		switch count := renewalCount.Add(1); {
		case count == 4 || request.Name != "hold":
			return nil, cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_NOT_FOUND, "pin %q does not exist", request.Name)
		case count == 2:
			return nil, cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_INTERNAL, "renewal %d fails", count)
		default:
			return &cutlinev1.Pin{}, nil
		}
	}})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	(&Hold{client: connectClient(t, node), name: "hold"}).renewUntilStopped(ctx, time.Millisecond)
	if renewalCount.Load() != 4 {
		t.Fatalf("the hold sent %d renewals, expected 4", renewalCount.Load())
	}
}
