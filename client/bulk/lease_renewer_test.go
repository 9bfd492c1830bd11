package bulk

import (
	"context"
	"testing"
	"time"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
)

// renewingNode answers each renewal with the result of handleRenewal.
type renewingNode struct {
	scriptedNode
	handleRenewal func() error
}

func (n *renewingNode) RenewLeases(context.Context, *cutlinev1.RenewLeasesRequest) (*cutlinev1.RenewLeasesResponse, error) {
	return nil, n.handleRenewal()
}

func TestRenewalsContinueBeforeRestoreLearnsOfItsEnd(t *testing.T) {
	refusal := cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_CONDITION_FAILED, "the cluster serves clients")
	ctx, reportRenewal := context.WithCancel(t.Context())
	attemptStore := connectScriptedNodes(t, &renewingNode{handleRenewal: func() error { return refusal }})
	openStore := connectScriptedNodes(t, &renewingNode{handleRenewal: func() error {
		reportRenewal()
		return refusal
	}})
	renewer := startLeaseRenewer(t.Context(), attemptStore, openStore, new(deviationList))
	defer renewer.stopRenewals()
	renewer.addLease(Lease{ID: 1, TTLMs: 1000}, time.Time{})
	select {
	case <-ctx.Done():
	case <-time.After(time.Minute):
		t.Error("the open cluster has received no renewal")
	}
}
